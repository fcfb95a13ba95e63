#include "coordinator/commands/arguments.h"

#include <gmock/gmock.h>

#include "base/units.h"

namespace tidemark::coordinator {
namespace {

TEST(SettingsTest, ChangesOnlyTheGivenSettings) {
  const AdminRequest request{.arguments = {{"journal_size", "64MiB"}, {"mode", "sync"}, {"bandwidth_limit", "1MB/s"}}};
  const Result<pb::GroupSettings> settings = parse_settings(request, get_default_settings());
  ASSERT_TRUE(settings);
  EXPECT_EQ(settings->journal_size_bytes(), 64 * kMebibyte);
  EXPECT_EQ(settings->initial_mode(), pb::MODE_SYNC);
  EXPECT_EQ(settings->bandwidth_limit_bytes_per_second(), 1'000'000);
  EXPECT_EQ(Duration(settings->retention_us()), 24h);
  EXPECT_EQ(settings->journal_copies(), 2);
}

TEST(SettingsTest, NamesTheArgumentOfAnInvalidValue) {
  const std::vector<std::pair<std::string, std::string>> arguments = {
      {"journal_size", "1KiB"}, {"journal_size", "large"}, {"retention", "0s"}, {"journal_copies", "0"},
      {"journal_copies", "-1"}, {"journal_copies", "9"},   {"mode", "fast"},    {"compression", "gzip"}};
  for (const auto& [name, value] : arguments) {
    const Result<pb::GroupSettings> settings = parse_settings({.arguments = {{name, value}}}, get_default_settings());
    ASSERT_TRUE(has_error_code(settings, ErrorCode::kInvalidArgument)) << name << "=" << value;
    EXPECT_THAT(settings.error().message, testing::HasSubstr(name));
  }
}

TEST(ExcludedHostsTest, AcceptsSomeButNotAllOfTheGroupsHosts) {
  pb::GroupSpec spec;
  spec.add_streams()->set_host("host0");
  spec.add_streams()->set_host("host1");
  const auto parse_hosts = [&](std::vector<std::string> hosts) {
    return parse_excluded_hosts({.arguments = {{"exclude_hosts", hosts}}}, spec);
  };
  EXPECT_EQ(parse_hosts({"host1"}).value(), HostSet{"host1"});
  EXPECT_TRUE(has_error_code(parse_hosts({"host2"}), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error_code(parse_hosts({"host0", "host1"}), ErrorCode::kFailedPrecondition));
}

}  // namespace
}  // namespace tidemark::coordinator
