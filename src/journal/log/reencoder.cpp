#include "journal/log/reencoder.h"

#include "base/checksum.h"
#include "base/units.h"
#include "journal/frames/segment_parity.h"
#include "journal/image_reader.h"
#include "journal/layers/compaction_policy.h"
#include "journal/log/delta_codec.h"
#include "journal/log/record_reader.h"
#include "journal/stream_journal.h"
#include "protocol/compression.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kRecordsPerSample = 256;
constexpr uint64_t kMinimumSampleCount = 8;
// A rewrite must save this fraction of the segment.
constexpr uint64_t kReencoderMinimumSavingDivisor = 8;
// With more sealed bytes than this waiting for maintenance, the copy is busy.
constexpr uint64_t kMaximumBacklogBytes = 256 * kMebibyte;
// When appends outpace a rewrite, this multiple of the segments that arrived meanwhile is skipped.
constexpr uint32_t kBusySkipFactor = 16;
// A small segment needs as many samples as a large one, so after unprofitable ones this share of their size is skipped.
constexpr uint64_t kUnprofitableSkipDivisor = 4;
constexpr uint64_t kMaximumSkippedBytes = 32 * kMebibyte;
constexpr uint64_t kMaximumSkippedSegments = 8;
constexpr size_t kWriteBufferBytes = kMebibyte;

// Encodes the data records of one segment, in log order.
class RecordEncoder {
 public:
  explicit RecordEncoder(const View& view) : view_(view) {}

  // Replaces the stored bytes of `record`, whose content is `data`, if another encoding is smaller.
  Status encode(Gsn gsn, ByteSpan data, EncodedRecord& record) {
    const ImageReader reader(view_, record.header.volume_id);
    ASSIGN_OR_RETURN(const std::vector<Piece> pieces, reader.resolve(get_predecessor(gsn), record.header.get_extent()));
    uint8_t base_depth = 0;
    for (const Piece& piece : pieces) base_depth = std::max(base_depth, get_depth(piece));
    if (base_depth < kMaximumDeltaDepth) {
      const MutableByteSpan base = base_buffer_.get_span().first(data.size());
      RETURN_IF_ERROR(reader.read_pieces(pieces, record.header.offset, base));
      std::optional<Buffer> delta = encode_delta(base, data);
      if (delta && delta->size() < record.header.stored_length) {
        record.set_stored_bytes(*std::move(delta), Codec::kZstd, base_depth + 1);
        new_depths_[{gsn, record.header.offset}] = base_depth + 1;
        return {};
      }
    }
    if (record.header.codec == Codec::kZstd) return {};
    EncodedRecord compressed = record;
    compressed.compress_data(data, Codec::kZstd);
    if (compressed.header.stored_length < record.header.stored_length) record = std::move(compressed);
    return {};
  }

  Result<Batch> encode_batch(const Batch& batch) {
    RETURN_IF_ERROR(batch.verify_stored_bytes());
    std::vector<EncodedRecord> records = list_encoded_records(batch);
    for (EncodedRecord& record : records) {
      if (record.header.type != RecordType::kData || get_delta_depth(record.header) != 0) continue;
      const MutableByteSpan data = data_buffer_.get_span().first(record.header.length);
      RETURN_IF_ERROR(decode_record({record.header, record.stored_bytes.get_span()}, data));
      RETURN_IF_ERROR(encode({batch.get_header().term, record.header.index}, data, record));
    }
    return assemble_batch(batch.get_header(), records);
  }

  // Returns the bytes that re-encoding the record of `entry` would save.
  Result<uint64_t> measure_saving(const IndexEntry& entry) {
    if (!entry.has_data() || entry.delta_depth != 0) return 0;
    const MutableByteSpan data = data_buffer_.get_span().first(entry.key.length);
    RETURN_IF_ERROR(read_records(view_, {{entry, entry.key.offset, data}}));
    EncodedRecord record{entry.make_record_header()};
    RETURN_IF_ERROR(encode(entry.key.gsn, data, record));
    return entry.stored_length - record.header.stored_length;
  }

