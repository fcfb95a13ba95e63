// Rebuilds and catch-ups that compete with replication and trimming.
#include <gtest/gtest-spi.h>

#include <cstring>
#include <deque>

#include "recovery/backfill/backfill.pb.h"
#include "recovery_site.h"
#include "rpc/frame.h"

namespace tidemark {
namespace {

// "b" has lost its disk, and a second volume makes its rebuild several times as large as the pipeline.
class RebuildLoadTest : public RecoverySiteTest {
 protected:
  static constexpr VolumeId kLargeVolumeId = 2;
  static constexpr uint64_t kLargeVolumeBytes = 64 * kMebibyte;
  static constexpr uint64_t kWriteBytes = 64 * kKibibyte;
  static constexpr uint64_t kJournalBytes = 4 * kMebibyte;

  void SetUp() override {
    RecoverySiteTest::SetUp();
    spec_.mutable_settings()->set_retention_us(Duration(24h).count());
    spec_.mutable_settings()->set_journal_size_bytes(kJournalBytes);
    spec_.mutable_streams(0)->add_volumes()->set_id(kLargeVolumeId);
    put_value(kGroupPrefix + kGroup, spec_);
    crash_node("b");
    replace_disk("b");
    for (uint64_t offset = 0; offset < kLargeVolumeBytes; offset += kWriteBytes) write_large_volume(offset);
    trim_log();
    world_.network.set_interceptor(
        [this](SimulatedNetwork::InterceptedMessage message) { intercept_message(std::move(message)); });
  }

  void TearDown() override { world_.network.set_interceptor({}); }

  Batch make_large_batch(uint64_t offset) {
    const Buffer data = Buffer::allocate(kWriteBytes);
    for (uint64_t index = 0; index < kWriteBytes; index += sizeof(uint64_t)) {
      const uint64_t word = random_.draw_bits();
      std::memcpy(data.data() + index, &word, sizeof(word));
    }
    ++last_index_;
    BatchBuilder builder;
    builder.add_write({get_last_gsn()}, kLargeVolumeId, offset, data);
    BatchHeader header{.stream_id = kStreamId, .epoch = position_.epoch, .sequence = ++position_.sequence};
    set_watermark(header, {{kTerm, 1}}, {get_last_gsn(), label_time_});
    label_time_ += label_interval_;
    return builder.build(header);
  }

  void write_large_volume(uint64_t offset) { ASSERT_TRUE(run_task(append_batch(make_large_batch(offset)))); }

  // Trims and limits the log as a coordinator does.
  Task<> run_coordinator() {
    pb::WatchCopies request;
    request.set_group(kGroup);
    (*request.mutable_log_limits())[kStreamId] = kJournalBytes;
    while (true) {
      const Gsn trim_point{kTerm, last_index_ - kJournalBytes / kWriteBytes / 2};
      *retention_.mutable_trim_cut()->mutable_point() = to_proto(trim_point);
      put_value(kRetentionPrefix + kGroup, retention_);
      const auto reply = co_await get_client("a").call(request, 5s);
      maximum_log_bytes_ = std::max(maximum_log_bytes_, reply->copies(0).log_bytes());
      co_await sleep_for(client_runtime_, 20ms);
    }
  }

  // Writes `queue_depth_` times within the first `range_bytes`, while the coordinator runs.
  void run_load_step(Duration interval = 50ms, uint64_t range_bytes = kLargeVolumeBytes) {
    if (coordinator_.is_empty()) coordinator_.spawn(run_coordinator());
    append_batches(range_bytes);
    world_.scheduler.run_for(interval);
  }

  void append_batches(uint64_t range_bytes = kLargeVolumeBytes) {
    std::deque<Batch> batches;
    std::vector<Task<ReplyResult<pb::AppendBatch>>> appends;
    while (appends.size() < queue_depth_) {
      batches.push_back(make_large_batch(random_.draw_below(range_bytes / kWriteBytes) * kWriteBytes));
      appends.push_back(append_batch(batches.back()));
    }
    for (const auto& reply : run_task(wait_for_all(std::move(appends)))) ASSERT_TRUE(reply);
  }

  void expect_equal_copies(Gsn at) {
    pb::HashExtents request;
    request.set_volume_id(kLargeVolumeId);
    *request.mutable_at() = to_proto(at);
    request.set_block_bytes(kMebibyte);
    request.set_from_every_copy(true);
    for (uint64_t offset = 0; offset < kLargeVolumeBytes; offset += kMebibyte) {
      request.clear_extents();
      *request.add_extents() = to_proto(Extent{offset, kMebibyte});
      const auto reply = run_task(call_primary(request));
      ASSERT_TRUE(reply) << reply.error().message;
      ASSERT_EQ(reply->copies_size(), 2);
      ASSERT_EQ(reply->copies(0).hashes(), reply->copies(1).hashes()) << "offset=" << offset;
    }
  }

