#include "coordinator/archiving/group_archiver.h"

#include "archive/archive_location.h"
#include "archive/archive_pool.h"
#include "archive/directories.h"
#include "archive/intervals.h"
#include "archive/key_store.h"
#include "coordinator/archiving/archive_status.h"
#include "coordinator/archiving/archived_bookmarks.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/archiving/defined_volumes.h"
#include "coordinator/archiving/definition_log.h"
#include "coordinator/archiving/directory_verifier.h"
#include "coordinator/archiving/group_definition.h"
#include "coordinator/archiving/last_points.h"
#include "coordinator/archiving/retired_streams.h"
#include "io/network/cluster_version.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kExchangeInterval = 1s;
constexpr Duration kExchangeTimeout = 2s;
constexpr Duration kDefinitionInterval = 4s;
constexpr Duration kPreparationTimeout = 25s;
constexpr const char* kLostKeysMessage = "the archive's keys were missing or damaged, and are stored again";
constexpr Duration kVerificationInterval = 1min;

// Lives while the group writes to one directory.
class GroupArchiver {
 public:
  GroupArchiver(RestorableGroup& group, const PairedDirection& paired, ArchiveProgress& progress,
                pb::ArchiveLocation location)
      : group_(group), paired_(paired), progress_(progress), location_(std::move(location)) {
    progress_ = {location_.url(), group.runtime.get_monotonic_time()};
    tasks_.spawn(exchange_states());
    tasks_.spawn(retry_definition_writes());
    tasks_.spawn(maintain_read_only_lock());
    tasks_.spawn(follow_inherited_points());
  }
  GroupArchiver(const GroupArchiver&) = delete;
  ~GroupArchiver() { progress_ = {}; }

 private:
  pb::ExchangeArchiveState build_request() const {
    pb::ExchangeArchiveState request;
    request.set_group_id(group_.store.get_group_id());
    request.set_url(progress_.url);
    request.set_directory_id(location_.directory_id());
    verifier_.fill_request(request);
    request.set_scrub_id(progress_.scrub_id);
    for (const auto& [stream_id, report] : progress_.streams) {
      if (!report.has_position()) continue;
      pb::ExchangeArchiveState::Stream& stream = *request.add_streams();
      stream.set_id(stream_id);
      *stream.mutable_archived_position() = report.position();
      stream.set_reserved_bytes(report.reserved_bytes());
    }
    if (!definition_) return request;
    // Without the definition's label, a stream that has not reported would make the others' whole logs count as a lead.
    const Gsn lowest_gsn =
        std::max(find_archived_label(group_, {kMaximumGsn}).gsn, from_proto(definition_->archived_label().gsn()));
    if (!lowest_gsn.is_zero()) *request.mutable_lowest_covered_gsn() = to_proto(lowest_gsn);
    *request.mutable_floor_gsn() = definition_->floor().gsn();
    for (const auto& point : definition_->snapshot_points()) *request.add_snapshot_gsns() = point.point().gsn();
    for (const pb::Cut& cut :
         group_.archive_reads.list_kept_cuts(*group_.store.get_retention(), group_.runtime.get_monotonic_time()))
      *request.add_kept_cuts() = cut;
    for (const pb::Cut& cut : list_held_cuts(*definition_)) *request.add_kept_cuts() = cut;
    return request;
  }

  Task<> exchange_states() {
    while (true) {
      if (definition_ && !definition_->snapshot_points().empty())
        progress_.newest_snapshot_point = from_proto(definition_->snapshot_points().rbegin()->point());
      const pb::ExchangeArchiveState request = build_request();
      progress_.retained_points = archive::find_retained_points(request);
      TaskScope calls;
      for (const std::string& appliance : std::set(group_.copies.get_appliances())) {
        calls.spawn(exchange_state(appliance, request));
      }
      co_await wait_until(group_.runtime, verifier_.get_change_signal(), kExchangeInterval,
                          [&] { return request.is_directory_unverified() && verifier_.is_verified(); });
      co_await calls.wait_until_empty();
      const auto spec = group_.store.get_spec();
      std::erase_if(progress_.streams, [&](const auto& entry) { return find_stream(*spec, entry.first) == nullptr; });
    }
  }

