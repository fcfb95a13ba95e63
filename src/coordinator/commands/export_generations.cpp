#include "coordinator/commands/export_generations.h"

#include <algorithm>

#include "control/copy_restarts.h"
#include "coordinator/commands/exports.h"
#include "protocol/export_generation.h"

namespace tidemark::coordinator {

void carry_over_export_generations(pb::GroupSpec& spec) {
  for (pb::StreamSpec& stream : *spec.mutable_streams())
    stream.set_export_generation(get_export_generation(spec, stream));
}

void end_replaced_exports(GroupContext& group, GroupDraft& draft, const pb::Cut& cut,
                          const std::vector<StreamId>& stream_ids) {
  for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream.id());
    const Gsn lost_gsn = from_proto(get_adoption(*draft.retention, stream.id()).highest_lost_gsn());
    // The record that began the served generation counts as a write.
    const bool is_kept = std::ranges::count(stream_ids, stream.id()) > 0 && summary != nullptr &&
                         get_stream_gsn(cut, stream.id()) >= from_proto(summary->last_write().gsn()) &&
                         get_generation(lost_gsn.term) < draft.state->served_generation();
    if (!is_kept) stream.clear_export_generation();
  }
}

void assign_export_generations(Runtime& runtime, pb::GroupSpec& spec) {
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    if (stream.export_generation() == 0) stream.set_export_generation(runtime.generate_random() | 1);
  }
}

bool may_lose_served_writes(const GroupContext& group, const std::string& appliance) {
  const auto spec = group.store.get_spec();
  if (spec->serving_site() == pb::SERVING_SITE_SOURCE) return false;
  return std::ranges::any_of(list_served_streams(*spec), [&](StreamId stream_id) {
    const auto copy_set = group.store.get_copy_set(stream_id);
    const auto has_current_copy = [&](const std::string& name) {
      const CopyReport* copy = group.copies.find_copy(stream_id, name);
      return copy != nullptr && group.appliance.membership.is_alive(name) && (name != appliance || copy->is_in_sync());
    };
    const bool is_awaited = std::ranges::count(copy_set->in_sync(), appliance) > 0 ||
                            std::ranges::count(find_stream(*spec, stream_id)->appliances(), appliance) > 0;
    return is_awaited && std::ranges::none_of(copy_set->in_sync(), has_current_copy);
  });
}

}  // namespace tidemark::coordinator
