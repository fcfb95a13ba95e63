// Appends and reads while the in-sync set does not change.
#include "protocol/compression.h"
#include "recovery_site.h"

namespace tidemark {
namespace {

using AppendTest = RecoverySiteTest;

TEST_F(AppendTest, CommitsReorderedAndDuplicatedBatchesOnce) {
  world_.network.set_local_conditions(
      {.reorder_probability = 0.3, .duplicate_probability = 0.3, .maximum_extra_delay = 20ms});
  std::vector<Task<ReplyResult<pb::AppendBatch>>> calls;
  for (int index = 0; index < 100; ++index) {
    const Batch batch = make_batch();
    calls.push_back(append_batch(batch));
    calls.push_back(append_batch(batch));
  }
  std::ranges::reverse(calls);
  for (const auto& reply : run_task(wait_for_all(std::move(calls)))) EXPECT_TRUE(reply);
  EXPECT_EQ(get_report("a").summary().write_count_total(), 100);
  expect_copies(2, get_last_gsn());
}

TEST_F(AppendTest, NewEpochFencesTheOlderWriter) {
  write_blocks(3);
  const Batch late_batch = make_batch();
  const auto reply = open_epoch(2);
  EXPECT_EQ(from_proto(reply->summary().highest_gsn()), (Gsn{kTerm, 3}));
  EXPECT_TRUE(has_error_code(run_task(append_batch(late_batch)), ErrorCode::kStaleEpoch));
  EXPECT_EQ(open_epoch(1)->summary().position().epoch(), 2);
}

TEST_F(AppendTest, RefusesAnEpochThatIsNotOpen) {
  position_.epoch = 5;
  EXPECT_TRUE(has_error_code(run_task(append_batch(make_batch())), ErrorCode::kFailedPrecondition));
}

TEST_F(AppendTest, DiscardsACorruptBatchAndAcceptsItsRetry) {
  const Batch batch = make_batch();
  const Buffer corrupt_bytes = Buffer::copy_from(batch.get_bytes().get_span());
  corrupt_bytes.get_span().back() ^= 1;
  EXPECT_TRUE(has_error_code(run_task(call_primary(pb::AppendBatch(), {corrupt_bytes}, 0s)), ErrorCode::kUnavailable));
  EXPECT_TRUE(run_task(append_batch(batch)));
  expect_copies(2, get_last_gsn());
}

TEST_F(AppendTest, ReplicatesWithoutEtcd) {
  etcd_.set_quorum(false);
  world_.scheduler.run_for(30s);
  world_.network.reset_channels("a", "b");
  write_blocks(20);
  expect_copies(2, get_last_gsn());
}

TEST_F(AppendTest, CommitsNothingWithoutTheBackupUntilEtcdHasRemovedIt) {
  write_blocks(1);
  etcd_.set_quorum(false);
  crash_node("b");
  const Batch batch = make_batch();
  EXPECT_FALSE(run_task(append_batch(batch, 20s)));
  EXPECT_EQ(get_report("a").summary().write_count_total(), 1);
  etcd_.set_quorum(true);
  EXPECT_TRUE(run_task(append_batch(batch)));
  EXPECT_THAT(get_copy_set().in_sync(), testing::ElementsAre("a"));
}

class SmallBufferTest : public RecoverySiteTest {
 protected:
  SmallBufferTest() { buffer_bytes_ = kBlockBytes; }
};

TEST_F(SmallBufferTest, FullBufferLowersTheCreditAndKeepsReceivedBatches) {
  const Batch first = make_batch();
  const Batch second = make_batch();
  const Batch third = make_batch();
  EXPECT_TRUE(has_error_code(run_task(append_batch(second, 0s)), ErrorCode::kTimeout));
  EXPECT_TRUE(has_error_code(run_task(append_batch(third, 0s)), ErrorCode::kTimeout));
  pb::AppendBatch request;
  request.mutable_demand()->set_bytes(kMaximumCreditBytes);
  EXPECT_EQ(run_task(call_primary(request, {first.get_bytes()}, kTimeout)).value().credit_bytes(), kMinimumCreditBytes);
  EXPECT_TRUE(run_task(append_batch(make_batch())));
  EXPECT_EQ(get_report("a").summary().write_count_total(), 4);
}

class LogLimitTest : public RecoverySiteTest {
 protected:
  void SetUp() override {
    RecoverySiteTest::SetUp();
    write_blocks(20);
    request_.set_group(kGroup);
    (*request_.mutable_log_limits())[kStreamId] = get_report("a").log_demand().occupied_bytes() + kBlockBytes / 2;
    ASSERT_TRUE(run_task(get_client("a").call(request_, 1s)));
  }

