// Turns the oldest sealed segments, indexed or not, into a layer, and maintains the set of pins below the trim point.
//
// A trim writes the index entries of the versions that the pins and the image at its end have. A segment becomes
// a file of the layer as it is, unless almost none of it is needed. One change of the manifest then makes the trim take
// effect.
#pragma once

#include <mutex>
#include <optional>
#include <set>

#include "journal/index/indexer.h"
#include "journal/journal_state.h"
#include "journal/log/segment_pool.h"

namespace tidemark::journal {

// Not thread-safe: the caller excludes all other maintenance.
class Trimmer {
 public:
  Trimmer(JournalState& state, SegmentPool& segment_pool, Indexer& indexer)
      : state_(state), segment_pool_(segment_pool), indexer_(indexer) {}

  // Ends the pins that neither `pins` nor a revert needs. Their images are refused from then on. The change is only
  // staged.
  void release_pins(const std::set<Gsn>& pins);
  // Does one bounded trim, and returns whether it found work that the disk has room for.
  Result<bool> trim(Gsn trim_point, const std::set<Gsn>& pins);
  // See StreamJournal::set_held_position. Thread-safe.
  void set_held_position(std::optional<StreamPosition> position);
  // The available bytes that a due trim is waiting for, or 0. Thread-safe.
  uint64_t get_awaited_bytes() const { return awaited_bytes_; }
  // See JournalUsage::surviving_fraction. Thread-safe.
  double get_surviving_fraction() const { return surviving_fraction_; }

 private:
  std::optional<StreamPosition> get_held_position();
  Result<View> make_trim_view(size_t segment_count, Gsn last_gsn) const;
  // Returns false if the layer would not fit.
  Result<bool> trim_segments(size_t segment_count, const std::set<Gsn>& pins);
  Status release_segments(const View& previous, size_t segment_count, const Layer* layer);

  JournalState& state_;
  SegmentPool& segment_pool_;
  Indexer& indexer_;
  std::atomic<uint64_t> awaited_bytes_ = 0;
  uint64_t retry_bytes_ = 0;  // The available bytes at which a trim that did not fit is attempted again.
  std::atomic<double> surviving_fraction_ = 1;
  std::mutex hold_mutex_;
  std::optional<StreamPosition> held_position_;
};

// Returns the targets of the reverts in the log, and of the trimmed ones that a retained pin keeps active.
std::set<Gsn> list_revert_targets(const View& view);

// Returns the pins that `view` needs below `floor_gsn`: those that it has, and the readable ones among `pins` and the
// targets of the reverts in its log.
std::set<Gsn> list_pins_below(const View& view, const std::set<Gsn>& pins, Gsn floor_gsn);

}  // namespace tidemark::journal
