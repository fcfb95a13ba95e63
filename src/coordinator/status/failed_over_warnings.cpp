#include "coordinator/status/failed_over_warnings.h"

#include "coordinator/workflows/host_progress.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// Only a failback changes it, so repeated failovers share their confirmations.
uint32_t get_last_failback_generation(const pb::GroupSpec& spec) {
  uint32_t generation = 0;
  for (const pb::StreamSpec& stream : spec.streams()) generation = std::max(generation, stream.restore_generation());
  return generation;
}

HostSet list_unfenced_hosts(const SourceObservation& source, const pb::GroupSpec& spec,
                            const pb::CoordinatorState& state) {
  HostSet hosts = list_active_hosts(spec);
  if (state.fence_confirmations().restore_generation() == get_last_failback_generation(spec)) {
    for (const std::string& host : state.fence_confirmations().hosts()) hosts.erase(host);
  }
  const uint64_t revision = spec.history().generation_revision();
  return list_hosts_without_spec(source, std::move(hosts), revision != 0 ? revision : spec.revision());
}

}  // namespace

void record_fence_confirmations(const SourceObservation& source, GroupDraft& draft) {
  if (draft.spec->serving_site() == pb::SERVING_SITE_SOURCE) {
    if (draft.state->has_fence_confirmations()) draft.state.edit_value().clear_fence_confirmations();
    return;
  }
  const HostSet unfenced_hosts = list_unfenced_hosts(source, *draft.spec, *draft.state);
  pb::CoordinatorState::FenceConfirmations confirmations;
  confirmations.set_restore_generation(get_last_failback_generation(*draft.spec));
  for (const std::string& host : list_active_hosts(*draft.spec)) {
    if (!unfenced_hosts.contains(host)) confirmations.add_hosts(host);
  }
  if (confirmations.SerializeAsString() != draft.state->fence_confirmations().SerializeAsString())
    *draft.state.edit_value().mutable_fence_confirmations() = std::move(confirmations);
}

void add_failed_over_warnings(const ReplicatedGroup& group, Json& details) {
  const auto spec = group.store.get_spec();
  if (spec->serving_site() == pb::SERVING_SITE_SOURCE || spec->pairing().is_standby()) return;
  const HostSet unfenced_hosts = list_unfenced_hosts(group.source, *spec, *group.store.get_state());
  details["unfenced_hosts"] = unfenced_hosts;
  if (!unfenced_hosts.empty()) {
    details["warnings"].push_back(fmt::format(
        "hosts={} have not confirmed the failover, so both sites may be accepting writes; stop their applications. A "
        "failback moves what they write to a salvage image",
        format_names(unfenced_hosts)));
  }
  details["warnings"].push_back(
      spec->has_restore()
          ? "no second site has the data: the failback overwrites the production volumes, which are unusable until its "
            "cutover"
          : fmt::format("no second site has the writes since the failover; `tidemark {}` protects them again",
                        spec->has_pairing() ? "switchover" : "failback"));
}

}  // namespace tidemark::coordinator
