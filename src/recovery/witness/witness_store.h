// The committed positions that this appliance keeps as a witness of other appliances' streams.
#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "control/store/control_mirror.h"
#include "protocol/gsn.h"
#include "recovery/storage/short_job_runner.h"
#include "recovery/witness/witness.pb.h"
#include "rpc/message.h"

namespace tidemark {

// One file of fixed slots, which are overwritten in place. Concurrent requests share one sync. Runtime thread only.
class WitnessStore {
 public:
  WitnessStore(Runtime& runtime, const ControlMirror& mirror) : runtime_(runtime), mirror_(mirror) {}

  // Loads or creates the file in `directory`, which must exist. Until then, requests fail with kUnavailable.
  void start(std::string directory);

  // kStaleEpoch if the stream's record has a later view.
  Task<ReplyResult<pb::RecordCommit>> record_commit(pb::RecordCommit request);
  ReplyResult<pb::GetRecordedCommit> get_recorded_commit(const pb::GetRecordedCommit& request) const;

 private:
  using Key = std::pair<StreamId, uint64_t>;  // The stream and its history.
  // It lies within one sector, so a power loss leaves its old or its new content.
  struct Record {
    uint64_t compute_checksum() const;

    uint64_t checksum = 0;
    StreamId stream_id = 0;
    uint64_t history_id = 0;  // 0 in an unused slot.
    uint64_t view = 0;
    StreamPosition position;
    std::array<uint64_t, 2> reserved{};
  };
  static_assert(sizeof(Record) == 64);
  struct Slot {
    Record record;
    MonotonicTime request_time;  // Or that of the load.
  };
  // One write and sync of the changed pages.
  struct Flush {
    std::set<size_t> page_indexes;
    std::optional<Status> result;
  };

  Task<> run(std::string directory);
  Task<Status> load_file(std::string directory, bool may_discard_content);
  Task<Status> write_pages(const std::set<size_t>& page_indexes);
  size_t allocate_slot(Key key);
  bool is_slot_reusable(const Slot& slot) const;

  Runtime& runtime_;
  const ControlMirror& mirror_;
  ShortJobRunner jobs_{runtime_};
  std::shared_ptr<File> file_;
  Status load_status_ = make_error(ErrorCode::kUnavailable, "its data directory is not open");
  std::vector<Slot> slots_;
  std::map<Key, size_t> slot_indexes_;
  std::shared_ptr<Flush> next_flush_ = std::make_shared<Flush>();
  Signal flush_requested_;
  Signal flush_finished_;
  TaskScope tasks_;
};

}  // namespace tidemark