  Task<> exchange_state(std::string appliance, const pb::ExchangeArchiveState& request) {
    const auto reply =
        co_await group_.appliance.router.get_any_route(Site::kRecovery, appliance).call(request, kExchangeTimeout);
    if (!reply) co_return;
    for (const pb::StreamArchiveReport& report : reply->streams()) {
      if (group_.store.get_copy_set(report.stream_id())->primary() != appliance) continue;
      verifier_.apply_report(report);
      pb::StreamArchiveReport& stored = progress_.streams[report.stream_id()];
      if (stored.has_position() && stored.damage().empty() && !report.damage().empty())
        group_.record_event("archive_damage", report.damage());
      if (report.has_position() || report.has_continuity()) stored = report;
      stored.set_problem(report.problem().empty() ? "" : fmt::format("appliance={}: {}", appliance, report.problem()));
    }
    remember_archived_point();
  }

  void remember_archived_point() {
    if (const Point point = find_archived_point(group_); !point.gsn.is_zero()) progress_.last_archived_point = point;
  }

  Task<Status> read_trimmed_archived_point(const archive::Archive& opened) {
    const Point label = find_archived_label(group_, progress_.defined_point);
    if (label.gsn == last_read_label_gsn_ || find_last_journal_point(group_, label)) co_return Status();
    CO_ASSIGN_OR_RETURN(const LastPoints points,
                        co_await read_last_points(opened, *definition_, label, group_.copies.get_points()));
    progress_.last_archived_point = points.group_point;
    last_read_label_gsn_ = label.gsn;
    co_return Status();
  }

  std::string describe_problem(const Error& error) const {
    return fmt::format("appliance={}: {}", group_.appliance.config.name, error.message);
  }

  Task<> retry_definition_writes() {
    while (true) {
      const Status status = co_await group_.appliance.archives->run_until_rotation(progress_.url, open_and_maintain());
      if (status.error().code != ErrorCode::kStaleEpoch) {
        progress_.problem = describe_problem(status.error());
      }
      co_await sleep_for(group_.runtime, kExchangeInterval);
    }
  }

  // Returns whether the stored list of keys has changed.
  Task<Result<bool>> rebuild_keys() {
    CO_ASSIGN_OR_RETURN(const auto located, co_await group_.appliance.archives->locate_archive(progress_.url));
    const std::string directory = archive::get_group_directory(archive::get_directory_id(location_));
    CO_ASSIGN_OR_RETURN(const bool were_keys_lost, co_await rebuild_lost_keys(located, directory));
    if (were_keys_lost) group_.record_event("archive_damage", kLostKeysMessage);
    co_return were_keys_lost;
  }

  // Returns only on failure.
  Task<Status> open_and_maintain() {
    CO_ASSIGN_OR_RETURN(const auto located, co_await group_.appliance.archives->locate_archive(progress_.url));
    CO_RETURN_IF_ERROR(co_await rebuild_keys());
    CO_ASSIGN_OR_RETURN(const archive::Archive opened, co_await load_keys(located, archive::Access::kWrite));
    CO_ASSIGN_OR_RETURN(DefinitionLog log, co_await open_verified_log(opened));
    if (log.get_sequence_number() == 0) CO_RETURN_IF_ERROR(co_await inherit_bookmarks(opened));
    if (log.get_sequence_number() != 0) co_await update_directory_conflict(opened);
    co_return co_await wait_for_first(wait_for_mismatch(),
                                      wait_for_first(maintain_retired_streams(opened), write_definitions(opened, log)));
  }

  // Until it returns, the group only reads the archive.
  Task<Result<DefinitionLog>> open_verified_log(const archive::Archive& opened) {
    while (true) {
      CO_ASSIGN_OR_RETURN(DefinitionLog log,
                          co_await DefinitionLog::open_log(opened, archive::get_directory_id(location_)));
      set_definition(log);
      CO_RETURN_IF_ERROR(co_await restore_lost_bookmarks(group_.store, log.get_definition()));
      CO_ASSIGN_OR_RETURN(const bool is_verified, co_await verifier_.verify_directory(opened, log));
      if (is_verified) co_return log;
      progress_.problem.clear();
      co_await wait_for_signal(group_.runtime, verifier_.get_change_signal(), kExchangeInterval);
    }
  }

