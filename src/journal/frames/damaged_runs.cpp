#include "journal/frames/damaged_runs.h"

#include <bit>

#include "base/checksum.h"
#include "base/units.h"
#include "journal/frames/frame_repair.h"
#include "journal/log/segment_replay.h"
#include "protocol/compression.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kMaximumRunBytes = 8 * kMebibyte;  // Of one reply.
constexpr uint64_t kSmallestSectorBytes = 512;
// Each attempt passes a 32-bit checksum by accident with a probability of 2^-32.
constexpr int kMaximumSpliceAttempts = 1024;
constexpr size_t kMaximumDifferenceCount = 10;  // Their subsets are fewer than 1,024 further attempts.
constexpr size_t kSampleCount = 16;
constexpr size_t kSampleBytes = 64;

// The bytes of both copies, with equal sizes.
struct StoredPair {
  StoredPair get_slice(uint64_t start, uint64_t length) const {
    return {offset + start, local.get_slice(start, length), peer.subspan(start, length)};
  }

  uint64_t offset = 0;  // In the local file.
  Buffer local;
  ByteSpan peer;
};

// Returns a prefix of one copy followed by the rest of the other, if `is_intact` accepts it. The local bytes come
// first.
std::optional<Buffer> splice_copies(const StoredPair& pair, const std::function<bool(const Buffer&)>& is_intact) {
  const ByteSpan local = pair.local.get_span();
  for (const auto& [prefix, suffix] : {std::pair(pair.peer, local), std::pair(local, pair.peer)}) {
    Buffer bytes = Buffer::copy_from(suffix);
    if (is_intact(bytes)) return bytes;
    int attempt_count = 0;
    for (size_t length = 1; length < bytes.size() && attempt_count < kMaximumSpliceAttempts; ++length) {
      const bool has_changed = std::exchange(bytes.data()[length - 1], prefix[length - 1]) != prefix[length - 1];
      const bool may_end_damage =
          prefix[length] == suffix[length] || (pair.offset + length) % kSmallestSectorBytes == 0;
      if (!has_changed || !may_end_damage) continue;
      if (is_intact(bytes)) return bytes;
      ++attempt_count;
    }
  }
  return std::nullopt;
}

// Returns the maximal runs of local sectors in which the copies differ, as extents of `pair`.
std::vector<Extent> list_differences(const StoredPair& pair) {
  std::vector<Extent> differences;
  for (uint64_t start = 0, end = 0; start < pair.peer.size(); start = end) {
    end = std::min<uint64_t>(round_up(pair.offset + start + 1, kSmallestSectorBytes) - pair.offset, pair.peer.size());
    if (std::memcmp(pair.local.data() + start, pair.peer.data() + start, end - start) == 0) continue;
    if (differences.empty() || differences.back().get_end() != start) differences.push_back({start, 0});
    differences.back().length += end - start;
  }
  return differences;
}

// Returns a record's stored bytes that `is_intact` accepts: a splice, or each difference from either copy.
std::optional<Buffer> combine_record(const StoredPair& pair, const std::function<bool(const Buffer&)>& is_intact) {
  if (std::optional<Buffer> spliced = splice_copies(pair, is_intact)) return spliced;
  const std::vector<Extent> differences = list_differences(pair);
  if (differences.size() > kMaximumDifferenceCount) return std::nullopt;
  Buffer bytes = Buffer::copy_from(pair.local.get_span());
  // In the order of a Gray code, so that each attempt takes one difference from the other copy.
  for (uint32_t attempt = 1; attempt < uint32_t{1} << differences.size(); ++attempt) {
    const int index = std::countr_zero(attempt);
    const bool uses_peer = ((attempt ^ (attempt >> 1)) >> index & 1) != 0;
    const ByteSpan source = uses_peer ? pair.peer : ByteSpan(pair.local.get_span());
    const Extent& difference = differences[index];
    std::ranges::copy(source.subspan(difference.offset, difference.length), bytes.data() + difference.offset);
    if (is_intact(bytes)) return bytes;
  }
  return std::nullopt;
}

// `bytes` may continue after the batch.
std::optional<Batch> parse_first_batch(const Buffer& bytes) {
  BatchHeader header;
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  Result<Batch> batch = Batch::parse(bytes.get_slice(0, std::min<size_t>(header.total_bytes, bytes.size())));
  return batch ? std::optional(*std::move(batch)) : std::nullopt;
}

