#include "recovery/catalog/catalog_store.h"

#include <set>

#include "base/log.h"
#include "control/catalog/catalog_files.h"
#include "control/catalog/group_catalog.h"
#include "control/catalog/lost_groups.h"
#include "control/catalog/site_epoch.h"
#include "control/store/store_site.h"
#include "control/store/tombstones.h"
#include "io/network/cluster_version.h"
#include "recovery/legacy/conversions.h"
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/directory_owner.h"

namespace tidemark {
namespace {

constexpr Duration kCatalogStoreRetryDelay = 1s;
// These pauses bound the share of the event loop and of the disk while etcd changes continuously.
constexpr Duration kPausePerPass = 20ms;
constexpr Duration kPausePerGroup = 500us;
constexpr Duration kPausePerFile = 5ms;
constexpr int64_t kSavedBytesPerMicrosecond = 8;

struct LoadedCatalogs {
  std::map<uint64_t, pb::StoredCatalog> summaries;
  bool has_legacy_files = false;
};

pb::StoredCatalog summarize_catalog(pb::StoredCatalog& stored) {
  google::protobuf::RepeatedPtrField<pb::BookmarkRecord> bookmarks;
  bookmarks.Swap(stored.mutable_catalog()->mutable_bookmarks());
  pb::StoredCatalog summary = stored;
  bookmarks.Swap(stored.mutable_catalog()->mutable_bookmarks());
  return summary;
}

std::set<StreamId> list_checkpoint_ids(const pb::GroupCatalog& catalog) {
  std::set<StreamId> stream_ids;
  for (const pb::GroupCatalog::Stream& stream : catalog.streams()) {
    if (stream.has_checkpoint()) stream_ids.insert(stream.id());
  }
  return stream_ids;
}

Result<LoadedCatalogs> read_summaries(FileSystem& file_system, const ApplianceConfig& config) {
  LoadedCatalogs loaded;
  ASSIGN_OR_RETURN(loaded.summaries, read_legacy_catalogs(file_system, config.data_directory));
  loaded.has_legacy_files = !loaded.summaries.empty();
  const std::string directory = get_catalog_directory(config);
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  if (has_error_code(names, ErrorCode::kNotFound)) return loaded;
  RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (name.size() != format_id(0).size()) continue;
    pb::StoredCatalog stored;
    ASSIGN_OR_RETURN(const bool is_intact,
                     read_catalog_file(file_system, fmt::format("{}/{}", directory, name), stored));
    if (is_intact) loaded.summaries[stored.catalog().spec().id()] = summarize_catalog(stored);
  }
  return loaded;
}

// Opening an image changes the catalog's revision, but its later changes need not.
bool has_image_change(const RecordReader& records, const pb::GroupCatalog& catalog) {
  const auto has_image_changed = [&](const pb::ImageRecord& image) {
    const auto current = records.read_value<pb::ImageRecord>(kImagePrefix + image.id());
    return current.is_revoked() != image.is_revoked() || current.stream_ids_size() != image.stream_ids_size();
  };
  const auto has_child_changed = [&](const pb::GroupCatalog::Stream& stream) {
    if (stream.child_key().empty()) return false;
    const std::string id = format_id(stream.id());
    // The first checkpoint distinguishes a lost copy from one that was never created.
    return records.get_key_revision(kCopySetPrefix + id) != stream.copy_set_revision() ||
           (!stream.has_checkpoint() && records.get_key_revision(kCheckpointPrefix + id) != 0);
  };
  return std::ranges::any_of(catalog.images(), has_image_changed) ||
         std::ranges::any_of(catalog.streams(), has_child_changed);
}

}  // namespace

CatalogStore::CatalogStore(ApplianceContext& context) : context_(context) {
  context.mirror.set_store_check(std::bind_front(&CatalogStore::check_store, this));
  context.dispatcher.add_handler<pb::GetStoreVerdict>(
      Access::kAppliances, [this](const pb::GetStoreVerdict&, CallContext&) { return get_verdict(); });
}

CatalogStore::~CatalogStore() { context_.mirror.set_store_check(nullptr); }

Task<> CatalogStore::start_saving() {
  std::ignore = co_await load_files();
  tasks_.spawn(site_file_.follow_mirror());
  tasks_.spawn(follow_mirror());
}

std::pair<std::string, uint32_t> CatalogStore::get_store_identity() const {
  return {context_.mirror.get_store_id(), get_site_epoch(context_.mirror)};
}

