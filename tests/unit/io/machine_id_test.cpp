#include "io/system/machine_id.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(MachineIdTest, HardwareDecidesIfBothIdentifiersHaveIt) {
  EXPECT_TRUE(may_be_same_machine("a1:b1", "a1:b2"));
  EXPECT_FALSE(may_be_same_machine("a1:b1", "a2:b1"));
}

TEST(MachineIdTest, UnknownPartIsNoDifference) {
  EXPECT_TRUE(may_be_same_machine("none:b1", "a1:b1"));
  EXPECT_FALSE(may_be_same_machine("a1:b1", "none:b2"));
  EXPECT_TRUE(may_be_same_machine("a1:b1", "none:none"));
}

TEST(MachineIdTest, ConfiguredIdentifiersMustBeEqual) {
  EXPECT_TRUE(may_be_same_machine("pair0", "pair0"));
  EXPECT_FALSE(may_be_same_machine("pair0", "none:none"));
}

}  // namespace
}  // namespace tidemark
