#include "relay/relay.h"

#include "base/checksum.h"
#include "protocol/compression.h"
#include "protocol/stream.pb.h"
#include "rpc/connection.h"

namespace tidemark {
namespace {

// Shorter than every timeout of a splitter's request.
constexpr Duration kRelayCallerCheckInterval = 2s;
// A smaller batch is compressed faster than a worker thread wakes up.
constexpr size_t kInlineCompressionBytes = 32 * kKibibyte;
// A larger reply would delay the reports of every group.
constexpr uint64_t kLargeReplyBytes = 32 * kKibibyte;
// A primary refuses a request for a larger reply.
constexpr uint64_t kMaximumReplyBytes = 8 * kMebibyte;

struct ExpectedReply {
  uint64_t bytes = 0;  // 0 if the request does not determine it.
  bool is_verification = false;
};

template <typename Request>
uint64_t sum_extent_lengths(const Request& request) {
  uint64_t total_bytes = 0;
  for (const pb::Extent& extent : request.extents()) total_bytes += extent.length();
  return total_bytes;
}

Result<ExpectedReply> estimate_reply(MethodId method_id, ByteSpan body, const pb::GroupSettings& settings) {
  if (method_id == get_method_id<pb::ReadExtents>()) {
    ASSIGN_OR_RETURN(const auto request, parse_message<pb::ReadExtents>(body));
    return ExpectedReply{sum_extent_lengths(request)};
  }
  if (method_id != get_method_id<pb::HashExtents>()) return ExpectedReply();
  ASSIGN_OR_RETURN(const auto request, parse_message<pb::HashExtents>(body));
  const uint64_t block_count = sum_extent_lengths(request) / std::max(request.block_bytes(), 1U);
  const uint64_t copy_count = request.from_every_copy() ? settings.journal_copies() : 1;
  return ExpectedReply{block_count * copy_count * sizeof(ContentHash), request.from_every_copy()};
}

}  // namespace

Relay::Relay(ApplianceContext& context) : context_(context), memory_(context.config.buffer_bytes) {
  for (const MethodId method_id :
       {get_method_id<pb::OpenEpoch>(), get_method_id<pb::AppendBatch>(), get_method_id<pb::ListChangedExtents>(),
        get_method_id<pb::HashExtents>(), get_method_id<pb::ReadExtents>(), get_method_id<pb::WriteSalvage>()}) {
    context.dispatcher.add_raw_handler(method_id, Access::kNodes,
                                       std::bind_front(&Relay::forward_request, this, method_id));
  }
  context.dispatcher.add_handler<pb::ReserveBandwidth>(Access::kAppliances,
                                                       std::bind_front(&Relay::serve_reservation, this));
  context.dispatcher.add_handler<pb::CorrectBandwidthUsage>(Access::kAppliances,
                                                            std::bind_front(&Relay::serve_correction, this));
  context.dispatcher.add_handler<pb::ChargePairedUsage>(Access::kAppliances,
                                                        std::bind_front(&Relay::serve_paired_usage, this));
}

void Relay::refresh_groups() {
  const ControlMirror::PrefixVersion version = context_.mirror.get_prefix_version(kGroupPrefix);
  if (std::exchange(groups_version_, version) == version) return;
  streams_.clear();
  std::map<uint64_t, GroupEntry> previous_groups = std::exchange(groups_, {});
  for (const auto& spec : context_.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    std::shared_ptr<GroupBandwidth> bandwidth = std::move(previous_groups[spec->id()].bandwidth);
    if (!bandwidth) {
      bandwidth = std::make_shared<GroupBandwidth>(context_, *spec,
                                                   std::bind_front(&Relay::get_bandwidth_limit, this, spec->id()));
    }
    groups_[spec->id()] = {spec.value, std::move(bandwidth)};
    for (const pb::StreamSpec& stream : spec->streams()) {
      streams_[stream.id()] = {spec->id(), stream.host(), stream.is_joining()};
    }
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
                     context_.router.find_primary(request.stream_id()), stream->second.is_joining,
                     request.is_unmetered()};
}

Task<Result<Buffer>> Relay::forward_request(MethodId method_id, Buffer body, CallContext& call) {
  body = Buffer::copy_from(body.get_span());  // It shares its allocation with the payload.
  CO_ASSIGN_OR_RETURN(const Destination destination, find_destination(body, call.peer));
  forwarded_bytes_ += call.payload.size();
  auto request = method_id == get_method_id<pb::AppendBatch>()
                     ? send_batch(destination, std::move(body), std::move(call.payload))
                     : send_request(destination, method_id, std::move(body), std::move(call.payload));
  // OpenEpoch is small, and splitters use it to test the path.
  const bool may_extend = method_id != get_method_id<pb::OpenEpoch>();
  auto failure = wait_for_first(fail_on_primary_change(destination.stream_id, destination.primary),
                                monitor_caller(call, destination.primary, may_extend));
  CO_ASSIGN_OR_RETURN(IncomingMessage reply, co_await wait_for_first(std::move(request), std::move(failure)));
  forwarded_bytes_ += reply.payload.size();
  if (!reply.payload.empty()) call.reply_payload.push_back(std::move(reply.payload));
  co_return std::move(reply.body);
}

Task<Result<IncomingMessage>> Relay::send_request(Destination destination, MethodId method_id, Buffer body,
                                                  Buffer payload) {
  WanLink& link = get_link(destination.primary);
  OutgoingMessage request{body, {}};
  if (method_id == get_method_id<pb::OpenEpoch>() || destination.is_unmetered) {
    co_return co_await link.send_request(method_id, std::move(request), /*is_large=*/false);
  }
  CO_ASSIGN_OR_RETURN(const ExpectedReply expected,
                      estimate_reply(method_id, body.get_span(), destination.group.spec->settings()));
  const auto traffic_class =
      destination.is_joining || expected.is_verification ? TrafficClass::kBackground : TrafficClass::kForeground;
  GroupBandwidth& bandwidth = *destination.group.bandwidth;
  if (payload.empty()) {
    // The other direction's limit paces such a request, so it does not queue behind the batches too.
    bandwidth.correct_usage(pb::LINK_DIRECTION_TO_COPIES, 0, body.size(), TrafficClass::kForeground);
  } else {
    co_await bandwidth.reserve_bytes(pb::LINK_DIRECTION_TO_COPIES, body.size() + payload.size(), traffic_class);
    request.payload.push_back(std::move(payload));
  }
  // The reply is reserved before the request leaves, because nothing can delay it afterwards.
  const uint64_t reserved_bytes = co_await bandwidth.reserve_bytes(
      pb::LINK_DIRECTION_TO_HOSTS, std::min(expected.bytes, kMaximumReplyBytes), traffic_class);
  const bool is_large =
      !request.payload.empty() || method_id == get_method_id<pb::ReadExtents>() || expected.bytes > kLargeReplyBytes;
  Result<IncomingMessage> reply = co_await link.send_request(method_id, std::move(request), is_large);
  const uint64_t used_bytes = reply ? reply->body.size() + reply->payload.size() : 0;
  bandwidth.correct_usage(pb::LINK_DIRECTION_TO_HOSTS, reserved_bytes, used_bytes, traffic_class);
  co_return reply;
}

Task<Result<IncomingMessage>> Relay::monitor_caller(CallContext& call, std::string primary, bool may_extend) {
  bool has_progress = false;
  do {
    co_await sleep_for(context_.runtime, kRelayCallerCheckInterval);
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
  // No point and no acknowledgement waits for an initial copy.
  const bool is_initial_copy = destination.is_joining && header.sync_revision == 0;
  GroupBandwidth& bandwidth = *destination.group.bandwidth;
  const uint64_t request_bytes = body.size() + batch.get_bytes().size();
  if (header.record_count == 1 && batch.get_record_header(0).type == RecordType::kRevert) {
    // Production is stopped until it commits, so it does not wait for the limit to cover a discarded backlog.
    bandwidth.correct_usage(pb::LINK_DIRECTION_TO_COPIES, 0, request_bytes, TrafficClass::kForeground);
  } else {
    co_await bandwidth.reserve_bytes(pb::LINK_DIRECTION_TO_COPIES, request_bytes,
                                     is_initial_copy ? TrafficClass::kBackground : TrafficClass::kForeground);
  }
  // The request takes the only reference, so the memory is reused once the batch is sent, and not a round trip later.
  OutgoingMessage request{std::move(body), {Batch(std::move(batch)).get_bytes()}};
  const uint64_t group_id = destination.group.spec->id();
  const auto batch_bytes = static_cast<int64_t>(get_total_size(request.payload));
  link_usage_.add_bytes(group_id, batch_bytes);
  const ScopeExit end_transfer([&] { link_usage_.add_bytes(group_id, -batch_bytes); });
  BatchClass batch_class = BatchClass::kSynchronous;
  if (header.sync_revision == 0) batch_class = link_usage_.is_light(group_id) ? BatchClass::kLight : BatchClass::kHeavy;
  co_return co_await get_link(destination.primary).send_batch(batch_class, std::move(request));
}

uint64_t Relay::get_bandwidth_limit(uint64_t group_id) {
  refresh_groups();
  const auto group = groups_.find(group_id);
  return group == groups_.end() ? 0 : group->second.spec->settings().bandwidth_limit_bytes_per_second();
}

Result<std::shared_ptr<GroupBandwidth>> Relay::find_bandwidth(uint64_t group_id) {
  refresh_groups();
  if (const auto group = groups_.find(group_id); group != groups_.end()) return group->second.bandwidth;
  return make_error(ErrorCode::kUnavailable, "relay={} does not know group_id={:x}", context_.config.name, group_id);
}

Task<ReplyResult<pb::ReserveBandwidth>> Relay::serve_reservation(pb::ReserveBandwidth request, CallContext& call) {
  CO_ASSIGN_OR_RETURN(const auto bandwidth, find_bandwidth(request.group_id()));
  CO_RETURN_IF_ERROR(co_await bandwidth->serve_reservation(std::move(request), call));
  co_return pb::ReserveBandwidth::Reply();
}

Task<ReplyResult<pb::CorrectBandwidthUsage>> Relay::serve_correction(pb::CorrectBandwidthUsage request,
                                                                     CallContext& /*call*/) {
  CO_ASSIGN_OR_RETURN(const auto bandwidth, find_bandwidth(request.group_id()));
  bandwidth->serve_correction(request);
  co_return pb::CorrectBandwidthUsage::Reply();
}

Task<ReplyResult<pb::ChargePairedUsage>> Relay::serve_paired_usage(pb::ChargePairedUsage request,
                                                                   CallContext& /*call*/) {
  const auto spec = context_.mirror.get_value<pb::GroupSpec>(kGroupPrefix + request.group());
  CO_ASSIGN_OR_RETURN(const auto bandwidth, find_bandwidth(spec->id()));
  bandwidth->charge_paired_usage(request);
  co_return pb::ChargePairedUsage::Reply();
}

// A suspended primary never answers, but it is replaced.
Task<Result<IncomingMessage>> Relay::fail_on_primary_change(StreamId stream_id, std::string primary) {
  while (context_.router.find_primary(stream_id) == primary) co_await context_.router.get_remote_change_signal().wait();
  co_return make_error(ErrorCode::kWrongNode, "appliance={} is no longer the primary of stream={:x}", primary,
                       stream_id);
}

}  // namespace tidemark
