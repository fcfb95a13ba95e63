#include "io/network/address.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(AddressTest, AdvertisedAddressReplacesOnlyAWildcardHost) {
  EXPECT_EQ(get_advertised_address("0.0.0.0:7443", "source0.example.com:7400"), "source0.example.com:7443");
  EXPECT_EQ(get_advertised_address("[::]:7443", "[2001:db8::1]:7400"), "[2001:db8::1]:7443");
  EXPECT_EQ(get_advertised_address("192.0.2.1:7443", "source0.example.com:7400"), "192.0.2.1:7443");
}

}  // namespace
}  // namespace tidemark