  // Passes the messages to all backups through one link of `backup_bytes_per_second_`.
  void intercept_message(SimulatedNetwork::InterceptedMessage message) {
    const Frame frame = parse_frame(message.bytes).value();
    const std::pair call(message.connection_id, frame.header.call_id);
    if (frame.header.method_id == get_method_id<pb::OpenBackfill>()) {
      const auto request = parse_message<pb::OpenBackfill>(frame.message.body.get_span());
      if (!request->has_log_after()) snapshot_transfer_ids_.insert(request->transfer_id());
    } else if (frame.header.method_id == get_method_id<pb::ReadBackfill>()) {
      backfill_calls_.insert(call);
      maximum_backfill_call_count_ = std::max(maximum_backfill_call_count_, backfill_calls_.size());
      rebuild_count_ +=
          snapshot_transfer_ids_.erase(parse_message<pb::ReadBackfill>(frame.message.body.get_span())->transfer_id());
    }
    const bool is_backfill_reply = frame.header.kind == FrameKind::kReply && backfill_calls_.erase(call) != 0;
    if (!is_backfill_reply && frame.header.method_id != get_method_id<pb::Replicate>()) return message.transmit();
    sent_bytes_ += message.bytes.size();
    const Duration now = world_.scheduler.get_time();
    link_idle_time_ = std::max(link_idle_time_, now) + Duration(1s) * message.bytes.size() / backup_bytes_per_second_;
    timers_.push_back(client_runtime_.start_timer(link_idle_time_ - now, std::move(message.transmit)));
  }

  // Restarts "b" with a backlog that is larger than the pipeline.
  void start_catch_up() {
    start_node("b");
    wait_for_members("a", {"a", "b"});
    crash_node("b");
    for (uint64_t offset = 0; offset < kLargeVolumeBytes; offset += kWriteBytes) write_large_volume(offset);
    start_node("b");
  }

  bool has_backup_joined() const { return contains_name(get_copy_set().in_sync(), "b"); }

  // Returns the simulated time from the start of the rebuild under load until "b" is in the set.
  Duration measure_rebuild_duration() {
    start_node("b");
    while (rebuild_count_ == 0) run_load_step();
    const Duration start_time = world_.scheduler.get_time();
    while (!has_backup_joined() && world_.scheduler.get_time() < start_time + kTimeout) run_load_step();
    return world_.scheduler.get_time() - start_time;
  }

  SeededRandom random_{1};
  pb::Retention retention_;
  int64_t backup_bytes_per_second_ = 4 * kMebibyte;
  size_t queue_depth_ = 1;
  WallTime label_time_;
  Duration label_interval_{};  // A short one makes the batches ever later, as if the host's backlog grew.
  uint64_t sent_bytes_ = 0;
  uint64_t maximum_log_bytes_ = 0;
  size_t rebuild_count_ = 0;
  size_t maximum_backfill_call_count_ = 0;

