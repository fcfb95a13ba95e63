#include "coordinator/commands/export_generations.h"

#include <algorithm>

#include "control/copy_restarts.h"
#include "control/copy_sets.h"
#include "coordinator/commands/exports.h"
#include "protocol/export_generation.h"

namespace tidemark::coordinator {

void carry_over_export_generations(pb::GroupSpec& spec) {
  for (pb::StreamSpec& stream : *spec.mutable_streams())
    stream.set_export_generation(get_export_generation(spec, stream));
}

void end_all_exports(pb::GroupSpec& spec) {
  for (pb::StreamSpec& stream : *spec.mutable_streams()) stream.clear_export_generation();
}

void end_replaced_exports(CopyMonitor& copies, GroupDraft& draft, const pb::Cut& cut,
                          const std::vector<StreamId>& stream_ids) {
  bool has_lost_write = false;
  for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) {
    const pb::StreamSummary* summary = copies.get_points().find_summary(stream.id());
    if (std::ranges::count(stream_ids, stream.id()) == 0 || summary == nullptr) stream.clear_export_generation();
    if (stream.export_generation() == 0) continue;
    const Gsn lost_gsn = from_proto(get_adoption(*draft.retention, stream.id()).highest_lost_gsn());
    has_lost_write |= get_generation(lost_gsn.term) >= draft.state->served_generation();
    // The record that began a generation counts as a write, in the generation's base term.
    const Gsn last_write = from_proto(summary->last_write().gsn());
    if (get_stream_gsn(cut, stream.id()) >= last_write) continue;
    stream.clear_export_generation();
    has_lost_write |= last_write.term != get_generation_base(get_generation(last_write.term));
  }
  if (has_lost_write) end_all_exports(draft.spec.edit_value());
}

void assign_export_generations(Runtime& runtime, pb::GroupSpec& spec) {
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    if (stream.export_generation() == 0) stream.set_export_generation(runtime.generate_random() | 1);
  }
}

ServedLoss find_served_loss(const JournaledGroup& group, const std::string& appliance) {
  const auto spec = group.store.get_spec();
  if (spec->serving_site() == pb::SERVING_SITE_SOURCE || spec->pairing().is_standby()) return {};
  ServedLoss loss;
  for (const StreamId stream_id : list_served_streams(*spec)) {
    const ControlMirror& mirror = group.appliance.mirror;
    const auto is_lost = [&](const std::string& name) {
      return name == appliance || is_declared_lost(mirror, stream_id, name);
    };
    const auto is_current = [&](const std::string& name) {
      const CopyReport* copy = group.copies.find_copy(stream_id, name);
      return !is_lost(name) || (copy != nullptr && copy->is_in_sync());
    };
    const auto may_have_data = [&](const std::string& name) {
      const CopyReport* copy = group.copies.find_copy(stream_id, name);
      return !is_lost(name) || (copy != nullptr && (copy->replica_bytes() > 0 || copy->history_id() != 0));
    };
    const auto copy_set = group.store.get_copy_set(stream_id);
    const std::vector<std::string> holders = list_holders(mirror, stream_id);
    if (!contains_name(holders, appliance) || std::ranges::any_of(copy_set->in_sync(), is_current)) continue;
    loss.stream_ids.push_back(stream_id);
    loss.has_older_copy |= std::ranges::any_of(holders, may_have_data);
  }
  return loss;
}

}  // namespace tidemark::coordinator
