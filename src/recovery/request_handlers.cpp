#include "recovery/request_handlers.h"

#include "archive/archive_pool.h"
#include "control/monitoring/probe.pb.h"
#include "protocol/group_spec.h"

namespace tidemark {
namespace {

constexpr Duration kMaximumReportHold = 10s;

// The coordinator sees a child stream as a part of its parent.
void add_child_reports(CopyManager& copies, pb::WatchCopies::Reply::Copy& report) {
  for (const ChildStream& child : list_child_streams(copies.get_resources().appliance.mirror, report.stream_id())) {
    if (const Result<StreamCopy*> copy = copies.find_copy(child.compute_id()))
      (*copy)->add_to_parent_report(report, child.image_id);
  }
}

pb::WatchCopies::Reply build_report(CopyManager& copies, const pb::WatchCopies& request) {
  pb::WatchCopies::Reply reply;
  int64_t remaining_range_count = request.maximum_range_count() == 0 ? INT_MAX : request.maximum_range_count();
  for (StreamCopy* copy : copies.list_group_copies(request.group())) {
    const auto known_range = request.known_ranges().find(copy->get_identity().stream_id);
    // The first range is known, so a page needs two.
    auto& report = *reply.add_copies() =
        copy->build_report(known_range == request.known_ranges().end() ? Gsn() : from_proto(known_range->second),
                           static_cast<int>(std::clamp<int64_t>(remaining_range_count, 2, INT_MAX)));
    remaining_range_count -= report.summary().ranges_size();
    add_child_reports(copies, report);
  }
  reply.set_disk_total_bytes(copies.get_resources().disk_space.total_bytes);
  reply.set_disk_available_bytes(copies.get_resources().disk_space.available_bytes);
  reply.set_disk_working_bytes(copies.get_resources().space_needs.working_bytes);
  reply.set_disk_headroom_bytes(copies.get_resources().history_headroom_bytes);
  reply.set_disk_test_image_bytes(copies.get_resources().test_image_bytes);
  reply.set_disk_write_age_us(copies.get_resources().disk_probe.get_write_age().count());
  reply.set_is_disk_full(copies.get_resources().is_disk_full);
  reply.set_has_rollback_space(copies.get_resources().has_rollback_space);
  // Without its reserve, the appliance runs no maintenance and so reclaims nothing.
  if (!copies.get_resources().is_reserve_exhausted) {
    reply.set_disk_reclaimable_bytes(copies.get_resources().space_needs.reclaimable_bytes);
  }
  return reply;
}

Task<ReplyResult<pb::WatchCopies>> watch_copies(CopyManager& copies, pb::WatchCopies request, CallContext& /*call*/) {
  CO_RETURN_IF_ERROR(validate_name("group", request.group()));
  ApplianceContext& context = copies.get_resources().appliance;
  GroupReportState& state = copies.get_resources().reports[request.group()];
  // The order of a protobuf map is not deterministic.
  const std::map<StreamId, uint64_t> log_limits(request.log_limits().begin(), request.log_limits().end());
  for (const auto& [stream_id, limit_bytes] : log_limits) {
    const Result<Primary*> primary = copies.find_primary(stream_id);
    if (primary) (*primary)->get_replicator().get_log_limiter().set_log_limit(limit_bytes);
  }
  // The incarnation distinguishes the versions of different processes.
  const auto get_version = [&] { return context.membership.get_incarnation() + state.change_count; };
  const Duration hold = std::clamp<Duration>(Duration(request.hold_us()), 0us, kMaximumReportHold);
  co_await wait_until(context.runtime, state.changed, hold, [&] { return get_version() != request.known_version(); });

  pb::WatchCopies::Reply reply = build_report(copies, request);
  reply.set_version(get_version());
  co_return reply;
}

Task<ReplyResult<pb::ProbeDisk>> probe_disk(CopyManager& copies, pb::ProbeDisk /*request*/, CallContext& /*call*/) {
  pb::ProbeDisk::Reply reply;
  if (const Status status = co_await copies.get_resources().disk_probe.test_disk(); !status)
    reply.set_error(status.error().message);
  co_return reply;
}

template <typename Request, Task<ReplyResult<Request>> (Primary::*Method)(Request)>
Task<ReplyResult<Request>> run_on_primary(CopyManager& copies, Request request, CallContext& /*call*/) {
  CO_ASSIGN_OR_RETURN(Primary* const primary, copies.find_primary(request.stream_id()));
  co_return co_await primary->run_request((primary->*Method)(std::move(request)));
}

// The hosts can be in a generation that a restored etcd lacks. They must not write over a failover that has used it
// again, nor replicate volumes whose sizes and streams this site does not know yet.
Status check_writer_epoch(const StreamCopy& copy, const ControlMirror& mirror, uint64_t epoch) {
  const auto spec = mirror.get_value<pb::GroupSpec>(kGroupPrefix + copy.get_identity().group);
  const uint32_t generation = get_generation(epoch);
  const bool is_fence = epoch == get_generation_base(generation);
  if (is_fence || generation < spec->generation() ||
      (generation == spec->generation() && spec->serving_site() == pb::SERVING_SITE_SOURCE)) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "the recovery site does not know yet that the hosts serve generation={}",
                    generation);
}

Task<ReplyResult<pb::OpenEpoch>> open_epoch(CopyManager& copies, pb::OpenEpoch request, CallContext& call) {
  CO_ASSIGN_OR_RETURN(const StreamCopy* copy, copies.find_copy(request.stream_id()));
  CO_RETURN_IF_ERROR(check_writer_epoch(*copy, copies.get_resources().appliance.mirror, request.epoch()));
  co_return co_await run_on_primary<pb::OpenEpoch, &Primary::open_epoch>(copies, std::move(request), call);
}

Task<ReplyResult<pb::AppendBatch>> append_batch(CopyManager& copies, pb::AppendBatch request, CallContext& call) {
  CO_ASSIGN_OR_RETURN(Primary* const primary, copies.find_primary(request.stream_id()));
  co_return co_await primary->run_request(primary->append_batch(request.demand(), std::move(call.payload)));
}

Task<ReplyResult<pb::WriteSalvage>> write_salvage(CopyManager& copies, pb::WriteSalvage request, CallContext& call) {
  CO_ASSIGN_OR_RETURN(Primary* const primary, copies.find_primary(request.stream_id()));
  co_return co_await primary->run_request(primary->write_salvage(std::move(request), std::move(call.payload)));
}

template <typename Request>
using QueryField = Request* (pb::QueryCopy::*)();

template <typename Request, QueryField<Request> Field>
Task<Result<Buffer>> read_committed(CopyManager& copies, Request request) {
  CO_ASSIGN_OR_RETURN(Primary* const primary, copies.find_primary(request.stream_id()));
  pb::QueryCopy query;
  *(query.*Field)() = std::move(request);
  co_return co_await primary->run_request(primary->read_committed(std::move(query)));
}

// For a query whose result is its serialized reply.
template <typename Request, QueryField<Request> Field>
Task<ReplyResult<Request>> read_reply(CopyManager& copies, Request request, CallContext& /*call*/) {
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_committed<Request, Field>(copies, std::move(request)));
  co_return parse_message<typename Request::Reply>(bytes.get_span());
}