std::string CatalogStore::get_path(uint64_t group_id) const {
  return fmt::format("{}/{}", get_catalog_directory(context_.config), format_id(group_id));
}

Task<Status> CatalogStore::load_files() {
  if (is_loaded_) co_return Status();
  CO_RETURN_IF_ERROR(co_await site_file_.load_file());
  const auto read_files = [&file_system = context_.runtime.get_file_system(), config = context_.config] {
    return read_summaries(file_system, config);
  };
  CO_ASSIGN_OR_RETURN(LoadedCatalogs loaded, co_await run_job(context_.runtime, read_files));
  if (std::exchange(is_loaded_, true)) co_return Status();
  has_legacy_files_ = loaded.has_legacy_files;
  for (auto& [group_id, summary] : loaded.summaries)
    entries_[group_id] = {.summary = summary, .saved_checkpoint_ids = list_checkpoint_ids(summary.catalog())};
  co_return Status();
}

bool CatalogStore::is_outdated(const pb::GroupSpec& spec) const {
  const auto entry = entries_.find(spec.id());
  if (entry == entries_.end()) return false;
  const pb::GroupCatalog& stored = entry->second.summary.catalog();
  return spec.revision() < stored.spec().revision() && get_site_epoch(context_.mirror) <= stored.site_epoch();
}

bool CatalogStore::has_saved_checkpoint(uint64_t group_id, StreamId stream_id) const {
  const auto entry = entries_.find(group_id);
  return entry != entries_.end() && entry->second.saved_checkpoint_ids.contains(stream_id);
}

std::optional<pb::CatalogLabel> CatalogStore::find_foreign_label(const Entry& entry,
                                                                 const std::string& store_id) const {
  const pb::GroupCatalog& catalog = entry.summary.catalog();
  if (catalog.store_id() == store_id || entry.summary.is_replaced() || entry.summary.is_partial()) return std::nullopt;
  pb::CatalogLabel label;
  label.set_appliance(context_.config.name);
  label.set_group(catalog.spec().name());
  label.set_group_id(catalog.spec().id());
  label.set_store_id(catalog.store_id());
  label.set_site_epoch(catalog.site_epoch());
  for (const pb::ImageRecord& image : catalog.images()) {
    if (!image.is_revoked()) label.add_image_ids(image.id());
  }
  return label;
}

std::vector<pb::CatalogLabel> CatalogStore::list_lost_groups() const {
  const std::string store_id = context_.mirror.get_store_id();
  std::vector<pb::CatalogLabel> labels;
  for (const auto& [group_id, entry] : entries_) {
    std::optional<pb::CatalogLabel> label = find_foreign_label(entry, store_id);
    if (label && tidemark::is_group_lost(context_.mirror, *label)) labels.push_back(std::move(*label));
  }
  return labels;
}

bool CatalogStore::is_group_lost(uint64_t group_id) const {
  const auto entry = entries_.find(group_id);
  if (entry == entries_.end()) return false;
  const std::optional<pb::CatalogLabel> label = find_foreign_label(entry->second, context_.mirror.get_store_id());
  return label && tidemark::is_group_lost(context_.mirror, *label);
}

Task<Status> CatalogStore::check_store(const StoreSnapshot& snapshot) {
  CO_RETURN_IF_ERROR(check_store_site(context_.config, snapshot));
  // An appliance whose disk has failed still coordinates groups and serves exports.
  if (!context_.mirror.is_loaded()) std::ignore = co_await load_files();
  if (RecordReader(snapshot).read_value<pb::SiteRecord>(kSiteRecordKey).import_id() != 0) {
    co_return make_error(ErrorCode::kUnavailable,
                         "an import into the recovery site's etcd has not finished; if it was interrupted, repeat "
                         "`tidemark site recover --site recovery`");
  }
  refresh_entries();
  const std::optional<std::string> change = find_lost_change(snapshot);
  outdated_group_ = change ? find_outdated_group(snapshot) : "";
  ++check_count_;
  store_checked_.notify_all();
  if (!change && context_.mirror.is_loaded()) co_return Status();
  if (!change) {
    if (snapshot.revision == refused_revision_) co_return peer_status_;
    const Status status = co_await check_store_with_peers(context_, RecordReader(snapshot), site_file_.refresh_site());
    if (status) co_return status;
    refused_revision_ = snapshot.revision;
    peer_status_ = status;
    co_return status;
  }
  TIDEMARK_PROBE("copy_old_etcd_refused");
  has_refused_store_ |= first_store_.has_value();
  co_return make_error(ErrorCode::kUnavailable,
                       "the recovery site's etcd lacks {}, which appliance={} has stored; start etcd on its current "
                       "data, or run `tidemark site recover --site recovery`",
                       *change, context_.config.name);
}

