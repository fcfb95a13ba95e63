#include "journal/integrity/unopened_repair.h"

#include <ranges>

#include "base/units.h"
#include "journal/frames/damaged_runs.h"
#include "journal/frames/frame_repair.h"
#include "journal/image_reader.h"
#include "journal/integrity/repair.h"
#include "journal/log/delta_codec.h"
#include "journal/log/segment_replay.h"
#include "protocol/compression.h"

namespace tidemark::journal {
namespace {

// Each request costs a scan of the unindexed log on both copies.
constexpr size_t kMaximumRequestCount = 16;

struct DamagedLog {
  View view;                  // Its tail has only the valid frames.
  pb::StreamSummary summary;  // Before the first invalid frame of the last segment.
};

// Returns `replayed` with all valid frames up to its durable end.
Result<Segment> scan_damaged_segment(const WritableSegment& replayed) {
  const SegmentDescriptor& descriptor = replayed.segment.descriptor;
  Segment segment{{.id = descriptor.id, .start = descriptor.start, .total = descriptor.start}, replayed.segment.file};
  segment.damaged_end_offset = std::max(replayed.header.durable_end_offset, descriptor.total.end_offset);
  std::vector<IndexEntry> entries;
  const Extent frames = make_extent(descriptor.start.end_offset, segment.damaged_end_offset);
  RETURN_IF_ERROR(visit_valid_frames(segment, frames, [&](const Frame& frame) {
    segment.add_frame(frame, entries);
    return true;
  }));
  segment.add_entries(std::move(entries));
  return segment;
}

Result<DamagedLog> load_damaged_log(const Directory& directory) {
  JournalState state(directory);
  RETURN_IF_ERROR(state.load());
  DamagedLog log{*state.get_view()};
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.file_system.list_directory(directory.path));
  for (uint32_t segment_id = log.view.layout->first_tail_segment_id;; ++segment_id) {
    // A deleted file has no data to wait for.
    if (!log.view.tail.empty() && !std::ranges::binary_search(names, format_numbered_name(kSegmentPrefix, segment_id)))
      return log;
    ASSIGN_OR_RETURN(ReplayedSegment replayed, replay_segment(directory, segment_id, kLastPosition,
                                                              state.get_damage_log(), DamagedFrame::kEndsReplay));
    ASSIGN_OR_RETURN(Segment segment, scan_damaged_segment(replayed.writable));
    log.view.tail.push_back(std::make_shared<Segment>(std::move(segment)));
    log.summary = std::move(replayed.summary);
    if (is_last_segment(replayed.writable, names)) return log;
  }
}

IndexKey get_requested_key(const pb::RepairRequest& request) {
  return {request.volume_id(), static_cast<uint32_t>(request.extent().length()), request.extent().offset(),
          from_proto(request.record_gsn())};
}

Result<Buffer> answer_request(const DamagedLog& log, const std::string& encoded_request) {
  pb::RepairRequest request;
  RETURN_IF_ERROR(decode_message(to_bytes(encoded_request), "a repair request", request));
  const IndexKey key = get_requested_key(request);
  // For a skipped record, the reply would have older data, and the receiver would accept the record's loss.
  if (request.has_extent() && key.gsn > log.view.layout->applied_gsn) {
    const Result<IndexEntry> entry = ImageReader(log.view, key.volume_id).find_entry(key);
    if (!entry) return read_damaged_record_data(log.view, request, entry.error());
  }
  // An image up to a floor in the log could lack a skipped record, so an empty summary leaves it to the checksum.
  const bool is_floor_in_log = log.view.layout->floor_gsn > log.view.tail.front()->descriptor.start.last_gsn;
  return read_repair_data(log.view, is_floor_in_log ? pb::StreamSummary() : log.summary, encoded_request,
                          /*is_current=*/false);
}

// Answers the request for a record from the segments alone. The requester verifies the data with its own checksum.
Result<Buffer> search_segments_for_record(const Directory& directory, const std::string& encoded_request) {
  pb::RepairRequest request;
  RETURN_IF_ERROR(decode_message(to_bytes(encoded_request), "a repair request", request));
  const IndexKey key = get_requested_key(request);
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.file_system.list_directory(directory.path));
  pb::RepairReply reply;
  const auto find_record = [&](const Frame& frame) -> Result<bool> {
    for (const Record& record : frame.batch.list_records()) {
      if (record.header.type != RecordType::kData || get_delta_depth(record.header) != 0 ||
          get_record_key(frame.batch.get_header().term, record.header) != key) {
        continue;
      }
      const Buffer data = Buffer::allocate(key.length);
      RETURN_IF_ERROR(decode_record(record, data.get_span()));
      reply.set_record_data(std::string(to_text(data.get_span())));
    }
    return !reply.has_record_data();
  };
  for (const std::string& name : names | std::views::reverse) {
    const std::optional<uint64_t> segment_id = parse_numbered_name(kSegmentPrefix, name);
    if (!segment_id || !request.has_extent()) continue;
    const Segment segment = Segment::open(directory, {.id = static_cast<uint32_t>(*segment_id)});
    ASSIGN_OR_RETURN(const SegmentPrologue prologue, read_segment_prologue(*segment.file, segment.descriptor.id));
    const LogSpan start = describe_empty_segment(segment.descriptor.id, prologue).start;
    if (start.last_gsn >= key.gsn) continue;
    const uint64_t end_offset = std::max(start.end_offset, prologue.header.durable_end_offset);
    RETURN_IF_ERROR(visit_valid_frames(segment, make_extent(start.end_offset, end_offset), find_record));
    break;
  }
  if (!reply.has_record_data()) return make_error(ErrorCode::kUnavailable, "no segment has the record gsn={}", key.gsn);
  return encode_message(reply);
}

