#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/content.h"
#include "common/history.h"

namespace tools {

// Numbers the writes of all histories. kNoWrite stands for the initial content.
using WriteNumber = uint32_t;

// The acknowledgement time of a write whose outcome is unknown: it may take effect at any later time, or never.
constexpr int64_t kNeverAcknowledged = INT64_MAX;

struct Write {
  int64_t issue_ns = 0;
  int64_t acknowledge_ns = 0;
  uint64_t first_sector = 0;
  uint64_t end_sector = 0;
  WriteNumber dependency = kNoWrite;
};

// The writes of several histories, which must come from one machine, since they share its monotonic clock. All methods
// are thread-safe. A history may still be growing; writes issued after construction are not indexed.
class WriteIndex {
 public:
  explicit WriteIndex(const std::vector<std::string>& history_paths);

  // One more than the largest write number.
  size_t get_number_limit() const { return number_limit_; }
  const std::map<std::string, std::vector<WriteNumber>>& get_writes_by_volume() const { return writes_by_volume_; }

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

  const IndexedHistory& find_history(WriteNumber number) const;

  std::deque<IndexedHistory> histories_;
  std::map<std::string, std::vector<WriteNumber>> writes_by_volume_;
  size_t number_limit_ = 0;
};

}  // namespace tools
