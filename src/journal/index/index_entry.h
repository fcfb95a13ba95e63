// Index entries, the scan that selects them, and the in-memory run that holds the newest ones.
#pragma once

#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "journal/index/extents.h"
#include "protocol/batch.h"

namespace tidemark::journal {

// Entries are sorted by this key, so the versions of one extent are adjacent and ascending.
struct IndexKey {
  Extent get_extent() const { return {offset, length}; }
  bool has_same_extent(const IndexKey& other) const {
    return offset == other.offset && length == other.length && volume_id == other.volume_id;
  }
  bool operator==(const IndexKey&) const = default;
  bool operator<(const IndexKey& other) const {
    return std::tie(volume_id, offset, length, gsn) < std::tie(other.volume_id, other.offset, other.length, other.gsn);
  }

  VolumeId volume_id = 0;
  uint32_t length = 0;
  uint64_t offset = 0;
  Gsn gsn;
};

// A cursor of a scan in key order.
struct VolumePosition {
  auto operator<=>(const VolumePosition&) const = default;
  // Unless it is within one of `volume_ids`, moves to the start of the next one. Returns false if there is none.
  bool seek_volume(const std::set<VolumeId>& volume_ids);

  VolumeId volume_id = 0;
  uint64_t offset = 0;
};

// The number of a segment, or kFirstDataFileKey plus that of a data file.
using FileKey = uint64_t;
inline constexpr FileKey kFirstDataFileKey = uint64_t{1} << 32;

// The GSN of the image that a delta record at `gsn` is based on.
constexpr Gsn get_predecessor(Gsn gsn) { return {gsn.term, gsn.index - 1}; }

// The GSNs in (after, last].
struct GsnInterval {
  bool contains(Gsn gsn) const { return gsn > after && gsn <= last; }

  Gsn after;
  Gsn last;
};

// `intervals` are ascending and disjoint.
bool is_in_intervals(std::span<const GsnInterval> intervals, Gsn gsn);

// The data_checksum of a zeros record that stands for lost data; see lost_data.h.
inline constexpr uint32_t kLostRecordChecksum = UINT32_MAX;

// A data or zeros record. It has all that is needed to read and verify the record's data.
struct IndexEntry {
  bool has_data() const { return stored_length != 0; }
  bool is_lost() const { return !has_data() && checksum == kLostRecordChecksum; }
  bool is_zeros() const { return !has_data() && !is_lost(); }
  FileKey get_file_key() const { return (is_in_data_file ? kFirstDataFileKey : 0) + file_id; }
  void set_location(FileKey file_key, uint32_t offset);
  // Has the fields that decode_record needs.
  RecordHeader make_record_header() const;
  bool operator<(const IndexEntry& other) const { return key < other.key; }

  IndexKey key;
  uint32_t file_id = 0;
  uint32_t file_offset = 0;  // Of the stored bytes.
  uint32_t stored_length : 24 = 0;
  Codec codec : 4 = Codec::kNone;
  uint8_t delta_depth : 3 = 0;
  bool is_in_data_file : 1 = false;
  uint32_t checksum = 0;  // Of the stored bytes for a delta, and of the data otherwise.
};
static_assert(sizeof(IndexEntry) == 48);

// Collects, from one run, the newest version in (after, at] of each extent that overlaps `range`.
struct IndexScan {
  // Adds the matches among `sorted_entries`. Returns false if no later entry can match.
  bool add_matches(std::span<const IndexEntry> sorted_entries);

  VolumeId volume_id = 0;
  Extent range;  // Shortened to a block boundary once a maximum is reached.
  Gsn after;
  Gsn at;
  size_t maximum_count = SIZE_MAX;  // It also bounds the entries that are examined without matching.
  uint64_t maximum_stored_bytes = UINT64_MAX;
  bool includes_all_versions = false;
  std::span<const GsnInterval> skipped_intervals;
  std::span<const FileKey> skipped_file_keys;  // Ascending.

  size_t examined_count = 0;
  uint64_t stored_bytes = 0;
  std::vector<IndexEntry> matches;
};

// Immutable sorted entries.
class MemoryRun {
 public:
  explicit MemoryRun(std::vector<IndexEntry> entries);
  MemoryRun(const MemoryRun& older, const MemoryRun& newer);

  const std::vector<IndexEntry>& get_entries() const { return entries_; }
  void scan(IndexScan& scan) const;

 private:
  std::vector<IndexEntry> entries_;
  uint32_t maximum_length_ = 0;
};

}  // namespace tidemark::journal