std::optional<std::string> CatalogStore::find_lost_change(const StoreSnapshot& snapshot) {
  const RecordReader records(snapshot);
  const std::string store_id = records.find_entry(kStoreIdKey).value_or(StoreEntry()).value;
  const uint32_t site_epoch = records.read_value<pb::SiteRecord>(kSiteRecordKey).epoch();
  const pb::StoredSite& site = site_file_.refresh_site();
  if (site.store_id() == store_id && site_epoch < site.record().epoch())
    return fmt::format("site_epoch={}", site.record().epoch());
  for (const pb::GroupSpec& tombstone : site.tombstones()) {
    if (site_epoch <= site.record().epoch() &&
        records.read_value<pb::GroupSpec>(kGroupPrefix + tombstone.name()).id() == tombstone.id()) {
      return fmt::format("the deletion of group={}", tombstone.name());
    }
  }
  const bool has_every_tombstone = records.list_keys(kDeletedGroupPrefix).size() < kMaximumTombstoneCount;
  for (const auto& [group_id, entry] : entries_) {
    const pb::GroupCatalog& stored = entry.summary.catalog();
    const auto spec = records.read_value<pb::GroupSpec>(kGroupPrefix + stored.spec().name());
    if (spec.id() == group_id) {
      const pb::GroupCatalog catalog = export_group_catalog(records, spec, CatalogScope::kWithoutBookmarks);
      if (const auto change = find_missing_change(catalog, stored))
        return fmt::format("{} of group={}", *change, spec.name());
    } else if (stored.store_id() == store_id && stored.site_epoch() >= site_epoch && has_every_tombstone &&
               records.get_key_revision(kDeletedGroupPrefix + format_id(group_id)) == 0) {
      return fmt::format("group={}", stored.spec().name());
    }
  }
  return std::nullopt;
}

std::string CatalogStore::find_outdated_group(const StoreSnapshot& snapshot) const {
  const RecordReader records(snapshot);
  for (const auto& [group_id, entry] : entries_) {
    const pb::GroupCatalog& stored = entry.summary.catalog();
    const auto spec = records.read_value<pb::GroupSpec>(kGroupPrefix + stored.spec().name());
    if (spec.id() != group_id) continue;
    const pb::GroupCatalog catalog = export_group_catalog(records, spec, CatalogScope::kWithoutBookmarks);
    if (find_missing_change(catalog, stored) && !find_missing_change(stored, catalog)) return spec.name();
  }
  return "";
}

Task<ReplyResult<pb::GetStoreVerdict>> CatalogStore::get_verdict() {
  pb::GetStoreVerdict::Reply reply;
  ControlMirror& mirror = context_.mirror;
  // An earlier check may have been of another etcd. A mirror that refuses etcd, or is not loaded, repeats it.
  const uint64_t initial_count = check_count_;
  // It has found nothing, and is asking its own peers.
  if (!mirror.is_loaded() && initial_count != 0 && outdated_group_.empty()) co_return reply;
  if (mirror.is_loaded() && mirror.get_store_status() && co_await mirror.synchronize()) co_return reply;
  if (!co_await wait_until(context_.runtime, store_checked_, kCatalogStoreRetryDelay,
                           [&] { return check_count_ > initial_count; }))
    co_return make_error(ErrorCode::kUnavailable, "appliance={} has not checked etcd", context_.config.name);
  reply.set_outdated_group(outdated_group_);
  co_return reply;
}

void CatalogStore::refresh_entry(const pb::GroupSpec& spec) {
  const RecordReader records(context_.mirror);
  const auto site_record = context_.mirror.get_value<pb::SiteRecord>(kSiteRecordKey);
  Entry& entry = entries_[spec.id()];
  const pb::GroupCatalog& previous = entry.summary.catalog();
  if (get_catalog_version(previous) == std::pair(site_record->epoch(), compute_catalog_revision(records, spec)) &&
      !has_image_change(records, previous) && !entry.summary.is_replaced()) {
    return;
  }
  const auto stored = std::make_shared<pb::StoredCatalog>();
  *stored->mutable_catalog() = export_group_catalog(records, spec);
  if (find_missing_change(stored->catalog(), previous)) return;
  if (previous.has_spec() && previous.site_epoch() < get_first_valid_epoch(*site_record, context_.config.name)) {
    entry.quarantine_suffix = generate_abandoned_suffix(context_.runtime);
    context_.events.record_event(
        spec.name(), "specification_abandoned",
        fmt::format("`site recover` has continued without this appliance, so no change that only it has is applied; "
                    "its catalog with spec_revision={} stays in {}{}, which you may delete",
                    previous.spec().revision(), get_path(spec.id()), entry.quarantine_suffix));
  }
  entry.summary = summarize_catalog(*stored);
  entry.unsaved = stored;
}

