#include "coordinator/pairing/unsaved_content.h"

#include "coordinator/commands/exports.h"
#include "coordinator/pairing/follow_targets.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/workflows/newer_points.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {

bool has_failed_over_writes(const GroupSnapshot& group) {
  // A failback under release 0.6.0 leaves the flag set.
  const uint32_t generation = group.state.failed_over_write_generation();
  const bool has_failed_back = generation != 0 && std::ranges::any_of(group.spec.streams(), [&](const auto& stream) {
                                 return stream.restore_generation() > generation;
                               });
  return (group.state.has_failed_over_writes() && !has_failed_back) || has_writes_since_failover(group);
}

void record_failed_over_writes(const GroupSnapshot& group, GroupDraft& draft) {
  if (group.state.tail_rule() != pb::CoordinatorState::TAIL_RULE_HEADS) return;
  const auto is_unknown = [&](StreamId stream_id) { return group.points.find_summary(stream_id) == nullptr; };
  if (!has_writes_since_failover(group) && std::ranges::none_of(list_served_streams(group.spec), is_unknown)) return;
  draft.state.edit_value().set_has_failed_over_writes(true);
  draft.state.edit_value().set_failed_over_write_generation(group.spec.generation());
}

bool precedes_failover(const pb::GroupSpec& spec, const pb::CoordinatorState& state) {
  if (spec.serving_site() != pb::SERVING_SITE_NONE) return spec.serving_site() == pb::SERVING_SITE_SOURCE;
  return !spec.pairing().is_standby() && !spec.has_restore() && !state.has_failover();
}

bool may_standby_disks_be_newer(const GroupSnapshot& group) {
  // A follow target is a point of this pair epoch, which includes what the standby hosts handed over.
  if (!group.spec.has_pairing() || get_pair_epoch(group.spec) == 0 || !precedes_failover(group.spec, group.state) ||
      !get_follow_targets(group.retention).overrides().empty())
    return false;
  return !group.points.find_latest_point() || !check_journal_is_current(group, {});
}

void record_newer_standby_hosts(const GroupSnapshot& group, GroupDraft& draft) {
  if (!may_standby_disks_be_newer(group)) return;
  std::set<std::string> hosts;
  for (const pb::StreamSpec* stream : list_followed_streams(group.spec)) {
    if (!stream->paired_host().empty()) hosts.insert(stream->paired_host());
  }
  for (const std::string& host : hosts)
    add_unique_element(*draft.state.edit_value().mutable_newer_standby_hosts(), host);
}

bool has_newer_standby_host(const pb::CoordinatorState& state, const pb::StreamSpec& stream) {
  return std::ranges::count(state.newer_standby_hosts(), stream.paired_host()) > 0;
}

}  // namespace tidemark::coordinator
