#include "splitter/resync/remote_volume.h"

#include "protocol/extent_batch.h"
#include "splitter/resync/dirty_blocks.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kListingTimeout = 5s;
constexpr Duration kHashTimeout = 10s;
constexpr Duration kTransferTimeout = 20s;

Result<std::vector<LocalWrite>> decode_read_reply(Buffer payload, ExtentSet extents) {
  ASSIGN_OR_RETURN(std::vector<ExtentContent> contents, decode_extent_batch(std::move(payload), std::move(extents)));
  std::vector<LocalWrite> writes;
  writes.reserve(contents.size());
  for (const auto& [extent, data] : contents) {
    writes.push_back({.extent = extent, .data = data, .may_deallocate = data.empty()});
  }
  return writes;
}

template <typename Request>
Task<Result<ReplyWithPayload<typename Request::Reply>>> call_within_window(HostContext& host, RequestWindow& window,
                                                                           Request request, Duration timeout,
                                                                           BufferChain payload = {}) {
  uint64_t total_bytes = 0;
  for (const pb::Extent& extent : request.extents()) total_bytes += extent.length();
  while (window.congestion.is_full()) co_await window.request_finished.wait();
  window.congestion.add_request(total_bytes);
  const ScopeExit release_window([&window, total_bytes] {
    window.congestion.remove_request(total_bytes);
    window.request_finished.notify_all();
  });
  const MonotonicTime start_time = host.runtime.get_monotonic_time();
  auto answer = co_await host.relays.call_until_answered(std::move(request), timeout, std::move(payload));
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
  if (archived_gsn_) {
    *request.mutable_archived_gsn() = to_proto(*archived_gsn_);
    *request.mutable_archived_point() = archived_point_;
  }
  return request;
}

template <typename Request>
Task<Result<ReplyWithPayload<typename Request::Reply>>> RemoteVolume::call_journal(Request request, Duration timeout,
                                                                                   RequestWindow* window) const {
  if (is_paired_) return host_.paired_journal.get_stream(stream_id_).call_for_payload(request, timeout);
  if constexpr (requires { request.extents(); }) {
    if (window != nullptr) return call_within_window(host_, *window, std::move(request), timeout);
  }
  return host_.relays.call_until_answered(std::move(request), timeout);
}

Task<Result<RemoteVolume::ChangeListing>> RemoteVolume::list_changes(Gsn at, Gsn since, Extent range) const {
  auto request = make_request<pb::ListChangedExtents>(at);
  request.set_salvage_id(salvage_id_);
  request.set_is_unmetered(is_unmetered_);
  *request.mutable_since() = to_proto(since);
  *request.mutable_extent() = to_proto(range);
  CO_ASSIGN_OR_RETURN(const auto answer, co_await call_journal(request, kListingTimeout));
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
  for (int index = 0; index < std::min(answer.reply.ranks_size(), answer.reply.rank_offsets_size()); ++index) {
    listing.ranks.push_back({answer.reply.rank_offsets(index), answer.reply.ranks(index)});
  }
  co_return listing;
}

Task<Result<pb::HashExtents::Reply>> RemoteVolume::hash_blocks(Gsn at, std::vector<Extent> extents,
                                                               bool from_every_copy, RequestWindow& window) const {
  auto request = make_request<pb::HashExtents>(at);
  request.set_salvage_id(salvage_id_);
  request.set_is_unmetered(is_unmetered_);
  request.set_block_bytes(kBlockBytes);
  request.set_from_every_copy(from_every_copy);
  uint64_t hash_bytes = 0;
  for (const Extent extent : extents) {
    *request.add_extents() = to_proto(extent);
    hash_bytes += round_up(extent.length, kBlockBytes) / kBlockBytes * sizeof(ContentHash);
  }
  CO_ASSIGN_OR_RETURN(auto answer, co_await call_journal(std::move(request), kHashTimeout, &window));
  const auto is_complete = [hash_bytes](const auto& copy) { return copy.hashes().size() == hash_bytes; };
  if (answer.reply.copies().empty() || !std::ranges::all_of(answer.reply.copies(), is_complete)) {
    co_return make_error(ErrorCode::kInternal, "a hash reply lacks the expected hash_bytes={}", hash_bytes);
  }
  co_return std::move(answer.reply);
}

Task<Result<std::vector<LocalWrite>>> RemoteVolume::read(Gsn at, ExtentSet extents) const {
  auto request = make_request<pb::ReadExtents>(at);
  for (const Extent extent : extents.list_extents()) *request.add_extents() = to_proto(extent);
  CO_ASSIGN_OR_RETURN(auto answer, co_await call_journal(std::move(request), kTransferTimeout, &host_.read_window));
  co_return co_await run_job(host_.runtime, [payload = std::move(answer.payload), extents = std::move(extents)] {
    return decode_read_reply(payload, extents);
  });
}

Task<Result<ExtentSet>> RemoteVolume::list_salvaged_extents(Gsn at, uint64_t size_bytes) const {
  ExtentSet extents;
  for (uint64_t offset = 0; offset < size_bytes;) {
    CO_ASSIGN_OR_RETURN(const ChangeListing listing, co_await list_changes(at, at, {offset, size_bytes - offset}));
    extents.add(listing.extents);
    offset = listing.end_offset;
  }
  co_return extents;
}

Task<Status> RemoteVolume::write_salvage(std::vector<Extent> extents, Buffer data) const {
  pb::WriteSalvage request;
  request.set_stream_id(stream_id_);
  request.set_volume_id(volume_id_);
  request.set_salvage_id(salvage_id_);
  for (const Extent extent : extents) *request.add_extents() = to_proto(extent);
  auto encode = [stream_id = stream_id_, volume_id = volume_id_, extents = std::move(extents), data = std::move(data)] {
    return BufferChain{encode_extent_batch(stream_id, volume_id, extents, data)};
  };
  BufferChain payload = co_await run_job(host_.runtime, std::move(encode));
  CO_RETURN_IF_ERROR(
      co_await call_within_window(host_, host_.read_window, std::move(request), kTransferTimeout, std::move(payload)));
  co_return Status();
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
