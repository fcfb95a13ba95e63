#include "journal/integrity/repair.h"

#include "base/checksum.h"
#include "journal/frames/damaged_runs.h"
#include "journal/frames/frame_repair.h"
#include "journal/image_reader.h"
#include "journal/integrity/lost_data.h"
#include "journal/layers/trimmer.h"
#include "journal/log/delta_codec.h"
#include "journal/log/log_queries.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark::journal {
namespace {

// An unopened journal may not know where its damage ends.
constexpr uint64_t kMaximumUnopenedReplyBytes = 8 * kMebibyte;

Status check_repairable(const pb::RepairRequest& request) {
  if (request.unrepairable_reason().empty()) return {};
  return make_error(ErrorCode::kCorruption, "the copy needs a rebuild: {}", request.unrepairable_reason());
}

Status add_batches(const View& view, const pb::RepairRequest& request, StreamPosition position,
                   pb::RepairReply& reply) {
  while (position < from_proto(request.last())) {
    ASSIGN_OR_RETURN(const std::vector<Batch> batches, read_batches(view, position, request.span_bytes()));
    if (batches.empty()) {
      return make_error(ErrorCode::kUnavailable, "this copy does not have the batch after position={} yet", position);
    }
    for (const Batch& batch : batches) {
      position = batch.get_header().get_position();
      if (position > from_proto(request.last())) break;
      if (has_lost_record(batch))
        return make_error(ErrorCode::kLostData, "the batch at position={} has a lost record", position);
      reply.add_batches(std::string(to_text(batch.get_bytes().get_span())));
    }
  }
  return {};
}

Status add_image(const View& view, const pb::RepairRequest& request, pb::RepairReply& reply) {
  const Gsn floor_gsn = std::max(view.layout->floor_gsn, from_proto(request.floor_gsn()));
  const Gsn record_gsn = from_proto(request.record_gsn());
  if (record_gsn > floor_gsn) return {};  // It is in the reply's batches.
  if (floor_gsn > view.get_highest_gsn()) {
    return make_error(ErrorCode::kUnavailable, "this copy has not reached gsn={} yet", floor_gsn);
  }
  if (request.extent().length() > kMaximumRecordDataBytes) {
    return make_error(ErrorCode::kInvalidArgument, "repair length={} is too large", request.extent().length());
  }
  Gsn at = floor_gsn;
  for (const pb::Gsn& pin : request.pins()) {
    if (from_proto(pin) >= record_gsn && view.check_readable(from_proto(pin))) at = std::min(at, from_proto(pin));
  }
  pb::RepairReply::Image& image = *reply.mutable_image();
  *image.mutable_floor_gsn() = to_proto(floor_gsn);
  *image.mutable_gsn() = to_proto(at);
  std::string& data = *image.mutable_data();
  data.resize(request.extent().length());
  return ImageReader(view, request.volume_id())
      .read(at, request.extent().offset(), {reinterpret_cast<uint8_t*>(data.data()), data.size()});
}

Result<pb::RepairReply> build_span_reply(const View& view, const pb::RepairRequest& request) {
  pb::RepairReply reply;
  const StreamPosition after = from_proto(request.after());
  const StreamPosition trimmed_position = view.get_segment(0).descriptor.start.last_position;
  if (after < trimmed_position && !request.has_extent()) {
    return make_error(ErrorCode::kCorruption, "a damaged batch header after position={} has no intact copy", after);
  }
  RETURN_IF_ERROR(add_batches(view, request, std::max(after, trimmed_position), reply));
  reply.set_has_whole_span(request.has_last() && after >= trimmed_position);
  if (!reply.has_whole_span()) RETURN_IF_ERROR(add_image(view, request, reply));
  return reply;
}

Result<pb::RepairReply> build_intact_batches_reply(const View& view, const pb::RepairRequest& request) {
  const uint64_t maximum_bytes = request.unopened_segment_id() == 0 ? UINT64_MAX : kMaximumUnopenedReplyBytes;
  ASSIGN_OR_RETURN(const std::vector<Batch> batches,
                   read_intact_batches(view, from_proto(request.after()), from_proto(request.last()), maximum_bytes));
  pb::RepairReply reply;
  reply.set_has_unconfirmed_batches(true);
  for (const Batch& batch : batches) reply.add_batches(std::string(to_text(batch.get_bytes().get_span())));
  RETURN_IF_ERROR(add_damaged_runs(view, request, reply));
  return reply;
}

Result<pb::RepairReply> build_image_reply(const View& view, const pb::RepairRequest& request) {
  pb::RepairReply reply;
  RETURN_IF_ERROR(add_image(view, request, reply));
  return reply;
}

pb::RepairReply::RecordSource describe_record_source(const View& view, const pb::StreamSummary& summary, Gsn at) {
  pb::RepairReply::RecordSource source;
  *source.mutable_gsn() = to_proto(at);
  *source.mutable_floor_gsn() = to_proto(view.layout->floor_gsn);
  const size_t index = view.find_segment([&](const LogSpan& total) { return total.last_gsn >= at; });
  const SegmentDescriptor& segment = view.get_segment(index).descriptor;
  *source.mutable_position() = to_proto((segment.start.last_gsn >= at ? segment.start : segment.total).last_position);
  *source.mutable_summary()->mutable_position() = summary.position();
  *source.mutable_summary()->mutable_previous_epochs() = summary.previous_epochs();
  return source;
}

Result<pb::RepairReply> build_record_reply(const View& view, const pb::StreamSummary& summary,
                                           const pb::RepairRequest& request) {
  const Gsn record_gsn = from_proto(request.record_gsn());
  if (!request.has_extent() || request.extent().length() > kMaximumRecordDataBytes ||
      record_gsn > view.get_highest_gsn()) {
    return make_error(ErrorCode::kCorruption, "this copy does not have the damaged data");
  }
  Gsn at = std::max(record_gsn, view.layout->floor_gsn);
  if (const auto pin = view.layout->pins.lower_bound(record_gsn); pin != view.layout->pins.end())
    at = std::min(at, *pin);
  const Buffer data = Buffer::allocate(request.extent().length());
  RETURN_IF_ERROR(ImageReader(view, request.volume_id()).read(at, request.extent().offset(), data.get_span()));
  pb::RepairReply reply;
  reply.set_record_data(std::string(to_text(data.get_span())));
  if (at > record_gsn && at <= view.get_highest_gsn())
    *reply.mutable_record_source() = describe_record_source(view, summary, at);
  return reply;
}

// Whether this copy may have the requested data once its own damage is repaired: that of the base of a delta, or of a
// later record in the requested image. Damage of the requested record itself is final, so that two copies that both
// lack a record do not wait for each other. `records` are those that were damaged at any time during the read.
bool has_blocking_damage(const std::vector<IndexKey>& records, const pb::RepairRequest& request) {
  if (!request.has_extent()) return !records.empty();
  const Gsn record_gsn = from_proto(request.record_gsn());
  const auto overlaps = [&](const IndexKey& key) {
    return key.volume_id == request.volume_id() && key.get_extent().overlaps(from_proto(request.extent()));
  };
  return std::ranges::none_of(records, [&](const IndexKey& key) { return key.gsn == record_gsn && overlaps(key); }) &&
         std::ranges::any_of(records, [&](const IndexKey& key) { return key.gsn < record_gsn || overlaps(key); });
}

// Gives a data record of the peer the encoding that this copy's index describes, and returns its offset in the segment.
Result<uint64_t> restore_local_encoding(const View& view, Gsn gsn, EncodedRecord& record) {
  const RecordHeader& header = record.header;
  const ImageReader reader(view, header.volume_id);
  ASSIGN_OR_RETURN(const IndexEntry entry, reader.find_entry({header.volume_id, header.length, header.offset, gsn}));
  const Buffer data = Buffer::allocate(header.length);
  RETURN_IF_ERROR(decode_record({header, record.stored_bytes.get_span()}, data.get_span()));
  if (entry.delta_depth != 0) {
    const Buffer base = Buffer::allocate(header.length);
    RETURN_IF_ERROR(reader.read(get_predecessor(gsn), header.offset, base.get_span()));
    record.set_stored_bytes(encode_delta(base.get_span(), data.get_span()).value_or(Buffer()), Codec::kZstd,
                            entry.delta_depth);
  } else if (entry.codec != header.codec || entry.stored_length != header.stored_length) {
    record.compress_data(data.get_span(), entry.codec);
  }
  const uint32_t checksum = entry.delta_depth != 0 ? header.stored_checksum : header.data_checksum;
  if (header.stored_length == entry.stored_length && checksum == entry.checksum) return entry.file_offset;
  return make_error(ErrorCode::kCorruption, "the peer's record gsn={} does not encode to stored_length={}", gsn,
                    uint32_t{entry.stored_length});
}

// Writes the data records in log order, since a delta can be based on a damaged record before it.
Result<Batch> restore_batch_data(const View& view, const Segment& segment, const std::string& peer_bytes, File& file) {
  ASSIGN_OR_RETURN(const Batch batch, Batch::parse(Buffer::copy_from(to_bytes(peer_bytes))));
  std::vector<EncodedRecord> records = list_encoded_records(batch);
  for (EncodedRecord& record : records) {
    if (record.header.type != RecordType::kData) continue;
    ASSIGN_OR_RETURN(const uint64_t offset,
                     restore_local_encoding(view, {batch.get_header().term, record.header.index}, record));
    RETURN_IF_ERROR(write_whole_sectors(segment, file, offset, record.stored_bytes.get_span()));
  }
  return assemble_batch(batch.get_header(), records);
}

// Returns a description of `segment` that ends where `span` begins, and stores further frames as `version` does.
Segment make_span_prefix(const Segment& segment, const DamagedSpan& span, uint16_t version) {
  const LogSpan start{.end_offset = span.file_extent.offset, .last_position = span.after};
  return {
      .descriptor = {.id = span.segment_id, .start = start, .total = start}, .file = segment.file, .version = version};
}

// The span's size tells the segment's version, whose header an append may be rewriting.
Status rewrite_span(const Segment& segment, const DamagedSpan& span, const std::vector<Batch>& batches, File& file) {
  for (uint16_t version = kSegmentVersion; version > 0; --version) {
    Segment prefix = make_span_prefix(segment, span, version);
    std::vector<IndexEntry> entries;
    BufferChain frame_bytes;
    for (const Batch& batch : batches) prefix.add_batch(batch, frame_bytes, entries);
    const Buffer bytes = concatenate_buffers(frame_bytes);
    if (bytes.size() == span.file_extent.length && batches.back().get_header().get_position() == span.last) {
      return write_whole_sectors(segment, file, span.file_extent.offset, bytes.get_span());
    }
  }
  return make_error(ErrorCode::kCorruption, "the peer's batches after position={} do not encode to size_bytes={}",
                    span.after, span.file_extent.length);
}

// Extends `prefix` up to the first invalid frame before `end_offset`.
Status add_valid_frames(Segment& prefix, uint64_t end_offset) {
  std::vector<IndexEntry> entries;
  FrameScanner scanner(prefix, prefix.descriptor.total.end_offset, end_offset);
  if (!prefix.is_empty()) scanner.set_previous_header(prefix.last_header);
  while (!scanner.has_ended()) {
    const Result<Frame> frame = scanner.read_frame();
    if (has_error_code(frame, ErrorCode::kCorruption)) break;
    RETURN_IF_ERROR(frame);
    prefix.add_frame(*frame, entries);
  }
  return {};
}

Status rewrite_invalid_frames(const Segment& segment, const DamagedSpan& span, const std::vector<Batch>& batches,
                              File& file) {
  const LogSpan end{.end_offset = span.file_extent.get_end(), .last_position = span.last};
  Segment prefix = make_span_prefix(segment, span, kSegmentVersion);
  const LogSpan& valid = prefix.descriptor.total;
  RETURN_IF_ERROR(add_valid_frames(prefix, end.end_offset));
  while (valid.end_offset < end.end_offset && prefix.version > 0) {
    const uint64_t offset = valid.end_offset;
    ASSIGN_OR_RETURN(const Buffer frames, encode_confirmed_frames(prefix, end, batches));
    if (!frames.empty()) RETURN_IF_ERROR(write_whole_sectors(segment, file, offset, frames.get_span()));
    RETURN_IF_ERROR(add_valid_frames(prefix, end.end_offset));
    if (valid.end_offset == offset) --prefix.version;
  }
  RETURN_IF_ERROR(file.sync());
  if (valid.end_offset == end.end_offset) return {};
  StreamPosition peer_position = span.after;
  for (const Batch& batch : batches) {
    if (!can_follow(peer_position, batch.get_header().get_position())) break;
    peer_position = batch.get_header().get_position();
  }
  // Only the copy with the later damage waits for the other's repair.
  return make_error(peer_position < valid.last_position ? ErrorCode::kUnavailable : ErrorCode::kCorruption,
                    "the peer has no intact batch after position={}", valid.last_position);
}

// The reply has the span's batches, only its intact ones, or only its last ones if the peer has trimmed the others. In
// the last case the damage is in a record's data, and no header is rewritten.
Status replace_batches(const View& view, const DamagedSpan& span, const pb::RepairReply& reply) {
  const Segment& segment = view.get_segment_by_id(span.segment_id);
  ASSIGN_OR_RETURN(const auto file, segment.file->open());
  std::vector<Batch> batches;
  for (const std::string& bytes : reply.batches()) {
    ASSIGN_OR_RETURN(Batch batch, restore_batch_data(view, segment, bytes, *file));
    batches.push_back(std::move(batch));
  }
  if (reply.has_unconfirmed_batches()) {
    RETURN_IF_ERROR(insert_combined_batches(segment, reply, batches));
    return rewrite_invalid_frames(segment, span, batches, *file);
  }
  if (reply.has_whole_span()) RETURN_IF_ERROR(rewrite_span(segment, span, batches, *file));
  TIDEMARK_PROBE("journal_batches_repaired");
  return file->sync();
}

// `data` is the extent of `record` in the peer's image at `image_gsn`, its oldest one from the record on.
Status replace_record(JournalState& state, const TrimSettings& settings, const IndexKey& record, Gsn floor_gsn,
                      Gsn image_gsn, ByteSpan data) {
  const std::shared_ptr<const View> view = state.get_view();
  Layout layout = *view->layout;
  const Gsn highest_floor = std::max(layout.floor_gsn, std::min(settings.trim_point, view->get_highest_gsn()));
  if (floor_gsn < layout.floor_gsn || floor_gsn > highest_floor) {
    return make_error(ErrorCode::kUnavailable, "the peer's floor_gsn={} is outside [{}, {}]", floor_gsn,
                      layout.floor_gsn, highest_floor);
  }
  layout.pins = list_pins_below(*view, settings.pins, floor_gsn);
  const auto oldest_pin = layout.pins.lower_bound(record.gsn);
  const Gsn expected_gsn = oldest_pin == layout.pins.end() ? floor_gsn : *oldest_pin;
  if (image_gsn > expected_gsn || data.size() != record.length) {
    const auto is_applied_by_peer = [&](const Revert& revert) {
      return revert.target == expected_gsn && revert.gsn <= floor_gsn;
    };
    const bool is_final = std::ranges::any_of(view->list_reverts(), is_applied_by_peer) ||
                          std::ranges::any_of(layout.revert_effects.active_reverts, is_applied_by_peer);
    return make_error(is_final ? ErrorCode::kTrimmed : ErrorCode::kUnavailable, "the peer sent no image at gsn={}",
                      expected_gsn);
  }
  TIDEMARK_PROBE("journal_blocks_repaired");
  layout.floor_gsn = floor_gsn;
  layout.repairs.insert_or_assign(record, Buffer::copy_from(data));
  RETURN_IF_ERROR(state.commit_layout(std::move(layout)));
  state.wait_for_readers();  // They would record the damage again.
  return {};
}

Status write_stored_bytes(const Segment& segment, uint64_t offset, ByteSpan stored_bytes) {
  ASSIGN_OR_RETURN(const auto file, segment.file->open());
  RETURN_IF_ERROR(write_whole_sectors(segment, *file, offset, stored_bytes));
  return file->sync();
}

// kCorruption if both copies lack the same part of the record.
Status restore_combined_record(const View& view, const Damage& damage, const pb::RepairReply& reply) {
  const IndexKey& key = damage.record.value();
  const Segment& segment = view.get_segment_by_id(damage.span.value().segment_id);
  ASSIGN_OR_RETURN(const IndexEntry entry, ImageReader(view, key.volume_id).find_entry(key));
  ASSIGN_OR_RETURN(const std::optional<Buffer> stored_bytes, combine_damaged_record(segment, entry, reply));
  if (!stored_bytes) return make_error(ErrorCode::kCorruption, "the peer's record gsn={} is corrupt too", key.gsn);
  return write_stored_bytes(segment, entry.file_offset, stored_bytes->get_span());
}

// kCorruption if `data` is not the record's.
Status restore_record(JournalState& state, const Damage& damage, ByteSpan data) {
  const std::shared_ptr<const View> view = state.get_view();
  const IndexKey& key = damage.record.value();
  const auto mismatch = make_error(ErrorCode::kCorruption, "the peer has other data than the record gsn={}", key.gsn);
  if (data.size() != key.length) return mismatch;
  const uint32_t checksum = compute_crc32c(data);
  TIDEMARK_PROBE("journal_record_received");
  if (!damage.span) {
    if (checksum != damage.checksum) return mismatch;
    Layout layout = *view->layout;
    layout.repairs.insert_or_assign(key, Buffer::copy_from(data));
    RETURN_IF_ERROR(state.commit_layout(std::move(layout)));
    state.wait_for_readers();  // They would record the damage again.
    return {};
  }
  EncodedRecord record{{.index = key.gsn.index,
                        .offset = key.offset,
                        .volume_id = key.volume_id,
                        .length = key.length,
                        .data_checksum = checksum}};
  record.set_stored_bytes(Buffer::copy_from(data), Codec::kNone);
  ASSIGN_OR_RETURN(const uint64_t offset, restore_local_encoding(*view, key.gsn, record));
  return write_stored_bytes(view->get_segment_by_id(damage.span->segment_id), offset, record.stored_bytes.get_span());
}

Status apply_record_reply(JournalState& state, const TrimSettings& settings, const Damage& damage,
                          const pb::RepairReply& reply) {
  const ByteSpan data = to_bytes(reply.record_data());
  Status restored = restore_record(state, damage, data);
  if (!has_error_code(restored, ErrorCode::kCorruption) || !reply.has_record_source()) return restored;
  const pb::RepairReply::RecordSource& source = reply.record_source();
  // After a salvage, the peer's image can have writes that this history has lost.
  if (find_common_position(state.get_summary(), source.summary()) < from_proto(source.position())) return restored;
  const Gsn floor_gsn = std::max(from_proto(source.floor_gsn()), state.get_view()->layout->floor_gsn);
  Status replaced = replace_record(state, settings, damage.record.value(), floor_gsn, from_proto(source.gsn()), data);
  return has_error_code(replaced, ErrorCode::kTrimmed) ? restored : replaced;
}

Status apply_reply(JournalState& state, const TrimSettings& settings, const Damage& damage,
                   const pb::RepairReply& reply) {
  if (reply.has_record_data()) return apply_record_reply(state, settings, damage, reply);
  if (damage.record && !reply.damaged_runs().empty()) return restore_combined_record(*state.get_view(), damage, reply);
  if (reply.has_image()) {
    const pb::RepairReply::Image& image = reply.image();
    return replace_record(state, settings, damage.record.value(), from_proto(image.floor_gsn()),
                          from_proto(image.gsn()), to_bytes(image.data()));
  }
  Status status = replace_batches(*state.get_view(), damage.span.value(), reply);
  // The peer's batches are intact, so the data is not lost.
  if (has_error_code(status, ErrorCode::kCorruption)) status.error().code = ErrorCode::kFailedPrecondition;
  return status;
}

}  // namespace