  pb::WatchCopies request_;
};

TEST_F(LogLimitTest, BatchWaitsForATrimWhileTheCoordinatorRepeatsTheLimit) {
  const Batch batch = make_batch();
  for (int attempt = 0; attempt < 8; ++attempt) {
    ASSERT_FALSE(run_task(append_batch(batch, 0s)));
    EXPECT_GT(run_task(get_client("a").call(request_, 1s))->copies(0).log_demand().waiting_bytes(), 0);
  }
  trim_log();
  EXPECT_TRUE(run_task(append_batch(batch, 0s)));
  EXPECT_NE(get_report("a").log_demand().limit_bytes(), 0);
}

TEST_F(LogLimitTest, WaitingBatchSendsNoRequestsToTheBackup) {
  size_t message_count = 0;
  world_.network.set_interceptor([&](SimulatedNetwork::InterceptedMessage message) {
    if (message.sender.name == "a" && message.receiver.name == "b") ++message_count;
    message.transmit();
  });
  world_.scheduler.run_for(1s);
  const size_t idle_count = std::exchange(message_count, 0);
  EXPECT_FALSE(run_task(append_batch(make_batch(), 0s)));
  world_.network.set_interceptor({});
  EXPECT_LE(message_count, 2 * idle_count);
}

TEST_F(LogLimitTest, BacklogOfASlowCopyDoesNotCount) {
  get_node("b").disk.set_faults({.path_prefix = get_copy_directory(), .read_delay = 4s});
  pb::Retention retention;
  *retention.mutable_trim_cut()->mutable_point() = to_proto(get_last_gsn());
  put_value(kRetentionPrefix + kGroup, retention);
  const Duration start_time = world_.scheduler.get_time();
  write_blocks(10);
  EXPECT_LT(world_.scheduler.get_time() - start_time, 1s);
}

TEST_F(LogLimitTest, LimitEndsWhenTheCoordinatorIsSilent) {
  EXPECT_TRUE(run_task(append_batch(make_batch(), 5s)));
  EXPECT_EQ(get_report("a").log_demand().limit_bytes(), 0);
}

TEST_F(LogLimitTest, NewPrimaryAcceptsLittleBeforeItsFirstLimit) {
  crash_node("a");
  wait_for_members("b", {"b"});
  const uint64_t initial_bytes = get_report("b").log_bytes();
  for (int count = 0; count < 20 && run_task(append_batch(make_batch(), 0s));) ++count;
  EXPECT_GT(get_report("b").log_bytes(), initial_bytes);
  EXPECT_LT(get_report("b").log_bytes(), initial_bytes + spec_.settings().journal_size_bytes() / 20);
}

TEST_F(AppendTest, BackupThatTrimsSlowlyPacesAppendsBeforeItsDiskFills) {
  MemoryFileSystem& disk = get_node("b").disk;
  disk.set_capacity(4 * spec_.settings().journal_size_bytes());
  world_.scheduler.run_for(1s);  // The appliance measures its disk.
  disk.set_faults({.path_prefix = get_copy_directory(), .read_delay = 3s});
  pb::Retention retention;
  *retention.mutable_trim_cut()->mutable_point() = to_proto(kMaximumGsn);
  put_value(kRetentionPrefix + kGroup, retention);
  pb::WatchCopies request;
  request.set_group(kGroup);
  (*request.mutable_log_limits())[kStreamId] = 0;
  ASSERT_TRUE(run_task(get_client("a").call(request, 1s)));
  write_blocks(8 * spec_.settings().journal_size_bytes() / kBlockBytes);
  EXPECT_FALSE(has_event("disk_full"));
  EXPECT_EQ(get_copy_set().in_sync_size(), 2);
}

TEST_F(AppendTest, ReadExtentsReturnsDataAndZerosRecords) {
  write_blocks(1);
  pb::ReadExtents request;
  request.set_stream_id(kStreamId);
  request.set_volume_id(kVolumeId);
  *request.mutable_at() = to_proto(kMaximumGsn);
  *request.add_extents() = to_proto(Extent{kBlockBytes, kBlockBytes});
  *request.add_extents() = to_proto(Extent{8 * kBlockBytes, 100});
  const auto reply = run_task(get_client("a").call_for_payload(request, 1s));
  const Batch batch = Batch::parse(reply.value().payload).value();
  const std::vector<Record> records = batch.list_records();
  ASSERT_EQ(records.size(), 2);
  const Buffer data = Buffer::allocate(kBlockBytes);
  ASSERT_TRUE(decode_record(records[0], data.get_span()));
  EXPECT_TRUE(std::ranges::equal(data.get_span(), make_block(1).get_span()));
  EXPECT_EQ(records[1].header.type, RecordType::kZeros);

  request.mutable_extents(0)->set_length(9 * kMebibyte);
  EXPECT_TRUE(has_error_code(run_task(call_primary(request)), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error_code(run_task(get_client("b").call(request, 1s)), ErrorCode::kWrongNode));
}

}  // namespace
}  // namespace tidemark
