#include "fake_site.h"

#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark::splitter {

FakeSite::FakeSite(SimulatedWorld& world) {
  for (const std::string address : kAddresses) {
    Appliance& appliance = appliances_.emplace_back(world, address.substr(0, address.find(':')));
    TIDEMARK_CHECK(appliance.server.listen(address).has_value(), "cannot listen on address={}", address);
  }
  pb::GroupSpec& spec = *assignment.mutable_spec();
  spec.set_name("group0");
  spec.set_id(1);
  pb::StreamSpec& stream = *spec.add_streams();
  stream.set_id(1);
  stream.set_host("host0");
  pb::VolumeSpec& volume = *stream.add_volumes();
  volume.set_name("data");
  volume.add_sizes()->set_bytes(kVolumeBytes);
  assignment.set_mode_revision(1);
  begin_term(1);

  add_handler(&FakeSite::register_host);
  add_handler(&FakeSite::attach_host);
  add_handler(&FakeSite::sync_host);
  add_handler(&FakeSite::detach_host);
  add_handler(&FakeSite::request_grant);
  add_handler(&FakeSite::wait_for_activity);
  add_handler(&FakeSite::open_epoch);
  add_handler(&FakeSite::append_batch);
  add_handler(&FakeSite::list_changes);
  add_handler(&FakeSite::hash_extents);
  for (Appliance& appliance : appliances_) {
    appliance.dispatcher.add_handler<pb::ReadExtents>(Access::kNodes, std::bind_front(&FakeSite::read_extents, this));
  }
}

FakeSite::~FakeSite() {
  for (Appliance& appliance : appliances_) appliance.dispatcher.cancel_handlers();
}

template <typename Request>
void FakeSite::add_handler(Task<ReplyResult<Request>> (FakeSite::*handler)(Request, Buffer)) {
  for (size_t index = 0; index < appliances_.size(); ++index) {
    appliances_[index].dispatcher.add_handler<Request>(
        Access::kNodes, [this, index, handler](Request request, CallContext& context) {
          return serve_request<Request>(index, (this->*handler)(std::move(request), context.payload));
        });
  }
}

template <typename Request>
Task<ReplyResult<Request>> FakeSite::serve_request(size_t appliance_index, Task<ReplyResult<Request>> reply) {
  ++request_count;
  if (!is_reachable) co_return make_error(ErrorCode::kUnavailable, "the site is down");
  constexpr bool kIsStreamRequest = requires(Request request) { request.stream_id(); };
  if (kIsStreamRequest && appliance_index == isolated_relay_index) co_await std::suspend_always();
  if (kIsStreamRequest && appliance_index == slow_relay_index) co_await sleep_for(get_runtime(appliance_index), 400ms);
  co_return co_await std::move(reply);
}

Task<Status> FakeSite::cross_link(uint64_t payload_bytes) {
  if (!is_link_up) co_return make_error(ErrorCode::kUnavailable, "the link is down");
  const MonotonicTime now = get_runtime(0).get_monotonic_time();
  link_bytes += payload_bytes;
  link_idle_time_ = std::max(link_idle_time_, now) + Duration(1s) * payload_bytes / link_bytes_per_second;
  // Requests without a payload have a connection of their own.
  co_await sleep_for(get_runtime(0), (payload_bytes == 0 ? 0us : link_idle_time_ - now) + link_round_trip);
  co_return Status();
}

void FakeSite::begin_term(uint64_t term) {
  assignment.set_term(term);
  assignment.set_term_id(term);
  last_index_ = 0;
  publish_assignment();
}

Gsn FakeSite::take_gsns(uint32_t count) {
  return {assignment.term(), std::exchange(last_index_, last_index_ + count) + 1};
}

Task<ReplyResult<pb::RegisterHost>> FakeSite::register_host(pb::RegisterHost request, Buffer /*payload*/) {
  if (request.known_version() != 0) co_await sleep_for(get_runtime(0), Duration(request.hold_us()));
  pb::RegisterHost::Reply reply;
  reply.set_version(1);
  for (const char* address : kAddresses) reply.add_relay_addresses(address);
  auto& group = *reply.add_groups();
  group.set_name(assignment.spec().name());
  group.set_id(assignment.spec().id());
  group.set_coordinator_address(kAddresses[0]);
  co_return reply;
}

