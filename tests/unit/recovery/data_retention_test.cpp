// Stored data outlasts disks that are mounted late, and an etcd that is empty, old or the other site's.
#include "recovery_site.h"
#include "rpc/frame.h"

namespace tidemark {
namespace {

class DataRetentionTest : public RecoverySiteTest {
 protected:
  bool has_copy_state(const std::string& name) {
    return get_node(name).disk.open_file(get_copy_directory() + "/state", OpenMode::kExisting).has_value();
  }
};

TEST_F(DataRetentionTest, DisksThatAreMountedLateKeepTheirHistory) {
  write_blocks(20);
  const SavedDisks disks = save_member_disks();
  restart_on_disks({{"a", nullptr}, {"b", nullptr}});
  world_.scheduler.run_for(1min);
  wait_for_problem("a", "declare-lost");
  restart_on_disks(disks);
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
  EXPECT_FALSE(has_event("history_lost"));
}

TEST_F(DataRetentionTest, DisksThatAreMountedUnderRunningAppliancesAreUsed) {
  write_blocks(20);
  const SavedDisks disks = save_member_disks();
  restart_on_disks({{"a", nullptr}, {"b", nullptr}});
  wait_for_problem("a", "declare-lost");
  for (const auto& [name, disk] : disks) replace_disk(name, disk);
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(DataRetentionTest, OutdatedCopyDoesNotReplaceASoleMemberThatIsMountedLate) {
  crash_node("b");
  write_blocks(20);
  const MemoryFileSystem::Snapshot disk = save_disk("a");
  restart_on_disks({{"a", nullptr}});
  start_node("b");
  world_.scheduler.run_for(1min);
  restart_on_disks({{"a", disk}});
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(DataRetentionTest, OlderCopiesBelowTheMountPointsTruncateNothing) {
  write_blocks(5);
  const SavedDisks old_disks = save_member_disks();
  restart_on_disks(old_disks);
  write_blocks(20);
  world_.scheduler.run_for(2s);
  const SavedDisks disks = save_member_disks();
  restart_on_disks(old_disks);
  for (const auto& [name, disk] : disks) {
    world_.scheduler.run_for(20s);
    restart_on_disks({{name, disk}});
  }
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(DataRetentionTest, CopyThatFailsToOpenIsNotErased) {
  move_copies({"a"});
  write_blocks(20);
  crash_node("a");
  const auto undo_flip = get_node("a").disk.flip_bit(get_copy_directory() + "/journal/manifest", 3);
  get_node("a").disk.flip_bit(get_copy_directory() + "/journal/manifest.duplicate", 3);
  start_node("a");
  world_.scheduler.run_for(1min);
  wait_for_problem("a", "cannot be opened");
  undo_flip();
  wait_for_members("a", {"a"});
  expect_copies(1, get_last_gsn());
}

class DamagedLogTest : public DataRetentionTest {
 protected:
  // Flips a bit in the header of the batch that has the block with `version`. Returns the function that undoes it.
  auto damage_batch_header(const std::string& name, uint64_t version) {
    MemoryFileSystem& disk = get_node(name).disk;
    std::vector<std::string> paths = disk.list_files(get_copy_directory());
    std::erase_if(paths, [](const std::string& path) { return !path.contains("/segment-"); });
    const std::string path = std::ranges::max(paths);
    const auto file = disk.open_file(path, OpenMode::kExisting).value();
    const Buffer bytes = Buffer::allocate(file->get_attributes()->size_bytes);
    EXPECT_TRUE(file->read(0, bytes.get_span()));
    const std::string_view text = to_text(bytes.get_span());
    const size_t block_offset = text.find(to_text(make_block(version).get_span()));
    EXPECT_NE(block_offset, std::string_view::npos);
    return disk.flip_bit(path, text.rfind("TMB1", block_offset));
  }
};

TEST_F(DamagedLogTest, OnlyCopyKeepsItsDamagedTailUntilItIsDeclaredLost) {
  move_copies({"a"});
  write_blocks(8);
  crash_node("a");
  const auto undo_flip = damage_batch_header("a", 6);
  start_node("a");
  world_.scheduler.run_for(1min);
  wait_for_problem("a", "keeps the points before the damage");
  undo_flip();
  wait_for_members("a", {"a"});
  expect_copies(1, get_last_gsn());
}

// The parameter is the copy with the shorter intact prefix.
class UnequalPrefixTest : public DamagedLogTest, public testing::WithParamInterface<const char*> {
 protected:
  void TearDown() override { world_.network.set_interceptor({}); }

  // Otherwise the copies repair each other's headers, which makes their prefixes equal.
  void drop_repair_requests() {
    world_.network.set_interceptor([](SimulatedNetwork::InterceptedMessage message) {
      const Frame frame = parse_frame(message.bytes).value();
      if (frame.header.method_id != get_method_id<pb::QueryCopy>() ||
          !parse_message<pb::QueryCopy>(frame.message.body.get_span())->has_repair_request())
        message.transmit();
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Copies, UnequalPrefixTest, testing::Values("a", "b"));

TEST_P(UnequalPrefixTest, LongestIntactPrefixContinuesTheStream) {
  write_blocks(8);
  for (const char* name : {"a", "b"}) crash_node(name);
  damage_batch_header(GetParam(), 3);
  for (const char* name : {"a", "b"}) damage_batch_header(name, 6);
  drop_repair_requests();
  for (const char* name : {"a", "b"}) start_node(name);
  for (const char* name : {"a", "b"}) wait_for_problem(name, "cannot be opened");
  for (const char* name : {"a", "b"}) declare_lost(name);
  wait_for_members("a", {"a", "b"});
  expect_copies(2, {kTerm, 5});
  EXPECT_TRUE(has_event("copy_salvaged"));
}

// The parameter is the version of the block whose batch header is damaged on the sole member.
class DamagedMemberTest : public DamagedLogTest, public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Versions, DamagedMemberTest, testing::Values(2, 7));

TEST_P(DamagedMemberTest, LongerOfIntactPrefixAndOutdatedCopyContinuesTheStream) {
  write_blocks(4);
  crash_node("b");
  write_blocks(4);
  crash_node("a");
  damage_batch_header("a", GetParam());
  for (const char* name : {"a", "b"}) start_node(name);
  wait_for_problem("a", "cannot be opened");
  declare_lost("a");
  wait_for_members("a", {"a", "b"});
  expect_copies(2, {kTerm, std::max<uint64_t>(GetParam() - 1, 4)});
}

TEST_F(DataRetentionTest, DiskUnderAnotherNameIsKeptWhileTheMembersAreDown) {
  write_blocks(20);
  const MemoryFileSystem::Snapshot disk = save_disk("b");
  for (const char* name : {"a", "b"}) crash_node(name);
  restart_on_disks({{"c", disk}});
  world_.scheduler.run_for(1min);
  EXPECT_TRUE(has_copy_state("c"));
}

TEST_F(DataRetentionTest, EmptyEtcdDeletesNoImageWrites) {
  write_blocks(20);
  create_image("image0", get_last_gsn());
  ASSERT_TRUE(run_task(open_device("c", "image/image0/volume0")->write(0, make_block(1000), true)));
  const std::string expected_content = read_volume(*open_device("c", "image/image0/volume0"));
  const StoreSnapshot data = etcd_.read_prefix("");
  etcd_.erase_data();
  world_.scheduler.run_for(20s);
  EXPECT_TRUE(has_event("copies_unknown"));
  etcd_.restore_data(data);
  world_.scheduler.run_for(20s);
  wait_for_members("a", {"a", "b"});
  EXPECT_TRUE(read_volume(*open_device("c", "image/image0/volume0")) == expected_content);
}

TEST_F(DataRetentionTest, RestartedCopyStartsNoViewInAnEmptyEtcd) {
  write_blocks(20);
  for (const char* name : {"a", "b"}) crash_node(name);
  // The copy opens only after the erasure, so it has not seen its view in etcd.
  get_node("a").disk.set_faults({.read_error_probability = 1, .path_prefix = get_copy_directory()});
  start_node("a");
  world_.scheduler.run_for(200ms);
  const StoreSnapshot data = etcd_.read_prefix("");
  etcd_.erase_data();
  wait_for_condition("the empty mirror", [&] { return has_event("copies_unknown"); });
  get_node("a").disk.set_faults({});
  world_.scheduler.run_for(20s);
  EXPECT_TRUE(etcd_.read_prefix(kCopySetPrefix).entries.empty());
  etcd_.restore_data(data);
  start_node("b");
  write_blocks(1);
  expect_copies(2, get_last_gsn());
}

TEST_F(DataRetentionTest, EtcdOfTheSourceSiteIsRefused) {
  write_blocks(20);
  const StoreSnapshot data = etcd_.read_prefix("");
  for (const char* name : {"a", "b", "c"}) crash_node(name);
  etcd_.erase_data();
  put_value(kOrderingPrefix + kGroup, pb::CopySet());
  put_value(kGroupPrefix + kGroup, spec_);
  for (const char* name : {"a", "b", "c"}) start_node(name);
  world_.scheduler.run_for(20s);
  for (const std::string& prefix : {kAppliancePrefix, kCopySetPrefix, kEventPrefix}) {
    EXPECT_TRUE(etcd_.read_prefix(prefix).entries.empty()) << prefix;
  }
  etcd_.restore_data(data);
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(DataRetentionTest, OldEtcdWithoutACatalogDeletesNoLaterStream) {
  write_blocks(20);
  for (const char* name : {"a", "b", "c"}) {
    crash_node(name);
    ASSERT_TRUE(get_node(name).disk.remove_path("/data/catalogs"));
  }
  etcd_.erase_data();
  spec_.clear_streams();
  put_value(kGroupPrefix + kGroup, spec_);
  start_node("a");
  world_.scheduler.run_for(20s);
  EXPECT_TRUE(has_copy_state("a"));
}

// The parameters are whether the appliances restart, and whether the restore raises etcd's revision.
class OldEtcdTest : public DataRetentionTest, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  void SetUp() override {
    DataRetentionTest::SetUp();
    write_blocks(20);
    old_data_ = etcd_.read_prefix("");
    if (std::get<1>(GetParam())) old_data_.revision += 1000000;
  }
  // Restores the old data, expects `name` to refuse it, and brings the current data back.
  void expect_refusal(const std::string& name) {
    world_.scheduler.run_for(2s);
    const StoreSnapshot current_data = etcd_.read_prefix("");
    etcd_.restore_data(old_data_);
    for (const char* node : {"a", "b", "c"}) {
      if (std::get<0>(GetParam())) restart_on_disks({{node, save_disk(node)}});
    }
    world_.scheduler.run_for(1min);
    EXPECT_FALSE(get_store_status(name));
    EXPECT_TRUE(has_copy_state(name));
    etcd_.restore_data(current_data);
    wait_for_condition("the acceptance", [&] { return get_store_status(name).has_value(); });
  }

  StoreSnapshot old_data_;
};

INSTANTIATE_TEST_SUITE_P(Restores, OldEtcdTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(OldEtcdTest, MovedCopyIsKept) {
  move_copies({"c"});
  write_blocks(20);
  expect_refusal("c");
  wait_for_members("c", {"c"});
  expect_copies(1, get_last_gsn());
}

TEST_P(OldEtcdTest, EarlierGenerationIsRefused) {
  spec_.set_revision(spec_.revision() + 1);
  fail_over(1, get_last_gsn());
  expect_refusal("a");
  wait_for_members("a", {"a", "b"});
}

TEST_P(OldEtcdTest, EarlierTrimPointIsRefused) {
  write_blocks(200);
  trim_log();
  expect_refusal("a");
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

}  // namespace
}  // namespace tidemark
