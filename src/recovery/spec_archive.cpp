#include "recovery/spec_archive.h"

#include "base/log.h"
#include "control/keys.h"
#include "journal/format.h"
#include "protocol/spec_history.h"

namespace tidemark {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr Duration kMinimumSaveInterval = 20ms;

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

}  // namespace

SpecArchive::SpecArchive(ApplianceContext& context, const EtcdGuard& etcd_guard)
    : context_(context), etcd_guard_(etcd_guard), path_(context.config.data_directory + kSpecArchiveName) {}

Task<> SpecArchive::start() {
  const Result<pb::ArchivedSpecs> stored = co_await run_job(
      context_.runtime,
      [&file_system = context_.runtime.get_file_system(), path = path_]() -> Result<pb::ArchivedSpecs> {
        pb::ArchivedSpecs archive;
        RETURN_IF_ERROR(journal::read_metadata_file(file_system, path, archive));
        return archive;
      });
  if (stored) {
    for (const pb::GroupSpec& spec : stored->specs()) specs_.emplace(spec.id(), spec);
  }
  tasks_.spawn(run());
}

bool SpecArchive::is_outdated(const pb::GroupSpec& spec) const {
  const auto stored = specs_.find(spec.id());
  return stored != specs_.end() && !includes_version(spec, get_spec_version(stored->second));
}

void SpecArchive::update_specs() {
  for (const auto& spec : context_.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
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
  for (const auto& [group_id, spec] : specs_) *archive.add_specs() = spec;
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
  const bool restores_group =
      !spec.exists() && stored.serving_site() != pb::SERVING_SITE_SOURCE && !etcd_guard_.may_have_record(stored.id());
  if (restores_group) {
    offer.conditions.push_back({kDeletedGroupPrefix + format_id(stored.id()), 0});
    offer.writes.push_back(make_put(spec.key, make_initial_spec(stored)));
  }
  if (restores_group || (spec->id() == stored.id() && is_outdated(*spec)))
    offer.writes.push_back(make_put(key, stored));
  return offer;
}

Task<> SpecArchive::run() {
  ControlMirror& mirror = context_.mirror;
  while (!mirror.is_loaded()) co_await mirror.get_change_signal().wait();
  while (true) {
    const auto spec_version = mirror.get_prefix_version(kGroupPrefix);
    update_specs();
    if (has_unsaved_specs_) co_await save_specs();
    for (const auto& [group_id, stored] : specs_) {
      Transaction offer = build_offer(stored);
      if (offer.writes.empty() || !co_await mirror.commit(std::move(offer))) continue;
      spdlog::warn("lost_specification_offered group={} revision={}", stored.name(), stored.revision());
    }
    co_await wait_until(context_.runtime, mirror.get_change_signal(), kRetryInterval,
                        [&] { return mirror.get_prefix_version(kGroupPrefix) != spec_version; });
  }
}

}  // namespace tidemark