// Returns the batch that a source site with `codec` has sent, if `batch` is its re-encoded form.
Result<Batch> restore_source_encoding(const Batch& batch, Codec codec) {
  std::vector<EncodedRecord> records = list_encoded_records(batch);
  for (EncodedRecord& record : records) {
    if (record.header.type != RecordType::kData) continue;
    Buffer data = Buffer::allocate(record.header.length);
    RETURN_IF_ERROR(decode_record({record.header, record.stored_bytes.get_span()}, data.get_span()));
    record.set_stored_bytes(std::move(data), Codec::kNone);
  }
  BatchHeader header = batch.get_header();
  const bool was_compressed = (header.flags & kCompressionDoneFlag) != 0;
  header.flags &= ~kCompressionDoneFlag;
  ASSIGN_OR_RETURN(const Batch uncompressed, assemble_batch(header, records));
  return compress_batch(uncompressed, was_compressed ? codec : Codec::kNone);
}

// Returns the batches of `reply` for `segment`. Without `source_codec`, they keep the peer's encoding.
Result<std::vector<Batch>> list_reply_batches(const Segment& segment, const pb::RepairReply& reply,
                                              std::optional<Codec> source_codec) {
  std::vector<Batch> batches;
  for (const std::string& bytes : reply.batches()) {
    ASSIGN_OR_RETURN(Batch batch, Batch::parse(Buffer::copy_from(to_bytes(bytes))));
    if (source_codec) {
      ASSIGN_OR_RETURN(batch, restore_source_encoding(batch, *source_codec));
    }
    batches.push_back(std::move(batch));
  }
  RETURN_IF_ERROR(insert_combined_batches(segment, reply, batches));
  return batches;
}

// A segment is indexed as soon as it is re-encoded, so the tail has the encoding of the source site.
Result<Buffer> encode_repaired_frames(const Segment& prefix, const pb::RepairReply& reply) {
  const LogSpan end{.end_offset = prefix.damaged_end_offset, .last_position = kLastPosition};
  for (const auto codec : std::array<std::optional<Codec>, 3>{std::nullopt, Codec::kLz4, Codec::kZstd}) {
    ASSIGN_OR_RETURN(const std::vector<Batch> batches, list_reply_batches(prefix, reply, codec));
    ASSIGN_OR_RETURN(Buffer frames, encode_confirmed_frames(prefix, end, batches));
    const Buffer stored = Buffer::allocate(frames.size());
    RETURN_IF_ERROR(prefix.file->read(prefix.descriptor.total.end_offset, stored.get_span()));
    if (!std::ranges::equal(frames.get_span(), stored.get_span())) return frames;
  }
  return Buffer();
}

}  // namespace

Result<Buffer> read_unopened_repair_data(FileSystem& file_system, const std::string& path,
                                         const std::string& encoded_request) {
  const Directory directory = make_masked_directory(file_system, path);
  const Result<DamagedLog> log = load_damaged_log(directory);
  if (!log) {
    // Without its metadata, the journal may have the record in a layer.
    Result<Buffer> record = search_segments_for_record(directory, encoded_request);
    return record ? std::move(record) : make_error(ErrorCode::kUnavailable, "{}", log.error().message);
  }
  Result<Buffer> data = answer_request(*log, encoded_request);
  // Another failure may be transient, so it does not show that the data is absent.
  if (!data && data.error().code != ErrorCode::kCorruption) data.error().code = ErrorCode::kUnavailable;
  return data;
}

Result<std::vector<std::string>> list_unopened_repair_requests(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const DamagedLog log, load_damaged_log(make_masked_directory(file_system, path)));
  std::vector<std::string> requests;
  for (const auto& segment : log.view.tail) {
    ASSIGN_OR_RETURN(const std::vector<DamagedRun> runs,
                     list_damaged_runs(*segment, segment->descriptor.start, segment->damaged_end_offset));
    for (const DamagedRun& run : runs | std::views::take(kMaximumRequestCount - requests.size())) {
      pb::RepairRequest request;
      request.set_unopened_segment_id(segment->descriptor.id);
      *request.mutable_after() = to_proto(run.after);
      *request.mutable_last() = to_proto(run.last);
      requests.emplace_back(to_text(encode_message(request).get_span()));
    }
  }
  return requests;
}

Result<bool> apply_unopened_repair(FileSystem& file_system, const std::string& path, const std::string& encoded_request,
                                   const Buffer& encoded_reply) {
  pb::RepairRequest request;
  RETURN_IF_ERROR(decode_message(to_bytes(encoded_request), "a repair request", request));
  pb::RepairReply reply;
  RETURN_IF_ERROR(decode_message(encoded_reply.get_span(), "a repair reply", reply));
  DamageLog damage_log;
  const StreamPosition after = from_proto(request.after());
  ASSIGN_OR_RETURN(ReplayedSegment replayed,
                   replay_segment(make_masked_directory(file_system, path), request.unopened_segment_id(), after,
                                  damage_log, DamagedFrame::kEndsReplay));
  auto& [segment, header, file] = replayed.writable;
  if (segment.descriptor.total.last_position != after) return false;
  segment.damaged_end_offset = header.durable_end_offset;
  ASSIGN_OR_RETURN(const Buffer frames, encode_repaired_frames(segment, reply));
  if (frames.empty()) return false;
  // Nothing appends, so the last sector may be written whole too.
  const uint64_t offset =
      std::exchange(segment.descriptor.total.end_offset, round_up(header.durable_end_offset, kBlockBytes));
  RETURN_IF_ERROR(write_whole_sectors(segment, *file, offset, frames.get_span()));
  RETURN_IF_ERROR(file->sync());
  return true;
}

}  // namespace tidemark::journal