void CatalogStore::refresh_entries() {
  for (const auto& spec : context_.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) refresh_entry(*spec);
}

Task<ReplyResult<pb::GetStoredSite>> CatalogStore::describe_site(pb::GetStoredSite request) {
  CO_RETURN_IF_ERROR(co_await load_files());
  pb::GetStoredSite::Reply reply;
  if (!request.current_store_id().empty()) {
    for (const auto& [group_id, entry] : entries_) {
      if (auto label = find_foreign_label(entry, request.current_store_id()))
        *reply.add_foreign_catalogs() = std::move(*label);
    }
    co_return reply;
  }
  refresh_entries();
  *reply.mutable_site() = site_file_.refresh_site();
  for (const auto& [group_id, entry] : entries_) reply.add_group_ids(group_id);
  reply.set_has_outlived_store(has_refused_store_ || (first_store_ && first_store_ != get_store_identity()));
  reply.set_has_started_with_groups(has_first_store_groups_);
  co_return reply;
}

Task<Result<std::optional<pb::StoredCatalog>>> CatalogStore::read_catalog(uint64_t group_id) {
  const auto entry = entries_.find(group_id);
  if (entry == entries_.end()) co_return std::nullopt;
  if (entry->second.unsaved) co_return *entry->second.unsaved;
  if (entry->second.summary.is_partial()) co_return entry->second.summary;
  // The mirror has later checkpoints than the file, and cannot be corrupt.
  const auto spec =
      context_.mirror.get_value<pb::GroupSpec>(kGroupPrefix + entry->second.summary.catalog().spec().name());
  if (spec->id() == group_id) {
    pb::StoredCatalog current;
    *current.mutable_catalog() = export_group_catalog(RecordReader(context_.mirror), *spec);
    if (!find_missing_change(current.catalog(), entry->second.summary.catalog())) co_return current;
  }
  const auto read_file = [&file_system = context_.runtime.get_file_system(),
                          path = get_path(group_id)]() -> Result<std::optional<pb::StoredCatalog>> {
    pb::StoredCatalog stored;
    ASSIGN_OR_RETURN(const bool is_intact, read_catalog_file(file_system, path, stored));
    return is_intact ? std::optional(std::move(stored)) : std::nullopt;
  };
  co_return co_await run_job(context_.runtime, read_file);
}

Task<> CatalogStore::follow_mirror() {
  ControlMirror& mirror = context_.mirror;
  const auto get_versions = [&] {
    return std::array{mirror.get_prefix_version(kGroupPrefix),     mirror.get_prefix_version(kCommandPrefix),
                      mirror.get_prefix_version(kRetentionPrefix), mirror.get_prefix_version(kCopySetPrefix),
                      mirror.get_prefix_version(kImagePrefix),     mirror.get_prefix_version(kCheckpointPrefix)};
  };
  for (bool has_failed = false;;) {
    const auto versions = get_versions();
    if (!first_store_ && mirror.is_loaded()) {
      first_store_ = get_store_identity();
      has_first_store_groups_ = !mirror.list_keys(kGroupPrefix).empty();
    }
    const Status status = co_await save_changes();
    if (!std::exchange(has_failed, !status) && has_failed)
      spdlog::warn("catalog_save_failed error={:?}", status.error().message);
    co_await sleep_for(context_.runtime,
                       status ? kPausePerPass + kPausePerGroup * std::ssize(entries_) : kCatalogStoreRetryDelay);
    while (status && get_versions() == versions) co_await mirror.get_change_signal().wait();
  }
}

