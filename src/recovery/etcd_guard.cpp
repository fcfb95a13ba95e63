#include "recovery/etcd_guard.h"

#include "base/log.h"
#include "control/copy_sets.h"
#include "control/store_site.h"
#include "journal/format.h"
#include "protocol/group_spec.h"

namespace tidemark {
namespace {

// A change of a specification is saved sooner, because it can begin a generation.
constexpr Duration kSaveInterval = 1s;
constexpr Duration kMinimumSaveInterval = 20ms;

// The entries of a snapshot are in key order.
const StoreEntry* find_entry(const StoreSnapshot& snapshot, const std::string& key) {
  const auto entry = std::ranges::lower_bound(snapshot.entries, key, {}, &StoreEntry::key);
  return entry != snapshot.entries.end() && entry->key == key ? &*entry : nullptr;
}

// Returns a key of `group` that is older in `snapshot`.
std::optional<std::string> find_old_key(const StoreSnapshot& snapshot, const pb::EtcdProgress::Group& group) {
  const StoreEntry* spec_entry = find_entry(snapshot, kGroupPrefix + group.name());
  pb::GroupSpec spec;
  if (spec_entry == nullptr || !spec.ParseFromString(spec_entry->value) || spec.id() != group.id()) return std::nullopt;
  if (spec.revision() < group.spec_revision()) return spec_entry->key;
  std::map<std::string, int64_t> revisions{{kRetentionPrefix + group.name(), group.retention_revision()}};
  for (const auto& [stream_id, revision] : group.copy_set_revisions()) {
    if (find_stream(spec, stream_id) != nullptr) revisions[kCopySetPrefix + format_id(stream_id)] = revision;
  }
  for (const auto& [key, revision] : revisions) {
    const StoreEntry* entry = find_entry(snapshot, key);
    if ((entry == nullptr ? 0 : entry->revision) < revision) return key;
  }
  return std::nullopt;
}

// Returns whether `value` has risen.
template <typename Value>
bool raise_value(Value& value, Value minimum) {
  return std::exchange(value, std::max(value, minimum)) < minimum;
}

}  // namespace

EtcdGuard::EtcdGuard(ApplianceContext& context)
    : context_(context), path_(context.config.data_directory + "/etcd-progress") {
  context.mirror.set_store_check(std::bind_front(&EtcdGuard::check_store, this));
  tasks_.spawn(run());
}

EtcdGuard::~EtcdGuard() { context_.mirror.set_store_check(nullptr); }

Task<Status> EtcdGuard::load_progress() {
  const Result<bool> was_deleted = co_await run_job(
      context_.runtime,
      [&file_system = context_.runtime.get_file_system(), path = path_,
       archive_path = context_.config.data_directory + kSpecArchiveName]() -> Result<bool> {
        return has_error_code(file_system.open_file(path, OpenMode::kExisting), ErrorCode::kNotFound) &&
               !has_error_code(file_system.open_file(archive_path, OpenMode::kExisting), ErrorCode::kNotFound);
      });
  const Result<pb::EtcdProgress> stored =
      co_await run_job(context_.runtime,
                       [&file_system = context_.runtime.get_file_system(), path = path_]() -> Result<pb::EtcdProgress> {
                         pb::EtcdProgress progress;
                         RETURN_IF_ERROR(journal::read_metadata_file(file_system, path, progress));
                         return progress;
                       });
  // A missing or corrupt file records nothing.
  if (!stored && stored.error().code != ErrorCode::kCorruption) co_return std::unexpected(stored.error());
  if (std::exchange(is_loaded_, true)) co_return Status();
  is_accepting_ = was_deleted.value_or(false);
  was_ever_saved_ = is_accepting_ || stored.has_value();
  if (!stored) co_return Status();
  for (const pb::EtcdProgress::Group& group : stored->groups()) groups_.try_emplace(group.id(), group);
  co_return Status();
}

void EtcdGuard::update_progress() {
  const ControlMirror& mirror = context_.mirror;
  for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    pb::EtcdProgress::Group& group = groups_[spec->id()];
    const int64_t retention_revision = mirror.get_key_revision(kRetentionPrefix + spec->name());
    has_unsaved_progress_ |=
        spec->revision() > group.spec_revision() || retention_revision > group.retention_revision();
    if (is_accepting_) group.set_acceptance_revision(mirror.get_revision());
    group.set_name(spec->name());
    group.set_id(spec->id());
    group.set_spec_revision(std::max<uint64_t>(group.spec_revision(), spec->revision()));
    group.set_retention_revision(std::max(group.retention_revision(), retention_revision));
    google::protobuf::Map<uint64_t, int64_t> revisions;
    for (const pb::StreamSpec& stream : spec->streams()) {
      revisions[stream.id()] = (*group.mutable_copy_set_revisions())[stream.id()];
      has_unsaved_progress_ |= raise_value(revisions[stream.id()], get_copy_set(mirror, stream.id()).revision);
    }
    group.mutable_copy_set_revisions()->swap(revisions);
  }
  if (mirror.is_loaded()) is_accepting_ = false;
  std::erase_if(groups_, [&](const auto& entry) {
    return mirror.get_key_revision(kDeletedGroupPrefix + format_id(entry.first)) != 0;
  });
}