std::optional<std::string> make_repair_request(const View& view, const TrimSettings& settings) {
  const std::optional<Damage> damage = view.damage_log->get_next_damage();
  if (!damage) return std::nullopt;
  pb::RepairRequest request;
  request.set_damage_id(damage->id);
  request.set_unrepairable_reason(damage->unrepairable_reason);
  if (damage->span) {
    *request.mutable_after() = to_proto(damage->span->after);
    *request.mutable_last() = to_proto(damage->span->last);
    request.set_span_bytes(damage->span->file_extent.length);
  }
  if (damage->record) {
    request.set_volume_id(damage->record->volume_id);
    *request.mutable_extent() = to_proto(damage->record->get_extent());
    *request.mutable_record_gsn() = to_proto(damage->record->gsn);
    request.set_accepts_damaged_runs(damage->span.has_value());
  }
  *request.mutable_floor_gsn() = to_proto(view.layout->floor_gsn);
  for (const Gsn pin : list_pins_below(view, settings.pins, kMaximumGsn)) *request.add_pins() = to_proto(pin);
  return std::string(to_text(encode_message(request).get_span()));
}

Result<Buffer> read_repair_data(const View& view, const pb::StreamSummary& summary, const std::string& encoded_request,
                                bool is_current) {
  pb::RepairRequest request;
  RETURN_IF_ERROR(decode_message(to_bytes(encoded_request), "a repair request", request));
  RETURN_IF_ERROR(check_repairable(request));
  if (!request.has_extent() && (!is_current || request.unopened_segment_id() != 0)) {
    ASSIGN_OR_RETURN(const pb::RepairReply reply, build_intact_batches_reply(view, request));
    return encode_message(reply);
  }
  std::vector<IndexKey> damaged_records = view.damage_log->list_damaged_records();
  const auto is_blocked = [&](const Result<pb::RepairReply>& reply) {
    if (!has_error_code(reply, ErrorCode::kCorruption)) return false;
    std::ranges::copy(view.damage_log->list_damaged_records(), std::back_inserter(damaged_records));
    return view.damage_log->has_run_damage() || has_blocking_damage(damaged_records, request);
  };
  const auto is_damaged = [](const Result<pb::RepairReply>& reply) {
    return has_error_code(reply, ErrorCode::kCorruption) || has_error_code(reply, ErrorCode::kLostData);
  };
  Result<pb::RepairReply> reply =
      is_current ? build_span_reply(view, request) : build_record_reply(view, summary, request);
  if (is_current && is_damaged(reply)) {
    // Below the floor, later records can have replaced parts of the record, which then fails its checksum.
    const bool needs_image = request.has_extent() && from_proto(request.record_gsn()) <= view.layout->floor_gsn;
    if (needs_image) reply = build_image_reply(view, request);
    if (!needs_image || (is_damaged(reply) && !is_blocked(reply))) reply = build_record_reply(view, summary, request);
  }
  if (is_blocked(reply)) return make_error(ErrorCode::kUnavailable, "this copy must first repair its own damage");
  if (!request.has_extent() && has_error_code(reply, ErrorCode::kCorruption) &&
      from_proto(request.after()) >= view.get_segment(0).descriptor.start.last_position) {
    reply = build_intact_batches_reply(view, request);
  }
  return reply ? encode_message(*reply) : read_damaged_record_data(view, request, reply.error());
}