  Task<Status> wait_for_mismatch() {
    while (!verifier_.has_mismatch()) co_await verifier_.get_change_signal().wait();
    co_return make_error(ErrorCode::kStaleEpoch, "a stream does not continue its archived log");
  }

  // Only the parent's entries have the term identifiers of the bookmarks that the site has lost.
  Task<Status> inherit_bookmarks(const archive::Archive& opened) {
    const auto spec = group_.store.get_spec();
    for (const pb::ArchiveLocation& parent : spec->former_archives()) {
      if (!parent.is_fork_parent() || parent.group_id() != spec->id() || parent.url() != location_.url()) continue;
      const Result<DefinitionLog> log = co_await DefinitionLog::open_log(opened, archive::get_directory_id(parent));
      if (!log && is_retryable(log.error())) co_return std::unexpected(log.error());
      if (!log || log->get_sequence_number() == 0) continue;
      *definition_->mutable_bookmarks() = log->get_definition().bookmarks();
      definition_->set_highest_bookmark_revision(log->get_definition().highest_bookmark_revision());
    }
    co_return Status();
  }

  // If the listing fails, the check stays due, and the uploads continue.
  Task<> update_directory_conflict(const archive::Archive& opened) {
    next_conflict_check_time_ = group_.runtime.get_monotonic_time();
    const Result<ArchivedGroups> directories = co_await list_archived_groups(opened, location_.group_id());
    if (!directories) co_return;
    progress_.conflicting_directory_id = find_conflicting_directory(*directories, location_);
    if (!progress_.conflicting_directory_id && directories->definitions.size() <= 1)
      next_conflict_check_time_ += kVerificationInterval;
  }

  void set_definition(const DefinitionLog& log) {
    definition_ = log.get_definition();
    progress_.last_defined_gsn = get_last_defined_gsn(*definition_);
    progress_.last_complete_gsn = get_last_complete_gsn(*definition_);
    progress_.cluster_version = definition_->cluster_version();
  }

  archive::ObjectLock get_object_lock() const {
    return archive::get_object_lock(group_.store.get_spec()->settings(), group_.runtime.get_wall_time());
  }

  bool is_deletion_due(MonotonicTime previous_time) const {
    const Duration retention(group_.store.get_spec()->settings().retention_us());
    return group_.runtime.get_monotonic_time() >= previous_time + archive::get_deletion_interval(retention);
  }

  Task<Status> lock_imported_objects() {
    const auto spec = group_.store.get_spec();
    const WallTime end_time = get_object_lock().end_time;
    if (std::ranges::none_of(spec->former_archives(), &pb::ArchiveLocation::offers_points))
      imports_locked_until_ = WallTime::max();
    if (end_time <= std::max(imports_locked_until_, group_.runtime.get_wall_time())) co_return Status();
    for (const pb::ArchiveLocation& location : spec->former_archives()) {
      if (location.offers_points() && !location.has_other_writer())
        CO_RETURN_IF_ERROR(co_await lock_location(*group_.appliance.archives, location, end_time));
    }
    imports_locked_until_ = end_time;
    co_return Status();
  }

  // Writers lock their own objects, but a passive direction that is behind its directory opens none until a switchover.
  Task<> maintain_read_only_lock() {
    while (true) {
      const WallTime end_time = get_object_lock().end_time;
      if (!verifier_.has_no_writer()) {
        progress_.directory_locked_until = {};
      } else if (end_time > std::max(progress_.directory_locked_until, group_.runtime.get_wall_time())) {
        if (co_await lock_directory(end_time)) progress_.directory_locked_until = end_time;
      }
      co_await sleep_for(group_.runtime, kDefinitionInterval);
    }
  }

  // The gaps of the status omit the points that a fork's parent has.
  Task<> follow_inherited_points() {
    while (std::ranges::any_of(group_.store.get_spec()->former_archives(), &pb::ArchiveLocation::offers_points)) {
      progress_.history = (co_await ArchivedHistory::load_history(group_, {})).value_or(nullptr);
      co_await sleep_for(group_.runtime, progress_.history ? kVerificationInterval : kDefinitionInterval);
    }
  }