// `pair` begins with the batch's header.
std::optional<Batch> combine_batch(const StoredPair& pair) {
  const auto bytes = splice_copies(pair, [](const Buffer& spliced) { return parse_first_batch(spliced).has_value(); });
  if (!bytes) return std::nullopt;
  for (const Record& record : parse_first_batch(*bytes).value().list_records()) {
    const size_t start = record.stored_bytes.data() - bytes->data();
    const StoredPair stored = pair.get_slice(start, record.stored_bytes.size());
    const std::optional<Buffer> data = combine_record(stored, [&](const Buffer& spliced) {
      return compute_crc32c(spliced.get_span()) == record.header.stored_checksum;
    });
    std::ranges::copy(data.value_or(stored.local).get_span(), bytes->data() + start);
  }
  return parse_first_batch(*bytes);
}

// Returns the bytes of a run of `reply` that correspond to the record `local`, by the first sample of it that they
// share.
std::optional<ByteSpan> find_peer_record(const pb::RepairReply& reply, std::string_view local) {
  if (local.size() < kSampleBytes) return std::nullopt;
  for (size_t index = 0; index < kSampleCount; ++index) {
    const size_t start = (local.size() - kSampleBytes) * index / (kSampleCount - 1);
    const std::string_view sample = local.substr(start, kSampleBytes);
    if (static_cast<size_t>(std::ranges::count(sample, '\0')) > kSampleBytes / 2) continue;  // It may be erased.
    for (const pb::RepairReply::DamagedRun& run : reply.damaged_runs()) {
      const std::string& peer = run.stored_bytes();
      const size_t match_offset = peer.find(sample, start);
      if (match_offset != std::string::npos && match_offset - start + local.size() <= peer.size())
        return to_bytes(peer).subspan(match_offset - start, local.size());
    }
  }
  return std::nullopt;
}

bool starts_with_watermark(ByteSpan bytes) {
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  return starts_watermark_frame(header);
}

// Returns the runs of `reply` that begin after a valid frame of `segment`, or at its start.
Result<std::vector<StoredPair>> align_damaged_runs(const Segment& segment, const pb::RepairReply& reply) {
  std::vector<StoredPair> pairs;
  if (reply.damaged_runs().empty()) return pairs;
  const LogSpan& start = segment.descriptor.start;
  const uint64_t end_offset = std::max(segment.descriptor.total.end_offset, segment.damaged_end_offset);
  const auto align_runs = [&](StreamPosition position, uint64_t offset) -> Result<bool> {
    for (const pb::RepairReply::DamagedRun& run : reply.damaged_runs()) {
      if (from_proto(run.after()) != position) continue;
      const Buffer local = Buffer::allocate(std::min<uint64_t>(run.stored_bytes().size(), end_offset - offset));
      RETURN_IF_ERROR(segment.file->read(offset, local.get_span()));
      pairs.push_back({offset, local, to_bytes(run.stored_bytes()).first(local.size())});
    }
    return position < from_proto(reply.damaged_runs().rbegin()->after());
  };
  RETURN_IF_ERROR(align_runs(start.last_position, start.end_offset));
  RETURN_IF_ERROR(visit_valid_frames(segment, make_extent(start.end_offset, end_offset), [&](const Frame& frame) {
    return align_runs(frame.batch.get_header().get_position(), frame.get_end_offset());
  }));
  return pairs;
}

}  // namespace

Result<std::vector<DamagedRun>> list_damaged_runs(const Segment& segment, const LogSpan& start, uint64_t end_offset) {
  std::vector<DamagedRun> runs;
  StreamPosition position = start.last_position;
  uint64_t offset = start.end_offset;
  RETURN_IF_ERROR(visit_valid_frames(segment, make_extent(offset, end_offset), [&](const Frame& frame) {
    const StreamPosition after = std::exchange(position, frame.batch.get_header().get_position());
    const uint64_t run_end_offset = frame.batch.verify_stored_bytes() ? frame.offset : frame.get_end_offset();
    if (run_end_offset != offset) runs.push_back({after, position, make_extent(offset, run_end_offset)});
    offset = frame.get_end_offset();
    return true;
  }));
  if (offset != end_offset) runs.push_back({position, kLastPosition, make_extent(offset, end_offset)});
  return runs;
}

