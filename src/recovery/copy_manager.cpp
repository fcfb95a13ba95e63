#include "recovery/copy_manager.h"

#include "base/log.h"
#include "control/catalog/site_epoch.h"
#include "control/pacing.h"
#include "io/network/cluster_version.h"
#include "protocol/group_spec.h"
#include "recovery/appliance_changes.h"
#include "recovery/images/child_creation.h"
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/directory_owner.h"

namespace tidemark {
namespace {

constexpr Duration kCopyManagerRetryDelay = 1s;
constexpr Duration kMinimumUpdateInterval = 5ms;
// An update examines every group, so this bounds its share of the event loop while etcd changes continuously.
constexpr Duration kUpdateIntervalPerCopy = 100us;

struct DataDirectory {
  std::shared_ptr<File> lock_file;
  StoredCopies copies;
};

Result<DataDirectory> lock_and_list_copies(FileSystem& file_system, const ApplianceConfig& config,
                                           const std::string& directory) {
  RETURN_IF_ERROR(check_directory_owner(file_system, config));
  DataDirectory result;
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(result.lock_file, file_system.open_file(directory + "/lock", OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(result.lock_file->lock_exclusively());
  ASSIGN_OR_RETURN(result.copies, list_stored_copies(file_system, directory));
  return result;
}

// Changes with every key of the group and of its streams.
uint64_t compute_key_version(const ControlMirror& mirror, const pb::GroupSpec& spec) {
  uint64_t version = mirror.get_name_version(spec.name());
  for (const pb::StreamSpec& stream : spec.streams()) version += mirror.get_name_version(format_id(stream.id()));
  return version;
}

// Changes with the other keys that copies read, except those of child streams.
auto get_site_key_versions(const ControlMirror& mirror) {
  return std::tuple(mirror.get_prefix_version(kAppliancePrefix), mirror.get_prefix_version(kIncarnationPrefix),
                    mirror.get_prefix_version(kImagePrefix), mirror.get_prefix_version(kDeletedGroupPrefix),
                    mirror.get_key_revision(kSiteRecordKey));
}

}  // namespace

CopyManager::CopyManager(ApplianceContext& context)
    : context_(context), copies_directory_(context.config.data_directory + "/copies"), resources_(context, catalogs_) {
  tasks_.spawn(run());
  tasks_.spawn(follow_liveness());
  tasks_.spawn(report_appliance_changes(resources_));
}

Result<StreamCopy*> CopyManager::find_copy(StreamId stream_id) const {
  if (const auto entry = copies_.find(stream_id); entry != copies_.end()) return entry->second.get();
  return make_error(ErrorCode::kWrongNode, "appliance={} has no copy of stream={}", context_.config.name,
                    format_id(stream_id));
}

Result<Primary*> CopyManager::find_primary(StreamId stream_id) const {
  ASSIGN_OR_RETURN(const StreamCopy* copy, find_copy(stream_id));
  return copy->find_primary();
}

Task<Result<Buffer>> CopyManager::access_volume(pb::AccessVolume request, BufferChain data) const {
  CO_ASSIGN_OR_RETURN(Primary* const primary, find_primary(request.stream_id()));
  co_return co_await primary->run_request(primary->access_volume(std::move(request), std::move(data)));
}

std::string CopyManager::get_copy_directory(StreamId stream_id) const {
  const std::string directory = fmt::format("{}/{}-{}", copies_directory_, format_id(group_ids_.at(stream_id)),
                                            format_id(get_specified_stream_id(stream_id)));
  return children_.contains(stream_id) ? get_child_directory(directory, children_.at(stream_id).image_id) : directory;
}

StreamId CopyManager::get_specified_stream_id(StreamId stream_id) const {
  const auto child = children_.find(stream_id);
  return child == children_.end() ? stream_id : child->second.parent_id;
}

Task<Status> CopyManager::open_data_directory() {
  CO_ASSIGN_OR_RETURN(DataDirectory directory,
                      co_await run_job(context_.runtime, [&file_system = context_.runtime.get_file_system(),
                                                          config = context_.config, path = copies_directory_] {
                        return lock_and_list_copies(file_system, config, path);
                      }));
  lock_file_ = std::move(directory.lock_file);
  group_ids_ = std::move(directory.copies.group_ids);
  children_ = std::move(directory.copies.children);
  stored_child_states_ = std::move(directory.copies.child_states);
  resources_.unconverted_stream_ids = std::move(directory.copies.unconverted_stream_ids);
  co_return Status();
}

Task<> CopyManager::run() {
  for (Status opened; !(opened = co_await open_data_directory());) {
    spdlog::error("data_directory_unusable path={} error={}", copies_directory_, opened.error().message);
    co_await sleep_for(context_.runtime, kCopyManagerRetryDelay);
  }
  resources_.disk_probe.start(copies_directory_);
  resources_.witness_store.start(copies_directory_);
  co_await catalogs_.start_saving();
  co_await disk_monitor_.start();
  auto site_key_versions = get_site_key_versions(context_.mirror);
  MonotonicTime complete_update_time;
  while (true) {
    const int64_t revision = context_.mirror.get_revision();
    co_await register_children();
    co_await restore_swept_copy_sets();
    const Duration interval = kCopyManagerRetryDelay * get_pacing_factor(context_);
    const auto previous_versions = std::exchange(site_key_versions, get_site_key_versions(context_.mirror));
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    const bool is_complete =
        !has_started_copies_ || site_key_versions != previous_versions || now >= complete_update_time + interval;
    if (is_complete) complete_update_time = now;
    resources_.journal_cache->set_segment_version(
        context_.runtime.get_cluster_version().get_format_version(StoredFormat::kSegment));
    if (context_.mirror.is_loaded()) update_copies(is_complete);
    if (has_assigned_copy_) co_await record_owner();
    co_await sleep_for(context_.runtime, kMinimumUpdateInterval + kUpdateIntervalPerCopy * std::ssize(copies_));
    if (context_.mirror.get_revision() == revision) {
      co_await wait_for_signal(context_.runtime, context_.mirror.get_change_signal(), interval);
    }
  }
}

uint32_t CopyManager::get_own_first_epoch() const {
  return get_first_valid_epoch(*context_.mirror.get_value<pb::SiteRecord>(kSiteRecordKey), context_.config.name);
}

Task<> CopyManager::register_children() {
  const uint64_t first_view = get_view_base(get_own_first_epoch());
  std::erase_if(stored_child_states_, [&](const auto& entry) { return entry.second.view() < first_view; });
  for (const auto& spec : context_.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    if (registered_group_ids_.contains(spec->id()) || catalogs_.is_outdated(*spec)) continue;
    if (!co_await register_stored_children(context_.mirror, spec, stored_child_states_)) co_return;
    registered_group_ids_.insert(spec->id());
  }
}

Task<> CopyManager::restore_swept_copy_sets() {
  std::vector<std::pair<ChildStream, pb::CopyProgress>> swept_children;
  for (const auto& [stream_id, child] : children_) {
    const auto copy = copies_.find(stream_id);
    if (copy == copies_.end() || !is_copy_set_swept(context_.mirror, child)) continue;
    const pb::CopyProgress progress = copy->second->get_stored_progress();
    if (progress.view() > get_view_base(get_own_first_epoch())) swept_children.emplace_back(child, progress);
  }
  for (const auto& [child, progress] : swept_children) {
    const Status status = co_await restore_copy_set(context_.mirror, child, context_.config.name, progress);
    if (!status && !has_error_code(status, ErrorCode::kConflict)) co_return;
  }
}

bool CopyManager::is_assigned(const pb::StreamSpec& stream, StreamId stream_id) const {
  if (contains_name(stream.appliances(), context_.config.name)) return true;
  const auto copy_set = get_copy_set(context_.mirror, stream_id);
  return contains_name(copy_set->in_sync(), context_.config.name) || copy_set->active_standby() == context_.config.name;
}

// A copy that was reassigned runs until it is deleted, because the others may need its data.
bool CopyManager::may_have_data(StreamId stream_id) const {
  return group_ids_.contains(stream_id) ||
         context_.mirror.get_key_revision(get_holder_key(stream_id, context_.config.name)) != 0;
}

void CopyManager::create_child_copies(const pb::GroupSpec& spec, const pb::StreamSpec& parent) {
  for (const ChildStream& child : list_child_streams(context_.mirror, parent.id())) {
    const StreamId stream_id = child.compute_id();
    if (copies_.contains(stream_id) || deleting_streams_.contains(stream_id)) continue;
    // The parent's primary creates the stream, also while it is outside the placement.
    const bool may_create = get_copy_set(context_.mirror, parent.id())->primary() == context_.config.name &&
                            !is_replaced(parent, stream_id);
    if (!may_create && !is_assigned(parent, stream_id) && !may_have_data(stream_id)) continue;
    children_[stream_id] = child;
    create_copy(spec, stream_id);
  }
}

void CopyManager::update_copies(bool is_complete) {
  const auto specs = context_.mirror.list_values<pb::GroupSpec>(kGroupPrefix);
  std::map<uint64_t, const pb::GroupSpec*> specs_by_id;
  std::set<uint64_t> outdated_group_ids;
  if (is_complete) key_versions_.clear();
  for (const auto& spec : specs) {
    const uint64_t key_version = compute_key_version(context_.mirror, *spec);
    if (key_versions_[spec->id()] == key_version) continue;
    if (catalogs_.is_outdated(*spec) || !registered_group_ids_.contains(spec->id())) {
      outdated_group_ids.insert(spec->id());
      continue;
    }
    key_versions_[spec->id()] = key_version;
    specs_by_id[spec->id()] = spec.value.get();
    for (const pb::StreamSpec& stream : spec->streams()) {
      create_child_copies(*spec, stream);
      if (deleting_streams_.contains(stream.id()) || (has_assigned_copy_ && copies_.contains(stream.id()))) continue;
      if (const auto copy = copies_.find(stream.id()); copy != copies_.end()) {
        has_assigned_copy_ |= is_assigned(stream, stream.id()) && copy->second->get_stored_progress().history_id() != 0;
        continue;
      }
      if (is_assigned(stream, stream.id()) || may_have_data(stream.id())) create_copy(*spec, stream.id());
    }
  }
  for (const auto& [stream_id, group_id] : group_ids_) {
    const bool is_changed = is_complete || specs_by_id.contains(group_id);
    if (!is_changed && !children_.contains(stream_id)) continue;
    if (const auto copy = copies_.find(stream_id); copy != copies_.end()) copy->second->notify_environment_changed();
    if (is_changed && !outdated_group_ids.contains(group_id)) review_copy(stream_id, group_id, specs_by_id[group_id]);
  }
  has_started_copies_ |= outdated_group_ids.empty();
}

// A directory of an earlier version gets its name only when etcd agrees, so that one start under a wrong name does not
// lock the right one out.
Task<> CopyManager::record_owner() {
  const uint16_t version = context_.runtime.get_cluster_version().get_storage_version();
  if (version == recorded_owner_version_) co_return;
  const Status status =
      co_await run_job(context_.runtime, [&file_system = context_.runtime.get_file_system(), config = context_.config,
                                          version] { return record_directory_owner(file_system, config, version); });
  if (status) recorded_owner_version_ = version;
}

void CopyManager::create_copy(const pb::GroupSpec& spec, StreamId stream_id) {
  group_ids_[stream_id] = spec.id();
  CopyIdentity identity{spec.name(), spec.id(), stream_id};
  if (children_.contains(stream_id)) identity.child = children_.at(stream_id);
  copies_[stream_id] = std::make_unique<StreamCopy>(resources_, identity, get_copy_directory(stream_id));
  if (!identity.child) copies_by_group_[spec.name()].push_back(copies_[stream_id].get());
}

std::vector<StreamCopy*> CopyManager::list_group_copies(const std::string& group) const {
  const auto entry = copies_by_group_.find(group);
  return entry == copies_by_group_.end() ? std::vector<StreamCopy*>() : entry->second;
}

bool CopyManager::is_replaced(const pb::StreamSpec& stream, StreamId stream_id) const {
  if (stream.appliances().empty() || is_assigned(stream, stream_id)) return false;
  const auto copy_set = get_copy_set(context_.mirror, stream_id);
  const auto is_member = [&](const std::string& name) { return contains_name(copy_set->in_sync(), name); };
  return std::ranges::all_of(stream.appliances(), is_member);
}

bool CopyManager::is_image_closed(StreamId stream_id) const {
  const auto child = children_.find(stream_id);
  if (child == children_.end() || is_child_needed(context_.mirror, child->second)) return false;
  // An etcd that is older than the parent's copy proves nothing about its images.
  const auto parent = copies_.find(child->second.parent_id);
  return parent == copies_.end() || parent->second->is_mirror_recent();
}

void CopyManager::review_copy(StreamId stream_id, uint64_t group_id, const pb::GroupSpec* spec) {
  if (deleting_streams_.contains(stream_id)) return;
  // A superseded copy is quarantined first.
  if (const auto copy = copies_.find(stream_id);
      spec != nullptr && copy != copies_.end() && copy->second->get_entered_site_epoch() < get_own_first_epoch())
    return;
  if (context_.mirror.get_key_revision(kDeletedGroupPrefix + format_id(group_id)) != 0) {
    tasks_.spawn(delete_copy(stream_id, DeletionProof::kGroupTombstone));
  } else if (spec != nullptr && is_image_closed(stream_id)) {
    tasks_.spawn(delete_copy(stream_id, DeletionProof::kImageClosed));
  } else if (const pb::StreamSpec* stream =
                 spec == nullptr ? nullptr : find_stream(*spec, get_specified_stream_id(stream_id));
             stream == nullptr) {
    // A specification from before the stream's creation lacks it too, but that etcd has no holder of it.
    const bool was_known = copies_.contains(stream_id) ||
                           context_.mirror.get_key_revision(get_holder_key(stream_id, context_.config.name)) != 0;
    if (spec != nullptr && was_known) {
      tasks_.spawn(delete_copy(stream_id, DeletionProof::kStreamRemoved));
    } else if (unknown_stream_ids_.insert(stream_id).second) {
      context_.events.record_event("", "copies_unknown",
                                   fmt::format("etcd does not know the copy in {}; it stays on the disk, and is used "
                                               "again if the etcd that knows it returns",
                                               get_copy_directory(stream_id)));
    }
  } else if (copies_.contains(stream_id) && is_replaced(*stream, stream_id)) {
    tasks_.spawn(delete_if_confirmed(stream_id));
  }
}

Task<> CopyManager::delete_if_confirmed(StreamId stream_id) {
  deleting_streams_.insert(stream_id);
  pb::ConfirmReplacement request;
  request.set_stream_id(stream_id);
  *request.mutable_progress() = copies_.at(stream_id)->get_stored_progress();
  const std::string spec_key = kGroupPrefix + copies_.at(stream_id)->get_identity().group;
  const bool is_confirmed =
      (co_await context_.router.get_primary_route(stream_id).call(request, kCopyCallTimeout)).has_value();
  const auto spec = context_.mirror.get_value<pb::GroupSpec>(spec_key);
  const pb::StreamSpec* stream = find_stream(*spec, get_specified_stream_id(stream_id));
  if (is_confirmed && stream != nullptr && is_replaced(*stream, stream_id))
    co_return co_await delete_copy(stream_id, DeletionProof::kReplacementConfirmed);
  co_await sleep_for(context_.runtime, kCopyManagerRetryDelay);
  deleting_streams_.erase(stream_id);
}

Task<> CopyManager::delete_copy(StreamId stream_id, DeletionProof proof) {
  TIDEMARK_PROBE("copy_deleted");
  deleting_streams_.insert(stream_id);
  if (const auto entry = copies_.extract(stream_id)) {
    const std::string& group = entry.mapped()->get_identity().group;
    std::erase(copies_by_group_[group], entry.mapped().get());
    if (copies_by_group_[group].empty()) copies_by_group_.erase(group);
    std::ignore = co_await entry.mapped()->erase();
  }
  // This repeats a failed erase, and covers a copy that was not running.
  const uint64_t first_view = proof == DeletionProof::kGroupTombstone ? 0 : get_view_base(get_own_first_epoch());
  const Status status = co_await run_job(
      context_.runtime, [&file_system = context_.runtime.get_file_system(), directory = get_copy_directory(stream_id),
                         first_view, suffix = generate_abandoned_suffix(context_.runtime),
                         marker_path = get_commit_marker_path(context_.config, stream_id)] {
        // The runtime directory may be unusable, and a leftover commit marker is harmless.
        std::ignore = file_system.remove_path(marker_path);
        return remove_or_quarantine_copy(file_system, directory, first_view, suffix);
      });
  if (status) {
    constexpr std::array kProofNames{"group_tombstone", "stream_removed", "replacement_confirmed", "image_closed"};
    spdlog::info("copy_deleted stream={} proof={}", format_id(stream_id), kProofNames.at(std::to_underlying(proof)));
    // After a failure, the key makes the next update repeat this. The keys of a removed stream are swept.
    if (proof == DeletionProof::kReplacementConfirmed) {
      std::ignore =
          co_await context_.mirror.commit({.writes = {make_delete(get_holder_key(stream_id, context_.config.name))}});
    }
    group_ids_.erase(stream_id);
    children_.erase(stream_id);
  } else {
    spdlog::warn("copy_deletion_failed stream={} error={}", format_id(stream_id), status.error().message);
    co_await sleep_for(context_.runtime, kCopyManagerRetryDelay);
  }
  deleting_streams_.erase(stream_id);
}

Task<ReplyResult<pb::GetStoredGroup>> CopyManager::describe_stored_group(uint64_t group_id) {
  if (!lock_file_) co_return make_error(ErrorCode::kUnavailable, "path={} is not open", copies_directory_);
  std::map<StreamId, std::string> directories;
  for (const auto& [stream_id, copy_group_id] : group_ids_) {
    if (copy_group_id == group_id) directories[stream_id] = get_copy_directory(stream_id);
  }
  const auto read_copies = [&file_system = context_.runtime.get_file_system(), directories] {
    return read_stored_copies(file_system, directories);
  };
  CO_ASSIGN_OR_RETURN(pb::GetStoredGroup::Reply reply, co_await run_job(context_.runtime, read_copies));
  CO_ASSIGN_OR_RETURN(std::optional<pb::StoredCatalog> stored, co_await catalogs_.read_catalog(group_id));
  if (stored) *reply.mutable_stored() = std::move(*stored);
  for (const auto& [stream_id, directory] : directories) {
    if (const Result<StreamCopy*> copy = find_copy(stream_id); copy && (*copy)->has_source_continued())
      reply.add_continued_stream_ids(stream_id);
  }
  co_return reply;
}

uint64_t CopyManager::measure_test_image_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [stream_id, copy] : copies_) total_bytes += copy->measure_test_image_bytes();
  return total_bytes;
}

void CopyManager::notify_copies() {
  for (const auto& [stream_id, copy] : copies_) copy->notify_environment_changed();
}

Task<> CopyManager::follow_liveness() {
  while (true) {
    co_await context_.membership.get_change_signal().wait();
    notify_copies();
  }
}

}  // namespace tidemark
