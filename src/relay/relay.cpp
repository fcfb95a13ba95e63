#include "relay/relay.h"

#include "protocol/compression.h"
#include "protocol/stream.pb.h"
#include "rpc/connection.h"

namespace tidemark {
namespace {

// Shorter than every timeout of a splitter's request.
constexpr Duration kCallerCheckInterval = 2s;
// A smaller batch is compressed faster than a worker thread wakes up.
constexpr size_t kInlineCompressionBytes = 32 * kKibibyte;

}  // namespace

Relay::Relay(ApplianceContext& context) : context_(context), memory_(context.config.buffer_bytes) {
  for (const MethodId method_id :
       {get_method_id<pb::OpenEpoch>(), get_method_id<pb::AppendBatch>(), get_method_id<pb::ListChangedExtents>(),
        get_method_id<pb::HashExtents>(), get_method_id<pb::ReadExtents>(), get_method_id<pb::WriteSalvage>()}) {
    context.dispatcher.add_raw_handler(method_id, Access::kNodes,
                                       std::bind_front(&Relay::forward_request, this, method_id));
  }
}

void Relay::refresh_groups() {
  const ControlMirror::PrefixVersion version = context_.mirror.get_prefix_version(kGroupPrefix);
  if (std::exchange(groups_version_, version) == version) return;
  streams_.clear();
  std::map<uint64_t, GroupEntry> previous_groups = std::exchange(groups_, {});
  for (const auto& spec : context_.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    std::shared_ptr<BandwidthLimiter> limiter = std::move(previous_groups[spec->id()].limiter);
    if (!limiter) {
      limiter = std::make_shared<BandwidthLimiter>(context_.runtime,
                                                   std::bind_front(&Relay::get_bandwidth_share, this, spec->id()));
    }
    groups_[spec->id()] = {spec.value, std::move(limiter)};
    for (const pb::StreamSpec& stream : spec->streams()) streams_[stream.id()] = {spec->id(), stream.host()};
  }
}

Result<Relay::Destination> Relay::find_destination(const Buffer& body, const PeerIdentity& peer) {
  refresh_groups();
  // Every stream request has stream_id as field 1.
  ASSIGN_OR_RETURN(const auto request, parse_message<pb::AppendBatch>(body.get_span()));
  const auto stream = streams_.find(request.stream_id());
  if (stream == streams_.end()) {
    return make_error(ErrorCode::kUnavailable, "relay={} does not know stream={:x}", context_.config.name,
                      request.stream_id());
  }
  if (peer.role == Role::kSplitter && peer.name != stream->second.host) {
    return make_error(ErrorCode::kPermissionDenied, "stream={:x} does not belong to host={}", request.stream_id(),
                      peer.name);
  }
  return Destination{request.stream_id(), groups_.at(stream->second.group_id),
                     context_.router.find_primary(request.stream_id())};
}

Task<Result<Buffer>> Relay::forward_request(MethodId method_id, Buffer body, CallContext& call) {
  body = Buffer::copy_from(body.get_span());  // It shares its allocation with the payload.
  CO_ASSIGN_OR_RETURN(const Destination destination, find_destination(body, call.peer));
  auto request = method_id == get_method_id<pb::AppendBatch>()
                     ? send_batch(destination, std::move(body), std::move(call.payload))
                     : send_request(destination, method_id, std::move(body), std::move(call.payload));
  // OpenEpoch is small, and splitters use it to test the path.
  const bool may_extend = method_id != get_method_id<pb::OpenEpoch>();
  auto failure = wait_for_first(fail_on_primary_change(destination.stream_id, destination.primary),
                                monitor_caller(call, destination.primary, may_extend));
  CO_ASSIGN_OR_RETURN(IncomingMessage reply, co_await wait_for_first(std::move(request), std::move(failure)));
  if (!reply.payload.empty()) call.reply_payload.push_back(std::move(reply.payload));
  co_return std::move(reply.body);
}

Task<Result<IncomingMessage>> Relay::send_request(Destination destination, MethodId method_id, Buffer body,
                                                  Buffer payload) {
  OutgoingMessage request{std::move(body), {}};
  if (method_id == get_method_id<pb::WriteSalvage>()) {
    co_await destination.group.limiter->wait_for_admission(payload.size());
    request.payload.push_back(std::move(payload));
  }
  const bool is_large = !request.payload.empty() || method_id == get_method_id<pb::ReadExtents>();
  co_return co_await get_link(destination.primary).send_request(method_id, std::move(request), is_large);
}

Task<Result<IncomingMessage>> Relay::monitor_caller(CallContext& call, std::string primary, bool may_extend) {
  bool has_progress = false;
  do {
    co_await sleep_for(context_.runtime, kCallerCheckInterval);
    if (may_extend) has_progress = co_await get_link(primary).confirm_reachability();
  } while (co_await call.connection->confirm_call(call.call_id, has_progress));
  TIDEMARK_PROBE("relay_request_abandoned");
  co_return make_error(ErrorCode::kUnavailable, "node={} no longer waits for the reply", call.peer.name);
}

WanLink& Relay::get_link(const std::string& primary) {
  return links_.try_emplace(primary, context_.runtime, context_.router, primary, context_.config.wan_connection_count)
      .first->second;
}

Task<Result<IncomingMessage>> Relay::send_batch(Destination destination, Buffer body, Buffer payload) {
  CO_ASSIGN_OR_RETURN(Batch batch, Batch::parse(std::move(payload)));
  const BatchHeader header = batch.get_header();
  if (header.stream_id != destination.stream_id) {
    co_return make_error(ErrorCode::kInvalidArgument, "batch of stream={:x} was sent to stream={:x}", header.stream_id,
                         destination.stream_id);
  }
  const auto reservation = memory_.try_acquire(batch.get_bytes().size());
  // The batches in memory may all be waiting for a predecessor, so the lowest one of each stream is always admitted.
  const auto lowest_held = held_batches_.lower_bound({header.stream_id, {}});
  const auto held = held_batches_.emplace(header.stream_id, header.get_position());
  const ScopeExit release([this, held] { held_batches_.erase(held); });
  if (!reservation && lowest_held != held_batches_.end() && *lowest_held <= *held) {
    TIDEMARK_PROBE("relay_memory_exhausted");
    co_return make_error(ErrorCode::kUnavailable, "relay={} holds limit_bytes={} of batches", context_.config.name,
                         context_.config.buffer_bytes);
  }
  const Codec codec = destination.group.spec->settings().uses_zstd() ? Codec::kZstd : Codec::kLz4;
  if (header.total_bytes <= kInlineCompressionBytes || (header.flags & kCompressionDoneFlag) != 0) {
    batch = compress_batch(batch, codec);
  } else {
    batch =
        co_await run_job(context_.runtime, [input = std::move(batch), codec] { return compress_batch(input, codec); });
  }
  co_await destination.group.limiter->wait_for_admission(batch.get_bytes().size());
  // The request takes the only reference, so the memory is reused once the batch is sent, and not a round trip later.
  OutgoingMessage request{std::move(body), {Batch(std::move(batch)).get_bytes()}};
  co_return co_await get_link(destination.primary).send_batch(header.sync_revision != 0, std::move(request));
}

// Splitters spread their batches evenly, so each relay enforces an equal share of the group's limit.
uint64_t Relay::get_bandwidth_share(uint64_t group_id) {
  refresh_groups();
  const auto group = groups_.find(group_id);
  if (group == groups_.end()) return 0;
  const uint64_t limit = group->second.spec->settings().bandwidth_limit_bytes_per_second();
  if (limit == 0) return 0;
  return std::max<uint64_t>(limit / std::max<size_t>(context_.membership.list_available_appliances().size(), 1), 1);
}

// A suspended primary never answers, but it is replaced.
Task<Result<IncomingMessage>> Relay::fail_on_primary_change(StreamId stream_id, std::string primary) {
  while (context_.router.find_primary(stream_id) == primary) co_await context_.router.get_remote_change_signal().wait();
  co_return make_error(ErrorCode::kWrongNode, "appliance={} is no longer the primary of stream={:x}", primary,
                       stream_id);
}

}  // namespace tidemark