 private:
  // The view still has this segment's original records.
  uint8_t get_depth(const Piece& piece) const {
    if (!piece.entry.has_data()) return 0;
    const auto iterator = new_depths_.find({piece.entry.key.gsn, piece.entry.key.offset});
    return iterator == new_depths_.end() ? piece.entry.delta_depth : iterator->second;
  }

  const View& view_;
  const Buffer data_buffer_ = Buffer::allocate(kMaximumRecordDataBytes);
  const Buffer base_buffer_ = Buffer::allocate(kMaximumRecordDataBytes);
  std::map<std::pair<Gsn, uint64_t>, uint8_t> new_depths_;
};

template <typename T>
bool is_unreadable(const Result<T>& result) {
  return has_error_code(result, ErrorCode::kCorruption) || has_error_code(result, ErrorCode::kLostData);
}

Result<bool> is_worth_reencoding(const View& view, const Segment& segment) {
  const uint64_t record_count = segment.descriptor.total.record_count;
  const uint64_t stride = std::clamp<uint64_t>(record_count / kMinimumSampleCount, 1, kRecordsPerSample);
  RecordEncoder encoder(view);
  uint64_t sampled_bytes = 0;
  uint64_t saved_bytes = 0;
  uint64_t index = stride / 2;
  for (const auto& run : segment.runs) {
    const std::vector<IndexEntry>& entries = run->get_entries();
    for (; index < entries.size(); index += stride) {
      ASSIGN_OR_RETURN(const uint64_t saving, encoder.measure_saving(entries[index]));
      saved_bytes += saving;
      sampled_bytes += sizeof(RecordHeader) + sizeof(IndexEntry) + entries[index].stored_length;
    }
    index -= entries.size();
  }
  return saved_bytes > sampled_bytes / kReencoderMinimumSavingDivisor;
}

// Writes the re-encoded frames of `source` to `file`, and returns their description.
Result<Segment> write_reencoded_frames(const View& view, const Segment& source, Segment target, File& file,
                                       SegmentParity& parity) {
  RecordEncoder encoder(view);
  std::vector<IndexEntry> entries;
  BufferChain buffered_frames;
  uint64_t written_offset = target.descriptor.total.end_offset;
  const SegmentDescriptor& descriptor = source.descriptor;
  for (FrameScanner scanner(source, descriptor.start.end_offset, descriptor.total.end_offset); !scanner.has_ended();) {
    ASSIGN_OR_RETURN(const Frame original, scanner.read_frame());
    ASSIGN_OR_RETURN(Batch batch, encoder.encode_batch(original.batch));
    target.add_batch(std::move(batch), buffered_frames, entries);
    const uint64_t end_offset = target.descriptor.total.end_offset;
    if (end_offset - written_offset < kWriteBufferBytes && !scanner.has_ended()) continue;
    parity.add_frames(buffered_frames);
    RETURN_IF_ERROR(file.write(written_offset, concatenate_buffers(std::exchange(buffered_frames, {})).get_span()));
    written_offset = end_offset;
  }
  target.add_entries(std::move(entries));
  return target;
}

}  // namespace

Result<bool> Reencoder::try_reencode(uint32_t segment_id, Gsn trim_point) {
  const std::shared_ptr<const View> view = state_.get_view();
  const Segment& segment = view->get_segment_by_id(segment_id);
  const uint32_t active_id = view->tail.back()->descriptor.id;
  const uint64_t backlog_bytes = (active_id - segment_id) * segment.descriptor.total.end_offset;
  if (segment_id < next_eligible_segment_id_ || backlog_bytes > kMaximumBacklogBytes ||
      segment.descriptor.total.end_offset > get_write_budget_bytes(state_.get_available_bytes()) ||
      std::max(trim_point, view->layout->floor_gsn) > segment.descriptor.start.last_gsn) {
    return false;
  }
  // Damage is left to the readers and the scrubber.
  Result<bool> is_worthwhile = is_worth_reencoding(*view, segment);
  if (is_unreadable(is_worthwhile)) return false;
  RETURN_IF_ERROR(is_worthwhile);
  if (!*is_worthwhile) {
    skip_segments_after(segment);
    return false;
  }
  unprofitable_bytes_ = 0;
  const Status status = rewrite_segment(*view, segment);
  if (is_unreadable(status)) return false;
  RETURN_IF_ERROR(status);

  TIDEMARK_PROBE("journal_segment_reencoded");
  const uint32_t arrived_count = state_.get_view()->tail.back()->descriptor.id - active_id;
  if (arrived_count > 1) next_eligible_segment_id_ = segment_id + kBusySkipFactor * arrived_count;
  return true;
}