  Task<Status> lock_directory(WallTime end_time) {
    CO_ASSIGN_OR_RETURN(const auto located, co_await group_.appliance.archives->locate_archive(progress_.url));
    CO_RETURN_IF_ERROR(co_await archive::lock_keys(*located.store, end_time));
    CO_RETURN_IF_ERROR(co_await lock_location(*group_.appliance.archives, location_, end_time));
    co_return co_await lock_imported_objects();
  }

  Task<Status> maintain_retired_streams(const archive::Archive& opened) {
    RetiredStreams streams(group_, progress_, opened, archive::get_directory_id(location_));
    MonotonicTime deletion_time = group_.runtime.get_monotonic_time();
    while (true) {
      import_lock_status_ = co_await lock_imported_objects();
      const bool has_more_work = co_await streams.maintain_streams(list_defined_streams(*definition_),
                                                                   archive::find_retained_points(build_request()));
      if (is_deletion_due(deletion_time)) {
        deletion_time = group_.runtime.get_monotonic_time();
        CO_ASSIGN_OR_RETURN(
            progress_.undeletable_stream_bytes,
            co_await streams.delete_unused_streams(list_defined_streams(*definition_), get_object_lock().start_time));
      }
      if (!has_more_work) co_await sleep_for(group_.runtime, kExchangeInterval);
    }
  }

  Task<Status> write_definitions(const archive::Archive& opened, DefinitionLog& log) {
    while (true) {
      // An object that refuses its lock must not keep later points out of the archive.
      const Status extended = co_await log.extend_lock(get_object_lock().end_time);
      progress_.locked_until = std::min(log.get_locked_until(), imports_locked_until_);
      const uint64_t scrub_id = progress_.scrub_id;
      CO_RETURN_IF_ERROR(co_await verify_keys_and_definition(opened, log));
      CO_RETURN_IF_ERROR(co_await write_definition(opened, log));
      const Status point_status = co_await read_trimmed_archived_point(opened);
      progress_.completed_scrub_id = scrub_id;
      if (group_.runtime.get_monotonic_time() >= next_conflict_check_time_) co_await update_directory_conflict(opened);
      if (is_deletion_due(deletion_time_)) {
        deletion_time_ = group_.runtime.get_monotonic_time();
        CO_ASSIGN_OR_RETURN(progress_.undeletable_definition_bytes,
                            co_await log.delete_garbage(get_object_lock().start_time));
      }
      progress_.problem.clear();
      for (const Status& status : {point_status, expiry_status_, import_lock_status_, extended}) {
        if (!status) progress_.problem = describe_problem(status.error());
      }
      co_await sleep_for(group_.runtime,
                         progress_.defined_point.gsn.is_zero() ? kExchangeInterval : kDefinitionInterval);
    }
  }

  Task<Status> verify_keys_and_definition(const archive::Archive& opened, DefinitionLog& log) {
    const MonotonicTime now = group_.runtime.get_monotonic_time();
    if (progress_.scrub_id == 0 && now < verification_time_ + kVerificationInterval) co_return Status();
    CO_ASSIGN_OR_RETURN(const bool were_keys_lost, co_await restore_lost_keys(opened));
    if (were_keys_lost) {
      group_.record_event("archive_damage", kLostKeysMessage);
      if (log.get_locked_until() > group_.runtime.get_wall_time())
        CO_RETURN_IF_ERROR(co_await archive::lock_keys(*opened.store, log.get_locked_until()));
    }
    verification_time_ = now;
    // A stream can have used a key that this coordinator had not loaded when the list lost it.
    if (std::ranges::any_of(progress_.streams, [](const auto& entry) { return !entry.second.problem().empty(); })) {
      CO_ASSIGN_OR_RETURN(const bool has_new_keys, co_await rebuild_keys());
      if (has_new_keys) co_return make_error(ErrorCode::kStaleEpoch, "the list of keys has changed");
    }
    co_return co_await log.verify_definition();
  }

