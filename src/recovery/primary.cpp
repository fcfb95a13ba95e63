#include "recovery/primary.h"

#include "base/object_bytes.h"
#include "protocol/archive_fetch.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"
#include "recovery/archiving/stream_archiver.h"
#include "recovery/copy_query.h"
#include "recovery/images/child_creation.h"
#include "recovery/images/salvage_requests.h"

namespace tidemark {
namespace {

// Verifying a smaller batch costs less than passing it to a worker thread.
constexpr size_t kInlineVerificationBytes = 256 * kKibibyte;
// On a slow link, the relays' queues can differ by this much, and a discarded batch would cross the link again.
constexpr Duration kPredecessorTimeout = 60s;
// Trimming can pass the committed head while it is being read.
constexpr int kHeadReadAttempts = 4;

Result<Batch> parse_and_verify_batch(Buffer payload) {
  ASSIGN_OR_RETURN(Batch batch, Batch::parse(std::move(payload)));
  RETURN_IF_ERROR(batch.verify_stored_bytes());
  return batch;
}

// A host that has missed a volume's removal would take its released blocks for a mismatch.
Status check_volume_is_retained(const RecordedStream& stream, VolumeId volume_id) {
  const auto spec = stream.get_group_spec();
  const pb::StreamSpec* stream_spec = find_stream(*spec, stream.get_specified_stream_id());
  if (stream_spec != nullptr && std::ranges::count(stream_spec->volumes(), volume_id, &pb::VolumeSpec::id) != 0)
    return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume_id={} was removed from group={}; verify again when its host has released it", volume_id,
                    spec->name());
}

// A client can stay connected to a failed-over volume that is removed.
Status check_volume_is_active(const RecordedStream& stream, VolumeId volume_id) {
  const auto spec = stream.get_group_spec();
  const pb::StreamSpec* stream_spec = find_stream(*spec, stream.identity.stream_id);
  const auto is_match = [&](const pb::VolumeSpec& volume) { return volume.id() == volume_id && is_active(volume); };
  if (stream_spec != nullptr && std::ranges::any_of(stream_spec->volumes(), is_match)) return {};
  return make_error(ErrorCode::kFailedPrecondition, "volume_id={} was removed from group={}", volume_id, spec->name());
}

// Returns nullopt if the journal has the image.
std::optional<pb::ArchivedPoint> find_archived_point(const RecordedStream& stream, const std::string& image_id) {
  const auto image = stream.appliance.mirror.get_value<pb::ImageRecord>(kImagePrefix + image_id);
  return image->cut().is_archived() ? std::optional(image->cut().archived_point()) : std::nullopt;
}

// A revert to a trimmed image would close every copy.
Status check_gsn_is_retained(const CopyStore& store, Gsn gsn) {
  RETURN_IF_ERROR(store.check_ready());
  StreamJournal& journal = store.get_files().get_journal();
  if (gsn >= journal.get_usage().floor_gsn || journal.list_retained_pins().contains(gsn)) return {};
  return make_error(ErrorCode::kTrimmed, "the copy has trimmed gsn={}", gsn);
}

}  // namespace

Primary::Primary(HostedCopy& copy, CopyStore& store, CopyMaintenance& maintenance, CommitMarker& commit_marker,
                 UnwitnessedMarker& unwitnessed_marker, const pb::CopySet& copy_set)
    : copy_(copy),
      store_(store),
      replicator_(copy, store, maintenance, commit_marker, copy_set),
      recorder_(copy, store, replicator_, unwitnessed_marker) {
  if (!store_.get_tail().sync_sessions().empty()) synchronous_position_ = store_.get_tail_position();
  if (copy.is_child()) {
    child_writer_.emplace(copy, store, replicator_, recorder_);
  } else {
    requests_.spawn(follow_serving_site());
    requests_.spawn(archive_stream({copy_, store_, replicator_, std::bind_front(&Primary::read_committed, this)}));
  }
}

