// Test images and failed-over volumes, through an appliance that has no copy.
#include "recovery/storage/copy_directory.h"
#include "recovery_site.h"
#include "rpc/frame.h"

namespace tidemark {
namespace {

class ExportTest : public RecoverySiteTest {
 protected:
  static constexpr const char* kImageExport = "image/image0/volume0";
  static constexpr const char* kFailoverExport = "group/group0/volume0";
  static constexpr Gsn kPoint{kTerm, 40};

  void SetUp() override {
    RecoverySiteTest::SetUp();
    write_blocks(50);
    create_image("image0", kPoint);
    expected_image_ = make_image(kPoint);
  }

  // Writes unaligned data and zeros, and records them in `expected_image_`.
  void write_randomly(BlockDevice& device, size_t write_count) {
    SeededRandom& random = world_.scheduler.get_random();
    for (size_t write_index = 0; write_index < write_count; ++write_index) {
      const bool is_zeros = write_index % 4 == 3;
      const uint64_t length = random.draw_between(1, is_zeros ? 3 * kBlockBytes : kBlockBytes);
      const uint64_t offset = random.draw_between(0, device.get_size() - length);
      const Buffer data =
          is_zeros ? Buffer::allocate_zeros(length) : make_block(random.draw_bits()).get_slice(0, length);
      const Status status =
          run_task(is_zeros ? device.write_zeros({offset, length}, true, false) : device.write(offset, data, false));
      ASSERT_TRUE(status) << status.error().message;
      expected_image_.replace(offset, length, to_text(data.get_span()));
    }
  }

  bool has_expected_content(BlockDevice& device) { return read_volume(device) == expected_image_; }