Result<Buffer> read_damaged_record_data(const View& view, const pb::RepairRequest& request, const Error& error) {
  pb::RepairReply reply;
  if (error.code != ErrorCode::kCorruption || !request.accepts_damaged_runs() ||
      !add_damaged_runs(view, request, reply) || reply.damaged_runs().empty()) {
    return std::unexpected(error);
  }
  return encode_message(reply);
}

bool is_record_request(const std::string& encoded_request) {
  pb::RepairRequest request;
  return decode_message(to_bytes(encoded_request), "a repair request", request) && request.has_extent();
}

bool is_unopened_request(const std::string& encoded_request) {
  pb::RepairRequest request;
  return decode_message(to_bytes(encoded_request), "a repair request", request) && request.unopened_segment_id() != 0;
}

Status accept_record_loss(DamageLog& damage_log, const std::string& encoded_request) {
  pb::RepairRequest request;
  RETURN_IF_ERROR(decode_message(to_bytes(encoded_request), "a repair request", request));
  if (damage_log.has_run_damage()) return make_error(ErrorCode::kUnavailable, "the index is being rebuilt");
  damage_log.accept_record_loss(request.damage_id());
  return {};
}

void defer_repair(DamageLog& damage_log, const std::string& encoded_request) {
  pb::RepairRequest request;
  if (decode_message(to_bytes(encoded_request), "a repair request", request))
    damage_log.defer_damage(request.damage_id());
}