Task<ReplyResult<pb::OpenEpoch>> Primary::open_epoch(pb::OpenEpoch request) {
  const MonotonicTime arrival_time = copy_.get_time();
  if (request.epoch() > store_.get_tail_position().epoch) {
    CO_RETURN_IF_ERROR(replicator_.append(make_epoch_batch(copy_.identity.stream_id, request.epoch())));
  }
  const uint64_t barrier = replicator_.request_barrier();
  CO_RETURN_IF_ERROR(co_await replicator_.wait_for_commit(store_.get_tail_position()));
  CO_RETURN_IF_ERROR(co_await replicator_.wait_for_barrier(barrier));
  pb::OpenEpoch::Reply reply;
  *reply.mutable_summary() = replicator_.copy_committed_summary(kMaximumGsn);
  reply.set_history_id(replicator_.get_history_id());
  reply.set_primary_duration_us((copy_.get_time() - arrival_time) / 1us);
  co_return reply;
}

Task<Result<Batch>> Primary::parse_batch(Buffer payload) {
  const bool is_small = payload.size() <= kInlineVerificationBytes;
  const auto parse = [payload = std::move(payload)] { return parse_and_verify_batch(payload); };
  Result<Batch> batch = is_small ? parse() : co_await run_job(copy_.runtime, parse);
  if (!batch && batch.error().code != ErrorCode::kIncompatibleVersion) {
    co_return make_error(ErrorCode::kUnavailable, "the batch was discarded; send it again: {}", batch.error().message);
  }
  if (batch && (batch->get_header().stream_id != copy_.identity.stream_id || batch->get_header().sequence == 0)) {
    co_return make_error(ErrorCode::kInvalidArgument, "a batch of stream={} at position={} cannot extend stream={}",
                         format_id(batch->get_header().stream_id), batch->get_header().get_position(),
                         format_id(copy_.identity.stream_id));
  }
  co_return batch;
}

Task<ReplyResult<pb::AppendBatch>> Primary::append_batch(pb::CreditDemand demand, Buffer payload) {
  const MonotonicTime arrival_time = copy_.get_time();
  credit_demand_ = std::move(demand);
  CO_ASSIGN_OR_RETURN(Batch batch, co_await parse_batch(std::move(payload)));
  const StreamPosition position = batch.get_header().get_position();
  const bool is_synchronous = batch.get_header().sync_revision != 0;
  if (const Status appended = co_await append_in_order(std::move(batch)); !appended) {
    // A deposed primary must not make the writer resynchronize or stop.
    if (!is_retryable(appended.error())) CO_RETURN_IF_ERROR(co_await replicator_.confirm_view());
    co_return std::unexpected(appended.error());
  }
  CO_RETURN_IF_ERROR(co_await replicator_.wait_for_commit(position));
  const StreamPosition committed_position = replicator_.get_committed_position();
  if (is_synchronous) recorder_.prepare_witnesses();
  // The reply acknowledges every batch up to `committed_position`.
  if (synchronous_position_) co_await recorder_.wait_for_record(std::min(*synchronous_position_, committed_position));
  pb::AppendBatch::Reply reply;
  *reply.mutable_committed_position() =
      to_proto(committed_position.epoch == position.epoch ? committed_position : position);
  reply.set_credit_bytes(copy_.resources.credit_pool.grant_credit(copy_.identity.group_id, copy_.identity.stream_id,
                                                                  credit_demand_, copy_.get_time()));
  reply.set_has_lost_data(store_.is_ready() && store_.get_files().get_journal().has_lost_data());
  reply.set_primary_duration_us((copy_.get_time() - arrival_time) / 1us);
  co_return reply;
}

Task<Status> Primary::append_in_order(Batch batch) {
  const StreamPosition position = batch.get_header().get_position();
  const StreamPosition predecessor{position.epoch, position.sequence - 1};
  if (store_.get_tail_position().epoch == position.epoch && store_.get_tail_position() < predecessor) {
    TIDEMARK_PROBE("copy_batch_reordered");
    if (!co_await replicator_.wait_for_tail(predecessor, kPredecessorTimeout)) {
      co_return make_error(ErrorCode::kUnavailable, "position={} is waiting for the batch after position={}", position,
                           store_.get_tail_position());
    }
  }
  if (store_.get_tail_position() == predecessor) {
    CO_RETURN_IF_ERROR(co_await replicator_.wait_for_credit(copy_.classify_batch(batch),
                                                            batch.get_bytes().size() - sizeof(BatchHeader)));
    if (store_.get_tail_position() == predecessor) {
      CO_RETURN_IF_ERROR(replicator_.append(batch));
      copy_.has_source_continued |= batch.get_header().record_count != 0 || batch.get_header().has_watermark();
      if (batch.get_header().sync_revision != 0 && batch.get_header().record_count != 0)
        synchronous_position_ = position;
      co_return Status();
    }
  }
  if (store_.get_tail_position().epoch != position.epoch) co_return std::unexpected(make_epoch_error(position.epoch));
  TIDEMARK_PROBE("copy_batch_deduplicated");
  co_return Status();
}