Task<Status> CatalogStore::save_changes() {
  CO_RETURN_IF_ERROR(co_await load_files());
  std::set<uint64_t> absent_group_ids;
  for (const auto& [group_id, entry] : entries_) absent_group_ids.insert(group_id);
  Status status;
  for (const std::string& key : context_.mirror.list_keys(kGroupPrefix)) {
    const auto spec = context_.mirror.get_value<pb::GroupSpec>(key);
    if (!spec.exists()) continue;
    absent_group_ids.erase(spec->id());
    refresh_entry(*spec);
    if (!entries_.at(spec->id()).unsaved) continue;
    // The first write to an image of a later group waits for that group's file.
    if (const Status saved = co_await save_entry(spec->id()); !saved) status = saved;
  }
  CO_RETURN_IF_ERROR(status);
  for (const uint64_t group_id : absent_group_ids) CO_RETURN_IF_ERROR(co_await retire_entry(group_id));
  co_return co_await update_legacy_files();
}

// Release 0.5.0 must not run on this data. From kVersionedOwnerClusterVersion on, the file `owner` prevents that.
Task<Status> CatalogStore::update_legacy_files() {
  const bool needs_barrier =
      context_.runtime.get_cluster_version().get_storage_version() < kVersionedOwnerClusterVersion;
  std::map<uint64_t, std::string> group_names;
  for (const auto& [group_id, entry] : entries_) {
    if (entry.summary.is_partial()) co_return Status();
    if (needs_barrier) group_names[group_id] = entry.summary.catalog().spec().name();
  }
  if (!has_legacy_files_ && group_names == barrier_group_names_) co_return Status();
  const auto replace_files = [&file_system = context_.runtime.get_file_system(),
                              directory = context_.config.data_directory,
                              group_names] { return replace_legacy_catalogs(file_system, directory, group_names); };
  CO_RETURN_IF_ERROR(co_await run_job(context_.runtime, replace_files));
  has_legacy_files_ = false;
  barrier_group_names_ = std::move(group_names);
  co_return Status();
}

Task<Status> CatalogStore::save_entry(uint64_t group_id) {
  Entry& entry = entries_.at(group_id);
  const std::shared_ptr<const pb::StoredCatalog> stored = entry.unsaved;
  const std::string suffix = entry.quarantine_suffix;
  const auto write_file = [&file_system = context_.runtime.get_file_system(), path = get_path(group_id), stored,
                           suffix]() -> Status {
    if (!suffix.empty()) {
      const Status linked = file_system.link_file(path, path + suffix);
      if (!has_error_code(linked, ErrorCode::kNotFound) && !has_error_code(linked, ErrorCode::kAlreadyExists))
        RETURN_IF_ERROR(linked);
    }
    return write_catalog_file(file_system, path, *stored);
  };
  CO_RETURN_IF_ERROR(co_await run_job(context_.runtime, write_file));
  if (entry.quarantine_suffix == suffix) entry.quarantine_suffix.clear();
  if (entry.unsaved == stored) entry.unsaved.reset();
  entry.saved_checkpoint_ids = list_checkpoint_ids(stored->catalog());
  co_await sleep_for(context_.runtime, kPausePerFile + Duration(stored->GetCachedSize() / kSavedBytesPerMicrosecond));
  co_return Status();
}

Task<Status> CatalogStore::retire_entry(uint64_t group_id) {
  const ControlMirror& mirror = context_.mirror;
  if (mirror.get_key_revision(kDeletedGroupPrefix + format_id(group_id)) != 0) {
    const auto remove_file = [&file_system = context_.runtime.get_file_system(), path = get_path(group_id),
                              directory = get_catalog_directory(context_.config)]() -> Status {
      RETURN_IF_ERROR(file_system.remove_path(path));
      return file_system.sync_directory(directory);
    };
    CO_RETURN_IF_ERROR(co_await run_job(context_.runtime, remove_file));
    entries_.erase(group_id);
    co_return Status();
  }
  Entry& entry = entries_.at(group_id);
  const auto has_successor = [&] {
    const auto spec = mirror.get_value<pb::GroupSpec>(kGroupPrefix + entry.summary.catalog().spec().name());
    return spec.exists() && spec->id() != group_id;
  };
  if (has_successor() && !entry.summary.is_replaced()) {
    CO_ASSIGN_OR_RETURN(std::optional<pb::StoredCatalog> stored, co_await read_catalog(group_id));
    entry.summary.set_is_replaced(has_successor());
    if (stored && has_successor()) {
      stored->set_is_replaced(true);
      entry.unsaved = std::make_shared<const pb::StoredCatalog>(std::move(*stored));
    }
  }
  if (!entry.unsaved) co_return Status();
  co_return co_await save_entry(group_id);
}

}  // namespace tidemark
