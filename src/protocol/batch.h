// The batch: the unit of a stream on the wire and in the journal.
// Layout, little-endian: BatchHeader, `record_count` RecordHeaders, then the records' stored bytes in the same order.
#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "protocol/gsn.h"

namespace tidemark {

static_assert(std::endian::native == std::endian::little);

inline constexpr uint32_t kBatchMagic = 0x31424d54;  // "TMB1"
inline constexpr uint16_t kBatchVersion = 1;
// A larger write is stored as several records with one GSN, all in one batch.
inline constexpr uint32_t kMaximumRecordDataBytes = 64 * 1024;
inline constexpr uint32_t kMaximumBatchBytes = 40 * 1024 * 1024;

enum class RecordType : uint8_t {
  kData = 1,
  kZeros = 2,  // No stored bytes.
  // Every volume of the stream returns to its image at an earlier GSN, stored as term and index. A second GSN names an
  // archived image; see archive_fetch.h.
  kRevert = 3,
};

enum class Codec : uint8_t { kNone = 0, kLz4 = 1, kZstd = 2 };

enum RecordFlag : uint16_t {
  kContinuationFlag = 1,  // Continues the previous record's write: same GSN and volume, adjacent extent.
  kResyncFlag = 2,        // Read from the volume by a resync, not written by a client.
};

enum BatchFlag : uint8_t {
  kCompressionDoneFlag = 1,  // Records that are still uncompressed are incompressible.
  // A volume has not been compared with the stream since it may have been replaced. A splitter's next batch without
  // this flag confirms the batches that had it.
  kProvisionalFlag = 2,
  kWithdrawalFlag = 4,  // The comparison found an old disk: the unconfirmed batches cover no point.
  kFetchEndFlag = 8,    // With this batch, the journal has every block again; see archive_fetch.h.
  // The splitter has found that the journal lacks committed batches, as after a restore of the whole recovery site. So
  // the other streams may lack writes on which this stream's later ones depend.
  kHistoryLossFlag = 16,
};

struct RecordHeader {
  Extent get_extent() const { return {offset, length}; }

  uint64_t index = 0;  // The GSN is {BatchHeader::term, index}. Ascending within a stream.
  int64_t time_us = 0;
  uint64_t offset = 0;
  VolumeId volume_id = 0;
  uint32_t length = 0;
  uint32_t stored_length = 0;
  uint32_t data_checksum = 0;    // CRC32C of the uncompressed bytes, computed by the writer.
  uint32_t stored_checksum = 0;  // CRC32C of the stored bytes.
  RecordType type = RecordType::kData;
  Codec codec = Codec::kNone;
  uint16_t flags = 0;
};
static_assert(sizeof(RecordHeader) == 48);

struct BatchHeader {
  StreamPosition get_position() const { return {epoch, sequence}; }
  bool has_watermark() const { return covered_last_index != 0; }

  // Set by BatchBuilder.
  uint32_t magic = kBatchMagic;
  uint32_t checksum = 0;  // CRC32C of the rest of this header and of the record headers.
  uint32_t total_bytes = 0;
  uint32_t record_count = 0;
  uint16_t version = kBatchVersion;
  uint8_t flags = 0;

  // Set by the writer.
  uint8_t gap_reason = 0;      // pb::GapReason: why the range before this watermark's range closed.
  uint32_t sync_revision = 0;  // The mode revision while the writer acknowledges synchronously, else 0.
  StreamId stream_id = 0;
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  uint64_t state_counter = 0;  // The splitter's old-disk counter; 0 from other writers.
  uint64_t term = 0;           // Of every record and of the watermark; 0 if the batch has neither.
  uint64_t term_id = 0;
  // The watermark: with this batch, the stream covers [covered_first_index, covered_last_index]. Later watermarks of
  // the same range repeat its first index. All 0 if the batch has none.
  uint64_t covered_first_index = 0;
  uint64_t covered_last_index = 0;
  int64_t covered_first_time_us = 0;
  int64_t covered_last_time_us = 0;
};
static_assert(sizeof(BatchHeader) == 104);

struct Record {
  RecordHeader header;
  ByteSpan stored_bytes;  // Valid while the batch's buffer lives.
};

// An immutable batch whose structure and header checksum are valid. Copies share the bytes. Thread-safe.
class Batch {
 public:
  // Validates everything but the stored bytes. `bytes` must be exactly one batch.
  static Result<Batch> parse(Buffer bytes);

  const BatchHeader& get_header() const { return header_; }
  const Buffer& get_bytes() const { return bytes_; }
  RecordHeader get_record_header(uint32_t record_index) const;
  std::vector<Record> list_records() const;

  // Checks every record's stored_checksum.
  Status verify_stored_bytes() const;

 private:
  Batch(BatchHeader header, Buffer bytes) : header_(header), bytes_(std::move(bytes)) {}

  BatchHeader header_;
  Buffer bytes_;
};

// Collects the records of one batch. It retains data buffers and does not read them before `encode`, which may run in a
// job.
class BatchBuilder {
 public:
  // `data_checksum` is the CRC32C of `data`, or 0 if the caller has none.
  void add_write(Point point, VolumeId volume_id, uint64_t offset, const Buffer& data, uint16_t flags = 0,
                 uint32_t data_checksum = 0);
  void add_zeros(Point point, VolumeId volume_id, Extent extent, uint16_t flags = 0);
  void add_revert(Point point, Gsn target, std::optional<Gsn> archived_target = std::nullopt);

  bool is_empty() const { return records_.empty(); }
  size_t get_encoded_bytes() const { return encoded_bytes_; }
  size_t get_record_count() const { return records_.size(); }
  // Computes the record's checksums.
  Record encode_record(size_t record_index) const;

  // Returns the batch without copying the data. The concatenation of the result is input for Batch::parse.
  BufferChain encode(const BatchHeader& header) const;
  Batch build(const BatchHeader& header) const;

 private:
  void add_record(Point point, RecordHeader record, Buffer stored_bytes);

  std::vector<RecordHeader> records_;
  BufferChain stored_bytes_;  // One per record.
  size_t encoded_bytes_ = sizeof(BatchHeader);
};

// Sets the fields of `header` that describe the watermark [first, last], and the term.
void set_watermark(BatchHeader& header, Point first, Point last);

// Returns the header and record table of a batch whose records already have their lengths and checksums.
Buffer encode_batch_headers(BatchHeader header, std::span<const RecordHeader> records);

// The record must have type kRevert.
Gsn get_revert_target(const Record& record);
std::optional<Gsn> find_archived_target(const Record& record);

}  // namespace tidemark
