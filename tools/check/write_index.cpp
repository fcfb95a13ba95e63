#include "check/write_index.h"

#include <algorithm>

namespace tools {
namespace {

// What the later records of a connection show about its earlier writes.
struct ConnectionSuffix {
  int64_t alive_ns = 0;    // The server answered a request that was issued at this time.
  int64_t flushed_ns = 0;  // Writes that were acknowledged before this time are durable.
};

}  // namespace

WriteIndex::WriteIndex(const std::vector<std::string>& history_paths, const WorkingSet& working_set,
                       PowerLosses power_losses)
    : working_set_(working_set), power_losses_(std::move(power_losses)) {
  for (const std::string& path : history_paths) {
    const IndexedHistory& history = histories_.emplace_back(path, number_limit_);
    number_limit_ += history.reader.get_records().size();
    if (number_limit_ > UINT32_MAX) throw_error("the histories exceed the limit of {} writes", UINT32_MAX);
    connections_by_write_.resize(number_limit_);
    index_history(history);
  }
  compute_fence_times();
}

WriteIndex::Connection& WriteIndex::add_connection(const std::string& volume_name) {
  return connections_by_volume_[volume_name].emplace_back();
}

void WriteIndex::compute_fence_times() {
  for (auto& [volume_name, connections] : connections_by_volume_) {
    for (Connection& earlier : connections) {
      for (const Connection& later : connections) {
        if (earlier.close_ns <= later.open_ns)
          earlier.fence_ns = std::min(earlier.fence_ns, later.first_acknowledge_ns);
      }
    }
  }
}

int64_t WriteIndex::find_next_power_loss_ns(const std::string& volume_name, int64_t time_ns) const {
  if (!power_losses_) return time_ns;
  int64_t next_ns = kNever;
  for (const PowerLoss& loss : *power_losses_) {
    if (loss.last_ns >= time_ns && loss.volume == volume_name) next_ns = std::min(next_ns, loss.first_ns);
  }
  return std::max(next_ns, time_ns);
}

// Reads from the newest record to the oldest, which yields a prefix of each volume's records while the history grows.
// The end of the history counts as a disconnection, since the load may not have noticed one yet.
void WriteIndex::index_history(const IndexedHistory& history) {
  const std::vector<std::string>& names = history.reader.get_volume_names();
  std::vector<std::vector<WriteNumber>*> volume_writes;
  volume_writes.reserve(names.size());
  for (const auto& name : names) volume_writes.push_back(&writes_by_volume_[name]);
  std::vector<ConnectionSuffix> suffixes(names.size());
  std::vector<Connection*> connections;
  connections.reserve(names.size());
  for (const auto& name : names) connections.push_back(&add_connection(name));
  const std::span<const WriteRecord> records = history.reader.get_records();
  for (size_t write_id = records.size(); write_id-- > 0;) {
    const WriteRecord& record = records[write_id];
    const int64_t issue_ns = record.issue_ns.load(std::memory_order_acquire);
    if (issue_ns == 0) continue;
    const int64_t acknowledge_ns = record.acknowledge_ns;
    ConnectionSuffix& suffix = suffixes.at(record.volume_index);
    Connection*& connection = connections[record.volume_index];
    if (acknowledge_ns != 0) suffix.alive_ns = std::max(suffix.alive_ns, issue_ns);
    if (record.kind == RecordKind::kDisconnection) {
      suffix = {};
      connection->open_ns = issue_ns;
      connection = &add_connection(names[record.volume_index]);
      connection->close_ns = issue_ns;
    } else if (record.kind == RecordKind::kFlush) {
      if (acknowledge_ns != 0) suffix.flushed_ns = std::max(suffix.flushed_ns, issue_ns);
    } else {
      const WriteNumber number = history.base_number + write_id;
      connections_by_write_[number] = connection;
      if (acknowledge_ns != 0) {
        connection->first_acknowledge_ns = std::min(connection->first_acknowledge_ns, acknowledge_ns);
      }
      if (!working_set_.contains_offset(record.first_sector * kSectorBytes)) continue;
      volume_writes[record.volume_index]->push_back(number);
      if (record.kind == RecordKind::kZeros) zero_writes_by_volume_[names[record.volume_index]].push_back(number);
      const bool is_durable = acknowledge_ns != 0 && (record.is_fua != 0 || acknowledge_ns < suffix.flushed_ns);
      if (history.reader.get_header().has_volatile_cache == 0 || is_durable) continue;
      const int64_t loss_ns = find_next_power_loss_ns(names[record.volume_index], suffix.alive_ns);
      if (loss_ns != kNever) loss_times_ns_[number] = loss_ns;
    }
  }
}

std::span<const WriteNumber> WriteIndex::get_zero_writes(const std::string& volume_name) const {
  const auto entry = zero_writes_by_volume_.find(volume_name);
  if (entry == zero_writes_by_volume_.end()) return {};
  return entry->second;
}

std::optional<int64_t> WriteIndex::find_loss_time_ns(WriteNumber number) const {
  const auto entry = loss_times_ns_.find(number);
  if (entry == loss_times_ns_.end()) return std::nullopt;
  return entry->second;
}

const WriteIndex::IndexedHistory& WriteIndex::find_history(WriteNumber number) const {
  return *std::prev(std::ranges::upper_bound(histories_, number, {}, &IndexedHistory::base_number));
}

Write WriteIndex::get_write(WriteNumber number) const {
  if (number == kNoWrite) return {};
  const IndexedHistory& history = find_history(number);
  const WriteRecord& record = history.reader.get_records()[number - history.base_number];
  const int64_t acknowledge_ns = record.acknowledge_ns;
  const Connection connection =
      connections_by_write_[number] == nullptr ? Connection() : *connections_by_write_[number];
  const uint64_t first_sector = working_set_.pack_offset(record.first_sector * kSectorBytes) / kSectorBytes;
  return {.issue_ns = record.issue_ns,
          .acknowledge_ns = acknowledge_ns == 0 ? kNever : acknowledge_ns,
          .end_ns = acknowledge_ns == 0 ? connection.fence_ns : acknowledge_ns,
          .open_ns = connection.open_ns,
          .close_ns = connection.close_ns,
          .first_sector = first_sector,
          .end_sector = first_sector + uint64_t{record.sector_count},
          .dependency = record.dependency_id == kNoWrite ? kNoWrite : history.base_number + record.dependency_id,
          .is_zeros = record.kind == RecordKind::kZeros};
}

std::string WriteIndex::describe_write(WriteNumber number) const {
  if (number == kNoWrite) return "the initial content";
  const IndexedHistory& history = find_history(number);
  const uint32_t write_id = number - history.base_number;
  const Write write = get_write(number);
  return fmt::format("{}(history={} id={} volume={} offset={} length={} issue_ns={} acknowledge_ns={})",
                     write.is_zeros ? "zeros" : "write", history.reader.get_path(), write_id,
                     history.reader.get_volume_names()[history.reader.get_records()[write_id].volume_index],
                     working_set_.unpack_offset(write.first_sector * kSectorBytes),
                     (write.end_sector - write.first_sector) * kSectorBytes, write.issue_ns,
                     write.acknowledge_ns == kNever ? "unknown" : std::to_string(write.acknowledge_ns));
}

std::optional<WriteNumber> WriteIndex::identify_sector(SectorAddress address, const std::byte* sector) const {
  const SectorTag tag = decode_sector_tag(address, sector);
  for (const IndexedHistory& history : histories_) {
    const HistoryHeader& header = history.reader.get_header();
    if (header.run_id == tag.run_id && tag.write_id < history.reader.get_records().size() &&
        is_sector_intact(address, tag, header.content_shape, sector)) {
      return history.base_number + tag.write_id;
    }
  }
  return std::nullopt;
}

int64_t WriteIndex::convert_to_monotonic_ns(int64_t realtime_ns) const {
  return realtime_ns - histories_.back().reader.get_header().realtime_offset_ns;
}

}  // namespace tools
