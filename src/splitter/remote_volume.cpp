#include "splitter/remote_volume.h"

#include "protocol/compression.h"
#include "splitter/dirty_blocks.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kListingTimeout = 5s;
constexpr Duration kHashTimeout = 10s;
constexpr Duration kReadTimeout = 20s;

// Adjacent data records become one write.
Result<std::vector<LocalWrite>> decode_read_reply(Buffer payload, ExtentSet missing) {
  ASSIGN_OR_RETURN(const Batch batch, Batch::parse(std::move(payload)));
  const Buffer data = Buffer::allocate(missing.get_total_bytes());
  uint64_t position = 0;
  std::vector<LocalWrite> writes;
  for (const Record& record : batch.list_records()) {
    const Extent extent = record.header.get_extent();
    const uint64_t expected_bytes = missing.get_total_bytes() - extent.length;
    missing.remove(extent);
    if (record.header.type == RecordType::kRevert || missing.get_total_bytes() != expected_bytes) {
      return make_error(ErrorCode::kCorruption, "a read reply has an unrequested record at offset={}", extent.offset);
    }
    if (record.header.type == RecordType::kZeros) {
      writes.push_back({.extent = extent, .may_deallocate = true});
      continue;
    }
    RETURN_IF_ERROR(decode_record(record, data.get_span().subspan(position, extent.length)));
    position += extent.length;
    if (writes.empty() || writes.back().is_zeros() || writes.back().extent.get_end() != extent.offset) {
      writes.push_back({.extent = {extent.offset, 0}});
    }
    LocalWrite& write = writes.back();
    write.extent.length += extent.length;
    write.data = data.get_slice(position - write.extent.length, write.extent.length);
  }
  if (!missing.is_empty()) {
    return make_error(ErrorCode::kCorruption, "a read reply lacks offset={}", missing.get_first().offset);
  }
  return writes;
}

template <typename Request>
Task<Result<ReplyWithPayload<typename Request::Reply>>> call_within_window(HostContext& host, RequestWindow& window,
                                                                           Request request, Duration timeout) {
  uint64_t total_bytes = 0;
  for (const pb::Extent& extent : request.extents()) total_bytes += extent.length();
  while (window.congestion.is_full()) co_await window.request_finished.wait();
  window.congestion.add_request(total_bytes);
  const ScopeExit release_window([&window, total_bytes] {
    window.congestion.remove_request(total_bytes);
    window.request_finished.notify_all();
  });
  const MonotonicTime start_time = host.runtime.get_monotonic_time();
  auto answer = co_await host.relays.call_until_answered(std::move(request), timeout);
  const MonotonicTime now = host.runtime.get_monotonic_time();
  if (answer) window.congestion.note_reply(total_bytes, now - start_time, now);
  co_return answer;
}

}  // namespace

template <typename Request>
Request RemoteVolume::make_request(Gsn at) const {
  Request request;
  request.set_stream_id(stream_id_);
  request.set_volume_id(volume_id_);
  *request.mutable_at() = to_proto(at);
  return request;
}

Task<Result<RemoteVolume::ChangeListing>> RemoteVolume::list_changes(Gsn at, Gsn since, Extent range) const {
  auto request = make_request<pb::ListChangedExtents>(at);
  *request.mutable_since() = to_proto(since);
  *request.mutable_extent() = to_proto(range);
  CO_ASSIGN_OR_RETURN(const auto answer, co_await host_.relays.call_until_answered(request, kListingTimeout));
  if (answer.reply.next_offset() <= range.offset) {
    co_return make_error(ErrorCode::kInternal, "a listing from offset={} made no progress", range.offset);
  }
  // The listing says nothing about the rest of the block in which it ends.
  ChangeListing listing{.end_offset = range.get_end()};
  if (answer.reply.next_offset() < range.get_end()) {
    listing.end_offset = std::min(round_up(answer.reply.next_offset(), kBlockBytes), range.get_end());
    listing.extents.add(Extent{round_down(answer.reply.next_offset(), kBlockBytes), kBlockBytes});
  }
  for (const pb::Extent& extent : answer.reply.extents()) listing.extents.add(expand_to_blocks(from_proto(extent)));
  listing.extents.clip({range.offset, listing.end_offset - range.offset});
  co_return listing;
}

Task<Result<pb::HashExtents::Reply>> RemoteVolume::hash_blocks(Gsn at, std::vector<Extent> extents,
                                                               bool from_every_copy, RequestWindow& window) const {
  auto request = make_request<pb::HashExtents>(at);
  request.set_block_bytes(kBlockBytes);
  request.set_from_every_copy(from_every_copy);
  uint64_t hash_bytes = 0;
  for (const Extent extent : extents) {
    *request.add_extents() = to_proto(extent);
    hash_bytes += round_up(extent.length, kBlockBytes) / kBlockBytes * sizeof(ContentHash);
  }
  CO_ASSIGN_OR_RETURN(auto answer, co_await call_within_window(host_, window, std::move(request), kHashTimeout));
  const auto is_complete = [hash_bytes](const auto& copy) { return copy.hashes().size() == hash_bytes; };
  if (answer.reply.copies().empty() || !std::ranges::all_of(answer.reply.copies(), is_complete)) {
    co_return make_error(ErrorCode::kInternal, "a hash reply lacks the expected hash_bytes={}", hash_bytes);
  }
  co_return std::move(answer.reply);
}

Task<Result<std::vector<LocalWrite>>> RemoteVolume::read(Gsn at, ExtentSet extents) const {
  auto request = make_request<pb::ReadExtents>(at);
  for (const Extent extent : extents.list_extents()) *request.add_extents() = to_proto(extent);
  CO_ASSIGN_OR_RETURN(auto answer,
                      co_await call_within_window(host_, host_.read_window, std::move(request), kReadTimeout));
  co_return co_await run_job(host_.runtime, [payload = std::move(answer.payload), extents = std::move(extents)] {
    return decode_read_reply(payload, extents);
  });
}

Task<Status> RemoteVolume::require_position(StreamPosition position) const {
  pb::OpenEpoch request;  // Epoch 0 only reads the summary.
  request.set_stream_id(stream_id_);
  CO_ASSIGN_OR_RETURN(const auto answer, co_await host_.relays.call_until_answered(request, kListingTimeout));
  const StreamPosition current = from_proto(answer.reply.summary().position());
  if (current.epoch == position.epoch && current >= position) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "the recovery site has position={} after it committed {}", current,
                       position);
}

}  // namespace tidemark::splitter