void Reencoder::skip_segments_after(const Segment& unprofitable) {
  const uint64_t segment_bytes = unprofitable.descriptor.total.end_offset;
  unprofitable_bytes_ += segment_bytes;
  const uint64_t skipped_bytes = std::min(unprofitable_bytes_ / kUnprofitableSkipDivisor, kMaximumSkippedBytes);
  const auto skipped_count = static_cast<uint32_t>(std::min(skipped_bytes / segment_bytes, kMaximumSkippedSegments));
  next_eligible_segment_id_ = unprofitable.descriptor.id + 1 + skipped_count;
}

// The rename is the commit: recovery accepts either file, since both hold the same batches.
Status Reencoder::rewrite_segment(const View& view, const Segment& segment) {
  const Directory& directory = state_.get_directory();
  const uint32_t segment_id = segment.descriptor.id;
  ASSIGN_OR_RETURN(SegmentPrologue prologue, read_segment_prologue(*segment.file, segment_id));
  const std::string temporary_path = directory.get_path("reencoded.tmp");
  ASSIGN_OR_RETURN(const auto file, directory.file_system.open_file(temporary_path, OpenMode::kTruncate));
  ASSIGN_OR_RETURN(Segment empty_segment, write_segment_prologue(directory, *file, segment_id, prologue));
  SegmentParity parity(empty_segment, prologue.header);
  ASSIGN_OR_RETURN(Segment reencoded, write_reencoded_frames(view, segment, std::move(empty_segment), *file, parity));
  RETURN_IF_ERROR(parity.store(*file, segment_id, prologue.header));
  prologue.header.has_successor = 1;
  prologue.header.durable_end_offset = reencoded.descriptor.total.end_offset;
  RETURN_IF_ERROR(write_segment_header(*file, segment_id, prologue.header));
  RETURN_IF_ERROR(file->sync());

  // Readers of the current view have offsets into the original file, so they must never open the path again.
  RETURN_IF_ERROR(segment.file->keep_open());
  state_.wait_for_readers();
  RETURN_IF_ERROR(directory.file_system.rename_path(temporary_path, segment.file->get_path()));
  RETURN_IF_ERROR(directory.sync());
  const auto published_segment = std::make_shared<const Segment>(std::move(reencoded));
  state_.update_view([&](View& current, pb::StreamSummary&) {
    current.tail[segment_id - current.tail.front()->descriptor.id] = published_segment;
  });
  state_.wait_for_readers();
  state_.get_damage_log().remove_segment_damage(segment_id, segment_id + 1);
  return {};
}

Result<Batch> expand_deltas(const View& view, const Batch& batch) {
  std::vector<EncodedRecord> records = list_encoded_records(batch);
  bool has_delta = false;
  for (EncodedRecord& record : records) {
    if (get_delta_depth(record.header) == 0) continue;
    has_delta = true;
    const Gsn gsn{batch.get_header().term, record.header.index};
    RETURN_IF_ERROR(view.check_readable(gsn));
    const Buffer data = Buffer::allocate(record.header.length);
    RETURN_IF_ERROR(ImageReader(view, record.header.volume_id).read(gsn, record.header.offset, data.get_span()));
    if (compute_crc32c(data.get_span()) != record.header.data_checksum) {
      const auto error = make_error(ErrorCode::kCorruption, "checksum mismatch in the expanded record gsn={}", gsn);
      view.damage_log->record_unrepairable_damage(error.error().message);
      return error;
    }
    record.compress_data(data.get_span(), Codec::kLz4);
  }
  return has_delta ? assemble_batch(batch.get_header(), records) : batch;
}

}  // namespace tidemark::journal
