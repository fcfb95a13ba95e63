#include "check/write_index.h"

#include <algorithm>

namespace tools {

WriteIndex::WriteIndex(const std::vector<std::string>& history_paths) {
  for (const std::string& path : history_paths) {
    const IndexedHistory& history = histories_.emplace_back(path, number_limit_);
    const std::span<const WriteRecord> records = history.reader.get_records();
    number_limit_ += records.size();
    if (number_limit_ > UINT32_MAX) throw_error("the histories exceed the limit of {} writes", UINT32_MAX);
    std::vector<std::vector<WriteNumber>*> volume_writes;
    for (const auto& name : history.reader.get_volume_names()) volume_writes.push_back(&writes_by_volume_[name]);
    for (uint32_t write_id = 0; write_id < records.size(); ++write_id) {
      const WriteRecord& record = records[write_id];
      if (record.issue_ns.load(std::memory_order_acquire) == 0) continue;
      volume_writes.at(record.volume_index)->push_back(history.base_number + write_id);
    }
  }
}

const WriteIndex::IndexedHistory& WriteIndex::find_history(WriteNumber number) const {
  return *std::prev(std::ranges::upper_bound(histories_, number, {}, &IndexedHistory::base_number));
}

Write WriteIndex::get_write(WriteNumber number) const {
  if (number == kNoWrite) return {};
  const IndexedHistory& history = find_history(number);
  const WriteRecord& record = history.reader.get_records()[number - history.base_number];
  const int64_t acknowledge_ns = record.acknowledge_ns;
  return {.issue_ns = record.issue_ns,
          .acknowledge_ns = acknowledge_ns == 0 ? kNeverAcknowledged : acknowledge_ns,
          .first_sector = record.first_sector,
          .end_sector = record.first_sector + uint64_t{record.sector_count},
          .dependency = record.dependency_id == kNoWrite ? kNoWrite : history.base_number + record.dependency_id};
}

std::string WriteIndex::describe_write(WriteNumber number) const {
  if (number == kNoWrite) return "the initial content";
  const IndexedHistory& history = find_history(number);
  const uint32_t write_id = number - history.base_number;
  const Write write = get_write(number);
  return fmt::format(
      "write(history={} id={} volume={} offset={} length={} issue_ns={} acknowledge_ns={})", history.reader.get_path(),
      write_id, history.reader.get_volume_names()[history.reader.get_records()[write_id].volume_index],
      write.first_sector * kSectorBytes, (write.end_sector - write.first_sector) * kSectorBytes, write.issue_ns,
      write.acknowledge_ns == kNeverAcknowledged ? "unknown" : std::to_string(write.acknowledge_ns));
}

std::optional<WriteNumber> WriteIndex::identify_sector(SectorAddress address, const std::byte* sector) const {
  const SectorTag tag = decode_sector_tag(address, sector);
  for (const IndexedHistory& history : histories_) {
    const HistoryHeader& header = history.reader.get_header();
    if (header.run_id == tag.run_id && tag.write_id < history.reader.get_records().size() &&
        is_sector_intact(address, tag, header.compressible_percent, sector)) {
      return history.base_number + tag.write_id;
    }
  }
  return std::nullopt;
}

int64_t WriteIndex::convert_to_monotonic_ns(int64_t realtime_ns) const {
  return realtime_ns - histories_.back().reader.get_header().realtime_offset_ns;
}

}  // namespace tools