Error Primary::make_epoch_error(uint64_t epoch) const {
  const uint64_t open_epoch = store_.get_tail_position().epoch;
  if (epoch < open_epoch)
    return {ErrorCode::kStaleEpoch, fmt::format("epoch={} is fenced by epoch={}", epoch, open_epoch)};
  return {ErrorCode::kFailedPrecondition,
          fmt::format("epoch={} is not open; the stream is at epoch={}", epoch, open_epoch)};
}

Task<ReplyResult<pb::BeginGeneration>> Primary::begin_generation(pb::BeginGeneration request) {
  const StreamPosition position{get_generation_base(request.generation()), 1};
  // Whoever reads the revert record needs its entry in GroupSpec.archived_failovers.
  if (request.is_target_archived()) CO_RETURN_IF_ERROR(co_await copy_.appliance.mirror.synchronize());
  CO_RETURN_IF_ERROR(co_await replicator_.confirm_view());
  const StreamPosition tail_position = store_.get_tail_position();
  if (get_generation(tail_position.epoch) != request.generation()) {
    co_return std::unexpected(make_epoch_error(position.epoch));
  }
  if (tail_position < position) {
    Gsn target = from_proto(request.target());
    std::optional<Gsn> archived_target;
    if (request.is_target_archived()) {
      archived_target = std::exchange(target, from_proto(store_.get_tail().highest_gsn()));
    } else {
      CO_RETURN_IF_ERROR(check_gsn_is_held(target));
    }
    CO_RETURN_IF_ERROR(check_gsn_is_retained(store_, target));
    const Point first_point = from_proto(request.first_point());
    BatchHeader header{.gap_reason = pb::GAP_REASON_FAILOVER,
                       .stream_id = copy_.identity.stream_id,
                       .epoch = position.epoch,
                       .sequence = position.sequence};
    set_watermark(header, first_point, first_point);
    BatchBuilder builder;
    builder.add_revert(first_point, target, archived_target);
    CO_RETURN_IF_ERROR(replicator_.append(builder.build(header)));
  }
  CO_RETURN_IF_ERROR(co_await replicator_.wait_for_commit(position));
  co_return pb::BeginGeneration::Reply();
}

Task<ReplyResult<pb::CheckArchivedImage>> Primary::check_archived_image(pb::CheckArchivedImage request) {
  constexpr Duration kMaximumViewAge = 5s;
  const archive::ArchivedImage image{from_proto(request.gsn()), request.archived_point()};
  CO_RETURN_IF_ERROR(co_await history_.get_archived_images().find_view(image, kMaximumViewAge));
  co_return pb::CheckArchivedImage::Reply();
}

const std::string& Primary::get_problem() const {
  return updater_.get_problem().empty() && fetcher_ ? fetcher_->get_problem() : updater_.get_problem();
}

Task<ReplyResult<pb::WriteSalvage>> Primary::write_salvage(pb::WriteSalvage request, Buffer payload) {
  if (!child_writer_)
    co_return co_await forward_salvage_write(copy_, replicator_.get_view(), std::move(request), std::move(payload));
  CO_ASSIGN_OR_RETURN(auto writes, co_await decode_salvage_writes(copy_, std::move(request), std::move(payload)));
  CO_RETURN_IF_ERROR(co_await child_writer_->write_all(std::move(writes)));
  co_return pb::WriteSalvage::Reply();
}

Task<ReplyResult<pb::ListChangedExtents>> Primary::list_changed_extents(pb::ListChangedExtents request) {
  if (!request.salvage_id().empty() && !copy_.is_child()) {
    CO_RETURN_IF_ERROR(co_await replicator_.confirm_view());
    co_return co_await list_salvaged_extents(copy_, std::move(request));
  }
  pb::QueryCopy query;
  *query.mutable_list_changed_extents() = std::move(request);
  CO_ASSIGN_OR_RETURN(const Buffer reply, co_await read_committed(std::move(query)));
  co_return parse_message<pb::ListChangedExtents::Reply>(reply.get_span());
}