  // The specification drops the sizes of trimmed points while the archive is detached.
  Task<Status> restore_earlier_sizes(const pb::ArchivedGroup& definition) {
    if (pb::GroupSpec spec = *group_.store.get_spec(); !add_earlier_sizes(definition, spec)) co_return Status();
    co_return co_await group_.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
      add_earlier_sizes(definition, draft.spec.edit_value());
      return {};
    });
  }

  // Release 0.6.0 would keep them without updating them.
  void record_writer_ids(pb::ArchivedGroup& definition) const {
    const auto previous_ids = std::exchange(*definition.mutable_data_directory_ids(), {});
    definition.clear_machine_ids();
    if (group_.runtime.get_cluster_version().get_storage_version() < kArchiveForkClusterVersion) return;
    for (const pb::ApplianceRecord& record : group_.appliance.membership.list_appliances()) {
      if (!record.machine_id().empty()) definition.add_machine_ids(record.machine_id());
      const uint64_t directory_id = record.data_directory_id();
      if (directory_id != 0 &&
          (has_started(group_.appliance, record) || std::ranges::count(previous_ids, directory_id) != 0))
        definition.add_data_directory_ids(directory_id);
    }
  }

  // Returns the highest permitted floor. If that is in a gap, `next` keeps the last points before it.
  Task<Result<Gsn>> prepare_next_floor(const archive::Archive& opened, pb::ArchivedGroup& next) {
    const OfferedPoints& points = group_.copies.get_points();
    if (!points.list_unknown_streams().empty()) co_return Gsn();
    const Duration elapsed = group_.store.get_elapsed_time();
    // The label falls when a silent host returns, whose uploads may then need the space that only expiry frees.
    if (has_incomplete_points(next)) {
      *next.mutable_archived_label() = to_proto(std::ranges::max(find_archived_label(group_, progress_.defined_label),
                                                                 from_proto(next.archived_label()), {}, &Point::gsn));
    }
    Point archived = find_archived_point(group_);
    // A host that only lags can still deliver points below the label, so only a full store lets the floor pass those.
    if (std::ranges::any_of(progress_.streams, [](const auto& entry) { return entry.second.is_store_full(); })) {
      if (next.has_archived_label()) archived = from_proto(next.archived_label());
      insert_snapshot_point(next, archived, elapsed);
    }
    const Gsn highest_floor_gsn = std::min(archived.gsn, drop_withdrawn_snapshot_points(next, points));
    const Gsn floor_gsn = find_due_floor_gsn(next, group_.store.get_spec()->settings(), highest_floor_gsn, elapsed);
    if (floor_gsn == from_proto(next.floor().gsn())) co_return floor_gsn;
    CO_ASSIGN_OR_RETURN(LastPoints last, co_await read_last_points(opened, *definition_, {floor_gsn}, points));
    if (last.group_point.gsn != floor_gsn) last.host_points.push_back(last.group_point);
    keep_points_before_gap(next, last.host_points, elapsed);
    co_return floor_gsn;
  }

  Task<Status> write_definition(const archive::Archive& opened, DefinitionLog& log) {
    pb::ArchivedGroup next = *definition_;
    drop_expired_definitions(next);
    const Result<Gsn> floor_gsn = co_await prepare_next_floor(opened, next);
    expiry_status_ = floor_gsn ? Status() : std::unexpected(floor_gsn.error());
    CO_RETURN_IF_ERROR(co_await restore_earlier_sizes(next));
    CO_RETURN_IF_ERROR(co_await restore_lost_bookmarks(group_.store, next));
    const OfferedPoints& points = group_.copies.get_points();
    const std::optional<Point> latest = points.find_latest_point();
    const std::optional<Point> newest_label = points.find_newest_label();
    if (!newest_label || (!latest && next.snapshot_points().empty()) || !points.list_unknown_streams().empty())
      co_return Status();
    const auto spec = group_.store.get_spec();
    if (!archive::is_same_location(archive::get_own_location(*spec), location_)) co_return Status();
    if (location_.directory_id() != 0) *next.mutable_fork() = spec->archive_fork();
    if (paired_.spec.id() != 0) next.set_paired_directory_id(archive::get_own_location(paired_.spec).directory_id());
    next.set_name(spec->name());
    next.set_id(spec->id());
    next.set_cluster_version(
        std::max<uint32_t>(next.cluster_version(), group_.runtime.get_cluster_version().get_message_version()));
    *next.mutable_spec() = *spec;
    record_writer_ids(next);
    next.set_last_volume_id(group_.store.get_state()->last_volume_id());
    if (spec->has_pairing()) next.set_pairing_id(get_first_pairing_id(*spec));
    const Point defined_label = find_last_definable_point(next, points);
    extend_layouts(next, *spec, *group_.store.get_state(), points);
    update_snapshot_points(next, spec->settings(), latest.value_or(Point()), floor_gsn.value_or(Gsn()),
                           group_.store.get_elapsed_time());
    CO_RETURN_IF_ERROR(co_await update_archived_bookmarks(group_, next));
    progress_.unarchived_hold_gsns =
        update_archived_holds(*group_.store.get_retention(), *definition_, next, group_.runtime.get_wall_time());
    if (log.needs_commit(next)) {
      CO_RETURN_IF_ERROR(co_await confirm_archive_leadership(group_));
      CO_RETURN_IF_ERROR(co_await log.commit_definition(std::move(next)));
      set_definition(log);
    }
    progress_.defined_point = latest.value_or(Point());
    progress_.defined_label = defined_label;
    remember_archived_point();
    progress_.window_start = get_window_start(*definition_);
    co_return Status();
  }

  RestorableGroup& group_;
  const PairedDirection& paired_;
  ArchiveProgress& progress_;
  const pb::ArchiveLocation location_;
  DirectoryVerifier verifier_{group_, location_};
  std::optional<pb::ArchivedGroup> definition_;  // The committed one.
  WallTime imports_locked_until_;
  Status import_lock_status_;
  Status expiry_status_;
  Gsn last_read_label_gsn_;  // By read_trimmed_archived_point.
  MonotonicTime deletion_time_ = group_.runtime.get_monotonic_time();
  MonotonicTime verification_time_ = deletion_time_;
  MonotonicTime next_conflict_check_time_;
  TaskScope tasks_;
};

