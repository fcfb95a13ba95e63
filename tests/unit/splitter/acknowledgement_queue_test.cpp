// Most tests are named after the rule of the synchronous-mode protocol that they check.
#include "splitter/write_path/acknowledgement_queue.h"

#include <gtest/gtest.h>

namespace tidemark::splitter {
namespace {

class AcknowledgementQueueTest : public testing::Test {
 protected:
  void begin_session(uint32_t revision) {
    queue.set_mode(pb::MODE_SYNC, revision, revision);
    queue.begin_session();
  }

  AcknowledgementQueue queue;
};

TEST_F(AcknowledgementQueueTest, BeginsAnotherSessionWhenARevisionRecursWithAnotherSessionRevision) {
  queue.set_mode(pb::MODE_SYNC, 3, 1);
  queue.begin_session();
  EXPECT_EQ(queue.get_session_revision(), 1);
  EXPECT_TRUE(queue.set_mode(pb::MODE_SYNC, 3, 3));
  queue.begin_session();
  EXPECT_EQ(queue.get_session_revision(), 3);
}

TEST_F(AcknowledgementQueueTest, AsynchronousWriteWaitsForItsRelease) {
  queue.release(2);
  EXPECT_TRUE(queue.is_decided(2));
  EXPECT_FALSE(queue.is_decided(3));
}

TEST_F(AcknowledgementQueueTest, StaysAsynchronousUntilSessionBegins) {
  queue.set_mode(pb::MODE_SYNC, 1, 1);
  queue.release(1);
  EXPECT_TRUE(queue.is_decided(1));
  EXPECT_TRUE(queue.needs_session());
  EXPECT_EQ(queue.get_session_revision(), 0);
}

TEST_F(AcknowledgementQueueTest, NoAsyncAckAfterBegin) {
  queue.release(1);
  begin_session(1);
  EXPECT_FALSE(queue.is_decided(1));
  queue.note_commit(queue.get_session_number(), 1);
  EXPECT_TRUE(queue.is_decided(1));
}

TEST_F(AcknowledgementQueueTest, BeginInEveryEpoch) {
  begin_session(1);
  const uint64_t old_session = queue.get_session_number();
  queue.note_commit(old_session, 1);
  queue.end_session();
  queue.begin_session();
  queue.note_commit(old_session, 2);
  queue.note_commit(0, 2);
  EXPECT_FALSE(queue.is_decided(1));
  queue.note_commit(queue.get_session_number(), 2);
  EXPECT_TRUE(queue.is_decided(2));
}

TEST_F(AcknowledgementQueueTest, HoldAfterEnd) {
  begin_session(1);
  const uint64_t session = queue.get_session_number();
  EXPECT_TRUE(queue.set_mode(pb::MODE_LEAVING_SYNC, 2, 2));
  queue.note_commit(session, 1);
  EXPECT_FALSE(queue.is_decided(1));
  EXPECT_EQ(queue.get_session_revision(), 0);
}

TEST_F(AcknowledgementQueueTest, TwoPhaseLeave) {
  begin_session(1);
  queue.release(1);
  queue.set_mode(pb::MODE_LEAVING_SYNC, 2, 2);
  EXPECT_FALSE(queue.is_decided(1));
  queue.set_mode(pb::MODE_ASYNC, 3, 3);
  EXPECT_TRUE(queue.is_decided(1));
}

TEST_F(AcknowledgementQueueTest, CancelledLeaveHoldsUntilNextSession) {
  begin_session(1);
  queue.release(1);
  queue.set_mode(pb::MODE_LEAVING_SYNC, 2, 2);
  queue.set_mode(pb::MODE_SYNC, 3, 3);
  queue.release_until_first_session();
  EXPECT_FALSE(queue.is_decided(1));
  EXPECT_TRUE(queue.needs_session());
}

TEST_F(AcknowledgementQueueTest, OrderedModeRevisions) {
  begin_session(4);
  EXPECT_FALSE(queue.set_mode(pb::MODE_ASYNC, 3, 3));
  EXPECT_EQ(queue.get_session_revision(), 4);
}

TEST_F(AcknowledgementQueueTest, CompareBeforeServing) {
  queue.set_mode(pb::MODE_SYNC, 1, 1);
  queue.hold_until_session();
  queue.release(1);
  EXPECT_FALSE(queue.is_decided(1));
}

TEST_F(AcknowledgementQueueTest, InitialCopyDoesNotHoldWrites) {
  queue.set_mode(pb::MODE_SYNC, 1, 1);
  queue.hold_until_session();
  queue.release(1);
  queue.release_until_first_session();
  EXPECT_TRUE(queue.is_decided(1));
}

TEST_F(AcknowledgementQueueTest, FailedWritesStayFailedAfterRelease) {
  begin_session(1);
  queue.fail(2, {ErrorCode::kPermissionDenied, "fenced"});
  queue.release_all();
  EXPECT_TRUE(has_error_code(queue.get_outcome(2), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(queue.is_decided(3));
  EXPECT_TRUE(queue.get_outcome(3));
}

TEST_F(AcknowledgementQueueTest, FindsNewestUndecidedOverlappingWrite) {
  AcknowledgementQueue::Entry newer{.ticket = 2, .volume_id = 1, .extent = {512, 1024}};
  AcknowledgementQueue::Entry older{.ticket = 1, .volume_id = 1, .extent = {0, 1024}};
  queue.add_entry(newer);
  queue.add_entry(older);
  EXPECT_EQ(queue.find_undecided_write(1, {0, 4096}), 2);
  EXPECT_EQ(queue.find_undecided_write(1, {0, 512}), 1);
  EXPECT_EQ(queue.find_undecided_write(2, {0, 4096}), 0);
  queue.release(1);
  EXPECT_EQ(queue.find_undecided_write(1, {0, 512}), 0);
}

}  // namespace
}  // namespace tidemark::splitter
