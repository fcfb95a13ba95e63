#include "archive/stream_writer.h"

#include <deque>

#include "archive/block_reader.h"
#include "archive/directory_passes.h"
#include "archive/key_store.h"
#include "archive/log_spans.h"
#include "base/log.h"
#include "protocol/archive_fetch.h"
#include "protocol/stream_summary.h"

namespace tidemark::archive {
namespace {

// Of spans, removals and ranges. A manifest with more is written as a checkpoint.
constexpr int kMaximumManifestItemCount = 64;

int count_items(const pb::ArchiveManifest& manifest) {
  return manifest.changes().spans_size() + manifest.removed_span_ids_size() +
         manifest.changes().summary().ranges_size();
}

Status keep_stream(pb::ArchivedStream& /*stream*/) { return {}; }

struct LogPlan {
  struct Part {
    Gsn after_gsn;
    Gsn last_gsn;
    std::vector<Batch> batches;
  };
  std::vector<Part> parts;
  pb::StreamSummary summary;
};

// Divides `batches` into logs of about `part_bytes`.
Result<LogPlan> plan_logs(pb::StreamSummary summary, const std::vector<Batch>& batches, uint64_t part_bytes) {
  LogPlan plan{.summary = std::move(summary)};
  uint64_t size_bytes = part_bytes;
  for (const Batch& batch : batches) {
    RETURN_IF_ERROR(validate_next_batch(plan.summary, batch));
    if (size_bytes >= part_bytes) {
      plan.parts.push_back({from_proto(plan.summary.highest_gsn())});
      size_bytes = 0;
    }
    apply_batch(plan.summary, batch);
    plan.parts.back().last_gsn = from_proto(plan.summary.highest_gsn());
    plan.parts.back().batches.push_back(batch);
    size_bytes += batch.get_bytes().size();
  }
  // Such batches change only the summary.
  std::erase_if(plan.parts, [](const LogPlan::Part& part) { return part.after_gsn == part.last_gsn; });
  return plan;
}

// Returns `later` with the ranges and withdrawals of `earlier`, which its copy may have trimmed or lost.
pb::StreamSummary join_summaries(const pb::StreamSummary& earlier, const pb::StreamSummary& later) {
  pb::StreamSummary joined = later;
  auto& ranges = *joined.mutable_ranges() = earlier.ranges();
  for (const pb::CoverageRange& range : later.ranges()) {
    const Gsn last_gsn = ranges.empty() ? Gsn() : from_proto(ranges.rbegin()->last().gsn());
    if (from_proto(range.first().gsn()) > last_gsn) {
      *ranges.Add() = range;
    } else if (from_proto(range.last().gsn()) > last_gsn) {
      *ranges.rbegin()->mutable_last() = range.last();
    }
  }
  auto& withdrawn = *joined.mutable_withdrawn() = earlier.withdrawn();
  for (const pb::ProvisionalInterval& interval : later.withdrawn()) {
    if (withdrawn.empty() || from_proto(interval.last()) > from_proto(withdrawn.rbegin()->last())) {
      *withdrawn.Add() = interval;
    }
  }
  return joined;
}

// The last manifest of a rotated key has no later snapshot, so its images need spans that the newest manifest does not.
std::set<SpanId> list_spans_of_earlier_keys(pb::ArchivedStream stream, Gsn floor_gsn, const std::set<Gsn>& kept_gsns) {
  std::set<uint64_t, std::greater<>> sequence_numbers;
  for (const std::string& key : stream.retained_object_keys()) {
    if (key.contains(get_manifest_directory(""))) sequence_numbers.insert(parse_commit_key(key).value_or(0));
  }
  std::set<SpanId> span_ids;
  for (const uint64_t sequence_number : sequence_numbers) {
    if (remove_spans(stream, [=](const Span& span) { return span.id().epoch() > sequence_number; }) != 0)
      span_ids.merge(SpanGraph(stream).compute_required_spans(floor_gsn, kept_gsns));
  }
  return span_ids;
}

}  // namespace

class StreamWriter::Upload {
 public:
  explicit Upload(StreamWriter& writer) : writer_(writer), id_(writer.next_id_) {
    ++writer.next_id_.number;
    writer.upload_ids_.insert(id_);
  }
  Upload(const Upload&) = delete;
  ~Upload() {
    writer_.upload_ids_.erase(id_);
    writer_.upload_ended_.notify_all();
  }

