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

namespace tools {

// Numbers the writes of all histories. kNoWrite stands for the initial content.
using WriteNumber = uint32_t;

// Later than all times. A write with this acknowledgement time has an unknown outcome: it may take effect at any time
// after its issue, or never.
constexpr int64_t kNever = INT64_MAX;

struct Write {
  int64_t issue_ns = 0;
  int64_t acknowledge_ns = 0;
  uint64_t first_sector = 0;
  uint64_t end_sector = 0;
  WriteNumber dependency = kNoWrite;
  bool is_zeros = false;
};

// The writes of several histories, which must come from one machine, since they share its monotonic clock. All methods
// are thread-safe. A history may still be growing; writes issued after construction are not indexed.
class WriteIndex {
 public:
  explicit WriteIndex(const std::vector<std::string>& history_paths);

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

  void index_history(const IndexedHistory& history);
  const IndexedHistory& find_history(WriteNumber number) const;

  std::deque<IndexedHistory> histories_;
  std::map<std::string, std::vector<WriteNumber>> writes_by_volume_;
  std::map<std::string, std::vector<WriteNumber>> zero_writes_by_volume_;
  std::unordered_map<WriteNumber, int64_t> loss_times_ns_;
  size_t number_limit_ = 0;
};

}  // namespace tools
