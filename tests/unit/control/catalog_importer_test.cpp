#include "control/catalog/catalog_importer.h"

#include <gtest/gtest.h>

#include "control/catalog/site_epoch.h"
#include "control/store/keys.h"
#include "support/simulated_etcd.h"

namespace tidemark {
namespace {

// It exceeds etcd's limits for the operations and for the bytes of one transaction.
pb::GroupCatalog make_catalog(int64_t revision) {
  pb::GroupCatalog catalog;
  catalog.set_revision(revision);
  catalog.mutable_spec()->set_name("group");
  catalog.mutable_spec()->set_id(7);
  catalog.mutable_state()->set_elapsed_us(revision);
  for (int index = 0; index < 1000; ++index) {
    pb::BookmarkRecord& bookmark = *catalog.add_bookmarks();
    bookmark.set_name(fmt::format("{}-{}", revision, index));
    if (index < 100) bookmark.add_excluded_hosts(std::string(20'000, 'h'));
  }
  return catalog;
}

class CatalogImporterTest : public testing::Test {
 protected:
  Task<Status> import_catalog(pb::GroupCatalog catalog, uint32_t site_epoch) {
    CO_ASSIGN_OR_RETURN(const StoreSnapshot snapshot, co_await read_identified_store(runtime_, *store_));
    CatalogImporter importer(runtime_, *store_);
    CO_RETURN_IF_ERROR(co_await importer.begin_import(snapshot));
    CO_RETURN_IF_ERROR(co_await importer.import_group(catalog));
    pb::SiteRecord record;
    record.set_epoch(site_epoch);
    co_return co_await importer.finish_import(record);
  }

  bool has_catalog(const pb::GroupCatalog& expected) {
    const StoreSnapshot snapshot = etcd_.read_prefix("");
    const RecordReader records(snapshot);
    const auto spec = records.read_value<pb::GroupSpec>(kGroupPrefix + "group");
    return encode_catalog_records(export_group_catalog(records, spec)) == encode_catalog_records(expected);
  }

  Status run_task(Task<Status> task) { return world_.scheduler.run_until_complete(std::move(task)); }

  SimulatedWorld world_;
  SimulatedEtcd etcd_{world_};
  MemoryFileSystem disk_;
  SimulatedRuntime runtime_{world_, disk_, {.name = "appliance"}};
  std::unique_ptr<ControlStore> store_ = etcd_.create_client(runtime_);
};

TEST_F(CatalogImporterTest, ReplacesEveryRecordAlthoughRequestsFailOrCommitLate) {
  ASSERT_TRUE(run_task(import_catalog(make_catalog(1000), 1)));
  etcd_.set_conditions({.request_failure_probability = 0.3});
  while (!run_task(import_catalog(make_catalog(2000), 2))) continue;
  world_.scheduler.run_for(10s);
  EXPECT_TRUE(has_catalog(make_catalog(2000)));
}

TEST_F(CatalogImporterTest, InterruptedImportLeavesNoMixtureAndCanBeRepeated) {
  ASSERT_TRUE(run_task(import_catalog(make_catalog(1000), 1)));
  size_t absence_count = 0;
  for (Duration timeout = 1ms; !run_task(run_with_timeout(runtime_, timeout, import_catalog(make_catalog(2000), 2)));
       timeout += 2ms) {
    const bool is_absent = etcd_.read_prefix(kGroupPrefix).entries.empty();
    absence_count += is_absent ? 1 : 0;
    ASSERT_TRUE(is_absent || has_catalog(make_catalog(1000)) || has_catalog(make_catalog(2000)));
  }
  EXPECT_GT(absence_count, 0U);
  EXPECT_TRUE(has_catalog(make_catalog(2000)));
}

TEST_F(CatalogImporterTest, LaterImportFencesAnEarlierOneAndEveryMirror) {
  ControlMirror mirror(runtime_, *store_);
  ASSERT_TRUE(run_task(mirror.synchronize()));
  const StoreSnapshot snapshot = etcd_.read_prefix("");
  CatalogImporter earlier(runtime_, *store_);
  ASSERT_TRUE(run_task(earlier.begin_import(snapshot)));
  EXPECT_TRUE(has_error_code(run_task(mirror.commit({.writes = {{"key", ""}}})), ErrorCode::kConflict));
  ASSERT_TRUE(run_task(import_catalog(make_catalog(2000), 1)));
  EXPECT_TRUE(has_error_code(run_task(earlier.import_group(make_catalog(1000))), ErrorCode::kConflict));
  EXPECT_TRUE(has_catalog(make_catalog(2000)));
  ASSERT_TRUE(run_task(mirror.synchronize()));
  EXPECT_EQ(get_site_epoch(mirror), 1U);
}

}  // namespace
}  // namespace tidemark
