// The record of every write, flush and disconnection of one tidemark-load run. The file is a shared mapping and a
// record is stored before its request is sent, so the history is valid while the run continues and after it is killed.
//
// Layout, little-endian: HistoryHeader; the volume names, each ended by a newline; padding up to `records_offset`;
// an array of WriteRecord indexed by write_id. One volume's records are in the order of their issue.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/content.h"
#include "common/system.h"

namespace tools {

// Identifies no write: the record at this index is never used.
constexpr uint32_t kNoWrite = 0;
constexpr size_t kMaximumVolumeCount = size_t{1} << 16;

struct HistoryHeader {
  std::array<char, 8> magic;  // Includes the format version.
  std::atomic<uint64_t> acknowledged_count;
  uint64_t run_id;
  int64_t realtime_offset_ns;  // CLOCK_REALTIME minus CLOCK_MONOTONIC at the start of the run.
  uint64_t records_offset;
  ContentShape content_shape;
  uint32_t volume_count;
  uint32_t has_volatile_cache;  // 1: at a disconnection, the server may lose the writes that were not flushed.
};

enum class RecordKind : uint8_t {
  kData,
  kZeros,  // A trim or write-zeroes request.
  kFlush,
  kDisconnection,  // The volume has no connection at this time. Also its first record, and its last unless killed.
};

// Times are CLOCK_MONOTONIC.
struct WriteRecord {
  std::atomic<int64_t> issue_ns;  // Stored after the other fields and before the first byte is sent. 0: unused record.
  std::atomic<int64_t> acknowledge_ns;  // Read from the clock after a successful reply. 0: the outcome is unknown.
  uint64_t first_sector : 48;
  uint64_t volume_index : 16;
  uint32_t sector_count : 23;
  uint32_t is_fua : 1;
  RecordKind kind : 8;
  uint32_t dependency_id;  // The write whose acknowledgement caused this one, or kNoWrite.
};
static_assert(sizeof(WriteRecord) == 32);

// A shared mapping of a whole file, which may extend past its end.
class FileMapping {
 public:
  FileMapping(const FileDescriptor& file, size_t length, int protection);
  FileMapping(const FileMapping&) = delete;
  FileMapping& operator=(const FileMapping&) = delete;
  ~FileMapping();

  std::span<char> get_bytes() const { return bytes_; }

 private:
  std::span<char> bytes_;
};

// Thread-safe. Each record belongs to the thread that reserved it.
class HistoryWriter {
 public:
  static constexpr uint32_t kChunkRecordCount = 4096;

  HistoryWriter(const std::string& path, uint64_t run_id, ContentShape shape, bool has_volatile_cache,
                const std::vector<std::string>& volume_names);

  // Allocates the records of the kChunkRecordCount write identifiers that start at `first_id`.
  void allocate_chunk(uint32_t first_id);
  WriteRecord& get_record(uint32_t write_id) { return records_[write_id]; }
  void count_acknowledgements(uint64_t count) { header_->acknowledged_count += count; }

 private:
  FileDescriptor file_;
  FileMapping mapping_;
  HistoryHeader* header_;
  WriteRecord* records_;
};

// Covers the records that existed at construction.
class HistoryReader {
 public:
  explicit HistoryReader(const std::string& path);

  const std::string& get_path() const { return path_; }
  const HistoryHeader& get_header() const { return *header_; }
  const std::vector<std::string>& get_volume_names() const { return volume_names_; }
  std::span<const WriteRecord> get_records() const { return records_; }

 private:
  std::string path_;
  FileDescriptor file_;
  FileMapping mapping_;
  const HistoryHeader* header_;
  std::vector<std::string> volume_names_;
  std::span<const WriteRecord> records_;
};

}  // namespace tools
