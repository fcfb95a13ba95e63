#include "recovery/spec_archive.h"

#include "base/log.h"
#include "control/copy_sets.h"
#include "control/keys.h"
#include "control/spec_query.pb.h"
#include "journal/format.h"
#include "protocol/spec_history.h"

namespace tidemark {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr Duration kMinimumSaveInterval = 20ms;
constexpr Duration kQueryTimeout = 4s;

// Returns the first revision of a group that etcd lacks, into which its coordinator then merges `stored`.
pb::GroupSpec make_initial_spec(const pb::GroupSpec& stored) {
  pb::GroupSpec spec;
  spec.set_name(stored.name());
  spec.set_id(stored.id());
  spec.set_revision(1);
  *spec.mutable_settings() = stored.settings();
  *spec.mutable_streams() = stored.streams();
  for (pb::StreamSpec& stream : *spec.mutable_streams()) stream.set_is_recovered(true);
  return spec;
}

// Whether another appliance has a reconciled member of the stream's in-sync set.
Task<bool> is_stream_running(ApplianceContext& context, StreamId stream_id) {
  const auto copy_set = get_copy_set(context.mirror, stream_id);
  pb::GetCopyProgress request;
  request.set_stream_id(stream_id);
  for (const std::string& member : copy_set->in_sync()) {
    if (member == context.config.name) continue;
    const auto answer =
        co_await context.router.get_appliance_route(Site::kRecovery, member).call(request, kQueryTimeout);
    if (answer && answer->is_reconciled()) co_return true;
  }
  co_return false;
}

// Whether other appliances have run the stream without this one since etcd had `revision`.
bool has_stream_run_since(const ApplianceContext& context, StreamId stream_id, int64_t revision) {
  return context.mirror.get_key_revision(kCheckpointPrefix + format_id(stream_id)) > revision &&
         !contains_name(get_copy_set(context.mirror, stream_id)->in_sync(), context.config.name);
}

}  // namespace

SpecArchive::SpecArchive(ApplianceContext& context, EtcdGuard& etcd_guard, AbandonCopies abandon_copies)
    : context_(context),
      etcd_guard_(etcd_guard),
      abandon_copies_(std::move(abandon_copies)),
      path_(context.config.data_directory + kSpecArchiveName) {}

Task<> SpecArchive::start() {
  const Result<pb::ArchivedSpecs> stored = co_await run_job(
      context_.runtime,
      [&file_system = context_.runtime.get_file_system(), path = path_]() -> Result<pb::ArchivedSpecs> {
        pb::ArchivedSpecs archive;
        RETURN_IF_ERROR(journal::read_metadata_file(file_system, path, archive));
        return archive;
      });
  if (stored) {
    for (const pb::GroupSpec& spec : stored->specs()) {
      specs_.emplace(spec.id(), spec);
      latest_group_ids_[spec.name()] = spec.id();
    }
  }
  tasks_.spawn(run());
}

bool SpecArchive::is_outdated(const pb::GroupSpec& spec) const {
  const auto stored = specs_.find(spec.id());
  return stored != specs_.end() && !includes_version(spec, get_spec_version(stored->second));
}

bool SpecArchive::is_replaced(const pb::GroupSpec& stored) const {
  const auto latest = latest_group_ids_.find(stored.name());
  return latest != latest_group_ids_.end() && latest->second != stored.id() && specs_.contains(latest->second);
}

void SpecArchive::update_specs() {
  for (const auto& spec : context_.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    const uint64_t previous_id = std::exchange(latest_group_ids_[spec->name()], spec->id());
    has_unsaved_specs_ |= previous_id != 0 && previous_id != spec->id();
    if (is_outdated(*spec) || specs_[spec->id()].revision() == spec->revision()) continue;
    specs_[spec->id()] = *spec;
    has_unsaved_specs_ = true;
  }
  const auto is_deleted = [&](const auto& entry) {
    return context_.mirror.get_key_revision(kDeletedGroupPrefix + format_id(entry.first)) != 0;
  };
  has_unsaved_specs_ |= std::erase_if(specs_, is_deleted) != 0;
}

Task<> SpecArchive::save_specs() {
  pb::ArchivedSpecs archive;
  // Of the groups with one name, the file has the latest one last.
  for (const bool adds_replaced : {true, false}) {
    for (const auto& [group_id, spec] : specs_) {
      if (is_replaced(spec) == adds_replaced) *archive.add_specs() = spec;
    }
  }
  const Status saved = co_await run_job(context_.runtime, [&file_system = context_.runtime.get_file_system(),
                                                           path = path_, archive = std::move(archive)] {
    return journal::write_metadata_file(file_system, path, archive);
  });
  has_unsaved_specs_ = !saved;
  co_await sleep_for(context_.runtime, kMinimumSaveInterval);
}

