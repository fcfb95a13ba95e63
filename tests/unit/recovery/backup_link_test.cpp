// How a primary brings backups up to date when they are slow or numerous.
#include <set>

#include "recovery_site.h"
#include "rpc/frame.h"

namespace tidemark {
namespace {

class BackupLinkTest : public RecoverySiteTest {
 protected:
  using RequestHandler = std::function<void(const pb::Replicate& request, Callback transmit)>;

  void TearDown() override { world_.network.set_interceptor({}); }

  // `handle_request` decides when each Replicate request is sent. Other messages are sent at once.
  void intercept_replication(RequestHandler handle_request) {
    world_.network.set_interceptor([handle_request =
                                        std::move(handle_request)](SimulatedNetwork::InterceptedMessage message) {
      const Frame frame = parse_frame(message.bytes).value();
      if (frame.header.method_id != get_method_id<pb::Replicate>()) return message.transmit();
      handle_request(parse_message<pb::Replicate>(frame.message.body.get_span()).value(), std::move(message.transmit));
    });
  }

  size_t count_streams_with_two_members() const {
    return std::ranges::count_if(etcd_.read_prefix(kCopySetPrefix).entries, [](const StoreEntry& entry) {
      return parse_message<pb::CopySet>(to_bytes(entry.value))->in_sync_size() == 2;
    });
  }
};

TEST_F(BackupLinkTest, BackupJoinsOverASlowLinkWithoutStallingCommits) {
  crash_node("b");
  // This fits in the pipeline, and takes over 5 s.
  write_blocks(11 * kMebibyte / kBlockBytes);
  wait_for_members("a", {"a"});
  world_.network.set_local_conditions({.bytes_per_second = 2 * kMebibyte});
  std::set<uint64_t> session_ids;
  std::optional<Duration> join_start_time;
  intercept_replication([&](const pb::Replicate& request, Callback transmit) {
    session_ids.insert(request.session_id());
    if (request.append().is_current() && !join_start_time) join_start_time = world_.scheduler.get_time();
    transmit();
  });

  start_node("b");
  wait_for_members("a", {"a", "b"});

  EXPECT_EQ(session_ids.size(), 1);
  EXPECT_LT(world_.scheduler.get_time() - join_start_time.value_or(0s), 500ms);
  expect_copies(2, get_last_gsn());
}

TEST_F(BackupLinkTest, BackupThatHasTrimmedTheTargetOfALaterRevertIsRebuilt) {
  write_blocks(10);
  const Gsn target = get_last_gsn();
  write_blocks(100);
  pb::Retention retention;
  *retention.mutable_trim_cut()->mutable_point() = to_proto(get_last_gsn());
  write_blocks(100);
  crash_node("b");
  write_blocks(8 * kMebibyte / kBlockBytes);
  fail_over(1, target);
  put_value(kRetentionPrefix + kGroup, retention);
  // "b" trims after the first message, and the revert is in the third.
  world_.network.set_local_conditions({.bytes_per_second = 4 * kMebibyte});

  start_node("b");

  wait_for_members("a", {"a", "b"});
}

TEST_F(BackupLinkTest, ApplianceIsTheSourceOfAtMostFourRebuildsAtATime) {
  constexpr size_t kNewStreamCount = 6;
  std::vector<Callback> delayed_rebuilds;
  intercept_replication([&](const pb::Replicate& request, Callback transmit) {
    if (!request.has_begin_rebuild()) return transmit();
    delayed_rebuilds.push_back(std::move(transmit));
  });
  // The backup of a new stream is empty, so it starts with a rebuild.
  for (size_t index = 1; index <= kNewStreamCount; ++index) {
    pb::StreamSpec& stream = *spec_.add_streams();
    stream.set_id(kStreamId + index);
    *stream.mutable_appliances() = spec_.streams(0).appliances();
  }
  put_value(kGroupPrefix + kGroup, spec_);

  world_.scheduler.run_for(4s);
  ASSERT_EQ(delayed_rebuilds.size(), 4);

  // Each finished rebuild admits exactly one more.
  delayed_rebuilds.front()();
  world_.scheduler.run_for(2s);
  EXPECT_EQ(count_streams_with_two_members(), 2);
  ASSERT_EQ(delayed_rebuilds.size(), 5);

  world_.network.set_interceptor({});
  for (Callback& transmit : std::span(delayed_rebuilds).subspan(1)) transmit();
  wait_for_condition("every backup", [&] { return count_streams_with_two_members() == kNewStreamCount + 1; });
}

}  // namespace
}  // namespace tidemark