Task<ReplyResult<pb::ConfirmReplacement>> Primary::confirm_replacement(pb::ConfirmReplacement request) {
  CO_RETURN_IF_ERROR(co_await replicator_.confirm_view());
  std::vector<std::string> current_copies = replicator_.list_current_backups();
  current_copies.push_back(copy_.get_appliance_name());
  const auto is_current = [&](const std::string& name) { return contains_name(current_copies, name); };
  const bool is_damaged = store_.get_damage() || store_.has_repair_request();
  if (is_damaged || request.progress().view() > replicator_.get_view() ||
      !std::ranges::all_of(copy_.list_placement(), is_current)) {
    co_return make_error(ErrorCode::kUnavailable, "the copies of the placement do not replace one of view={} yet",
                         request.progress().view());
  }
  co_return pb::ConfirmReplacement::Reply();
}

Task<Result<uint64_t>> Primary::prepare_query(pb::QueryCopy& query) {
  // A committed image never changes. Only the absence of its child stream needs a confirmation that the view is
  // current.
  const bool is_immutable = query.read_range().has_read_child() && replicator_.is_established() &&
                            replicator_.covers_gsn(from_proto(query.read_range().at()));
  const uint64_t barrier = is_immutable ? 0 : replicator_.request_barrier();
  if (!replicator_.is_established()) CO_RETURN_IF_ERROR(co_await replicator_.wait_for_barrier(barrier));
  for (const Gsn gsn : list_queried_images(query)) CO_RETURN_IF_ERROR(check_gsn_is_held(gsn));
  query.set_stream_id(copy_.identity.stream_id);
  query.set_history_id(replicator_.get_history_id());
  query.set_view(replicator_.get_view());
  limit_query_gsn(query, replicator_.get_committed_gsn());
  co_return barrier;
}

Task<Result<Buffer>> Primary::read_journal(pb::QueryCopy query) {
  for (int attempt = 1;; ++attempt) {
    pb::QueryCopy limited_query = query;
    CO_ASSIGN_OR_RETURN(const uint64_t barrier, co_await prepare_query(limited_query));
    const Gsn committed_gsn = replicator_.get_committed_gsn();
    Result<Buffer> result = co_await query_any_copy(std::move(limited_query));
    CO_RETURN_IF_ERROR(co_await replicator_.wait_for_barrier(barrier));
    const bool has_head_moved = replicator_.get_committed_gsn() != committed_gsn;
    if (!has_error_code(result, ErrorCode::kTrimmed) || !has_head_moved || attempt == kHeadReadAttempts)
      co_return result;
  }
}

Task<Result<Buffer>> Primary::query_any_copy(pb::QueryCopy query) {
  Semaphore::Reservation slot;
  if (query.has_read_range() || query.has_read_child_range() || query.has_list_data_extents())
    slot = co_await copy_.resources.client_read_slots.acquire();
  Result<Buffer> result = co_await store_.run_query(query);
  slot = {};
  if (result || !is_media_error(result.error())) co_return result;
  for (const std::string& backup : replicator_.list_current_backups()) {
    TIDEMARK_PROBE("copy_read_from_backup");
    Result<Buffer> backup_result = co_await query_backup(backup, query);
    if (backup_result) co_return backup_result;
  }
  co_return std::unexpected(replicator_.classify_read_error(result.error()));
}

Task<Result<Buffer>> Primary::query_backup(std::string backup, pb::QueryCopy query) {
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await copy_.get_route(backup, ChannelClass::kBulk).call_for_payload(query, kCopyCallTimeout));
  co_return std::move(reply.payload);
}