template <typename Request>
Task<ReplyResult<Request>> reply_with_payload(Task<Result<Buffer>> task, CallContext& call) {
  CO_ASSIGN_OR_RETURN(Buffer payload, co_await std::move(task));
  if (!payload.empty()) call.reply_payload = {std::move(payload)};
  co_return typename Request::Reply();
}

Task<ReplyResult<pb::ReadExtents>> read_extents(CopyManager& copies, pb::ReadExtents request, CallContext& call) {
  return reply_with_payload<pb::ReadExtents>(
      read_committed<pb::ReadExtents, &pb::QueryCopy::mutable_read_extents>(copies, std::move(request)), call);
}

Task<ReplyResult<pb::AccessVolume>> access_volume(CopyManager& copies, pb::AccessVolume request, CallContext& call) {
  return reply_with_payload<pb::AccessVolume>(copies.access_volume(std::move(request), {std::move(call.payload)}),
                                              call);
}

Task<ReplyResult<pb::QueryCopy>> query_copy(CopyManager& copies, pb::QueryCopy request, CallContext& call) {
  CO_ASSIGN_OR_RETURN(StreamCopy* const copy, copies.find_copy(request.stream_id()));
  co_return co_await reply_with_payload<pb::QueryCopy>(copy->query(std::move(request)), call);
}

