// A holder's end of the backfills that read from its copy.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "recovery/backfill/backfill.pb.h"
#include "recovery/storage/copy_store.h"

namespace tidemark {

using BackfillMessage = ReplyWithPayload<pb::ReadBackfill::Reply>;

inline IoClass get_io_class(const pb::OpenBackfill& request) {
  return request.has_log_after() ? IoClass::kCatchUp : IoClass::kRebuild;
}

// It serves in every role, because all copies whose logs reach a position are equal up to it.
class BackfillSource {
 public:
  BackfillSource(const HostedCopy& copy, CopyStore& store) : copy_(copy), store_(store) {}

  // The source may be destroyed during these calls.
  Task<ReplyResult<pb::OpenBackfill>> open_transfer(pb::OpenBackfill request);
  Task<Result<BackfillMessage>> read_message(pb::ReadBackfill request);

  // Returns the result of CopyStore::find_unreadable_log_gsn if the backfill of `receiver` has stopped there, or zero.
  Gsn get_unreadable_log_gsn(const std::string& receiver) const;

 private:
  class Cursor;
  struct Transfer;

  Task<ReplyResult<pb::OpenBackfill>> run_opening(pb::OpenBackfill request);
  Task<Result<BackfillMessage>> read_in_order(pb::ReadBackfill request);
  // Runs `function(StreamJournal&)` in a job, unless the log was replaced or truncated since `transfer` began.
  template <typename Function, typename T = std::invoke_result_t<Function&, StreamJournal&>>
  Task<T> run_with_journal(const Transfer& transfer, Function function);
  Task<> expire_transfer(std::string receiver, uint64_t transfer_id);

  const HostedCopy& copy_;
  CopyStore& store_;
  // Both are by receiver.
  std::map<std::string, std::shared_ptr<Transfer>> transfers_;
  std::map<std::string, StreamPosition> corrupt_positions_;  // After which its last read of the log found corruption.
  TaskScope tasks_;
};

}  // namespace tidemark
