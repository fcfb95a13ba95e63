// Schedules a copy's background work. Repair, the journal's steps and the scrub take turns, in that order of priority.
#pragma once

#include <set>
#include <string>

#include "base/decaying_sum.h"
#include "recovery/storage/copy_repairer.h"
#include "recovery/storage/copy_scrubber.h"
#include "recovery/storage/space_share.h"
#include "recovery/storage/trim_backlog.h"

namespace tidemark {

// Runs in every role, while the store is ready.
class CopyMaintenance {
 public:
  struct LogState {
    uint64_t retained_bytes = 0;                      // Above the trim point.
    uint64_t backlog_bytes = 0;                       // The rest, without what stays only for the archive.
    std::optional<uint64_t> append_bytes_per_second;  // See TrimBacklog.
  };

  // `suffix` is the copy's second store if `store` is its own, and otherwise null.
  CopyMaintenance(HostedCopy& copy, CopyStore& store, const CopyStore* suffix = nullptr);
  CopyMaintenance(const CopyMaintenance&) = delete;
  ~CopyMaintenance();

  LogState measure_log();
  // Returns the state after the last step of maintenance, and as it was at most a few milliseconds ago.
  LogState get_recent_log_state();
  // Counts only what the coordinator can free by dropping the kept points that it lists. The store must be ready.
  pb::HistoryUsage describe_history(const JournalUsage& usage) const;
  uint64_t get_repair_count() const { return repairer_.get_repair_count(); }
  bool has_failed_repair() const { return !repairer_.get_problem().empty(); }
  // The trim point that was last passed to the journal.
  Gsn get_trim_point() const { return inputs_.trim_point; }
  // Returns the pins in etcd that the journal has trimmed. The store must be ready.
  std::vector<Gsn> list_trimmed_pins(const JournalUsage& usage) const;
  // Empty unless the last repair or step failed, some blocks are lost, or trimming is far behind.
  std::string get_problem() const;

 private:
  // What determines the journal's pending work.
  struct Inputs {
    bool operator==(const Inputs&) const = default;

    StreamPosition position;
    Gsn trim_point;
    std::set<Gsn> pins;
    std::optional<StreamPosition> held_position;
    int64_t recheck_interval_index = 0;
    int spare_bytes_width = 0;  // In bits.
  };

  enum class MergeTurn : uint8_t { kNone, kRequested, kGranted };

  Task<> run();
  // These two return whether more work is pending.
  Task<Result<bool>> run_step();
  Task<Result<bool>> maintain_journal();
  // For a step that has done work, and began with `previous_usage`.
  void record_progress(const JournalUsage& previous_usage, const JournalUsage& usage);
  Task<> request_merge_turns();
  Task<Status> continue_merges();
  void close_store_on_disk_error(const Error& error);
  // The store must be ready.
  const SpaceNeeds& publish_space_needs(const JournalUsage& usage);
  void publish_initial_space_needs();
  // A busy stream retains more than an equal share of journal_size.
  uint64_t get_log_share_bytes(const LogState& log) const;
  SpaceShare get_space_share() const;
  // Whether kept points must be dropped before trimming moves more data to them.
  bool must_await_thinning() const;
  // Whether a longer log costs neither a kept point nor a test image.
  bool has_room_for_log() const;
  // Keeps the log that the archive lacks, as long as there is room for it.
  void update_archive_hold();
  Gsn get_due_trim_point() const;
  // The store must be ready. It leaves append_bytes_per_second unset.
  LogState divide_log(const JournalUsage& usage, Gsn trim_point) const;
  Inputs read_inputs() const;
  void configure_journal(const pb::GroupSpec& spec);
  void request_history_measurement(const pb::GroupSpec& spec);

  HostedCopy& copy_;
  CopyStore& store_;
  const CopyStore* suffix_;
  Inputs inputs_;
  Gsn seen_trim_point_;        // At the start of the last step, even if that could not apply it.
  MonotonicTime append_time_;  // When the position of `inputs_` last changed.
  std::optional<StreamPosition> archive_hold_;
  bool has_pending_work_ = true;
  MergeTurn merge_turn_ = MergeTurn::kNone;
  Signal merge_turn_changed_;
  Signal work_became_urgent_;
  Duration merge_step_duration_{};
  TrimBacklog backlog_;
  DecayingSum trimmed_bytes_{20s};  // It outlasts the pauses of trimming for a merge.
  LogState recent_log_state_;
  MonotonicTime next_measurement_time_;
  MonotonicTime history_measurement_time_ = copy_.get_time();
  std::string problem_;
  CopyRepairer repairer_{copy_, store_};
  CopyScrubber scrubber_{copy_, store_};
  TaskScope tasks_;
};

}  // namespace tidemark
