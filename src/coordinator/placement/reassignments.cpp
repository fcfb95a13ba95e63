#include "coordinator/placement/reassignments.h"

#include <algorithm>

#include "control/copy_sets.h"
#include "coordinator/placement/copy_space.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

using Reassignment = pb::CoordinatorState::Reassignment;

uint64_t get_appended_bytes_total(CopyMonitor& copies, StreamId stream_id) {
  const pb::StreamSummary* summary = copies.get_points().find_summary(stream_id);
  return summary == nullptr ? 0 : summary->written_bytes_total() + summary->resync_bytes_total();
}

uint64_t estimate_written_bytes(const StoredGroup& group, StreamId stream_id, Duration duration) {
  const auto load = group.appliance.mirror.get_value<pb::GroupLoad>(get_load_key(group.store.get_group_id()));
  const auto stream = std::ranges::find(load->streams(), stream_id, &pb::GroupLoad::Stream::id);
  return stream == load->streams().end() ? 0 : stream->bytes_per_second() * (duration / 1s);
}

bool is_in_progress(const GroupStore& store, const pb::GroupSpec& spec, const Reassignment& reassignment) {
  const pb::StreamSpec* stream = find_stream(spec, reassignment.stream_id());
  return stream != nullptr && contains_name(stream->appliances(), reassignment.replacement()) &&
         !contains_name(stream->appliances(), reassignment.original()) &&
         !contains_name(store.get_copy_set(stream->id())->in_sync(), reassignment.replacement());
}

// Returns nullopt unless the original may hold copies, and both it and the primary have reported.
std::optional<ReassignmentCosts> estimate_costs(JournaledGroup& group, const Reassignment& reassignment) {
  const StreamId stream_id = reassignment.stream_id();
  const auto record = group.appliance.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + reassignment.original());
  if (!record.exists() || record->is_draining() || !group.appliance.membership.is_fit(reassignment.original()) ||
      group.copies.find_report(reassignment.original()) == nullptr || !group.copies.is_served(stream_id)) {
    return std::nullopt;
  }
  const CopyReport& primary = *group.copies.find_copy(stream_id, group.store.get_copy_set(stream_id)->primary());
  const uint64_t copy_bytes = get_stored_bytes(primary);
  ReassignmentCosts costs{.original_bytes = copy_bytes, .replacement_bytes = copy_bytes};
  if (const CopyReport* replacement = group.copies.find_copy(stream_id, reassignment.replacement())) {
    costs.replacement_bytes -= std::min(copy_bytes, get_stored_bytes(*replacement));
  }
  const CopyReport* original = group.copies.find_copy(stream_id, reassignment.original());
  if (original != nullptr && original->history_id() == primary.history_id()) {
    const uint64_t appended_bytes = get_appended_bytes_total(group.copies, stream_id);
    const uint64_t missed_bytes = appended_bytes - std::min(appended_bytes, reassignment.appended_bytes_total());
    costs.original_bytes = std::min(copy_bytes, missed_bytes);
  }
  return costs;
}

// Takes what the original lacks from its entry of `capacities`, or returns false if that does not fit.
bool reserve_original_space(const JournaledGroup& group, const Reassignment& reassignment,
                            std::map<std::string, pb::DiskCapacity>& capacities) {
  const CopySize size = compute_missing_size(group, reassignment.stream_id(), reassignment.original());
  pb::DiskCapacity& capacity = capacities[reassignment.original()];
  if (!size.can_fit(capacity.maximum_bytes())) return false;
  reserve_bytes(capacity, size.unpinned_bytes);
  return true;
}

void undo_reassignment(pb::GroupSpec& spec, const Reassignment& reassignment) {
  auto& appliances =
      *std::ranges::find(*spec.mutable_streams(), reassignment.stream_id(), &pb::StreamSpec::id)->mutable_appliances();
  const auto entry = std::ranges::find(appliances, reassignment.replacement());
  *entry = reassignment.original();
  if (reassignment.was_preferred_primary()) std::rotate(appliances.begin(), entry, entry + 1);
}

}  // namespace

void record_reassignments(JournaledGroup& group, GroupDraft& draft, const pb::StreamSpec& stream,
                          const pb::StreamSpec& repaired) {
  const auto is_new = [&](const std::string& name) { return !contains_name(stream.appliances(), name); };
  auto replacement = std::ranges::find_if(repaired.appliances(), is_new);
  for (const std::string& original : stream.appliances()) {
    if (replacement == repaired.appliances().end()) return;
    if (contains_name(repaired.appliances(), original) || group.appliance.membership.is_fit(original)) continue;
    const uint64_t appended_bytes = get_appended_bytes_total(group.copies, stream.id());
    const uint64_t missed_bytes =
        estimate_written_bytes(group, stream.id(), group.appliance.membership.get_downtime(original));
    Reassignment& reassignment = *draft.state.edit_value().add_reassignments();
    reassignment.set_stream_id(stream.id());
    reassignment.set_original(original);
    reassignment.set_replacement(*replacement++);
    reassignment.set_was_preferred_primary(original == stream.appliances(0));
    reassignment.set_appended_bytes_total(appended_bytes - std::min(appended_bytes, missed_bytes));
  }
}

Task<Status> review_reassignments(JournaledGroup& group) {
  if (group.store.get_state()->reassignments().empty()) co_return Status{};
  std::vector<Reassignment> undone;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    undone.clear();
    std::map<std::string, pb::DiskCapacity> capacities = list_unreserved_capacities(group);
    const auto has_ended = [&](const Reassignment& entry) { return !is_in_progress(group.store, *draft.spec, entry); };
    for (const Reassignment& reassignment : draft.state->reassignments()) {
      const auto costs = has_ended(reassignment) ? std::nullopt : estimate_costs(group, reassignment);
      if (!costs || !costs->should_undo() || !reserve_original_space(group, reassignment, capacities)) continue;
      undo_reassignment(draft.spec.edit_value(), reassignment);
      undone.push_back(reassignment);
    }
    if (std::ranges::any_of(draft.state->reassignments(), has_ended)) {
      erase_elements(*draft.state.edit_value().mutable_reassignments(), has_ended);
    }
    return {};
  }));
  for (const Reassignment& reassignment : undone) {
    TIDEMARK_PROBE("coordinator_reassignment_undone");
    group.record_event("placement_changed",
                       fmt::format("the copy of stream={:x} returns to appliance={}, which ends its rebuild on "
                                   "appliance={}",
                                   reassignment.stream_id(), reassignment.original(), reassignment.replacement()));
  }
  co_return Status{};
}

}  // namespace tidemark::coordinator
