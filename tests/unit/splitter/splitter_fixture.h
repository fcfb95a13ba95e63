// A splitter with one volume that replicates to a FakeSite, in simulated time.
#pragma once

#include <gmock/gmock.h>

#include "base/log.h"
#include "fake_site.h"
#include "splitter/splitter.h"

namespace tidemark::splitter {

inline constexpr const char* kPath = "/volume";
inline constexpr const char* kStatePath = "/volume.tidemark";
inline constexpr uint64_t kBlock = 4096;
inline constexpr uint8_t kForeignByte = 9;

class SplitterTest : public testing::Test {
 protected:
  using PendingWrite = Promise<Status>;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    const auto file = *disk.open_file(kPath, OpenMode::kCreateIfMissing);
    ASSERT_TRUE(file->resize(FakeSite::kVolumeBytes) && file->sync() && disk.sync_directory("/"));
    start_splitter();
    wait_for_replication();
  }

  void TearDown() override { kill_splitter(); }

  void start_splitter() {
    runtime.emplace(world, disk, NodeIdentity{.name = "host0", .role = Role::kSplitter});
    splitter = *world.scheduler.run_until_complete(Splitter::start(*runtime, config));
    device = world.scheduler.run_until_complete(splitter->open_export("data")).value_or(nullptr);
  }

  // Returns the reported problem, after checking that the volume is not served and the recovery copy is untouched.
  std::string restart_and_get_refusal() {
    const std::vector<uint8_t> image = site.build_image();
    start_splitter();
    world.scheduler.run_for(5s);
    EXPECT_EQ(device, nullptr);
    EXPECT_TRUE(site.build_image() == image);
    return site.last_report.streams(0).problem();
  }

  void kill_splitter() {
    if (runtime) runtime->kill();
    writes.cancel_all();
    device.reset();
    splitter.reset();
    runtime.reset();
    disk.restart();
  }

  void stop_splitter() {
    ASSERT_TRUE(world.scheduler.run_until_complete(splitter->stop()));
    kill_splitter();
  }

  void set_mode(pb::Mode mode) {
    site.assignment.set_mode(mode);
    site.assignment.set_mode_revision(site.assignment.mode_revision() + 1);
    site.publish_assignment();
    world.scheduler.run_for(1s);
  }

  PendingWrite start_write(uint64_t offset, uint8_t value, uint64_t length = kBlock, bool force_unit_access = false) {
    const Buffer data = Buffer::allocate(length);
    std::ranges::fill(data.get_span(), value);
    const PendingWrite result;
    writes.spawn(detail::fulfill_promise(device->write(offset, data, force_unit_access), result));
    return result;
  }

  Status wait_for_write(const PendingWrite& write) {
    return world.scheduler.run_until_complete(write.wait_for_value());
  }

  void write_block(uint64_t offset, uint8_t value) { ASSERT_TRUE(wait_for_write(start_write(offset, value))); }

  // Returns once the write's own request for a GSN is held.
  PendingWrite start_held_write(uint64_t offset, uint8_t value) {
    site.is_holding_grants = true;
    world.scheduler.run_for(2ms);
    const size_t request_count = site.held_grants.size();
    PendingWrite write = start_write(offset, value);
    EXPECT_TRUE(world.scheduler.run_until([&] { return site.held_grants.size() > request_count; }));
    return write;
  }

  void answer_held_grant(size_t request_index, Gsn first) {
    site.held_grants[request_index].first.set_value(first);
    world.scheduler.run_for(2ms);
  }

  void wait_for_replication() {
    site.is_holding_grants = false;
    const Gsn point = site.take_gsns(1);
    ASSERT_TRUE(world.scheduler.run_until([&] { return site.get_covered_gsn() > point; }, 200s));
    std::vector<uint8_t> production(FakeSite::kVolumeBytes);
    ASSERT_TRUE((*disk.open_file(kPath, OpenMode::kExisting))->read(0, production));
    ASSERT_TRUE(site.build_image(site.get_covered_gsn()) == production);
  }

  void use_block_device() {
    stop_splitter();
    disk.block_device_path = kPath;
    config.volumes.front().state_path = "/state";
    disk.restore_snapshot("/state", disk.take_snapshot(kStatePath));
    start_splitter();
    wait_for_replication();
  }

  // Another program writes kForeignByte.
  void write_foreign_byte(uint64_t offset) {
    const auto file = *disk.open_file(kPath, OpenMode::kExisting);
    ASSERT_TRUE(file->write(offset, std::array{kForeignByte}) && file->sync());
  }

  uint8_t read_production_byte(uint64_t offset) const {
    uint8_t byte = 0;
    disk.get_content(kPath).read(offset, {&byte, 1});
    return byte;
  }

  pb::GapReason get_last_gap_reason() const { return site.copy.summary.ranges().rbegin()->preceding_gap_reason(); }
  uint64_t get_resync_bytes() const { return site.copy.summary.resync_bytes_total(); }

  SimulatedWorld world{1};
  FakeSite site{world};
  MemoryFileSystem disk;
  SplitterConfig config{.name = "host0",
                        .appliances = {FakeSite::kAddresses.begin(), FakeSite::kAddresses.end()},
                        .volumes = {{.name = "data", .path = kPath}},
                        .buffer_bytes = 16 * kMebibyte,
                        .spill_bytes = 0};
  std::optional<SimulatedRuntime> runtime;
  std::unique_ptr<Splitter> splitter;
  std::unique_ptr<BlockDevice> device;
  TaskScope writes;
};

}  // namespace tidemark::splitter