Task<ReplyResult<pb::HashExtents>> Primary::hash_extents(pb::HashExtents request) {
  pb::QueryCopy query;
  *query.mutable_hash_extents() = request;
  std::vector<std::string> appliances{copy_.get_appliance_name()};
  std::vector<Task<Result<Buffer>>> queries;
  if (request.from_every_copy() && !needs_archive(store_.get_tail(), from_proto(request.at()))) {
    CO_ASSIGN_OR_RETURN(const uint64_t barrier, co_await prepare_query(query));
    CO_RETURN_IF_ERROR(co_await replicator_.wait_for_barrier(barrier));
    queries.push_back(store_.run_query(query));
    for (const std::string& backup : replicator_.list_current_backups()) {
      appliances.push_back(backup);
      queries.push_back(query_backup(backup, query));
    }
  } else {
    queries.push_back(read_committed(query));
  }
  const std::vector<Result<Buffer>> results = co_await wait_for_all(std::move(queries));
  if (request.from_every_copy()) CO_RETURN_IF_ERROR(check_volume_is_retained(copy_, request.volume_id()));
  pb::HashExtents::Reply reply;
  for (size_t index = 0; index < results.size(); ++index) {
    if (!results[index]) co_return std::unexpected(replicator_.classify_read_error(results[index].error()));
    pb::HashExtents::Reply::CopyHashes& copy = *reply.add_copies();
    copy.set_appliance(appliances[index]);
    copy.set_hashes(std::string(to_text(results[index]->get_span())));
    if (request.salvage_id().empty() || copy_.is_child()) continue;
    CO_ASSIGN_OR_RETURN(*copy.mutable_hashes(), co_await hash_salvaged_blocks(copy_, request, copy.hashes()));
  }
  co_return reply;
}

Task<Result<Buffer>> Primary::access_volume(pb::AccessVolume request, BufferChain data) {
  if (request.view() != replicator_.get_view()) {
    co_return make_error(ErrorCode::kWrongNode, "view={} is not the primary's view={}", request.view(),
                         replicator_.get_view());
  }
  switch (request.operation()) {
    case pb::AccessVolume::OPERATION_READ:
    case pb::AccessVolume::OPERATION_LIST_DATA_EXTENTS:
    case pb::AccessVolume::OPERATION_LIST_FIRST_DATA_EXTENTS:
      co_return co_await read_volume(std::move(request));
    case pb::AccessVolume::OPERATION_WRITE:
    case pb::AccessVolume::OPERATION_WRITE_ZEROS:
      CO_RETURN_IF_ERROR(co_await deduplicator_.execute_once(request, write_volume(request, std::move(data))));
      co_return Buffer();
    case pb::AccessVolume::OPERATION_REGISTER: {
      CO_ASSIGN_OR_RETURN(const uint64_t connection_id, co_await fencer_.register_connection(request.connection()));
      co_return Buffer::copy_from(get_object_bytes(connection_id));
    }
    case pb::AccessVolume::OPERATION_FENCE:
      CO_RETURN_IF_ERROR(co_await fencer_.fence_earlier_connections(request.connection_id()));
      co_return Buffer();
    case pb::AccessVolume::OPERATION_CREATE_CHILD:
      CO_RETURN_IF_ERROR(find_export_gsn(request));
      CO_RETURN_IF_ERROR(co_await create_child_stream(copy_, replicator_.get_view(), request.image_id()));
      co_return Buffer();
    default:
      co_return make_error(ErrorCode::kIncompatibleVersion, "unknown operation={}",
                           static_cast<int>(request.operation()));
  }
}

Task<Status> Primary::write_volume(pb::AccessVolume request, BufferChain data) {
  CO_ASSIGN_OR_RETURN(std::vector<VolumeWrite> writes, decode_volume_writes(request, std::move(data)));
  writes.front().record = make_write_record(request);
  if (child_writer_) {
    CO_RETURN_IF_ERROR(find_export_gsn(request));
    co_return co_await child_writer_->write_all(std::move(writes));
  }
  if (!request.image_id().empty())
    co_return make_error(ErrorCode::kInvalidArgument, "a write to image={} was sent to its parent stream",
                         request.image_id());
  CO_ASSIGN_OR_RETURN(FailoverWriter* const writer, find_failover_writer(request.generation(), request.volume_id()));
  for (const VolumeWrite& write : writes) fetcher_->note_write(write.volume_id, write.extent);
  co_return co_await writer->write_all(std::move(writes));
}

