#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "common/content.h"
#include "common/history.h"
#include "common/working_set.h"

namespace tools {

// Numbers the writes of all histories. kNoWrite stands for the initial content.
using WriteNumber = uint32_t;

// Later than all times. A write with this acknowledgement time has an unknown outcome, and may never take effect.
constexpr int64_t kNever = INT64_MAX;

// Sectors are those of the packed working set.
struct Write {
  int64_t issue_ns = 0;
  int64_t acknowledge_ns = 0;
  // It takes no effect after this time: its acknowledgement, or else the first one of a later connection.
  int64_t end_ns = 0;
  // Its connection was opened and closed within this interval.
  int64_t open_ns = 0;
  int64_t close_ns = 0;
  uint64_t first_sector = 0;
  uint64_t end_sector = 0;
  WriteNumber dependency = kNoWrite;
  bool is_zeros = false;

  // Requires a write to the same volume.
  bool must_precede(const Write& other) const {
    return end_ns < other.issue_ns || (acknowledge_ns == kNever && close_ns <= other.open_ns);
  }
};

// The host of `volume` lost its cache at some time within these bounds.
struct PowerLoss {
  std::string volume;
  int64_t first_ns = 0;
  int64_t last_ns = 0;
};
// If they are unknown, any disconnection may be one.
using PowerLosses = std::optional<std::vector<PowerLoss>>;

// The writes of several histories, which must come from one machine, since they share its monotonic clock. All methods
// are thread-safe. A history may still be growing; writes issued after construction are not indexed.
class WriteIndex {
 public:
  // Omits the writes between the extents of `working_set`.
  WriteIndex(const std::vector<std::string>& history_paths, const WorkingSet& working_set, PowerLosses power_losses);

  const WorkingSet& get_working_set() const { return working_set_; }

  // One more than the largest write number.
  size_t get_number_limit() const { return number_limit_; }
  // Includes trim and write-zeroes requests.
  const std::map<std::string, std::vector<WriteNumber>>& get_writes_by_volume() const { return writes_by_volume_; }
  // Only the trim and write-zeroes requests.
  std::span<const WriteNumber> get_zero_writes(const std::string& volume_name) const;

  // If a volatile cache may have lost this write, the earliest time at which it can have done so.
  std::optional<int64_t> find_loss_time_ns(WriteNumber number) const;

  // For kNoWrite, a write that precedes all others.
  Write get_write(WriteNumber number) const;
  std::string describe_write(WriteNumber number) const;

  // The write that `sector` is a byte-exact part of, if any.
  std::optional<WriteNumber> identify_sector(SectorAddress address, const std::byte* sector) const;

  int64_t convert_to_monotonic_ns(int64_t realtime_ns) const;

 private:
  struct IndexedHistory {
    IndexedHistory(const std::string& path, WriteNumber base) : reader(path), base_number(base) {}

    HistoryReader reader;
    WriteNumber base_number;
  };

  struct Connection {
    int64_t open_ns = 0;
    int64_t close_ns = kNever;
    int64_t first_acknowledge_ns = kNever;
    int64_t fence_ns = kNever;  // The first acknowledgement of a write on a connection that was opened after close_ns.
  };

  Connection& add_connection(const std::string& volume_name);
  void index_history(const IndexedHistory& history);
  void compute_fence_times();
  // Returns the earliest time from `time_ns` on at which the volume can have lost its cache, or kNever.
  int64_t find_next_power_loss_ns(const std::string& volume_name, int64_t time_ns) const;
  const IndexedHistory& find_history(WriteNumber number) const;

  WorkingSet working_set_;
  PowerLosses power_losses_;
  std::deque<IndexedHistory> histories_;
  std::map<std::string, std::deque<Connection>> connections_by_volume_;
  std::vector<const Connection*> connections_by_write_;
  std::map<std::string, std::vector<WriteNumber>> writes_by_volume_;
  std::map<std::string, std::vector<WriteNumber>> zero_writes_by_volume_;
  std::unordered_map<WriteNumber, int64_t> loss_times_ns_;
  size_t number_limit_ = 0;
};

}  // namespace tools