bool EtcdGuard::precedes_acceptance(uint64_t group_id, int64_t revision) const {
  const auto group = groups_.find(group_id);
  return is_accepting_ || (group != groups_.end() && revision <= group->second.acceptance_revision());
}

Task<bool> EtcdGuard::wait_for_first_save() {
  co_return co_await wait_until(context_.runtime, save_attempted_, kSaveInterval, [this] { return was_ever_saved_; });
}

Task<> EtcdGuard::run() {
  ControlMirror& mirror = context_.mirror;
  while (true) {
    const auto spec_version = mirror.get_prefix_version(kGroupPrefix);
    if (mirror.is_loaded() && (is_loaded_ || co_await load_progress())) update_progress();
    if (is_loaded_ && std::exchange(has_unsaved_progress_, false)) {
      pb::EtcdProgress progress;
      for (const auto& [group_id, group] : groups_) *progress.add_groups() = group;
      const Status saved = co_await run_job(
          context_.runtime, [&file_system = context_.runtime.get_file_system(), path = path_, progress] {
            return journal::write_metadata_file(file_system, path, progress);
          });
      has_unsaved_progress_ |= !saved;
      was_ever_saved_ |= saved.has_value();
      save_attempted_.notify_all();
      co_await sleep_for(context_.runtime, kMinimumSaveInterval);
    }
    co_await wait_until(context_.runtime, mirror.get_change_signal(), kSaveInterval,
                        [&] { return mirror.get_prefix_version(kGroupPrefix) != spec_version; });
  }
}

Task<Status> EtcdGuard::check_store(const StoreSnapshot& snapshot) {
  CO_RETURN_IF_ERROR(check_store_site(context_.config, snapshot));
  // An appliance whose disk has failed still coordinates groups and serves exports.
  if (!is_loaded_ && !context_.mirror.is_loaded()) std::ignore = co_await load_progress();
  if (is_loaded_) update_progress();
  for (const auto& [group_id, group] : groups_) {
    const std::optional<std::string> key = find_old_key(snapshot, group);
    if (!key) continue;
    TIDEMARK_PROBE("copy_old_etcd_refused");
    co_return make_error(ErrorCode::kUnavailable,
                         "the recovery site's etcd has an older key={} than appliance={} has used, as after a restore "
                         "from a snapshot; start etcd on its current data, or see \"An old recovery etcd\" in "
                         "docs/faults.md",
                         *key, context_.config.name);
  }
  co_return Status();
}

}  // namespace tidemark