Task<ReplyResult<pb::AttachHost>> FakeSite::attach_host(pb::AttachHost request, Buffer /*payload*/) {
  epoch_ = std::max(epoch_, request.minimum_epoch()) + 1;
  if (std::exchange(needs_outdated_attachment, false)) request.clear_minimum_term();
  if (request.minimum_term() > assignment.term()) begin_term(request.minimum_term() + 1);
  detach_gsn.reset();
  pb::AttachHost::Reply reply;
  reply.set_epoch(epoch_);
  *reply.mutable_assignment() = assignment;
  co_return reply;
}

Task<ReplyResult<pb::SyncHost>> FakeSite::sync_host(pb::SyncHost request, Buffer /*payload*/) {
  if (needs_outdated_attachment) co_return make_error(ErrorCode::kStaleEpoch, "the attachment was lost");
  if (request.known_ordering().term() > assignment.term())
    co_return make_error(ErrorCode::kStaleEpoch, "a term was lost");
  last_report = request.report();
  co_await sleep_for(get_runtime(0), Duration(request.hold_us()));
  pb::SyncHost::Reply reply;
  *reply.mutable_assignment() = assignment;
  if (!has_recovery_report) co_return reply;
  *reply.mutable_latest_point() = to_proto(get_covered_gsn());
  if (send_horizon) *reply.mutable_send_horizon() = to_proto(*send_horizon);
  co_return reply;
}

Task<ReplyResult<pb::DetachHost>> FakeSite::detach_host(pb::DetachHost request, Buffer /*payload*/) {
  detach_gsn = from_proto(request.highest_gsn());
  co_return pb::DetachHost::Reply();
}

Task<ReplyResult<pb::RequestGrant>> FakeSite::request_grant(pb::RequestGrant request, Buffer /*payload*/) {
  if (refused_grant_count > 0) {
    --refused_grant_count;
    co_return make_error(ErrorCode::kUnavailable, "the appliance is not sequencing");
  }
  Gsn first;
  if (!is_holding_grants) {
    first = take_gsns(request.count());
  } else if (request.is_activity()) {
    first = co_await held_grants.emplace_back(request.count()).first.wait_for_value();
  } else {
    co_return make_error(ErrorCode::kTimeout, "the sequencer is held");
  }
  ++grant_request_count;
  if (grant_delay != 0us) co_await sleep_for(get_runtime(0), grant_delay);
  pb::RequestGrant::Reply reply;
  *reply.mutable_first() = to_proto(Point{first, get_runtime(0).get_wall_time()});
  reply.set_term_id(first.term);
  co_return reply;
}

Task<ReplyResult<pb::WaitForActivity>> FakeSite::wait_for_activity(pb::WaitForActivity request, Buffer /*payload*/) {
  co_await sleep_for(get_runtime(0), Duration(request.hold_us()));
  co_return pb::WaitForActivity::Reply();
}

void FakeSite::commit_batch(const Batch& batch) {
  const Status validity = validate_next_batch(copy.summary, batch);
  TIDEMARK_CHECK(validity.has_value(), "{}", validity.error().message);
  apply_batch(copy.summary, batch);
  copy.batches.push_back(batch);
  for (const Record& record : batch.list_records()) lost_block_offsets.erase(record.header.offset);
  committed_.notify_all();
}

Task<ReplyResult<pb::OpenEpoch>> FakeSite::open_epoch(pb::OpenEpoch request, Buffer /*payload*/) {
  CO_RETURN_IF_ERROR(co_await cross_link(0));
  if (request.epoch() > copy.summary.position().epoch()) commit_batch(make_epoch_batch(1, request.epoch()));
  pb::OpenEpoch::Reply reply;
  *reply.mutable_summary() = copy.summary;
  reply.set_history_id(copy.history_id);
  co_return reply;
}