Status apply_repair(JournalState& state, const TrimSettings& settings, const std::string& encoded_request,
                    const Buffer& encoded_reply) {
  pb::RepairRequest request;
  RETURN_IF_ERROR(decode_message(to_bytes(encoded_request), "a repair request", request));
  RETURN_IF_ERROR(check_repairable(request));
  pb::RepairReply reply;
  RETURN_IF_ERROR(decode_message(encoded_reply.get_span(), "a repair reply", reply));
  const std::optional<Damage> damage = state.get_damage_log().find_damage(request.damage_id());
  if (!damage) return {};  // Trimming or truncation has removed the damage.

  const Status status = apply_reply(state, settings, *damage, reply);
  const auto may_be_base = [&](const IndexKey& key) { return damage->record && key.gsn < damage->record->gsn; };
  if ((has_error_code(status, ErrorCode::kCorruption) || has_error_code(status, ErrorCode::kFailedPrecondition)) &&
      damage->span && std::ranges::any_of(state.get_damage_log().list_damaged_records(), may_be_base)) {
    return make_error(ErrorCode::kUnavailable, "this copy must first repair an earlier record");
  }
  RETURN_IF_ERROR(status);
  state.get_damage_log().remove_damage(damage->id);
  return {};
}

}  // namespace tidemark::journal
