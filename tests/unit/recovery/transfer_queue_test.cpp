#include "recovery/replication/transfer_queue.h"

#include <gmock/gmock.h>

namespace tidemark {
namespace {

using testing::ElementsAre;

class TransferQueueTest : public testing::Test {
 protected:
  pb::AdmitTransfer& add_request(StreamId stream_id, const std::string& primary) {
    pb::AdmitTransfer& request = requests_[stream_id];
    request.set_stream_id(stream_id);
    request.set_primary(primary);
    request.set_backup("z");
    return request;
  }

  std::vector<StreamId> list_admitted_streams() {
    for (const auto& [stream_id, request] : requests_) queue_.request_admission(now_, request);
    std::vector<StreamId> stream_ids;
    for (const auto& [stream_id, request] : requests_) {
      if (queue_.request_admission(now_, request).window_bytes() != 0) stream_ids.push_back(stream_id);
    }
    return stream_ids;
  }

  IoScheduler disk_scheduler_;
  TransferQueue queue_{disk_scheduler_};
  std::map<StreamId, pb::AdmitTransfer> requests_;
  MonotonicTime now_;
};

TEST_F(TransferQueueTest, AdmitsFourTransfersAndThoseOfSnapshotsAndSlowBackupsLast) {
  for (StreamId stream_id = 1; stream_id <= 6; ++stream_id) add_request(stream_id, "a");
  requests_[1].set_is_backup_slow(true);
  requests_[2].set_priority(pb::AdmitTransfer::PRIORITY_SNAPSHOT);
  EXPECT_THAT(list_admitted_streams(), ElementsAre(3, 4, 5, 6));
  requests_[4].set_has_ended(true);
  EXPECT_THAT(list_admitted_streams(), ElementsAre(2, 3, 5, 6));
}

TEST_F(TransferQueueTest, TransferThatGainsLittleExcludesOthersFromItsLinkAndThenFromItsAppliances) {
  add_request(1, "a").set_exclusion(pb::AdmitTransfer::EXCLUSION_LINK);
  add_request(2, "a").set_exclusion(pb::AdmitTransfer::EXCLUSION_APPLIANCES);
  add_request(3, "b");
  EXPECT_THAT(list_admitted_streams(), ElementsAre(1, 3));
  requests_[2].set_is_backup_preferred(true);
  EXPECT_THAT(list_admitted_streams(), ElementsAre(2));
}

TEST_F(TransferQueueTest, TransferToASlowBackupExcludesOnlyFromItsLink) {
  add_request(1, "a").set_exclusion(pb::AdmitTransfer::EXCLUSION_APPLIANCES);
  add_request(2, "a");
  add_request(3, "a").set_backup("y");
  for (auto& [stream_id, request] : requests_) request.set_is_backup_slow(true);
  EXPECT_THAT(list_admitted_streams(), ElementsAre(1, 3));
}

TEST_F(TransferQueueTest, TransferOfAFailedPrimaryExpires) {
  add_request(1, "a").set_exclusion(pb::AdmitTransfer::EXCLUSION_APPLIANCES);
  add_request(2, "b");
  EXPECT_THAT(list_admitted_streams(), ElementsAre(1));
  requests_.erase(1);
  now_ += TransferQueue::kRequestLifetime;
  EXPECT_THAT(list_admitted_streams(), ElementsAre(2));
}

}  // namespace
}  // namespace tidemark