 private:
  std::set<uint64_t> snapshot_transfer_ids_;                // Of those that have not been read yet.
  std::set<std::pair<uint64_t, uint64_t>> backfill_calls_;  // Connection and call.
  Duration link_idle_time_{};
  std::vector<std::unique_ptr<Timer>> timers_;
  TaskScope coordinator_;
};

TEST_F(RebuildLoadTest, OneRebuildOutlastsManyTurnoversAndFollowsThePins) {
  queue_depth_ = 4;
  start_node("b");
  const uint64_t first_index = last_index_;
  std::deque<Gsn> pins;
  for (int step = 0; !has_backup_joined(); ++step) {
    ASSERT_LT(step, 2000);
    if (step % 50 == 0) {
      pins.push_back(get_last_gsn());
      if (pins.size() > 3) pins.erase(pins.begin() + step / 50 % 2);
      retention_.clear_pins();
      for (const Gsn pin : pins) *retention_.add_pins()->mutable_cut()->mutable_point() = to_proto(pin);
    }
    run_load_step();
  }

  EXPECT_EQ(rebuild_count_, 1);
  EXPECT_GT((last_index_ - first_index) * kWriteBytes, 4 * kJournalBytes);
  EXPECT_LE(maximum_log_bytes_, kJournalBytes);
  for (const Gsn pin : pins) expect_equal_copies(pin);
  expect_equal_copies(get_last_gsn());
}

TEST_F(RebuildLoadTest, RebuildUsesTheWholeLinkWhileCommitsAreFast) {
  backup_bytes_per_second_ = 32 * kMebibyte;
  EXPECT_LT(measure_rebuild_duration(), 3s);
}

TEST_F(RebuildLoadTest, RebuildUsesTheSpareCapacityOfALinkWithoutDelayingItsCommits) {
  backup_bytes_per_second_ = 16 * kMebibyte;
  set_placement({"a", "b", "c"});
  wait_for_members("a", {"a", "c"});
  rebuild_count_ = 0;
  start_node("b");
  while (rebuild_count_ == 0) run_load_step();
  sent_bytes_ = 0;
  const Duration start_time = world_.scheduler.get_time();
  while (!has_backup_joined()) {
    const Duration write_time = world_.scheduler.get_time();
    run_load_step(50ms);
    // A full pipeline would take 1 s.
    ASSERT_LT(world_.scheduler.get_time() - write_time, 50ms + 600ms);
  }
  EXPECT_GT(sent_bytes_ / to_seconds(world_.scheduler.get_time() - start_time), 0.8 * backup_bytes_per_second_);
}

// The holder's backlog begins before the rebuild, and keeps growing.
class LateRebuildTest : public RebuildLoadTest {
 protected:
  void begin_backlog(Duration sync_latency) {
    backup_bytes_per_second_ = kGibibyte;
    label_interval_ = 1us;
    spec_.mutable_settings()->set_journal_size_bytes(100 * kGibibyte);
    put_value(kGroupPrefix + kGroup, spec_);
    get_node("a").process->runtime.set_job_delays({.shared_disk = SharedDisk{kGibibyte, sync_latency}});
    for (const Duration end_time = world_.scheduler.get_time() + 5s; world_.scheduler.get_time() < end_time;)
      append_batches();
  }