  std::string expected_image_;
};

TEST_F(ExportTest, ImageWritesChangeNeitherTheHistoryNorAnotherImage) {
  create_image("image1", kPoint);
  const auto device = open_device("c", kImageExport);
  write_randomly(*device, 40);
  EXPECT_TRUE(has_expected_content(*device));
  EXPECT_TRUE(read_volume(*open_device("a", "image/image1/volume0")) == make_image(kPoint));
  expect_copies(2, kPoint);
  expect_copies(2, get_last_gsn());
}

TEST_F(ExportTest, ImageSurvivesTrimmingAndTheLossOfEachCopyInTurn) {
  const auto device = open_device("c", kImageExport);
  write_randomly(*device, 20);
  write_blocks(300);
  trim_log({kPoint});
  for (const char* name : {"a", "b"}) {
    crash_node(name);
    replace_disk(name);
    write_randomly(*device, 10);
    start_node(name);
    write_randomly(*device, 100);
    wait_for_members("a", {"a", "b"});
    EXPECT_TRUE(has_expected_content(*device));
  }
}

TEST_F(ExportTest, ImageWritesSurviveARestartWithOneOldDisk) {
  const auto device = open_device("c", kImageExport);
  const auto old_disk = save_disk("a");
  write_randomly(*device, 20);
  for (const char* name : {"a", "b"}) crash_node(name);
  replace_disk("a", old_disk);
  for (const char* name : {"a", "b"}) start_node(name);
  wait_for_members("a", {"a", "b"});
  EXPECT_TRUE(has_expected_content(*device));
}

TEST_F(ExportTest, ImageAtAPointThatStaleDisksLackIsNotServed) {
  constexpr Gsn kLostPoint{kTerm, 55};
  const auto stale_disk_a = save_disk("a");
  const auto stale_disk_b = save_disk("b");
  write_blocks(10);
  create_image("image1", kLostPoint);
  const auto device = open_device("c", "image/image1/volume0");
  ASSERT_TRUE(read_volume(*device) == make_image(kLostPoint));
  const uint64_t history_id = get_copy_set().history_id();
  for (const char* name : {"a", "b"}) crash_node(name);
  replace_disk("a", stale_disk_a);
  replace_disk("b", stale_disk_b);
  for (const char* name : {"a", "b"}) start_node(name);
  EXPECT_TRUE(has_expected_content(*open_device("c", kImageExport)));
  ASSERT_EQ(get_copy_set().history_id(), history_id);
  EXPECT_FALSE(run_task(device->read({0, kBlockBytes})));
  EXPECT_FALSE(run_task(device->write(0, make_block(1000), false)));

  // The next range starts above the lost point, so highest_gsn passes it.
  ASSERT_TRUE(open_epoch(2));
  BatchHeader header{.stream_id = kStreamId, .epoch = 2, .sequence = 1};
  set_watermark(header, {{kTerm, 70}}, {{kTerm, 80}});
  ASSERT_TRUE(run_task(append_batch(BatchBuilder().build(header))));
  EXPECT_FALSE(run_task(device->read({0, kBlockBytes})));
  EXPECT_TRUE(has_expected_content(*open_device("c", kImageExport)));
}

TEST_F(ExportTest, DeposedPrimaryServesNoStaleRead) {
  const auto stale_device = open_device("a", kImageExport);
  const auto device = open_device("c", kImageExport);
  world_.network.block_traffic("*", "a");
  world_.network.block_traffic("a", "*");
  write_randomly(*device, 5);
  EXPECT_FALSE(run_task(stale_device->read({0, kBlockBytes})));
  world_.network.unblock_traffic("*", "a");
  world_.network.unblock_traffic("a", "*");
  EXPECT_TRUE(has_expected_content(*stale_device));
}

TEST_F(ExportTest, DelayedDuplicatesDoNotUndoLaterWrites) {
  const auto device = open_device("c", kImageExport);
  world_.network.set_local_conditions({.duplicate_probability = 0.5, .maximum_extra_delay = 100ms});
  write_randomly(*device, 200);
  world_.scheduler.run_for(1s);
  EXPECT_TRUE(has_expected_content(*device));
}

TEST_F(ExportTest, ClosedImageFailsRequestsAndFreesItsWrites) {
  const auto device = open_device("c", kImageExport);
  write_randomly(*device, 10);
  ASSERT_GT(get_report("b").pin_bytes(), 0);
  delete_value(kImagePrefix + "image0");
  wait_for_condition("the deletion", [&] { return get_report("a").pin_bytes() + get_report("b").pin_bytes() == 0; });
  for (const char* name : {"a", "b"}) {
    wait_for_condition("the removal of the files", [&] {
      return !get_node(name).disk.list_directory(get_child_directory(get_copy_directory(), "image0"));
    });
  }
  EXPECT_TRUE(has_error_code(run_task(device->read({0, kBlockBytes})), ErrorCode::kIoError));
  EXPECT_TRUE(has_error_code(run_task(get_node("a").process->service.open_export(kImageExport)), ErrorCode::kNotFound));
}

TEST_F(ExportTest, DelayedWriteOfADeadApplianceDoesNotFollowANewConnection) {
  auto device = open_device("c", kImageExport);
  ASSERT_TRUE(run_task(device->write(0, make_block(1000), false)));
  std::vector<Callback> delayed_transmissions;
  world_.network.set_interceptor([&](SimulatedNetwork::InterceptedMessage message) {
    const bool is_write = parse_frame(message.bytes)->header.method_id == get_method_id<pb::AccessVolume>();
    if (!is_write || message.sender.name != "c") return message.transmit();
    delayed_transmissions.push_back(std::move(message.transmit));
  });
  // The appliance abandons the request, as it does when it dies.
  EXPECT_FALSE(run_task(run_with_timeout(client_runtime_, 100ms, device->write(0, make_block(1001), false))));
  world_.network.set_interceptor({});
  ASSERT_EQ(delayed_transmissions.size(), 1);
  device = open_device("b", kImageExport);
  ASSERT_TRUE(run_task(device->write(0, make_block(1002), false)));
  const std::string expected_image = read_volume(*device);
  delayed_transmissions.front()();
  world_.scheduler.run_for(1s);
  EXPECT_TRUE(read_volume(*device) == expected_image);
}

TEST_F(ExportTest, DataExtentsIncludeTheImageAndItsWrites) {
  const auto device = open_device("c", kImageExport);
  ASSERT_TRUE(run_task(device->write(60 * kBlockBytes, make_block(1000), false)));
  const auto extents = run_task(device->list_data_extents({0, device->get_size()}));
  EXPECT_THAT(extents.value(), testing::ElementsAre(Extent{kBlockBytes, kPoint.index * kBlockBytes},
                                                    Extent{60 * kBlockBytes, kBlockBytes}));
}

TEST_F(ExportTest, HandshakeDoesNotWaitForAnEtcdWithoutAQuorum) {
  fail_over(1, kPoint);
  write_randomly(*open_device("c", kFailoverExport), 1);
  etcd_.set_quorum(false);
  for (int attempt = 0; attempt < 10; ++attempt) {
    const Duration start_time = world_.scheduler.get_time();
    // A client that negotiates metadata contexts opens the export twice.
    open_device("c", kFailoverExport);
    const auto device = open_device("c", kFailoverExport);
    EXPECT_LT(world_.scheduler.get_time() - start_time, 1s);
    EXPECT_TRUE(device->may_have_later_generation());
    EXPECT_TRUE(has_expected_content(*device));
    world_.scheduler.run_for(500ms);
  }
}

TEST_F(ExportTest, FirstDataExtentIncludesShortHoles) {
  fail_over(1, kPoint);
  const auto device = open_device("c", kFailoverExport);
  ASSERT_TRUE(run_task(device->write(60 * kBlockBytes, make_block(1000), false)));
  EXPECT_THAT(run_task(device->list_first_data_extents({0, device->get_size()})).value(),
              testing::ElementsAre(Extent{kBlockBytes, 60 * kBlockBytes}));
  EXPECT_EQ(run_task(device->list_data_extents({0, device->get_size()})).value().size(), 2);
}

TEST_F(ExportTest, FailedOverGrantThatOvertakesAnotherIsRepeated) {
  fail_over(1, kPoint);
  const auto device = open_device("c", kFailoverExport);
  write_randomly(*device, 1);
  const auto write_after = [](Runtime& runtime, Duration delay, BlockDevice& target, Buffer data) -> Task<Status> {
    co_await sleep_for(runtime, delay);
    co_return co_await target.write(0, std::move(data), false);
  };
  Runtime& runtime = get_node("c").process->runtime;
  const uint64_t previous_index = last_grant_.index;
  next_grant_delay_ = 100ms;
  std::vector<Task<Status>> writes;
  writes.push_back(write_after(runtime, 0ms, *device, make_block(1001)));
  writes.push_back(write_after(runtime, 30ms, *device, make_block(1002)));

  for (const Status& status : run_task(wait_for_all(std::move(writes)))) EXPECT_TRUE(status);

  EXPECT_EQ(last_grant_.index, previous_index + 3);
  expected_image_.replace(0, kBlockBytes, to_text(make_block(1002).get_span()));
  EXPECT_TRUE(has_expected_content(*device));
}

TEST_F(ExportTest, FailedOverWritesSurviveThePrimaryWithoutAGap) {
  fail_over(1, kPoint);
  const auto device = open_device("c", kFailoverExport);
  write_randomly(*device, 20);
  crash_node("a");
  write_randomly(*device, 20);
  EXPECT_TRUE(has_expected_content(*device));
  const Gsn last_write = last_grant_;
  world_.scheduler.run_for(2s);
  const pb::CoverageRange range = *get_report("b").summary().ranges().rbegin();
  EXPECT_EQ(from_proto(range.first().gsn()), (Gsn{last_write.term, 1}));
  EXPECT_GT(from_proto(range.last().gsn()), last_write);
}

TEST_F(ExportTest, FailedOverWriteNeedsOnlyItsOwnSizeBelowTheLogLimit) {
  fail_over(1, kPoint);
  const auto device = open_device("c", kFailoverExport);
  write_randomly(*device, 1);
  pb::WatchCopies request;
  request.set_group(kGroup);
  const uint64_t limit_bytes = get_report("a").log_demand().occupied_bytes() + 4 * kBlockBytes;
  (*request.mutable_log_limits())[kStreamId] = limit_bytes;
  ASSERT_TRUE(run_task(get_client("a").call(request, 1s)));

  ASSERT_TRUE(run_task(device->write(0, make_block(1000), false)));

  // A write that had waited would have ended the limit, since no coordinator repeats it.
  EXPECT_EQ(get_report("a").log_demand().limit_bytes(), limit_bytes);
}

TEST_F(ExportTest, NewGenerationFencesTheFailedOverVolume) {
  fail_over(1, kPoint);
  const auto old_device = open_device("c", kFailoverExport);
  write_randomly(*old_device, 5);
  ASSERT_TRUE(open_epoch(get_generation_base(2)));
  EXPECT_TRUE(has_error_code(run_task(old_device->write(0, make_block(1000), false)), ErrorCode::kIoError));
  fail_over(2, {kTerm, 10});
  EXPECT_TRUE(read_volume(*open_device("c", kFailoverExport)) == make_image({kTerm, 10}));
  EXPECT_TRUE(has_error_code(run_task(old_device->read({0, kBlockBytes})), ErrorCode::kIoError));
}

TEST_F(ExportTest, FailedOverDataIsNotDiscardedWhileItsDiskMayReturn) {
  fail_over(1, kPoint);
  const auto device = open_device("c", kFailoverExport);
  crash_node("b");
  write_randomly(*device, 5);
  crash_node("a");
  const auto disk = save_disk("a");
  replace_disk("a");
  start_node("a");
  wait_for_problem("a", "declare-lost");
  crash_node("a");
  replace_disk("a", disk);
  start_node("a");
  EXPECT_TRUE(has_expected_content(*device));
}

TEST_F(ExportTest, FailedOverVolumeFailsAfterEveryCopyIsDeclaredLost) {
  fail_over(1, kPoint);
  const auto device = open_device("c", kFailoverExport);
  for (const char* name : {"a", "b"}) crash_node(name);
  for (const char* name : {"a", "b"}) {
    replace_disk(name);
    start_node(name);
    declare_lost(name);
  }
  wait_for_members("a", {"a", "b"});
  EXPECT_TRUE(has_error_code(run_task(device->read({0, kBlockBytes})), ErrorCode::kIoError));
}

}  // namespace
}  // namespace tidemark