  std::string format_key_prefix(ObjectKind kind) const {
    return format_object_key_prefix(writer_.stream_directory_, id_, kind, writer_.writer_id_);
  }
  Span::Id get_span_id() const {
    Span::Id id;
    id.set_epoch(id_.epoch);
    id.set_number(id_.number);
    return id;
  }

 private:
  StreamWriter& writer_;
  const SpanId id_;
};

StreamWriter::StreamWriter(Archive archive, std::string stream_directory, const SpanLimits& limits,
                           WallTime lock_end_time, uint64_t sequence_number, LoadedManifest manifest)
    : archive_(std::move(archive)),
      stream_directory_(std::move(stream_directory)),
      limits_(limits),
      lock_(to_wall_time(manifest.view->stream.locked_until_us()), lock_end_time),
      sequence_number_(sequence_number),
      view_(std::move(manifest.view)),
      checkpoint_(std::move(manifest.checkpoint)),
      next_id_{sequence_number + 1, 0} {}

Task<Result<std::unique_ptr<StreamWriter>>> StreamWriter::open_stream(Archive archive, std::string stream_directory,
                                                                      SpanLimits limits, WallTime lock_end_time,
                                                                      ViewCheck check_view) {
  const std::string manifest_directory = get_manifest_directory(stream_directory);
  CO_ASSIGN_OR_RETURN(const Commit commit, co_await read_commit_to_replace(archive, manifest_directory));
  if (commit.sequence_number == 0) {
    // Every object follows a manifest. A new stream would delete these as garbage.
    CO_ASSIGN_OR_RETURN(const bool has_lost_manifests,
                        co_await has_objects(*archive.store, get_object_directory(stream_directory)));
    if (has_lost_manifests) {
      co_return make_error(ErrorCode::kCorruption, "directory={} has objects but no manifest", stream_directory);
    }
  }
  CO_ASSIGN_OR_RETURN(const LoadedManifest manifest, co_await load_manifest(archive, commit));
  if (check_view) CO_RETURN_IF_ERROR(co_await check_view(manifest.view));
  std::unique_ptr<StreamWriter> writer(
      new StreamWriter(archive, std::move(stream_directory), limits, lock_end_time, commit.sequence_number, manifest));
  if (const auto key_lock = writer->choose_object_lock();
      key_lock && manifest.key_id != archive.keyring->get_newest_key_id()) {
    CO_RETURN_IF_ERROR(co_await lock_keys(*archive.store, *key_lock));
  }
  CO_RETURN_IF_ERROR(co_await writer->commit_change([&](pb::ArchivedStream& stream) {
    if (commit.sequence_number != 0 && manifest.key_id != archive.keyring->get_newest_key_id()) {
      stream.add_retained_object_keys(format_commit_key(manifest_directory, commit.sequence_number));
      stream.add_retained_object_keys(manifest.checkpoint.reference.object_key());
    }
    return Status();
  }));
  co_return writer;
}

RequiredObjects StreamWriter::list_required_objects() const {
  return {view_->stream, checkpoint_.reference, sequence_number_, upload_ids_, next_id_};
}

SpanUploader StreamWriter::make_uploader(const Upload& upload, ObjectKind kind, Gsn after_gsn) {
  return {archive_, upload.format_key_prefix(kind), limits_, after_gsn, [this] { return choose_object_lock(); }};
}

Task<Result<Checkpoint>> StreamWriter::write_checkpoint(const Upload& upload, pb::ArchivedStream stream) {
  const EncodedBlock block = co_await run_job(archive_.runtime, [stream] { return encode_message_block(stream); });
  Checkpoint checkpoint{.stream = std::move(stream)};
  std::string key = upload.format_key_prefix(ObjectKind::kCheckpoint);
  for (pb::BlockReference* reference : {&checkpoint.reference, &checkpoint.copy_reference}) {
    ObjectBuilder object(*archive_.keyring, key);
    *reference = object.add_block(block);
    CO_ASSIGN_OR_RETURN(*reference->mutable_object_version(), co_await archive_.store->create_metadata_object(
                                                                  key, object.get_content(), choose_object_lock()));
    key += kCheckpointCopySuffix;
  }
  co_return checkpoint;
}

Task<Status> StreamWriter::commit_change(Change change) {
  const auto lock = co_await commit_mutex_.acquire();
  const Upload upload(*this);
  pb::ArchivedStream stream = view_->stream;
  CO_RETURN_IF_ERROR(change(stream));
  stream.set_locked_until_us(to_microseconds(lock_.get_locked_until()));
  *stream.mutable_scrub() = scrub_progress_;
  pb::ArchiveManifest manifest = encode_manifest(stream, checkpoint_);
  std::optional<Checkpoint> new_checkpoint;
  if (is_checkpoint_damaged_ || count_items(manifest) > kMaximumManifestItemCount) {
    CO_ASSIGN_OR_RETURN(new_checkpoint, co_await write_checkpoint(upload, stream));
    manifest = encode_manifest(stream, *new_checkpoint);
  }
  manifest.set_writer_id(writer_id_);
  manifest.set_key_id(archive_.keyring->get_newest_key_id());
  CO_ASSIGN_OR_RETURN(sequence_number_,
                      co_await append_commit(archive_, get_manifest_directory(stream_directory_), sequence_number_,
                                             manifest.SerializeAsString(), choose_object_lock()));
  view_ = std::make_shared<const StreamView>(std::move(stream));
  if (new_checkpoint) {
    checkpoint_ = std::move(*new_checkpoint);
    is_checkpoint_damaged_ = false;
  }
  co_return Status();
}

Task<Status> StreamWriter::append_batches(std::vector<Batch> batches, FetchPredicate has_fetched_image) {
  CO_ASSIGN_OR_RETURN(LogPlan plan,
                      co_await run_job(archive_.runtime, std::bind_front(plan_logs, view_->stream.summary(),
                                                                         std::move(batches), limits_.object_bytes)));
  std::deque<Upload> uploads;
  std::vector<Task<Result<Span>>> tasks;
  tasks.reserve(plan.parts.size());
  for (LogPlan::Part& part : plan.parts) {
    tasks.push_back(write_log(make_uploader(uploads.emplace_back(*this), ObjectKind::kLog, part.after_gsn),
                              std::move(part.batches)));
  }
  const std::vector<Result<Span>> logs = co_await wait_for_all(std::move(tasks));
  co_return co_await commit_change([&](pb::ArchivedStream& stream) -> Status {
    for (size_t index = 0; index < logs.size(); ++index) {
      Span& log = *stream.add_spans();
      ASSIGN_OR_RETURN(log, logs[index]);
      *log.mutable_id() = *log.mutable_first_log_id() = *log.mutable_last_log_id() = uploads[index].get_span_id();
      *log.mutable_after_gsn() = to_proto(plan.parts[index].after_gsn);
      *log.mutable_last_gsn() = to_proto(plan.parts[index].last_gsn);
      for (Span::Revert& revert : *log.mutable_reverts()) {
        const pb::ArchiveFetch* fetch = find_archived_revert(plan.summary, from_proto(revert.gsn()));
        if (fetch != nullptr && !(has_fetched_image && has_fetched_image(*fetch)))
          *revert.mutable_target() = revert.gsn();
      }
    }
    *stream.mutable_summary() = plan.summary;
    return {};
  });
}

Task<Status> StreamWriter::restart_log(uint64_t history_id, pb::StreamSummary summary, bool is_unverified) {
  co_return co_await commit_change([&](pb::ArchivedStream& stream) -> Status {
    const Gsn archived_gsn = view_->get_highest_gsn();
    if (!archived_gsn.is_zero() && from_proto(summary.highest_gsn()) <= archived_gsn) {
      return make_error(ErrorCode::kFailedPrecondition, "the log cannot restart at gsn={} after archived_gsn={}",
                        from_proto(summary.highest_gsn()), archived_gsn);
    }
    if (is_unverified) *stream.add_unverified_ends() = to_proto(get_highest_point(stream.summary()));
    stream.set_history_id(history_id);
    *stream.mutable_summary() = join_summaries(stream.summary(), summary);
    return {};
  });
}

Task<Status> StreamWriter::add_snapshot(SnapshotSource& source, std::set<VolumeId> volume_ids, Gsn since, Gsn at,
                                        std::optional<Gsn> superseded_after_gsn) {
  const auto check_arguments = [&]() -> Status {
    const Gsn archived_gsn = view_->get_highest_gsn();
    if (since < at && std::max(at, source.get_newest_read_gsn()) <= archived_gsn &&
        view_->graph.get_intact_graph().is_readable(since))
      return {};
    return make_error(ErrorCode::kFailedPrecondition, "no snapshot since={} at={} is possible with archived_gsn={}",
                      since, at, archived_gsn);
  };
  CO_RETURN_IF_ERROR(check_arguments());
  const Upload upload(*this);
  CO_ASSIGN_OR_RETURN(Span snapshot, co_await write_snapshot(make_uploader(upload, ObjectKind::kSnapshot), source,
                                                             std::move(volume_ids), since));
  *snapshot.mutable_id() = upload.get_span_id();
  *snapshot.mutable_last_gsn() = to_proto(at);
  if (superseded_after_gsn) *snapshot.mutable_superseded_after_gsn() = to_proto(*superseded_after_gsn);
  co_return co_await commit_change([&](pb::ArchivedStream& stream) {
    *stream.add_spans() = snapshot;
    return check_arguments();
  });
}

Task<Result<bool>> StreamWriter::merge_next_logs() {
  std::vector<Span> logs;
  std::set<SpanId> log_ids;
  for (const Span* log : view_->graph.get_intact_graph().plan_merge(archive_.keyring->get_newest_key_id())) {
    logs.push_back(*log);
    log_ids.insert(to_span_id(log->id()));
  }
  if (logs.empty()) co_return false;
  const Upload upload(*this);
  CO_ASSIGN_OR_RETURN(Span merged,
                      co_await merge_logs(archive_, make_uploader(upload, ObjectKind::kIndex), std::move(logs)));
  *merged.mutable_id() = upload.get_span_id();
  CO_RETURN_IF_ERROR(co_await commit_change([&](pb::ArchivedStream& stream) -> Status {
    const auto is_merged = [&](const Span& span) {
      return span.damage().empty() && log_ids.contains(to_span_id(span.id()));
    };
    if (remove_spans(stream, is_merged) != log_ids.size()) {
      return make_error(ErrorCode::kConflict, "a log in directory={} expired or was damaged during its merge",
                        stream_directory_);
    }
    *stream.add_spans() = merged;
    return {};
  }));
  co_return true;
}

Task<Status> StreamWriter::expire_spans(Gsn floor_gsn, std::set<Gsn> kept_gsns) {
  co_return co_await commit_change([&](pb::ArchivedStream& stream) {
    // The next batches continue the newest image.
    floor_gsn = std::min(floor_gsn, view_->get_highest_gsn());
    std::set<SpanId> required_ids = view_->graph.compute_required_spans(floor_gsn, kept_gsns);
    required_ids.merge(list_spans_of_earlier_keys(stream, floor_gsn, kept_gsns));
    remove_spans(stream, [&](const Span& span) { return !required_ids.contains(to_span_id(span.id())); });
    trim_summary(*stream.mutable_summary(), kept_gsns.empty() ? floor_gsn : std::min(floor_gsn, *kept_gsns.begin()));
    return Status();
  });
}

Task<Result<uint64_t>> StreamWriter::delete_garbage(WallTime lock_start_time) {
  // The commit decides the outcome of every earlier one. A deposed writer can pass it by reusing the number of a
  // deleted manifest, but never has the newest manifest.
  std::optional<RequiredObjects> now_required;
  CO_RETURN_IF_ERROR(co_await commit_change([&](const pb::ArchivedStream&) {
    now_required = list_required_objects();
    return Status();
  }));
  CO_ASSIGN_OR_RETURN(const Commit commit,
                      co_await read_commit_to_replace(archive_, get_manifest_directory(stream_directory_)));
  CO_ASSIGN_OR_RETURN(const auto manifest, parse_message<pb::ArchiveManifest>(commit.content));
  if (manifest.writer_id() != writer_id_) {
    co_return make_error(ErrorCode::kStaleEpoch, "directory={} has another writer", stream_directory_);
  }
  const ObjectFilter is_needed =
      std::bind_front(&RequiredObjects::contains, std::exchange(previously_required_, std::move(*now_required)));
  uint64_t total_refused_bytes = 0;
  // Manifests go first, so that none of them outlasts an object that it names.
  for (const auto& directory : {get_manifest_directory(stream_directory_), get_object_directory(stream_directory_)}) {
    CO_ASSIGN_OR_RETURN(const uint64_t refused_bytes,
                        co_await delete_unneeded_objects(*archive_.store, directory, is_needed, lock_start_time));
    total_refused_bytes += refused_bytes;
  }
  co_return total_refused_bytes;
}

Task<Status> StreamWriter::lock_objects(RequiredObjects objects, WallTime lock_end_time) {
  const ObjectFilter is_needed = std::bind_front(&RequiredObjects::contains, std::move(objects));
  for (const auto& directory : {get_manifest_directory(stream_directory_), get_object_directory(stream_directory_)}) {
    CO_RETURN_IF_ERROR(co_await lock_needed_objects(*archive_.store, directory, is_needed, lock_end_time));
  }
  co_return Status();
}

Task<Status> StreamWriter::extend_lock(WallTime lock_end_time) {
  if (lock_.begin_extension(lock_end_time, archive_.runtime.get_wall_time())) {
    // An upload that began earlier may still create an object with the previous lock.
    const std::set<SpanId> earlier_ids = upload_ids_;
    const RequiredObjects late_objects({}, {}, sequence_number_, earlier_ids, {UINT64_MAX, 0});
    const RequiredObjects required_objects = list_required_objects();
    CO_RETURN_IF_ERROR(co_await lock_keys(*archive_.store, lock_end_time));
    CO_RETURN_IF_ERROR(co_await lock_objects(required_objects, lock_end_time));
    if (!earlier_ids.empty()) {
      while (!upload_ids_.empty() && *upload_ids_.begin() <= *earlier_ids.rbegin()) co_await upload_ended_.wait();
      CO_RETURN_IF_ERROR(co_await lock_objects(late_objects, lock_end_time));
    }
    lock_.finish_extension();
  }
  if (lock_.get_locked_until() <= to_wall_time(view_->stream.locked_until_us())) co_return Status();
  co_return co_await commit_change(keep_stream);
}

Task<Status> StreamWriter::set_damage(std::map<SpanId, std::string> damage_by_span) {
  co_return co_await commit_change([&](pb::ArchivedStream& stream) {
    for (Span& span : *stream.mutable_spans()) {
      const auto entry = damage_by_span.find(to_span_id(span.id()));
      if (entry != damage_by_span.end()) span.set_damage(entry->second);
    }
    return Status();
  });
}

Task<Status> StreamWriter::verify_manifest() {
  const uint64_t expected_number = sequence_number_;
  const Result<Commit> commit = co_await read_newest_commit(archive_, get_manifest_directory(stream_directory_));
  if (!commit && !is_damage(commit.error())) co_return std::unexpected(commit.error());
  if (commit && commit->sequence_number >= expected_number) co_return Status();
  spdlog::warn("archive_manifest_replaced directory={} sequence_number={}", stream_directory_, expected_number);
  co_return co_await commit_change(keep_stream);
}

Task<Status> StreamWriter::verify_checkpoint() {
  if (checkpoint_.reference.length() == 0) co_return Status();
  std::vector references{checkpoint_.reference};
  if (checkpoint_.copy_reference.length() != 0) references.push_back(checkpoint_.copy_reference);
  const auto blocks = co_await read_blocks<VerifiedBlock>(archive_, references, Caching::kBypass);
  if (blocks) co_return Status();
  if (!is_damage(blocks.error())) co_return std::unexpected(blocks.error());
  spdlog::warn("archive_checkpoint_replaced error={:?}", blocks.error().message);
  is_checkpoint_damaged_ = true;
  co_return co_await commit_change(keep_stream);
}

}  // namespace tidemark::archive
