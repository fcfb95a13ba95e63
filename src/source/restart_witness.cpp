#include "source/restart_witness.h"

#include "base/log.h"
#include "journal/format.h"
#include "source/ordering_repair.h"
#include "source/source_keys.h"

namespace tidemark {
namespace {

constexpr Duration kRetryInterval = 1s;

// Returns whether `stored` has changed.
bool update_counts(const ControlMirror& mirror, pb::RestartCounts& stored) {
  auto& counts = *stored.mutable_counts();
  bool has_changed = false;
  for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    const uint64_t count = mirror.get_value<pb::OrderingRecord>(kOrderingPrefix + spec->name())->restart_count();
    if (count <= counts[spec->id()]) continue;
    counts[spec->id()] = count;
    has_changed = true;
  }
  for (const auto& tombstone : mirror.list_values<pb::GroupSpec>(kDeletedGroupPrefix))
    has_changed |= counts.erase(tombstone->id()) != 0;
  return has_changed;
}

Task<> repair_lost_restarts(ControlMirror& mirror, const pb::RestartCounts& stored) {
  for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    const auto record = mirror.get_value<pb::OrderingRecord>(kOrderingPrefix + spec->name());
    if (!record.exists() || !stored.counts().contains(spec->id())) continue;
    pb::OrderingRecord ordering = *record;
    if (!repair_restart_count(ordering, stored.counts().at(spec->id()))) continue;
    Transaction repair{{spec.get_condition(), record.get_condition()}, {make_put(record.key, ordering)}};
    if (co_await mirror.commit(std::move(repair)))
      spdlog::warn("lost_host_restart_repaired group={} restart_count={}", spec->name(), ordering.restart_count());
  }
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
  for (bool is_dirty = false;;) {
    const auto version = mirror.get_prefix_version(kOrderingPrefix);
    co_await repair_lost_restarts(mirror, stored);
    is_dirty |= update_counts(mirror, stored);
    if (is_dirty) {
      auto save = [&file_system, path, stored] { return journal::write_metadata_file(file_system, path, stored); };
      is_dirty = !co_await run_job(context.runtime, std::move(save));
    }
    co_await wait_until(context.runtime, mirror.get_change_signal(), kRetryInterval,
                        [&] { return mirror.get_prefix_version(kOrderingPrefix) != version; });
  }
}

}  // namespace tidemark
