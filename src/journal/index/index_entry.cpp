#include "journal/index/index_entry.h"

#include "journal/frames/format.h"

namespace tidemark::journal {

namespace {

constexpr size_t kMaximumExaminedPerMatch = 256;

}  // namespace

bool VolumePosition::seek_volume(const std::set<VolumeId>& volume_ids) {
  const auto next =
      offset < kWholeVolume.get_end() ? volume_ids.lower_bound(volume_id) : volume_ids.upper_bound(volume_id);
  if (next == volume_ids.end()) return false;
  if (*next != volume_id) *this = {*next, 0};
  return true;
}

bool is_in_intervals(std::span<const GsnInterval> intervals, Gsn gsn) {
  const auto interval = std::ranges::lower_bound(intervals, gsn, {}, &GsnInterval::last);
  return interval != intervals.end() && interval->contains(gsn);
}

void IndexEntry::set_location(FileKey file_key, uint32_t offset) {
  is_in_data_file = file_key >= kFirstDataFileKey;
  file_id = static_cast<uint32_t>(file_key % kFirstDataFileKey);
  file_offset = offset;
}

RecordHeader IndexEntry::make_record_header() const {
  return {.index = key.gsn.index,
          .offset = key.offset,
          .volume_id = key.volume_id,
          .length = key.length,
          .stored_length = stored_length,
          .data_checksum = checksum,
          .codec = codec};
}

bool IndexScan::add_matches(std::span<const IndexEntry> sorted_entries) {
  for (const IndexEntry& entry : sorted_entries) {
    const IndexKey& key = entry.key;
    if (key.volume_id < volume_id) continue;
    if (key.volume_id > volume_id || key.offset >= range.get_end()) return false;
    const bool is_full = matches.size() >= maximum_count || stored_bytes >= maximum_stored_bytes ||
                         ++examined_count / kMaximumExaminedPerMatch >= maximum_count;
    if (is_full && round_down(key.offset, kBlockBytes) > range.offset) {
      range = make_extent(range.offset, round_down(key.offset, kBlockBytes));
      return false;
    }
    if (key.offset + key.length <= range.offset || key.gsn <= after || key.gsn > at) continue;
    if (is_in_intervals(skipped_intervals, key.gsn)) continue;
    if (entry.has_data() && std::ranges::binary_search(skipped_file_keys, entry.get_file_key())) continue;
    stored_bytes += entry.stored_length;
    if (!includes_all_versions && !matches.empty() && matches.back().key.has_same_extent(key)) {
      matches.back() = entry;
    } else {
      matches.push_back(entry);
    }
  }
  return true;
}

MemoryRun::MemoryRun(std::vector<IndexEntry> entries) : entries_(std::move(entries)) {
  if (!std::is_sorted(entries_.begin(), entries_.end())) std::sort(entries_.begin(), entries_.end());
  for (const IndexEntry& entry : entries_) maximum_length_ = std::max(maximum_length_, entry.key.length);
}

MemoryRun::MemoryRun(const MemoryRun& older, const MemoryRun& newer)
    : maximum_length_(std::max(older.maximum_length_, newer.maximum_length_)) {
  entries_.reserve(older.entries_.size() + newer.entries_.size());
  std::merge(older.entries_.begin(), older.entries_.end(), newer.entries_.begin(), newer.entries_.end(),
             std::back_inserter(entries_));
}

void MemoryRun::scan(IndexScan& scan) const {
  const uint64_t lowest_offset = scan.range.offset - std::min<uint64_t>(scan.range.offset, maximum_length_);
  const IndexEntry lowest{.key = {.volume_id = scan.volume_id, .offset = lowest_offset}};
  scan.add_matches({std::lower_bound(entries_.begin(), entries_.end(), lowest), entries_.end()});
}

}  // namespace tidemark::journal