Task<Result<Buffer>> Primary::read_volume(pb::AccessVolume request) {
  CO_ASSIGN_OR_RETURN(const Gsn at, find_export_gsn(request));
  const bool reads_head = copy_.is_child() || request.image_id().empty();
  pb::QueryCopy query;
  pb::VolumeRange* range = nullptr;
  if (request.operation() == pb::AccessVolume::OPERATION_READ) {
    range = copy_.is_child() ? query.mutable_read_child_range() : query.mutable_read_range();
  } else {
    range = query.mutable_list_data_extents();
    range->set_lists_first_page(request.operation() == pb::AccessVolume::OPERATION_LIST_FIRST_DATA_EXTENTS);
  }
  if (!reads_head) {
    range->set_image_id(request.image_id());
    range->set_has_read_child(request.has_read_child());
    if (auto archived_point = find_archived_point(copy_, request.image_id())) {
      *range->mutable_archived_gsn() = to_proto(at);
      *range->mutable_archived_point() = std::move(*archived_point);
    }
  }
  range->set_volume_id(request.volume_id());
  *range->mutable_at() = to_proto(at);
  *range->mutable_extent() = request.extent();
  Result<Buffer> result = co_await read_committed(std::move(query));
  CO_RETURN_IF_ERROR(find_export_gsn(request));
  // The sender's mirror is older than a write that may have been acknowledged.
  if (!reads_head && !request.has_read_child() &&
      has_child_stream(copy_.appliance.mirror, {copy_.identity.stream_id, request.image_id()})) {
    co_return make_error(ErrorCode::kUnavailable, "image={} has a child stream", request.image_id());
  }
  if (reads_head && has_error_code(result, ErrorCode::kTrimmed)) result.error().code = ErrorCode::kUnavailable;
  co_return result;
}

Status Primary::check_gsn_is_in_history(Gsn gsn) {
  if (gsn == kMaximumGsn || replicator_.covers_gsn(gsn) || copy_.retention.list_pins().contains(gsn)) return {};
  const pb::StreamSummary summary = replicator_.copy_committed_summary({});
  if (!summary.ranges().empty() && from_proto(summary.ranges(0).first().gsn()) <= gsn) return {};
  return make_error(ErrorCode::kTrimmed, "gsn={} precedes the history of stream={}", gsn,
                    format_id(copy_.identity.stream_id));
}

Status Primary::check_gsn_is_held(Gsn gsn) const {
  if (gsn == kMaximumGsn || !copy_.retention.may_have_lost(gsn) || replicator_.covers_gsn(gsn)) return {};
  TIDEMARK_PROBE("copy_lost_point_refused");
  // Retryable, because this primary may be deposed. Otherwise the coordinator ends the operation.
  return make_error(ErrorCode::kUnavailable, "the copy on appliance={} has restarted from a disk that lacks point={}",
                    copy_.get_appliance_name(), gsn);
}

Result<Gsn> Primary::find_export_gsn(const pb::AccessVolume& request) {
  if (request.image_id().empty()) {
    RETURN_IF_ERROR(find_failover_writer(request.generation(), request.volume_id()));
    return kMaximumGsn;
  }
  ASSIGN_OR_RETURN(const Gsn gsn, copy_.find_image_gsn(request.image_id()));
  if (copy_.is_child()) return kMaximumGsn;
  if (!find_archived_point(copy_, request.image_id())) RETURN_IF_ERROR(check_gsn_is_held(gsn));
  return gsn;
}

Result<FailoverWriter*> Primary::find_failover_writer(uint32_t generation, VolumeId volume_id) {
  if (!failover_writer_ || failover_writer_->get_generation() != generation) {
    return make_error(ErrorCode::kUnavailable, "appliance={} does not serve generation={}", copy_.get_appliance_name(),
                      generation);
  }
  RETURN_IF_ERROR(failover_writer_->check_serving());
  RETURN_IF_ERROR(check_volume_is_active(copy_, volume_id));
  return failover_writer_.get();
}

Task<> Primary::follow_serving_site() {
  while (true) {
    const auto spec = copy_.get_group_spec();
    // A deposed primary's log may lack the start of the generation, so the writer waits for the view to be confirmed.
    if (!is_served_at_recovery_site(*spec, copy_.identity.stream_id)) {
      fetcher_.reset();
      failover_writer_.reset();
    } else if (!failover_writer_ || failover_writer_->get_generation() != spec->generation()) {
      fetcher_.reset();
      failover_writer_.reset();
      if (co_await replicator_.confirm_view()) {
        failover_writer_ = std::make_unique<FailoverWriter>(copy_, store_, replicator_, recorder_, spec->generation());
        recorder_.prepare_witnesses();
        fetcher_.emplace(copy_, store_, replicator_, history_, *failover_writer_);
      } else {
        TIDEMARK_PROBE("copy_failover_writer_delayed");
      }
      continue;
    }
    co_await copy_.control_changed.wait();
  }
}

}  // namespace tidemark