Task<ReplyResult<pb::AppendBatch>> FakeSite::append_batch(pb::AppendBatch request, Buffer payload) {
  CO_RETURN_IF_ERROR(co_await cross_link(payload.size()));
  while (is_holding_batches) co_await sleep_for(get_runtime(0), 10ms);
  const MonotonicTime arrival_time = get_runtime(0).get_monotonic_time();
  CO_ASSIGN_OR_RETURN(const Batch batch, Batch::parse(payload));
  const StreamPosition position = batch.get_header().get_position();
  const bool has_predecessors = co_await wait_until(get_runtime(0), committed_, 60s, [this, position] {
    return position.epoch != copy.summary.position().epoch() ||
           position.sequence <= copy.summary.position().sequence() + 1;
  });
  const StreamPosition last = from_proto(copy.summary.position());
  if (!has_predecessors) co_return make_error(ErrorCode::kUnavailable, "batches are missing");
  if (position.epoch < last.epoch) co_return make_error(ErrorCode::kStaleEpoch, "the epoch is fenced");
  if (position.epoch > last.epoch) co_return make_error(ErrorCode::kFailedPrecondition, "the epoch is not open");
  if (position > last) commit_batch(batch);
  pb::AppendBatch::Reply reply;
  *reply.mutable_committed_position() = copy.summary.position();
  const MonotonicTime now = get_runtime(0).get_monotonic_time();
  reply.set_credit_bytes(credit_pool_.grant_credit(1, request.stream_id(), request.demand(), now));
  reply.set_has_lost_data(!lost_block_offsets.empty());
  reply.set_primary_duration_us((now - arrival_time) / 1us);
  co_return reply;
}

Task<ReplyResult<pb::ListChangedExtents>> FakeSite::list_changes(pb::ListChangedExtents request, Buffer /*payload*/) {
  CO_RETURN_IF_ERROR(co_await cross_link(0));
  pb::ListChangedExtents::Reply reply;
  const bool is_incremental = !from_proto(request.since()).is_zero();
  if (!list_records().empty())
    *reply.add_extents() = is_incremental && changed_extent ? to_proto(*changed_extent) : request.extent();
  reply.set_next_offset(from_proto(request.extent()).get_end());
  co_return reply;
}

Task<ReplyResult<pb::HashExtents>> FakeSite::hash_extents(pb::HashExtents request, Buffer /*payload*/) {
  CO_RETURN_IF_ERROR(co_await cross_link(0));
  const std::vector<uint8_t> image = build_image(from_proto(request.at()));
  pb::HashExtents::Reply reply;
  std::string& hashes = *reply.add_copies()->mutable_hashes();
  for (const pb::Extent& extent : request.extents()) {
    for (uint64_t offset = extent.offset(); offset < from_proto(extent).get_end(); offset += request.block_bytes()) {
      const ByteSpan block = ByteSpan(image).subspan(offset, request.block_bytes());
      hashes += to_text(lost_block_offsets.contains(offset) ? ContentHash{} : compute_content_hash(block));
    }
  }
  co_return reply;
}

Task<ReplyResult<pb::ReadExtents>> FakeSite::read_extents(pb::ReadExtents request, CallContext& context) {
  CO_RETURN_IF_ERROR(co_await cross_link(0));
  const Buffer image = Buffer::copy_from(build_image(from_proto(request.at())));
  BatchBuilder builder;
  Point point{.gsn = {.term = 1}};
  for (const pb::Extent& extent : request.extents()) {
    ++point.gsn.index;
    builder.add_write(point, request.volume_id(), extent.offset(), image.get_slice(extent.offset(), extent.length()));
  }
  context.reply_payload = builder.encode({.stream_id = request.stream_id(), .sequence = 1, .term = point.gsn.term});
  co_return pb::ReadExtents::Reply();
}

std::vector<uint8_t> FakeSite::build_image(Gsn at) const {
  std::vector<uint8_t> image(kVolumeBytes);
  for (const Batch& batch : copy.batches) {
    for (const Record& record : batch.list_records()) {
      if (Gsn{batch.get_header().term, record.header.index} > at) return image;
      const MutableByteSpan bytes = MutableByteSpan(image).subspan(record.header.offset, record.header.length);
      std::ranges::fill(bytes, 0);
      if (record.header.type != RecordType::kData) continue;
      TIDEMARK_CHECK(decode_record(record, bytes).has_value(), "record index={} is corrupt", record.header.index);
    }
  }
  return image;
}

std::vector<RecordHeader> FakeSite::list_records() const {
  std::vector<RecordHeader> headers;
  for (const Batch& batch : copy.batches) {
    for (const Record& record : batch.list_records()) headers.push_back(record.header);
  }
  return headers;
}

Gsn FakeSite::get_covered_gsn() const {
  return copy.summary.ranges().empty() ? Gsn() : from_proto(copy.summary.ranges().rbegin()->last().gsn());
}

}  // namespace tidemark::splitter
