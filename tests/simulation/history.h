// A model of what clients wrote and when, which decides whether a read or an image is possible. It shares no code with
// the product and knows nothing of GSNs.
#pragma once

#include <algorithm>
#include <expected>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "simulation/volume_layout.h"
#include "support/scheduler.h"

namespace tidemark::simulation {

// Simulated nanoseconds. No two client events have the same tick.
using Tick = uint64_t;
inline constexpr Tick kNever = UINT64_MAX;

inline Tick to_ticks(Duration duration) { return std::chrono::nanoseconds(duration).count(); }

// Both bounds are inclusive.
struct TickRange {
  Tick first = 0;
  Tick last = kNever;
};

// Issues the ticks and WriteIds of all histories of a simulation.
class EventCounter {
 public:
  explicit EventCounter(const Scheduler& scheduler) : scheduler_(scheduler) {}

  Tick take_tick() { return last_tick_ = std::max(last_tick_ + 1, to_ticks(scheduler_.get_time())); }
  WriteId take_write_id() { return ++last_write_id_; }

 private:
  const Scheduler& scheduler_;
  Tick last_tick_ = 0;
  WriteId last_write_id_ = kZerosId;
};

// The volumes of an image, by name.
using Image = std::map<std::string, VolumeImage>;

// At tick t, a cell may hold write W if W was issued before t, and no write that was issued after W ended had been
// acknowledged before t. An image is a consistent cut exactly if one t satisfies all of its cells. The check functions
// abort on a violation; their `source` parameter names the data in the message.
class History {
 public:
  using OperationIndex = size_t;

  // A volume that `base` lacks starts as zeros.
  History(EventCounter& counter, const std::vector<VolumeLayout>& layouts, const Image& base = {});

  OperationIndex begin_write(const std::string& volume, CellRange cells, WriteId id);
  // A failed write may have taken effect on any of its cells.
  void fail_write(OperationIndex index);
  // For clients that disconnect without waiting for their writes.
  void fail_pending_writes();
  void acknowledge_write(OperationIndex index, bool is_durable);
  // The writes to `volume` that ended before `issue_tick` are now durable.
  void record_flush(const std::string& volume, Tick issue_tick);

  // Checks that `content` has every write to `volume` that was acknowledged so far.
  void check_acknowledged_writes(const std::string& volume, const VolumeImage& content, const std::string& source);
  // Checks what a crash left in a production volume, and makes that the volume's state.
  // With `may_be_repaired`, a cell may instead keep a value that was possible before the crash, because in synchronous
  // mode the host copies its marked regions from the recovery site.
  void record_crash(const std::string& volume, const VolumeImage& content, bool is_power_loss,
                    bool may_be_repaired = false);
  // The volumes change to `image` atomically and durably. No write may be in flight.
  void record_restore(const Image& image);
  // Until now, each cell of `volume` may also have held any value that `previous` still allows, and an
  // unacknowledged write of `previous` may be applied until `volume` acknowledges one. Call it before any write to it.
  void inherit_possible_values(const History& previous, const std::string& volume);

  // Each cell must have had its value at some tick of `window`.
  void check_read(const std::string& volume, size_t first_cell, const VolumeImage& content, TickRange window,
                  const std::string& source) const;
  // Like check_read. It also requires that a write which was read and then replaced is never read again.
  void record_read(const std::string& volume, size_t first_cell, const VolumeImage& content, TickRange window,
                   const std::string& source);
  // Whether `content` is what the whole volume held at some tick of `window`.
  bool is_consistent(const std::string& volume, const VolumeImage& content, TickRange window) const {
    return find_cut_ticks({{volume, content}}, window).has_value();
  }
  // `image` must be a consistent cut at a tick of `window`, without a partial write. Returns the bounds of such ticks.
  TickRange check_image(const Image& image, TickRange window, const std::string& source) const;

 private:
  struct Operation {
    Tick issue_tick = 0;
    Tick end_tick = kNever;  // It cannot overwrite a write that is issued later than this.
    Tick acknowledgement_tick = kNever;
    Tick durability_tick = kNever;
    std::string volume;
    CellRange cells;  // Empty unless it is a client write.
  };
  struct Version {
    OperationIndex operation_index = 0;
    WriteId id = kZerosId;
  };
  struct Observation {
    WriteId id = kZerosId;
    TickRange window;
  };
  struct Volume {
    const VolumeLayout* layout = nullptr;
    std::vector<std::vector<Version>> cells;             // In order of issue.
    std::vector<std::vector<Observation>> observations;  // Per cell, since the last crash or restore; by end tick.
    std::vector<OperationIndex> unflushed_operations;
    std::vector<OperationIndex> unconfirmed_crashes;
    std::vector<WriteId> inherited_write_ids;  // Of closed connections, which the first acknowledgement fences.
    Tick first_acknowledgement_tick = kNever;
  };
  // Selects the event from which an operation hides older ones.
  using HidingEvent = Tick Operation::*;

  OperationIndex add_state(const std::string& volume, const VolumeImage& content, const Operation& operation);
  void list_valid_ranges(const std::vector<Version>& versions, WriteId id, HidingEvent event,
                         std::vector<TickRange>& ranges) const;
  void check_cells(const std::string& volume, size_t first_cell, const VolumeImage& content, TickRange window,
                   HidingEvent event, const std::string& source) const;
  // The error describes the conflicting cells.
  std::expected<TickRange, std::string> find_cut_ticks(const Image& image, TickRange window) const;
  void check_atomicity(const std::string& volume, const VolumeImage& content, const std::string& source) const;
  std::string describe_cell(const std::string& volume, size_t cell, WriteId id) const;

  EventCounter& counter_;
  std::vector<Operation> operations_;
  std::map<WriteId, OperationIndex> operations_by_id_;
  std::map<std::string, Volume> volumes_;
};

using ContentPredicate = std::function<bool(const VolumeImage&)>;

// Accepts what the whole of `volume` held at some tick of `window`. `history` must outlive the predicate.
inline ContentPredicate match_history(const History& history, std::string volume, TickRange window) {
  return [&history, volume = std::move(volume), window](const VolumeImage& content) {
    return history.is_consistent(volume, content, window);
  };
}

}  // namespace tidemark::simulation
