// A volume's state in memory, and the conditions that it places on writes.
#pragma once

#include <vector>

#include "io/execution/runtime.h"
#include "splitter/volume_state/state_file.h"
#include "splitter/volume_state/write_intents.h"
#include "splitter/write_path/group_commit.h"

namespace tidemark::splitter {

enum class WriteReadiness : uint8_t { kReady, kBlocked };

// Changes take effect in memory at once, and are durable after the next `store`.
class VolumeStateStore {
 public:
  VolumeStateStore(Runtime& runtime, const std::string& path, std::shared_ptr<IntentPolicy> policy);

  // A missing file leaves the state empty. If a slot is invalid, the whole volume is marked, and the other slot's
  // evidence applies: it is current after a torn write, and after later damage it can only cause a needless refusal.
  Task<Status> load();
  bool has_loaded_invalid_slot() const { return has_loaded_invalid_slot_; }
  // Concurrent calls share one write.
  Task<Status> persist_state() { return commit_.run_round(); }
  // While the state is in memory only, storing it succeeds without effect.
  void set_memory_only(bool is_memory_only) { is_memory_only_ = is_memory_only; }
  bool is_memory_only() const { return is_memory_only_; }
  // Returns the open state file, or null if none was loaded or created.
  const std::shared_ptr<File>& get_handle() const { return handle_; }
  bool is_storing() const { return is_storing_; }
  // Whether the file may hold a state with `syncs_every_write`.
  bool may_claim_synced_writes() const { return may_claim_synced_writes_; }
  // Later stores fail.
  Task<> close();

  // `region_bytes`, `marked_regions` and `fingerprints` are maintained by this class.
  pb::VolumeState& get_state() { return state_; }
  const pb::VolumeState& get_state() const { return state_; }
  WriteIntents& get_intents() { return intents_; }
  // Replaces the state, except its clients and `syncs_every_write`. The whole volume is marked.
  void reset(pb::VolumeState state);
  // After a change to asynchronous mode, writes wait until it is stored: the next start's repair would undo them.
  void set_group_record(pb::GroupRecord record);
  // Also ends the delay of the writes that have waited for that sync.
  void finish_checkpoint_sync();

  // A write to `extent` is ready when it is durably marked, and leaves true whatever the stored state says about the
  // volume's content. Otherwise, call wait_for_readiness in the same turn, and try again.
  WriteReadiness prepare_write(Extent extent, bool is_zeros);
  Task<Status> wait_for_readiness();

  // The blocks must be durable, not written since they were hashed, and non-zero unless `must_match_all`.
  // With `must_match_all`, the first write to any of them waits for a `store`; otherwise only a write to the last one.
  void set_fingerprints(const std::vector<pb::VolumeState::Fingerprint>& fingerprints, bool must_match_all);
  // The newest intact one replaces the fingerprints when all of those are overwritten. The blocks must be as above.
  void add_spare_fingerprint(pb::VolumeState::Fingerprint fingerprint);
  bool has_spare_fingerprints() const { return !spare_fingerprints_.empty(); }
  void discard_content_evidence();

 private:
  // The claims about the volume's content of one state that is, or may soon be, the stored one.
  struct ContentEvidence {
    bool is_invalidated_by(Extent extent, bool is_zeros) const;

    uint64_t version = 0;
    std::vector<Extent> intact_fingerprints;
    bool must_match_all = false;
    bool has_durable_data = false;
    bool has_outdated_mode = false;
  };

  // Applies a write to the evidence of each state that the file may hold. Returns false if it would contradict one.
  bool check_stored_evidence(Extent extent, bool is_zeros);
  void invalidate_fingerprints(Extent extent, bool is_zeros);
  void add_content_evidence();
  // Makes the marks of the earlier prepare_write calls durable.
  Task<Status> persist_marks();
  // Stores only the new marks if it can, and otherwise the state too.
  Task<Status> append_marks();
  Task<> wait_for_appends();
  Task<Status> write_state();

  Runtime& runtime_;
  std::shared_ptr<StateFile> file_;
  std::shared_ptr<File> handle_;
  bool has_loaded_invalid_slot_ = false;
  bool is_memory_only_ = false;
  bool is_storing_ = false;
  bool may_claim_synced_writes_ = false;
  pb::VolumeState state_;
  WriteIntents intents_;
  std::vector<ContentEvidence> evidence_;  // Oldest first; the last describes `state_`.
  std::vector<std::pair<Extent, pb::VolumeState::Fingerprint>> spare_fingerprints_;  // Oldest first.
  MonotonicTime throttle_end_time_ = MonotonicTime::min();
  Signal throttle_ended_;
  uint64_t appendable_sector_count_ = 0;  // 0 from the start of write_state until it succeeds.
  Signal append_finished_;
  GroupCommit commit_;
  GroupCommit mark_commit_;
};

}  // namespace tidemark::splitter