Task<ReplyResult<pb::StartSession>> start_session(CopyManager& copies, pb::StartSession request,
                                                  CallContext& /*call*/) {
  CO_ASSIGN_OR_RETURN(StreamCopy* const copy, copies.find_copy(request.stream_id()));
  co_return co_await copy->start_session(std::move(request));
}

Task<ReplyResult<pb::Replicate>> replicate(CopyManager& copies, pb::Replicate request, CallContext& call) {
  CO_ASSIGN_OR_RETURN(StreamCopy* const copy, copies.find_copy(request.stream_id()));
  co_return co_await copy->replicate(std::move(request), std::move(call.payload));
}

Task<ReplyResult<pb::GetCopyProgress>> get_copy_progress(CopyManager& copies, pb::GetCopyProgress request,
                                                         CallContext& /*call*/) {
  if (!copies.has_started_copies()) co_return make_error(ErrorCode::kUnavailable, "the appliance is starting");
  CO_ASSIGN_OR_RETURN(StreamCopy* const copy, copies.find_copy(request.stream_id()));
  co_return copy->get_progress(request);
}

Task<ReplyResult<pb::RecordCommit>> record_commit(CopyManager& copies, pb::RecordCommit request,
                                                  CallContext& /*call*/) {
  return copies.get_resources().witness_store.record_commit(std::move(request));
}

Task<ReplyResult<pb::GetRecordedCommit>> get_recorded_commit(CopyManager& copies, pb::GetRecordedCommit request,
                                                             CallContext& /*call*/) {
  co_return copies.get_resources().witness_store.get_recorded_commit(request);
}

Task<ReplyResult<pb::OpenBackfill>> open_backfill(CopyManager& copies, pb::OpenBackfill request,
                                                  CallContext& /*call*/) {
  CO_ASSIGN_OR_RETURN(StreamCopy* const copy, copies.find_copy(request.stream_id()));
  co_return co_await copy->get_backfill_source().open_transfer(std::move(request));
}

Task<ReplyResult<pb::ReadBackfill>> read_backfill(CopyManager& copies, pb::ReadBackfill request, CallContext& call) {
  CO_ASSIGN_OR_RETURN(StreamCopy* const copy, copies.find_copy(request.stream_id()));
  CO_ASSIGN_OR_RETURN(BackfillMessage message, co_await copy->get_backfill_source().read_message(std::move(request)));
  call.reply_payload = {std::move(message.payload)};
  co_return std::move(message.reply);
}

Task<ReplyResult<pb::ExchangeArchiveState>> exchange_archive_state(CopyManager& copies,
                                                                   pb::ExchangeArchiveState request,
                                                                   CallContext& /*call*/) {
  CO_RETURN_IF_ERROR(parse_store_url(request.url()));
  CopyResources& resources = copies.get_resources();
  archive::StreamReserves& reserves = resources.appliance.archives->get_limits(request.url()).reserves;
  for (const auto& stream : request.streams()) {
    // A local primary sets its own, without the coordinator's delay.
    if (!copies.find_primary(stream.id()))
      reserves.set_reserve(stream.id(), stream.reserved_bytes(), resources.appliance.runtime.get_monotonic_time());
  }
  co_return resources.archive_exchanges[request.group_id()].exchange_state(request);
}

template <typename Request>
void add_handler(RpcDispatcher& dispatcher, CopyManager& copies,
                 Task<ReplyResult<Request>> (*handler)(CopyManager&, Request, CallContext&)) {
  dispatcher.add_handler<Request>(Access::kAppliances, [&copies, handler](Request request, CallContext& call) {
    return handler(copies, std::move(request), call);
  });
}

