// How a primary brings backups up to date.
#include <set>

#include "recovery_site.h"
#include "rpc/frame.h"

namespace tidemark {
namespace {

using BackupLinkTest = RecoverySiteTest;

TEST_F(BackupLinkTest, BackupJoinsOverASlowLinkWithoutStallingCommits) {
  crash_node("b");
  // This fits in the pipeline, and takes over 5 s.
  write_blocks(11 * kMebibyte / kBlockBytes);
  wait_for_members("a", {"a"});
  world_.network.set_local_conditions({.bytes_per_second = 2 * kMebibyte});
  const auto session_ids = std::make_shared<std::set<uint64_t>>();
  world_.network.set_interceptor([session_ids](SimulatedNetwork::InterceptedMessage message) {
    const Frame frame = parse_frame(message.bytes).value();
    if (frame.header.method_id == get_method_id<pb::Replicate>())
      session_ids->insert(parse_message<pb::Replicate>(frame.message.body.get_span())->session_id());
    message.transmit();
  });

  start_node("b");
  bool was_partial = false;
  for (int count = 0; get_copy_set().in_sync_size() == 1; ++count) {
    ASSERT_LT(count, 200);
    was_partial |= contains_name(get_copy_set().partial_members(), "b");
    const Duration write_time = world_.scheduler.get_time();
    write_blocks(1);
    ASSERT_LT(world_.scheduler.get_time() - write_time, 500ms);
    world_.scheduler.run_for(50ms);
  }

  EXPECT_TRUE(was_partial);
  // At most one session each before, during and after the backfill. A session timeout would add more.
  EXPECT_LE(session_ids->size(), 3);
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

}  // namespace
}  // namespace tidemark