  // Returns the bytes that are appended until "b" is in the set.
  uint64_t run_rebuild() {
    const uint64_t first_index = last_index_;
    const Duration end_time = world_.scheduler.get_time() + kTimeout;
    start_node("b");
    while (!has_backup_joined() && world_.scheduler.get_time() < end_time) append_batches();
    EXPECT_TRUE(has_backup_joined());
    return (last_index_ - first_index) * kWriteBytes;
  }
};

TEST_F(LateRebuildTest, BacklogThatIsNotDueToTheDiskDoesNotSlowTheRebuild) {
  world_.network.set_local_conditions({.latency = 5ms});
  begin_backlog(1ms);
  const Duration start_time = world_.scheduler.get_time();
  run_rebuild();
  EXPECT_LT(world_.scheduler.get_time() - start_time, 3s);  // Single messages of 64 KiB would take over 10 s.
}

TEST_F(LateRebuildTest, RebuildGetsItsShareOfASaturatedDisk) {
  get_node("a").disk.set_faults({.read_delay = 300ms});
  queue_depth_ = 48;
  begin_backlog(150ms);
  const uint64_t missing_bytes = last_index_ * kWriteBytes;
  EXPECT_LT(run_rebuild(), 6 * missing_bytes);
}

TEST_F(RebuildLoadTest, RebuildContinuesAfterARestartOfItsTargetAndOfItsSource) {
  backup_bytes_per_second_ = 16 * kMebibyte;
  start_node("b");
  wait_for_condition("a third", [&] { return sent_bytes_ > kLargeVolumeBytes * 3 / 8; });
  crash_node("a");
  start_node("a");
  wait_for_condition("most", [&] { return sent_bytes_ > kLargeVolumeBytes * 3 / 4; });
  crash_node("b");
  start_node("b");
  wait_for_members("a", {"a", "b"});
  EXPECT_LT(sent_bytes_, kLargeVolumeBytes * 11 / 8);
  expect_equal_copies(get_last_gsn());
}

TEST_F(RebuildLoadTest, BackupBehindTheTrimPointReceivesOnlyWhatItMissed) {
  constexpr uint64_t kMissedBytes = 2 * kJournalBytes;
  backup_bytes_per_second_ = 64 * kMebibyte;
  start_node("b");
  wait_for_members("a", {"a", "b"});
  crash_node("b");
  for (uint64_t offset = 0; offset < kMissedBytes; offset += kWriteBytes) write_large_volume(offset);
  const Gsn pin{kTerm, last_index_ - 10};
  trim_log({pin});
  sent_bytes_ = rebuild_count_ = 0;

  start_node("b");
  wait_for_members("a", {"a", "b"});

  EXPECT_EQ(rebuild_count_, 1);
  EXPECT_LT(sent_bytes_, kMissedBytes * 9 / 8);
  expect_equal_copies(pin);
  expect_equal_copies(get_last_gsn());
}

TEST_F(RebuildLoadTest, RebuildEndsUnderALoadOfTwiceItsRate) {
  backup_bytes_per_second_ = 8 * kMebibyte;
  start_node("b");
  while (!has_backup_joined()) {
    ASSERT_LT(world_.scheduler.get_time(), 5min);
    run_load_step(3ms, kLargeVolumeBytes / 2);
  }
  EXPECT_LE(maximum_log_bytes_, kJournalBytes);
  expect_equal_copies(get_last_gsn());
}

TEST_F(RebuildLoadTest, BackupThatIsFarSlowerThanTheLoadAddsBoundedAppendLatency) {
  backup_bytes_per_second_ = 2 * kMebibyte;
  start_catch_up();
  for (int write_count = 0; !has_backup_joined(); ++write_count) {
    ASSERT_LT(write_count, 5500);
    const Duration write_time = world_.scheduler.get_time();
    write_large_volume(0);
    EXPECT_LT(world_.scheduler.get_time() - write_time, 500ms);
    world_.scheduler.run_for(4ms);
  }
  expect_equal_copies(get_last_gsn());
}

TEST_F(RebuildLoadTest, EachBackfillMessageTakesOneSlotOfTheAppliance) {
  backup_bytes_per_second_ = 100 * kMebibyte;
  start_node("b");
  Semaphore& slots = const_cast<CopyResources&>(get_node("b").process->service.get_resources()).backfill_slots;
  std::vector<Semaphore::Reservation> reservations;
  while (auto reservation = slots.try_acquire()) reservations.push_back(*std::move(reservation));
  const size_t slot_count = reservations.size();
  world_.scheduler.run_for(5s);
  EXPECT_EQ(maximum_backfill_call_count_, 0);
  reservations.pop_back();
  wait_for_members("a", {"a", "b"});
  EXPECT_EQ(maximum_backfill_call_count_, 1);
  reservations.clear();
  EXPECT_TRUE(slots.try_acquire(slot_count));
  expect_equal_copies(get_last_gsn());
}

// An expected failure: journal/bugs/slow_copy_delays_appends.md.
TEST_F(RebuildLoadTest, ReturnOfASlowBackupDelaysNoAppend) {
  backup_bytes_per_second_ = 2 * kMebibyte;
  start_catch_up();
  bool is_append_delayed = false;
  for (int write_count = 0; !has_backup_joined() && !is_append_delayed; ++write_count) {
    ASSERT_LT(write_count, 5500);
    const Duration write_time = world_.scheduler.get_time();
    write_large_volume(0);
    is_append_delayed = world_.scheduler.get_time() - write_time > 20ms;
    world_.scheduler.run_for(4ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_append_delayed), "is_append_delayed");
}

class BackfillRateTest : public RebuildLoadTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(LoadPercentages, BackfillRateTest, testing::Values(70, 95, 160));

TEST_P(BackfillRateTest, ReturningBackupTakesNewWritesAtOnceAndCompletes) {
  constexpr Duration kWriteInterval = 10ms;
  constexpr int64_t kLoadBytesPerSecond = kWriteBytes * (1s / kWriteInterval);
  backup_bytes_per_second_ = kLoadBytesPerSecond * 100 / GetParam();
  start_catch_up();
  const Duration start_time = world_.scheduler.get_time();
  for (Duration due_time = start_time; !has_backup_joined(); due_time += kWriteInterval) {
    const Duration elapsed_time = world_.scheduler.get_time() - start_time;
    ASSERT_LT(elapsed_time, 1min);
    ASSERT_TRUE(elapsed_time < 3s || contains_name(get_copy_set().partial_members(), "b"));
    world_.scheduler.run_for(std::max<Duration>(due_time - world_.scheduler.get_time(), 0us));
    write_large_volume(0);
  }
  const auto spare_bytes_per_second = static_cast<double>(backup_bytes_per_second_ - kLoadBytesPerSecond);
  EXPECT_GT(kLargeVolumeBytes / to_seconds(world_.scheduler.get_time() - start_time), 0.8 * spare_bytes_per_second);
  expect_equal_copies(get_last_gsn());
}

}  // namespace
}  // namespace tidemark
