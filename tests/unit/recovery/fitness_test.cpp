// An appliance without etcd or a working disk gives up its roles, and a busy test image costs no copy its role.
#include "recovery_site.h"
#include "rpc/frame.h"

namespace tidemark {
namespace {

template <typename T>
Task<> discard_result(Task<T> task) {
  std::ignore = co_await std::move(task);
}

class FitnessTest : public RecoverySiteTest {
 protected:
  void set_job_delays(const std::string& name, const JobDelays& delays) {
    get_node(name).process->runtime.set_job_delays(delays);
  }

  void TearDown() override { world_.network.set_interceptor({}); }

  static auto read_concurrently(BlockDevice& device, size_t read_count, uint64_t read_bytes) {
    std::vector<Task<Result<Buffer>>> reads;
    while (reads.size() < read_count) reads.push_back(device.read({0, read_bytes}));
    return wait_for_all(std::move(reads));
  }

  std::unique_ptr<BlockDevice> open_test_image(const std::string& name = "a") {
    write_blocks(kBlockCount);
    create_image("image0", get_last_gsn());
    return open_device(name, "image/image0/volume0");
  }

  // Returns devices on "c", each with its own limit of started reads.
  std::vector<std::unique_ptr<BlockDevice>> open_further_images() {
    std::vector<std::unique_ptr<BlockDevice>> devices;
    while (devices.size() < 16) {
      const std::string image_id = fmt::format("further{}", devices.size());
      create_image(image_id, get_last_gsn());
      devices.push_back(open_device("c", get_image_export_name(image_id, "volume0")));
    }
    return devices;
  }

