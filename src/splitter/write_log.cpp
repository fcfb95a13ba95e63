#include "splitter/write_log.h"

#include <algorithm>
#include <filesystem>

#include "base/checksum.h"
#include "base/extent_set.h"
#include "base/log.h"
#include "base/object_bytes.h"
#include "base/units.h"

namespace tidemark::splitter {
namespace {

enum class EntryKind : uint32_t { kStart = 1, kData = 2, kZeros = 3 };

// A record with its CRC32C, which continues from the log's identifier. A crash can tear the record being written.
template <typename Record>
struct Slot {
  Record record;
  uint64_t checksum = 0;
};

constexpr uint64_t kSentGsnOffset = 0;
constexpr uint64_t kCommittedPositionOffset = 24;
constexpr uint64_t kFirstUncommittedOffset = 48;
constexpr uint64_t kEntriesOffset = 72;
constexpr uint64_t kEntrySlotBytes = 40;
constexpr uint64_t kEntryCount = (VolatileFile::kSizeBytes - kEntriesOffset) / kEntrySlotBytes;
// Bounds the time of a start after large trims.
constexpr uint64_t kMaximumCheckedZeroBytes = 32 * kMebibyte;

template <typename Record>
void write_slot(VolatileFile& file, uint64_t offset, uint32_t id, Record record) {
  Slot<Record> slot{record, compute_crc32c(get_object_bytes(record), id)};
  file.write(offset, get_object_bytes(slot));
}

template <typename Record>
std::optional<Record> read_slot(VolatileFile& file, uint64_t offset, uint32_t id) {
  Slot<Record> slot;
  file.read(offset, get_mutable_object_bytes(slot));
  if (slot.checksum != compute_crc32c(get_object_bytes(slot.record), id)) return std::nullopt;
  return slot.record;
}

}  // namespace

struct WriteLog::Entry {
  uint64_t sequence = 0;
  Extent extent;
  EntryKind kind = EntryKind::kStart;
  uint32_t data_checksum = 0;
};

void WriteLog::open(std::unique_ptr<VolatileFile> file, uint32_t id) {
  file_ = std::move(file);
  id_ = id;
  const std::vector<Entry> entries = list_entries();
  last_sequence_ = entries.empty() ? 0 : entries.front().sequence;
}

void WriteLog::append_start(Extent extent) {
  uncommitted_extents_.append_extent(extent);
  append_entry({.extent = extent});
}

void WriteLog::append_finish(Extent extent, std::optional<uint32_t> data_checksum) {
  append_entry({.extent = extent,
                .kind = data_checksum ? EntryKind::kData : EntryKind::kZeros,
                .data_checksum = data_checksum.value_or(0)});
}

void WriteLog::append_entry(Entry entry) {
  static_assert(sizeof(Slot<Entry>) == kEntrySlotBytes);
  if (!is_open()) return;
  entry.sequence = ++last_sequence_;
  write_slot(*file_, kEntriesOffset + entry.sequence % kEntryCount * kEntrySlotBytes, id_, entry);
}

// Returns the newest entry and its consecutive predecessors.
std::vector<WriteLog::Entry> WriteLog::list_entries() const {
  std::vector<Entry> entries;
  for (uint64_t index = 0; is_open() && index < kEntryCount; ++index) {
    const std::optional<Entry> entry = read_slot<Entry>(*file_, kEntriesOffset + index * kEntrySlotBytes, id_);
    if (entry) entries.push_back(*entry);
  }
  std::ranges::sort(entries, std::greater(), &Entry::sequence);
  const auto last = std::ranges::adjacent_find(
      entries, [](const Entry& newer, const Entry& older) { return newer.sequence != older.sequence + 1; });
  if (last != entries.end()) entries.erase(last + 1, entries.end());
  return entries;
}

std::vector<WriteLog::FinishedWrite> WriteLog::list_current_writes() const {
  std::vector<FinishedWrite> writes;
  ExtentSet overwritten;
  for (const Entry& entry : list_entries()) {
    if (entry.kind != EntryKind::kStart && !overwritten.overlaps(entry.extent)) {
      FinishedWrite& write = writes.emplace_back();
      *write.mutable_extent() = to_proto(entry.extent);
      write.set_is_zeros(entry.kind == EntryKind::kZeros);
      write.set_data_checksum(entry.data_checksum);
    }
    overwritten.add(entry.extent);
  }
  return writes;
}

void WriteLog::set_sent_gsn(Gsn gsn) {
  if (is_open()) write_slot(*file_, kSentGsnOffset, id_, gsn);
}

std::optional<Gsn> WriteLog::get_sent_gsn() const {
  return is_open() ? read_slot<Gsn>(*file_, kSentGsnOffset, id_) : std::nullopt;
}

void WriteLog::set_committed_position(StreamPosition position) {
  if (is_open()) write_slot(*file_, kCommittedPositionOffset, id_, position);
}

std::optional<StreamPosition> WriteLog::get_committed_position() const {
  return is_open() ? read_slot<StreamPosition>(*file_, kCommittedPositionOffset, id_) : std::nullopt;
}

void WriteLog::set_first_uncommitted(UncommittedExtents::Position position) {
  if (is_open()) write_slot(*file_, kFirstUncommittedOffset, id_, position);
}

std::optional<ExtentSet> WriteLog::list_uncommitted_extents() const {
  if (!is_open()) return std::nullopt;
  const auto first = read_slot<UncommittedExtents::Position>(*file_, kFirstUncommittedOffset, id_);
  return first ? uncommitted_extents_.list_extents(*first) : std::nullopt;
}

Task<std::unique_ptr<VolatileFile>> open_log_file(Runtime& runtime, std::string path, uint64_t size_bytes) {
  auto file = co_await run_job(
      runtime, [file_system = &runtime.get_file_system(), path, size_bytes]() -> Result<std::unique_ptr<VolatileFile>> {
        RETURN_IF_ERROR(file_system->create_directories(std::filesystem::path(path).parent_path()));
        return file_system->open_volatile_file(path, size_bytes);
      });
  if (file) co_return std::move(*file);
  spdlog::warn("write_log_unavailable error={}", file.error().message);
  co_return nullptr;
}

Result<bool> has_finished_write(File& file, const WriteLog::FinishedWrite& write) {
  const uint64_t length = write.extent().length();
  const Buffer data = Buffer::allocate(write.is_zeros() ? std::min(length, kMaximumCheckedZeroBytes) : length);
  RETURN_IF_ERROR(file.read_uncached(write.extent().offset(), data.get_span()));
  return write.is_zeros() ? is_all_zeros(data.get_span()) : compute_crc32c(data.get_span()) == write.data_checksum();
}

}  // namespace tidemark::splitter