Status add_damaged_runs(const View& view, const pb::RepairRequest& request, pb::RepairReply& reply) {
  const StreamPosition after = from_proto(request.after());
  const StreamPosition last = from_proto(request.last());
  uint64_t remaining_bytes = kMaximumRunBytes;
  for (size_t index = view.find_segment([&](const LogSpan& total) { return total.last_position >= after; });
       index < view.get_segment_count(); ++index) {
    const Segment& segment = view.get_segment(index);
    if (segment.descriptor.start.last_position >= last) break;
    ASSIGN_OR_RETURN(const SpanRange spans, find_spans(segment, after, last));
    const bool reaches_end = spans.end_offset == segment.descriptor.total.end_offset;
    const uint64_t end_offset = std::max(spans.end_offset, reaches_end ? segment.damaged_end_offset : 0);
    ASSIGN_OR_RETURN(const std::vector<DamagedRun> runs, list_damaged_runs(segment, spans.start, end_offset));
    for (const DamagedRun& run : runs) {
      if (run.last <= after || run.after >= last) continue;
      const Buffer bytes = Buffer::allocate(std::min(run.file_extent.length, remaining_bytes));
      RETURN_IF_ERROR(segment.file->read(run.file_extent.offset, bytes.get_span()));
      pb::RepairReply::DamagedRun& added = *reply.add_damaged_runs();
      *added.mutable_after() = to_proto(run.after);
      added.set_stored_bytes(std::string(to_text(bytes.get_span())));
      remaining_bytes -= bytes.size();
      if (remaining_bytes == 0) return {};
    }
    // A request that has no end would otherwise scan the whole log.
    if (last == kLastPosition && segment.descriptor.total.last_position > after) break;
  }
  return {};
}

Status insert_combined_batches(const Segment& segment, const pb::RepairReply& reply, std::vector<Batch>& batches) {
  ASSIGN_OR_RETURN(const std::vector<StoredPair> pairs, align_damaged_runs(segment, reply));
  for (const StoredPair& pair : pairs) {
    for (uint64_t start = 0; start + sizeof(FrameHeader) + sizeof(BatchHeader) <= pair.peer.size();) {
      const uint64_t batch_start = start + sizeof(FrameHeader);
      if (auto batch = combine_batch(pair.get_slice(batch_start, pair.peer.size() - batch_start))) {
        start = batch_start + batches.emplace_back(*std::move(batch)).get_bytes().size();
      } else if (starts_with_watermark(pair.local.get_span().subspan(start)) ||
                 starts_with_watermark(pair.peer.subspan(start))) {
        start += sizeof(WatermarkFrame);
      } else {
        break;
      }
    }
  }
  std::ranges::sort(batches, {}, [](const Batch& batch) { return batch.get_header().get_position(); });
  return {};
}

Result<std::optional<Buffer>> combine_damaged_record(const Segment& segment, const IndexEntry& entry,
                                                     const pb::RepairReply& reply) {
  ASSIGN_OR_RETURN(const std::vector<StoredPair> pairs, align_damaged_runs(segment, reply));
  const Buffer data = Buffer::allocate(entry.key.length);
  const auto is_intact = [&](const Buffer& stored_bytes) {
    if (entry.delta_depth != 0) return compute_crc32c(stored_bytes.get_span()) == entry.checksum;
    return decode_record({entry.make_record_header(), stored_bytes.get_span()}, data.get_span()).has_value();
  };
  for (const StoredPair& pair : pairs) {
    if (entry.file_offset < pair.offset || entry.file_offset + entry.stored_length > pair.offset + pair.peer.size())
      continue;
    const StoredPair stored = pair.get_slice(entry.file_offset - pair.offset, entry.stored_length);
    if (std::optional<Buffer> bytes = combine_record(stored, is_intact)) return bytes;
  }
  // The frame before the peer's run may be damaged here, or in another segment.
  const Buffer local = Buffer::allocate(entry.stored_length);
  RETURN_IF_ERROR(segment.file->read(entry.file_offset, local.get_span()));
  const std::optional<ByteSpan> peer = find_peer_record(reply, to_text(local.get_span()));
  return peer ? combine_record({entry.file_offset, local, *peer}, is_intact) : std::nullopt;
}

}  // namespace tidemark::journal