Task<Status> create_and_probe_archive(ApplianceContext& appliance, std::string url, WallTime lock_end_time) {
  CO_ASSIGN_OR_RETURN(const archive::Archive located, co_await appliance.archives->locate_archive(std::move(url)));
  const bool is_locked = lock_end_time > appliance.runtime.get_wall_time();
  if (is_locked) CO_RETURN_IF_ERROR(co_await located.store->check_object_lock());
  CO_RETURN_IF_ERROR(co_await create_archive(located));
  CO_RETURN_IF_ERROR(co_await check_conditional_creation(*located.store, appliance.runtime.generate_random()));
  // This tests the permission to set locks.
  if (is_locked) CO_RETURN_IF_ERROR(co_await archive::lock_keys(*located.store, lock_end_time));
  co_return Status();
}

}  // namespace

Task<> archive_group(RestorableGroup& group, const PairedDirection& paired, ArchiveProgress& progress,
                     ActivityTracker& activity) {
  const auto get_location = [&] { return archive::get_own_location(*group.store.get_spec()); };
  while (true) {
    const pb::ArchiveLocation location = get_location();
    std::optional<GroupArchiver> archiver;
    if (!location.url().empty()) archiver.emplace(group, paired, progress, location);
    while (archive::is_same_location(get_location(), location)) co_await activity.wait_for_poll(kExchangeInterval);
  }
}

Task<Status> prepare_archive(ApplianceContext& appliance, pb::GroupSettings settings) {
  const std::string& url = settings.archive().url();
  const WallTime lock_end_time = archive::get_object_lock(settings, appliance.runtime.get_wall_time()).end_time;
  if (url.empty()) co_return Status();
  const Status status = co_await run_with_timeout(appliance.runtime, kPreparationTimeout,
                                                  create_and_probe_archive(appliance, url, lock_end_time));
  if (status) co_return status;
  co_return make_error(ErrorCode::kFailedPrecondition, "appliance={} cannot use archive={}: {}", appliance.config.name,
                       url, status.error().message);
}

}  // namespace tidemark::coordinator
