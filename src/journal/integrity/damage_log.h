// The checksum mismatches that a journal has found and not yet repaired. It is not stored: scrubbing finds them again.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "journal/frames/frame_scanner.h"

namespace tidemark::journal {

// The batches of one span, (after, last].
struct DamagedSpan {
  bool operator==(const DamagedSpan&) const = default;

  uint32_t segment_id = 0;
  Extent file_extent;
  StreamPosition after;
  StreamPosition last;
};

// Damage that needs another copy.
struct Damage {
  bool is_in_layer() const { return record && !span; }

  uint64_t id = 0;
  std::optional<DamagedSpan> span;
  std::optional<IndexKey> record;  // In a layer, or in `span` if that is set.
  uint32_t checksum = 0;           // Of the data of a record in a layer.
  std::string unrepairable_reason;
  uint64_t deferral_count = 0;
  uint32_t segment_id = 0;  // 0 unless it is in a segment, which a layer may have adopted.
  bool has_tried_parity = false;
};

// Thread-safe.
class DamageLog {
 public:
  void record_layer_damage(const IndexEntry& entry);
  // May read the segment's footer. `record` is the key of the damaged record, if its header is intact.
  void record_log_damage(const Segment& segment, uint64_t file_offset, std::optional<IndexKey> record);
  void record_unrepairable_damage(std::string reason, uint32_t segment_id = 0);
  // Records come first. Among those that were deferred equally often, the base of a delta precedes it.
  std::optional<Damage> get_next_damage() const;
  // For a repair that waits for a peer, which may in turn need another of the damaged records.
  void defer_damage(uint64_t damage_id);
  std::vector<IndexKey> list_damaged_records() const;
  std::optional<Damage> find_damage(uint64_t damage_id) const;
  void remove_damage(uint64_t damage_id);
  // Removes the damage of segments in [first_segment_id, end_segment_id). A layer may have adopted some of them.
  enum class LayerDamage : uint8_t { kRemoved, kKept };
  void remove_segment_damage(uint32_t first_segment_id, uint32_t end_segment_id,
                             LayerDamage layer_damage = LayerDamage::kRemoved);

  // Returns a segment whose parity has not been tried since its damage, or any repair, was recorded.
  std::optional<uint32_t> take_untried_segment_id();

  // Removes and returns the records of layers that need a loss marker.
  std::vector<IndexKey> take_lost_layer_records();

  // See lost_data.h. accept_record_loss applies to the record of one damage, and set_accepts_losses to all data.
  void accept_record_loss(uint64_t damage_id);
  // Returns the error code for a checksum mismatch in `record`: kLostData if its loss is accepted, or kCorruption.
  ErrorCode classify_mismatch(const IndexKey& record) const;
  void set_accepts_losses(bool accepts_losses) { accepts_losses_ = accepts_losses; }
  bool accepts_losses() const { return accepts_losses_; }
  void record_loss() { has_loss_in_pass_ = true; }
  void end_scrub_pass() { has_loss_in_previous_pass_ = has_loss_in_pass_.exchange(false); }
  bool has_recent_loss() const { return has_loss_in_pass_ || has_loss_in_previous_pass_; }

  // A damaged index run is rebuilt from the log.
  void record_run_damage(uint64_t run_id);
  bool is_run_damaged(uint64_t run_id) const;
  // It stays true until the readers that could meet the damage have finished.
  bool has_run_damage() const;
  void remove_run_damage(uint64_t run_id);

 private:
  void add_damage(Damage damage);

  std::atomic<bool> accepts_losses_ = false;
  std::atomic<bool> has_loss_in_pass_ = false;
  std::atomic<bool> has_loss_in_previous_pass_ = false;
  mutable std::mutex mutex_;
  std::deque<Damage> damages_;
  std::set<IndexKey> lost_records_;
  std::set<IndexKey> unmarked_layer_records_;  // A subset of `lost_records_`.
  uint64_t next_damage_id_ = 1;
  std::set<uint64_t> damaged_run_ids_;
};

inline IndexKey get_record_key(uint64_t term, const RecordHeader& header) {
  return {header.volume_id, header.length, header.offset, {term, header.index}};
}

Result<std::vector<LogSpan>> load_spans_or_record_damage(const Segment& segment, DamageLog& damage_log);
Result<Frame> read_frame_or_record_damage(FrameScanner& scanner, const Segment& segment, DamageLog& damage_log);
// Verifies the stored bytes of every record, and records damage. kLostData if only lost records are damaged.
Status verify_frame_data(const Frame& frame, const Segment& segment, DamageLog& damage_log);

}  // namespace tidemark::journal
