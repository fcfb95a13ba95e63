// What a host records about a volume's content, by which it recognizes an old copy of the volume at its next start.
#pragma once

#include <array>
#include <set>

#include "splitter/volume_state/volume_state_store.h"
#include "splitter/volume_state/volume_trust.h"
#include "splitter/write_path/volume_file.h"

namespace tidemark::splitter {

// What has outlasted the previous process.
struct SurvivingMemory {
  bool has_page_cache = false;  // Of the state file's file system.
  bool has_runtime_directory = false;
  bool is_known = false;  // Otherwise a log could not be opened, and the fields above may be false wrongly.
};

// It changes the state in memory only. Use it on the runtime's thread only; `file` and `store` must outlive it.
class StaleVolumeDetector {
 public:
  StaleVolumeDetector(Runtime& runtime, VolumeFile& file, VolumeStateStore& store)
      : runtime_(runtime), file_(file), store_(store) {}

  // Requires the loaded state. If `path` cannot be created, as in a full directory, the volume has no write log.
  // The paths of its files in memory begin with `runtime_prefix`.
  Task<SurvivingMemory> open_write_log(std::string path, std::string runtime_prefix);
  // Discards the logged writes. The state must be stored before the next write.
  void reset_write_log();
  // Returns the cause for a refusal, or an empty string. The volume must be protected.
  Task<Result<std::string>> detect_stale_volume();
  // Whether the write log has data that the volume holds, and none that it lacks.
  Task<Result<bool>> matches_write_log();
  // Whether detect_stale_volume had a clean stop's proof that the marked blocks are unchanged.
  bool has_confirmed_marked_content() const { return has_confirmed_marked_content_; }
  // The volume is not refused, and will be written after the state is stored.
  Evidence note_start();
  // Makes detect_stale_volume refuse the volume until it has `write`.
  void note_missing_write(const LocalWrite& write);
  // A restore writes blocks that yield no fingerprints.
  void note_overwrite() { get_state().set_has_outdated_fingerprints(true); }
  // The file is synced, and no write follows.
  Task<Status> note_clean_stop();

  // Remembers a client write as a candidate for the next fingerprints.
  void note_write(const LocalWrite& write);
  // The initial copy supplies the fingerprints of a volume that no client has written.
  void note_resync_record(const LocalWrite& write);
  // A client has asked for its writes to be durable.
  void note_flush() {
    has_flush_request_ = has_flush_request_ || has_new_writes();
    has_uncounted_flush_ = true;
  }
  // Whether note_flush was called since the previous call.
  bool take_flush() { return std::exchange(has_uncounted_flush_, false); }
  // These two refer to the time since the last refresh_fingerprints.
  bool has_new_writes() const { return recent_write_count_ != 0; }
  bool has_flushed_writes() const { return has_flush_request_; }
  // Syncs the new candidates, if there are any, and makes them the fingerprints. While `is_idle`, an overwrite that
  // waits for the state file is rare, so every fingerprint is required to match.
  Task<Status> refresh_fingerprints(bool is_idle);
  // Like an idle refresh, and also samples a volume without new writes, as after a restore or with a new state.
  Task<Status> finish_fingerprints();

 private:
  static constexpr size_t kFingerprintCount = 8;

  pb::VolumeState& get_state() { return store_.get_state(); }
  bool has_attributes_of_clean_stop();
  Evidence classify_evidence();
  // Gives the file a modification time that no copy with other content has, and reads its attributes.
  Task<Status> renew_attributes();
  // Returns as detect_stale_volume.
  Task<Result<std::string>> check_marked_content();
  // These two return whether the volume passes.
  Task<Result<bool>> check_fingerprints();
  Task<Result<bool>> check_logged_writes();
  // Returns nullopt if `read_evidence` fails repeatedly on a disk that is otherwise readable.
  template <typename T>
  Task<Result<std::optional<T>>> try_read_evidence(std::function<Task<Result<T>>()> read_evidence);
  std::set<Extent> take_recent_blocks();
  // Syncs `blocks`, and omits those that are written meanwhile.
  Task<Result<std::vector<pb::VolumeState::Fingerprint>>> compute_durable_fingerprints(std::set<Extent> blocks);
  Task<Result<std::set<Extent>>> sample_blocks();
  Task<Status> sample_spare_fingerprints();
  Task<Status> record_fingerprints(std::set<Extent> blocks, bool must_match_all, bool are_recent);
  Task<Status> sample_fingerprints();
  Task<Result<std::vector<pb::VolumeState::Fingerprint>>> compute_fingerprints(std::vector<Extent> blocks,
                                                                               ReadCaching caching);

  Runtime& runtime_;
  VolumeFile& file_;
  VolumeStateStore& store_;
  std::array<uint64_t, kFingerprintCount> recent_offsets_{};
  uint64_t recent_write_count_ = 0;
  bool has_flush_request_ = false;
  bool has_uncounted_flush_ = false;
  bool has_confirmed_marked_content_ = false;
  std::optional<int64_t> unchanged_modification_time_ns_;  // At a start with Evidence::kUnchanged.
  std::set<Extent> provisional_blocks_;  // Of the last refresh_fingerprints, if the volume was not idle then.
  MonotonicTime next_sample_time_ = MonotonicTime::min();
  Semaphore refresh_mutex_;
};

}  // namespace tidemark::splitter