Transaction SpecArchive::build_offer(const pb::GroupSpec& stored) const {
  const auto spec = context_.mirror.get_value<pb::GroupSpec>(kGroupPrefix + stored.name());
  const std::string key = kLostSpecPrefix + format_id(stored.id());
  Transaction offer{{spec.get_condition(), {key, 0}}};
  if (context_.mirror.get_key_revision(key) != 0) return offer;
  // No other site has the volumes of a failed-over group. It returns only to an etcd that the operator has accepted,
  // because the one that has the group could not be used again afterwards.
  const bool restores_group = !spec.exists() && stored.serving_site() != pb::SERVING_SITE_SOURCE &&
                              !etcd_guard_.may_have_record(stored.id()) && !is_replaced(stored);
  if (restores_group) {
    offer.conditions.push_back({kDeletedGroupPrefix + format_id(stored.id()), 0});
    offer.writes.push_back(make_put(spec.key, make_initial_spec(stored)));
  }
  if (restores_group || (spec->id() == stored.id() && is_outdated(*spec)))
    offer.writes.push_back(make_put(key, stored));
  return offer;
}

// A copy that has acted on `stored` does not run before the merge. So streams that run lack what was written under it,
// and a merge would only apply old commands to a group that has continued.
Task<Result<bool>> SpecArchive::is_abandoned(pb::GroupSpec stored) {
  const auto spec = context_.mirror.get_value<pb::GroupSpec>(kGroupPrefix + stored.name());
  if (spec->id() != stored.id()) co_return false;
  // A failover that the backup has interrupted has served nothing, and `stored` may have its result.
  if (spec->serving_site() == pb::SERVING_SITE_NONE &&
      spec->history().generation_revision() <= find_common_revision(*spec, stored))
    co_return false;
  const bool follows_restore = !includes_version(stored, get_spec_version(*spec));
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (follows_restore && has_stream_run_since(context_, stream.id(), spec.revision)) continue;
    if (!co_await is_stream_running(context_, stream.id())) co_return false;
  }
  // The source site may be lost. The coordinator merges its changes when it returns.
  if (spec->serving_site() != pb::SERVING_SITE_SOURCE) co_return true;
  pb::GetGroupSpec request;
  request.set_group(stored.name());
  RpcCaller& route = context_.router.get_coordinator_route(Site::kSource, stored.name());
  CO_ASSIGN_OR_RETURN(const auto source, co_await route.call(request, kQueryTimeout));
  if (source.spec().id() != stored.id()) co_return false;
  if (!includes_version(*spec, get_spec_version(source.spec())))
    co_return make_error(ErrorCode::kUnavailable, "etcd lacks spec_revision={} of the source site",
                         source.spec().revision());
  if (context_.mirror.get_key_revision(spec.key) != spec.revision)
    co_return make_error(ErrorCode::kConflict, "key={} has changed", spec.key);
  co_return true;
}

Task<> SpecArchive::offer_or_abandon(pb::GroupSpec stored) {
  Result<bool> abandons = co_await is_abandoned(stored);
  if (abandons.value_or(false)) abandons = co_await abandon_copies_(stored);
  if (!abandons) {
    spdlog::warn("lost_specification_undecided group={} error={:?}", stored.name(), abandons.error().message);
  } else if (*abandons) {
    specs_.erase(stored.id());
  } else if (Transaction offer = build_offer(stored); !offer.writes.empty()) {
    if (co_await context_.mirror.commit(std::move(offer)))
      spdlog::warn("lost_specification_offered group={} revision={}", stored.name(), stored.revision());
  }
  offering_group_ids_.erase(stored.id());
}

Task<> SpecArchive::run() {
  ControlMirror& mirror = context_.mirror;
  while (!mirror.is_loaded()) co_await mirror.get_change_signal().wait();
  while (true) {
    const auto spec_version = mirror.get_prefix_version(kGroupPrefix);
    update_specs();
    if (has_unsaved_specs_ && co_await etcd_guard_.wait_for_first_save()) co_await save_specs();
    for (const auto& [group_id, stored] : specs_) {
      if (!build_offer(stored).writes.empty() && offering_group_ids_.insert(group_id).second)
        tasks_.spawn(offer_or_abandon(stored));
    }
    co_await wait_until(context_.runtime, mirror.get_change_signal(), kRetryInterval,
                        [&] { return mirror.get_prefix_version(kGroupPrefix) != spec_version; });
  }
}

}  // namespace tidemark