  static void exceed_forwarding_memory(const std::vector<std::unique_ptr<BlockDevice>>& devices, TaskScope& reads) {
    for (const auto& device : devices) {
      const size_t read_count = 4 * kForwardedBytesPerPeer / device->get_size() / devices.size();
      reads.spawn(discard_result(read_concurrently(*device, read_count, device->get_size())));
    }
  }
};

TEST_F(FitnessTest, BackupReplacesAPrimaryWithoutEtcd) {
  write_blocks(5);
  world_.network.block_traffic("a", etcd_.get_name());
  wait_for_condition("the takeover", [&] { return get_copy_set().primary() == "b"; });
  write_blocks(5);
  EXPECT_EQ(get_copy_set().in_sync_size(), 2);
  const uint64_t view = get_copy_set().view();
  world_.scheduler.run_for(20s);
  EXPECT_EQ(get_copy_set().view(), view);

  world_.network.unblock_traffic("a", etcd_.get_name());
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(FitnessTest, BackupWithoutEtcdReportsIt) {
  world_.network.block_traffic("b", etcd_.get_name());
  wait_for_problem("b", "does not reach etcd");
  EXPECT_FALSE(get_report("b").is_in_sync());
  EXPECT_TRUE(get_report("a").is_in_sync());
}

TEST_F(FitnessTest, ApplianceWithoutADataDirectoryIsUnfit) {
  crash_node("c");
  replace_disk("c");
  ASSERT_TRUE(get_node("c").disk.open_file(kDataDirectory, OpenMode::kCreateIfMissing));  // Not a directory.
  start_node("c");
  const Membership& membership = get_node("a").process->context.membership;
  world_.scheduler.run_for(10s);
  EXPECT_TRUE(membership.is_alive("c"));
  EXPECT_FALSE(membership.is_fit("c"));
  ASSERT_TRUE(get_node("c").disk.remove_path(kDataDirectory));
  wait_for_condition("a fit appliance", [&] { return membership.is_fit("c"); });
}

class HungBackupTest : public FitnessTest, public testing::WithParamInterface<Duration> {};

TEST_P(HungBackupTest, DoesNotRemoveAPausedPrimary) {
  write_blocks(5);
  set_job_delays("b", {.is_disk_hung = true});
  world_.scheduler.run_for(GetParam());
  get_node("a").process->runtime.suspend();
  world_.scheduler.run_for(3s);
  get_node("a").process->runtime.resume();
  world_.scheduler.run_for(10s);
  ASSERT_EQ(get_copy_set().primary(), "a");
  write_blocks(5);
}

INSTANTIATE_TEST_SUITE_P(BeforeAndAfterDetection, HungBackupTest, testing::Values(0s, 15s));

TEST_F(FitnessTest, DeepQueueOfImageWritesKeepsTheBackupInSync) {
  const std::unique_ptr<BlockDevice> device = open_test_image();
  ASSERT_TRUE(run_task(device->write(0, make_block(1), false)));  // This starts the session of the child stream.
  set_job_delays("b", {.maximum_delay = 1ms});
  set_job_delays("a", {.maximum_delay = 1us});
  int session_count = 0;
  world_.network.set_interceptor([&](SimulatedNetwork::InterceptedMessage message) {
    if (parse_frame(message.bytes)->header.method_id == get_method_id<pb::StartSession>()) ++session_count;
    message.transmit();
  });
  std::vector<Task<Status>> writes;
  while (writes.size() < 3000)
    writes.push_back(device->write(writes.size() % kBlockCount * kBlockBytes, make_block(1), false));
  for (const Status& status : run_task(wait_for_all(std::move(writes)))) ASSERT_TRUE(status);
  EXPECT_EQ(session_count, 0);
  EXPECT_EQ(get_copy_set().in_sync_size(), 2);
  EXPECT_FALSE(has_event("copy_removed"));
}

// The simulated workers have no limit, so the duration shows how many reads were jobs at once.
TEST_F(FitnessTest, DeepQueueOfImageReadsEntersTheJobQueueGradually) {
  constexpr Duration kMeanJobDuration = 5ms;
  constexpr int kRoundCount = 50;
  const std::unique_ptr<BlockDevice> device = open_test_image();
  set_job_delays("a", {.maximum_delay = 2 * kMeanJobDuration});
  const Duration start_time = world_.scheduler.get_time();
  for (const auto& data :
       run_task(read_concurrently(*device, kRoundCount * kMaximumConcurrentClientReads, kBlockBytes)))
    ASSERT_TRUE(data);
  EXPECT_GT(world_.scheduler.get_time() - start_time, kRoundCount * kMeanJobDuration / 2);
}

TEST_F(FitnessTest, DeepQueueOfImageReadsStartsFewRequestsAndDelaysNoOtherImage) {
  const std::unique_ptr<BlockDevice> device = open_test_image("c");
  create_image("other", get_last_gsn());
  const std::unique_ptr<BlockDevice> other_device = open_device("c", "image/other/volume0");
  uint64_t request_count = 0;
  world_.network.set_interceptor([&](SimulatedNetwork::InterceptedMessage message) {
    if (parse_frame(message.bytes)->header.method_id != get_method_id<pb::AccessVolume>()) return message.transmit();
    ++request_count;
  });
  TaskScope reads;
  reads.spawn(discard_result(read_concurrently(*device, 5000, kBlockBytes)));
  world_.scheduler.run_for(1s);
  EXPECT_EQ(request_count, kMaximumStartedReadsPerStream);
  world_.network.set_interceptor({});
  EXPECT_TRUE(run_task(run_with_timeout(client_runtime_, 1s, other_device->read({0, kBlockBytes}))));
}

TEST_F(FitnessTest, ForwardedRequestsAreLimitedPerPrimary) {
  constexpr uint64_t kReadBytes = kBlockCount * kBlockBytes;
  write_blocks(kBlockCount);
  const auto devices = open_further_images();
  uint64_t forwarded_bytes = 0;
  world_.network.set_interceptor([&](SimulatedNetwork::InterceptedMessage message) {
    if (parse_frame(message.bytes)->header.method_id != get_method_id<pb::AccessVolume>()) return message.transmit();
    forwarded_bytes += kReadBytes;
  });
  TaskScope reads;
  exceed_forwarding_memory(devices, reads);
  world_.scheduler.run_for(1s);
  EXPECT_GT(forwarded_bytes, kForwardedBytesPerPeer / 2);
  EXPECT_LE(forwarded_bytes, kForwardedBytesPerPeer);
}

TEST_F(FitnessTest, WaitingRequestsOfOneGroupDoNotDelayTheForwardingOfAnother) {
  constexpr uint64_t kReadBytes = kBlockCount * kBlockBytes;
  write_blocks(kBlockCount);
  const auto stalled_devices = open_further_images();
  pb::GroupSpec other_spec = spec_;
  other_spec.set_name("group1");
  other_spec.set_id(kGroupId + 1);
  put_value(kGroupPrefix + other_spec.name(), other_spec);
  pb::ImageRecord image;
  image.set_id("image1");
  image.set_group(other_spec.name());
  *image.mutable_point()->mutable_gsn() = to_proto(get_last_gsn());
  image.add_stream_ids(kStreamId);
  put_value(kImagePrefix + image.id(), image);
  const std::unique_ptr<BlockDevice> device = open_device("c", "image/image1/volume0");
  bool is_forwarded = false;
  world_.network.set_interceptor([&](SimulatedNetwork::InterceptedMessage message) {
    const Frame frame = parse_frame(message.bytes).value();
    if (frame.header.method_id != get_method_id<pb::AccessVolume>()) return message.transmit();
    is_forwarded |= parse_message<pb::AccessVolume>(frame.message.body.get_span())->image_id() == image.id();
  });
  TaskScope reads;
  exceed_forwarding_memory(stalled_devices, reads);
  reads.spawn(discard_result(device->read({0, kReadBytes})));
  world_.scheduler.run_for(1s);
  EXPECT_TRUE(is_forwarded);
}

}  // namespace
}  // namespace tidemark
