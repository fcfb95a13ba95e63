#include "cli/hook_environment.h"

#include <gtest/gtest.h>

namespace tidemark::cli {
namespace {

TEST(HookEnvironmentTest, VariableOfSeveralVolumesIsEmpty) {
  Variables variables;
  for (const std::string name : {"db-1", "db_1", "DB.1", "log"}) add_uri_variable(variables, name, "nbd:///" + name);
  EXPECT_EQ(variables, (Variables{{"TIDEMARK_URI_DB_1", ""}, {"TIDEMARK_URI_LOG", "nbd:///log"}}));
}

}  // namespace
}  // namespace tidemark::cli