// A standby host may read the streams of its own volumes.
Status check_stream_reader(CopyManager& copies, StreamId stream_id, const PeerIdentity& peer) {
  const ApplianceContext& context = copies.get_resources().appliance;
  const bool is_paired = peer.direction != context.config.direction;
  if (peer.role == Role::kAppliance && !is_paired) return {};
  ASSIGN_OR_RETURN(const StreamCopy* copy, copies.find_copy(stream_id));
  const auto spec = context.mirror.get_value<pb::GroupSpec>(kGroupPrefix + copy->get_identity().group);
  const pb::StreamSpec* stream = find_stream(*spec, stream_id);
  if (peer.role == Role::kSplitter && is_paired && stream != nullptr && stream->paired_host() == peer.name) return {};
  return make_error(ErrorCode::kPermissionDenied, "name={} is not the standby host of stream={:x}", peer.name,
                    stream_id);
}

template <typename Request>
using CopyHandler = Task<ReplyResult<Request>> (*)(CopyManager&, Request, CallContext&);

template <typename Request>
Task<ReplyResult<Request>> serve_stream_reader(CopyManager& copies, CopyHandler<Request> handler, Request request,
                                               CallContext& call) {
  CO_RETURN_IF_ERROR(check_stream_reader(copies, request.stream_id(), call.peer));
  // No coordinator of this direction has chosen between the journal and the archive for a host of the other one.
  const Gsn gsn = from_proto(request.at());
  if (call.peer.role == Role::kSplitter && gsn != from_proto(request.archived_gsn())) {
    CO_ASSIGN_OR_RETURN(Primary* const primary, copies.find_primary(request.stream_id()));
    CO_RETURN_IF_ERROR(primary->check_gsn_is_in_history(gsn));
  }
  co_return co_await handler(copies, std::move(request), call);
}

template <typename Request>
void add_read_handler(RpcDispatcher& dispatcher, CopyManager& copies, CopyHandler<Request> handler) {
  dispatcher.add_handler<Request>(Access::kPairedNodes,
                                  std::bind_front(serve_stream_reader<Request>, std::ref(copies), handler));
}

}  // namespace

void register_copy_handlers(RpcDispatcher& dispatcher, CopyManager& copies) {
  add_handler(dispatcher, copies, open_epoch);
  add_handler(dispatcher, copies, append_batch);
  add_handler(dispatcher, copies, run_on_primary<pb::ConfirmReplacement, &Primary::confirm_replacement>);
  add_handler(dispatcher, copies, run_on_primary<pb::BeginGeneration, &Primary::begin_generation>);
  add_handler(dispatcher, copies, run_on_primary<pb::CheckArchivedImage, &Primary::check_archived_image>);
  add_read_handler(dispatcher, copies, run_on_primary<pb::HashExtents, &Primary::hash_extents>);
  add_read_handler(dispatcher, copies, run_on_primary<pb::ListChangedExtents, &Primary::list_changed_extents>);
  add_handler(dispatcher, copies, read_reply<pb::ListWrites, &pb::QueryCopy::mutable_list_writes>);
  add_handler(dispatcher, copies, read_reply<pb::FindLabel, &pb::QueryCopy::mutable_find_label>);
  add_read_handler(dispatcher, copies, read_extents);
  add_handler(dispatcher, copies, write_salvage);
  add_handler(dispatcher, copies, access_volume);
  add_handler(dispatcher, copies, query_copy);
  add_handler(dispatcher, copies, start_session);
  add_handler(dispatcher, copies, replicate);
  add_handler(dispatcher, copies, open_backfill);
  add_handler(dispatcher, copies, read_backfill);
  add_handler(dispatcher, copies, get_copy_progress);
  add_handler(dispatcher, copies, record_commit);
  add_handler(dispatcher, copies, get_recorded_commit);
  add_handler(dispatcher, copies, watch_copies);
  add_handler(dispatcher, copies, probe_disk);
  add_handler(dispatcher, copies, exchange_archive_state);
}

}  // namespace tidemark
