#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "cli/apply/change_planner.h"

namespace tidemark::cli {
namespace {

class ApplyTest : public testing::Test {
 protected:
  void SetUp() override {
    for (auto& [name, volume] : site_.host_volumes) volume.sites = {"source"};
  }

  void TearDown() override { std::filesystem::remove(path_); }

  Result<std::vector<DeclaredGroup>> load_text(const std::string& text) {
    std::ofstream(path_, std::ios::binary) << text;
    return load_group_file(path_);
  }

  static std::string format_group(const std::string& name, const std::string& volumes,
                                  const std::string& settings = "") {
    return fmt::format("[[group]]\nname = '{}'\nvolumes = [{}]\n{}", name, volumes, settings);
  }

  void add_existing_group(const std::string& name, VolumeSet volumes, const std::string& settings = "") {
    site_.groups[name] = {std::move(volumes), load_text(format_group(name, "'a'", settings)).value().front().settings};
    site_.groups[name].production_site = "source";
  }

  // Returns the descriptions, with "!" before those that need a confirmation, or else the error.
  std::vector<std::string> plan_text(const std::string& text) {
    const auto groups = load_text(text);
    if (!groups) return {groups.error().message};
    const auto changes = plan_changes(*groups, site_);
    if (!changes) return {changes.error().message};
    std::vector<std::string> lines;
    for (const PlannedChange& change : *changes)
      lines.push_back((change.needs_confirmation ? "!" : "") + change.description);
    return lines;
  }

  void expect_error(const std::string& text, int line_number, const std::string& problem) {
    EXPECT_THAT(plan_text(text),
                testing::ElementsAre(testing::AllOf(testing::StartsWith(fmt::format("{}:{}: ", path_, line_number)),
                                                    testing::HasSubstr(problem))));
  }

  std::string path_ = fmt::format("{}groups-{}.toml", testing::TempDir(), getpid());
  SiteState site_{
      .host_volumes = {{"a:data", {}}, {"a:log", {}}, {"b:data", {}}, {"b:web", {}}, {"c:bad", {"it is mounted"}}}};
};

TEST_F(ApplyTest, EquivalentSpellingsChangeNothing) {
  add_existing_group("db", {"a:data", "a:log"},
                     "mode = 'sync'\njournal_size = '1536MiB'\nretention = '36h'\ncompression = 'zstd'\n");
  EXPECT_THAT(plan_text("\xef\xbb\xbf# Comment\r\n[[group]]\r\n\tname = \"db\"\r\nvolumes = 'a'\r\nmode = 'Sync'\r\n"
                        "journal_size = ' 1.5 gib'\r\nretention = '1.5 days'\r\njournal_copies = 2\r\nbandwidth_limit "
                        "= 0\r\ncompression = 'ZSTD'"),
              testing::IsEmpty());
}

TEST_F(ApplyTest, ExportedFileHasExactValues) {
  add_existing_group("db", {"a:data"},
                     "journal_size = 1234567891\nthinned_size = 0\nlag_limit = '1.000001s'\nbandwidth_limit = "
                     "'1Gbit/s'\narchive = 'file:///Archive'\n");
  const std::string text = format_group_file(site_.groups);
  for (const char* value : {"\"1234567891B\"", "\"1000001us\"", "\"125MB/s\"", "\"file:///Archive\"", "\"30d\""})
    EXPECT_THAT(text, testing::HasSubstr(value));
  EXPECT_THAT(plan_text(text), testing::IsEmpty());
  EXPECT_FALSE(needs_host_volumes(load_text(text).value(), site_.groups));
}

TEST_F(ApplyTest, ErrorsNameTheirLine) {
  expect_error(format_group("db", "'a'", "retention = 24h\n"), 4, "with quotes");
  expect_error(format_group("db", "'a'", "retension = '1h'\n"), 4, "unknown key");
  expect_error(format_group("db", "'a'", "retention = '2d'\narchive_retention = '1d'\n"), 5, "outside the range");
  expect_error(format_group("db", "'a'", "journal_copies = -1\n"), 4, "journal_copies");
  expect_error(format_group("db", "\n'a:data',\n'a:missing'"), 5, "has no volume=missing");
  expect_error(format_group("db", "'d'"), 3, "host=d");
  expect_error(format_group("db", "'c'"), 3, "it is mounted");
  expect_error(format_group("db", "'a', 'b'"), 3, "unique in a group");
  expect_error(format_group("db", "'a:log'") + format_group("web", "'a:log'"), 6, "also listed");
  expect_error(format_group("db", "'a'") + format_group("db", "'b'"), 5, "also defined");
  expect_error(format_group("db", "'a'") + format_group("web", "'a:data', 'a:log'"), 2, "every volume");
  expect_error("\xff\xfe[", 1, "UTF-16");
}

TEST_F(ApplyTest, OmittedSettingNeedsConfirmation) {
  add_existing_group("db", {"a:data"}, "mode = 'sync'\n");
  EXPECT_THAT(plan_text(format_group("db", "'a:data'", "lag_limit = '60s'\n")),
              testing::ElementsAre("!change group db: mode from sync to async (the default, since the file omits it)",
                                   "change group db: lag_limit from 30s to 1m"));
}

TEST_F(ApplyTest, RemovalsComeAsLateAsPossible) {
  add_existing_group("db", {"a:data"});
  add_existing_group("old", {"b:web"});
  EXPECT_THAT(plan_text(format_group("new", "'a:data'") + format_group("db", "'a', 'b:data'")),
              testing::ElementsAre("add to group db: a:log", "!remove from group db: a:data",
                                   "create group new: a:data", "add to group db: b:data", "!delete group old"));
}

TEST_F(ApplyTest, ExchangeOfOnlyVolumesIsRefused) {
  add_existing_group("db", {"a:data"});
  add_existing_group("web", {"b:web"});
  expect_error(format_group("db", "'b:web'") + format_group("web", "'a:data'"), 2, "last volume");
}

TEST_F(ApplyTest, StandbyHostDenotesItsPair) {
  add_existing_group("db", {"b:data"});
  site_.groups["db"].paired_hosts["b"] = "a";
  EXPECT_THAT(plan_text(format_group("db", "'a:data'")), testing::IsEmpty());
  expect_error(format_group("db", "'b:data'") + format_group("web", "'a:data'"), 6, "standby volume of group=db");
}

TEST_F(ApplyTest, FailedOverGroupTakesNoVolume) {
  add_existing_group("db", {"a:data"});
  site_.groups["db"].state = "failed_over";
  EXPECT_THAT(plan_text(format_group("db", "'a'")), testing::ElementsAre(testing::HasSubstr("state=failed_over")));
}

}  // namespace
}  // namespace tidemark::cli
