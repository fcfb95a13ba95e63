#include "source/restart_witness.h"

#include "base/log.h"
#include "journal/frames/format.h"
#include "protocol/group_spec.h"
#include "source/ordering_repair.h"
#include "source/source_keys.h"

namespace tidemark {
namespace {

constexpr Duration kRetryInterval = 1s;

Versioned<pb::AttachmentRecord> get_attachment(const ControlMirror& mirror, const pb::GroupSpec& spec,
                                               const std::string& host) {
  return mirror.get_value<pb::AttachmentRecord>(get_attachment_prefix(spec.name()) + host);
}

// Returns whether `stored` has changed.
bool update_counts(const ControlMirror& mirror, pb::RestartCounts& stored) {
  auto& groups = *stored.mutable_groups();
  bool has_changed = false;
  for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    for (const std::string& host : list_active_hosts(*spec)) {
      const auto attachment = get_attachment(mirror, *spec, host);
      uint64_t& count = (*groups[spec->id()].mutable_counts())[host];
      // The next detachment of an attached host is valid, whatever etcd has lost.
      const bool is_attached = attachment.exists() && !attachment->is_detached();
      const uint64_t next_count =
          is_attached ? attachment->restart_count() : std::max(count, attachment->restart_count());
      has_changed |= std::exchange(count, next_count) != next_count;
    }
  }
  for (const auto& tombstone : mirror.list_values<pb::GroupSpec>(kDeletedGroupPrefix))
    has_changed |= groups.erase(tombstone->id()) != 0;
  return has_changed;
}

// Returns false if a repair has failed.
Task<bool> repair_lost_restarts(ControlMirror& mirror, const pb::RestartCounts& stored) {
  bool is_complete = true;
  for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    const auto record = mirror.get_value<pb::OrderingRecord>(kOrderingPrefix + spec->name());
    if (!record.exists() || !stored.groups().contains(spec->id())) continue;
    const auto has_outdated_detachment = [&](const auto& entry) {
      const auto attachment = get_attachment(mirror, *spec, entry.first);
      return is_detachment_valid(*attachment, *record) && attachment->restart_count() < entry.second;
    };
    const auto& counts = stored.groups().at(spec->id()).counts();
    if (std::ranges::none_of(counts, has_outdated_detachment)) continue;
    pb::OrderingRecord ordering = *record;
    revoke_detachments(ordering);
    Transaction repair{{spec.get_condition(), record.get_condition()}, {make_put(record.key, ordering)}};
    const Status status = co_await mirror.commit(std::move(repair));
    if (status) spdlog::warn("lost_host_restart_repaired group={}", spec->name());
    is_complete &= status.has_value();
  }
  co_return is_complete;
}

}  // namespace

Task<> witness_host_restarts(ApplianceContext& context) {
  ControlMirror& mirror = context.mirror;
  FileSystem& file_system = context.runtime.get_file_system();
  const std::string path = context.config.data_directory + "/restart-counts";
  pb::RestartCounts stored = co_await run_job(context.runtime, [&file_system, path] {
    pb::RestartCounts counts;
    return journal::read_metadata_file(file_system, path, counts) ? counts : pb::RestartCounts();
  });
  std::array<ControlMirror::PrefixVersion, 4> examined_versions;
  for (bool is_dirty = false;;) {
    const auto version = mirror.get_prefix_version(kOrderingPrefix);
    const std::array versions{version, mirror.get_prefix_version(kAttachmentPrefix),
                              mirror.get_prefix_version(kGroupPrefix), mirror.get_prefix_version(kDeletedGroupPrefix)};
    if (versions != examined_versions) {
      if (co_await repair_lost_restarts(mirror, stored)) examined_versions = versions;
      is_dirty |= update_counts(mirror, stored);
    }
    if (is_dirty) {
      auto save = [&file_system, path, stored] { return journal::write_metadata_file(file_system, path, stored); };
      is_dirty = !co_await run_job(context.runtime, std::move(save));
    }
    co_await wait_until(context.runtime, mirror.get_change_signal(), kRetryInterval,
                        [&] { return mirror.get_prefix_version(kOrderingPrefix) != version; });
  }
}

}  // namespace tidemark
