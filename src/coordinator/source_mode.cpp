#include "coordinator/source_mode.h"

namespace tidemark::coordinator {
namespace {

// An unfinished change to MODE_ASYNC counts as MODE_SYNC.
pb::Mode get_reported_mode(const pb::SourceReport& report) {
  return report.mode() == pb::MODE_ASYNC ? pb::MODE_ASYNC : pb::MODE_SYNC;
}

bool is_mode_inherited(const SourceObservation& source, const pb::PairState& pair) {
  if (!pair.has_last_standby_spec_revision()) return false;
  return !source.report ||
         (!source.report->has_activation() && source.spec_revision <= pair.last_standby_spec_revision());
}

void update_initial_mode(GroupDraft& draft, pb::Mode mode) {
  if (mode != draft.spec->settings().initial_mode()) draft.spec.edit_value().mutable_settings()->set_initial_mode(mode);
}

}  // namespace

void begin_mode_inheritance(GroupDraft& draft) {
  draft.state.edit_value().mutable_pair()->set_last_standby_spec_revision(draft.spec->revision());
}

void record_source_mode(const ReplicatedGroup& group, const PairedDirection& paired, GroupDraft& draft) {
  if (is_mode_inherited(group.source, draft.state->pair())) {
    if (paired.state) update_initial_mode(draft, get_reported_mode(paired.state->report()));
    return;
  }
  if (draft.state->pair().has_last_standby_spec_revision())
    draft.state.edit_value().mutable_pair()->clear_last_standby_spec_revision();
  const std::optional<pb::SourceReport>& report = group.source.report;
  if (!report || report->mode_revision() <= draft.state->highest_mode_revision()) return;
  draft.state.edit_value().set_highest_mode_revision(report->mode_revision());
  update_initial_mode(draft, get_reported_mode(*report));
}

pb::Mode get_source_mode(const ReplicatedGroup& group, const PairedDirection& paired) {
  if (is_mode_inherited(group.source, group.store.get_state()->pair())) {
    if (paired.state) return get_reported_mode(paired.state->report());
  } else if (group.source.report) {
    return get_reported_mode(*group.source.report);
  }
  return group.store.get_spec()->settings().initial_mode();
}

}  // namespace tidemark::coordinator
