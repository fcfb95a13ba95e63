#include "recovery/copy_manager.h"

#include <charconv>

#include "base/log.h"
#include "protocol/group_spec.h"
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/directory_owner.h"

namespace tidemark {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr Duration kMinimumUpdateInterval = 5ms;
// An update wakes every copy, so this bounds its share of the event loop while etcd changes continuously.
constexpr Duration kUpdateIntervalPerCopy = 100us;
constexpr size_t kIdLength = 16;

std::optional<uint64_t> parse_id(std::string_view text) {
  uint64_t id = 0;
  std::from_chars(text.begin(), text.end(), id, 16);
  return format_id(id) == text ? std::optional(id) : std::nullopt;
}

struct DataDirectory {
  std::shared_ptr<File> lock_file;
  std::map<StreamId, uint64_t> group_ids;
};

// A copy's directory is named "GROUP_ID-STREAM_ID".
Result<DataDirectory> lock_and_list_copies(FileSystem& file_system, const ApplianceConfig& config,
                                           const std::string& directory) {
  RETURN_IF_ERROR(check_directory_owner(file_system, config));
  DataDirectory result;
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(result.lock_file, file_system.open_file(directory + "/lock", OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(result.lock_file->lock_exclusively());
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  for (std::string_view name : names) {
    if (name.ends_with(kPreviousCopySuffix)) name.remove_suffix(kPreviousCopySuffix.size());
    if (name.size() != 2 * kIdLength + 1) continue;
    const auto group_id = parse_id(name.substr(0, kIdLength));
    const auto stream_id = parse_id(name.substr(kIdLength + 1));
    if (group_id && stream_id) result.group_ids[*stream_id] = *group_id;
  }
  return result;
}

}  // namespace

CopyManager::CopyManager(ApplianceContext& context)
    : context_(context), copies_directory_(context.config.data_directory + "/copies"), resources_(context) {
  tasks_.spawn(run());
  tasks_.spawn(follow_liveness());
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

Task<Result<Buffer>> CopyManager::access_volume(pb::AccessVolume request, Buffer data) const {
  CO_ASSIGN_OR_RETURN(Primary* const primary, find_primary(request.stream_id()));
  co_return co_await primary->run_request(primary->access_volume(std::move(request), std::move(data)));
}

std::string CopyManager::get_copy_directory(StreamId stream_id) const {
  return fmt::format("{}/{}-{}", copies_directory_, format_id(group_ids_.at(stream_id)), format_id(stream_id));
}

Task<Status> CopyManager::open_data_directory() {
  CO_ASSIGN_OR_RETURN(DataDirectory directory,
                      co_await run_job(context_.runtime, [&file_system = context_.runtime.get_file_system(),
                                                          config = context_.config, path = copies_directory_] {
                        return lock_and_list_copies(file_system, config, path);
                      }));
  lock_file_ = std::move(directory.lock_file);
  group_ids_ = std::move(directory.group_ids);
  co_return Status();
}

Task<> CopyManager::run() {
  for (Status opened; !(opened = co_await open_data_directory());) {
    spdlog::error("data_directory_unusable path={} error={}", copies_directory_, opened.error().message);
    co_await sleep_for(context_.runtime, kRetryDelay);
  }
  resources_.disk_probe.start(copies_directory_);
  co_await spec_archive_.start();
  co_await disk_monitor_.start();
  while (true) {
    const int64_t revision = context_.mirror.get_revision();
    if (context_.mirror.is_loaded()) update_copies();
    if (has_assigned_copy_ && !is_owner_recorded_) co_await record_owner();
    co_await sleep_for(context_.runtime, kMinimumUpdateInterval + kUpdateIntervalPerCopy * std::ssize(copies_));
    if (context_.mirror.get_revision() == revision) {
      co_await wait_for_signal(context_.runtime, context_.mirror.get_change_signal(), kRetryDelay);
    }
  }
}

void CopyManager::update_copies() {
  const std::string& own_name = context_.config.name;
  const auto specs = context_.mirror.list_values<pb::GroupSpec>(kGroupPrefix);
  std::map<uint64_t, const pb::GroupSpec*> specs_by_id;
  std::set<uint64_t> outdated_group_ids;
  for (const auto& spec : specs) {
    if (spec_archive_.is_outdated(*spec)) {
      outdated_group_ids.insert(spec->id());
      continue;
    }
    specs_by_id[spec->id()] = spec.value.get();
    for (const pb::StreamSpec& stream : spec->streams()) {
      if (deleting_streams_.contains(stream.id()) || (has_assigned_copy_ && copies_.contains(stream.id()))) continue;
      const bool is_assigned = contains_name(stream.appliances(), own_name) ||
                               contains_name(get_copy_set(context_.mirror, stream.id())->in_sync(), own_name);
      if (const auto copy = copies_.find(stream.id()); copy != copies_.end()) {
        has_assigned_copy_ |= is_assigned && copy->second->get_stored_progress().history_id() != 0;
        continue;
      }
      // A copy that was reassigned runs until it is deleted, because the others may need its data.
      if (is_assigned || group_ids_.contains(stream.id()) ||
          context_.mirror.get_key_revision(get_holder_key(stream.id(), own_name)) != 0) {
        create_copy(*spec, stream.id());
      }
    }
  }
  for (const auto& [stream_id, group_id] : group_ids_) {
    if (!outdated_group_ids.contains(group_id)) review_copy(stream_id, group_id, specs_by_id[group_id]);
  }
  has_started_copies_ |= outdated_group_ids.empty();
  notify_copies();
}

// A directory of an earlier version gets its name only when etcd agrees, so that one start under a wrong name does not
// lock the right one out.
Task<> CopyManager::record_owner() {
  const Status status =
      co_await run_job(context_.runtime, [&file_system = context_.runtime.get_file_system(), config = context_.config] {
        return record_directory_owner(file_system, config);
      });
  is_owner_recorded_ = status.has_value();
}

void CopyManager::create_copy(const pb::GroupSpec& spec, StreamId stream_id) {
  group_ids_[stream_id] = spec.id();
  copies_[stream_id] = std::make_unique<StreamCopy>(resources_, CopyIdentity{spec.name(), spec.id(), stream_id},
                                                    get_copy_directory(stream_id));
  copies_by_group_[spec.name()].push_back(copies_[stream_id].get());
}

std::vector<StreamCopy*> CopyManager::list_group_copies(const std::string& group) const {
  const auto entry = copies_by_group_.find(group);
  return entry == copies_by_group_.end() ? std::vector<StreamCopy*>() : entry->second;
}

bool CopyManager::is_replaced(const pb::StreamSpec& stream) const {
  if (stream.appliances().empty() || contains_name(stream.appliances(), context_.config.name)) return false;
  const auto copy_set = get_copy_set(context_.mirror, stream.id());
  const auto is_member = [&](const std::string& name) { return contains_name(copy_set->in_sync(), name); };
  return !is_member(context_.config.name) && std::ranges::all_of(stream.appliances(), is_member);
}

void CopyManager::review_copy(StreamId stream_id, uint64_t group_id, const pb::GroupSpec* spec) {
  if (deleting_streams_.contains(stream_id)) return;
  if (context_.mirror.get_key_revision(kDeletedGroupPrefix + format_id(group_id)) != 0) {
    tasks_.spawn(delete_copy(stream_id, DeletionProof::kGroupTombstone));
  } else if (const pb::StreamSpec* stream = spec == nullptr ? nullptr : find_stream(*spec, stream_id);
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
  } else if (copies_.contains(stream_id) && is_replaced(*stream)) {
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
  const pb::StreamSpec* stream = find_stream(*spec, stream_id);
  if (is_confirmed && stream != nullptr && is_replaced(*stream))
    co_return co_await delete_copy(stream_id, DeletionProof::kReplacementConfirmed);
  co_await sleep_for(context_.runtime, kRetryDelay);
  deleting_streams_.erase(stream_id);
}

Task<> CopyManager::delete_copy(StreamId stream_id, DeletionProof proof) {
  TIDEMARK_PROBE("copy_deleted");
  deleting_streams_.insert(stream_id);
  if (const auto entry = copies_.extract(stream_id)) {
    const auto group_copies = copies_by_group_.find(entry.mapped()->get_identity().group);
    std::erase(group_copies->second, entry.mapped().get());
    if (group_copies->second.empty()) copies_by_group_.erase(group_copies);
    std::ignore = co_await entry.mapped()->erase();
  }
  // This repeats a failed erase, and covers a copy that was not running.
  const Status status = co_await run_job(
      context_.runtime, [&file_system = context_.runtime.get_file_system(), directory = get_copy_directory(stream_id),
                         marker_path = get_commit_marker_path(context_.config, stream_id)] {
        // The runtime directory may be unusable, and a leftover commit marker is harmless.
        std::ignore = file_system.remove_path(marker_path);
        return remove_copy(file_system, directory);
      });
  if (status) {
    constexpr std::array kProofNames{"group_tombstone", "stream_removed", "replacement_confirmed"};
    spdlog::info("copy_deleted stream={} proof={}", format_id(stream_id), kProofNames.at(std::to_underlying(proof)));
    // After a failure, the key makes the next update repeat this. The keys of a removed stream are swept.
    if (proof == DeletionProof::kReplacementConfirmed) {
      std::ignore =
          co_await context_.mirror.commit({.writes = {make_delete(get_holder_key(stream_id, context_.config.name))}});
    }
    group_ids_.erase(stream_id);
  } else {
    spdlog::warn("copy_deletion_failed stream={} error={}", format_id(stream_id), status.error().message);
    co_await sleep_for(context_.runtime, kRetryDelay);
  }
  deleting_streams_.erase(stream_id);
}

Task<Result<bool>> CopyManager::abandon_copies(pb::GroupSpec spec) {
  if (copies_by_group_.contains(spec.name())) co_return false;
  const std::string suffix = generate_abandoned_suffix(context_.runtime);
  for (const auto& [stream_id, group_id] : std::map(group_ids_)) {
    if (group_id != spec.id() || !group_ids_.contains(stream_id)) continue;
    const auto rename_copy = [&file_system = context_.runtime.get_file_system(),
                              directory = get_copy_directory(stream_id),
                              marker_path = get_commit_marker_path(context_.config, stream_id), suffix] {
      // It would make the other copies look old. The runtime directory may be unusable.
      std::ignore = file_system.remove_path(marker_path);
      return append_copy_suffix(file_system, directory, suffix);
    };
    CO_RETURN_IF_ERROR(co_await run_job(context_.runtime, rename_copy));
    group_ids_.erase(stream_id);
  }
  context_.events.record_event(
      spec.name(), "specification_abandoned",
      fmt::format("the group has continued without changes up to revision={} that only this appliance has, so they are "
                  "not applied; any copies that it had stay in {}/*{}, which you may delete",
                  spec.revision(), copies_directory_, suffix));
  co_return true;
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
