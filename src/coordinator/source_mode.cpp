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

// Returns the report that has the group's mode, or nullptr if initial_mode applies.
const pb::SourceReport* select_mode_report(const SourceObservation& source, const PairedDirection& paired,
                                           const pb::PairState& pair) {
  if (is_mode_inherited(source, pair)) return paired.state ? &paired.state->report() : nullptr;
  return source.report ? &*source.report : nullptr;
}

// During a link cut, one site can accept a pause while the other accepts MODE_SYNC. The hosts then ignore the pause.
void update_initial_mode(GroupDraft& draft, pb::Mode mode) {
  if (mode != draft.spec->settings().initial_mode()) draft.spec.edit_value().mutable_settings()->set_initial_mode(mode);
  if (mode == pb::MODE_SYNC && draft.spec->settings().is_paused())
    draft.spec.edit_value().mutable_settings()->clear_is_paused();
}

}  // namespace

void begin_mode_inheritance(GroupDraft& draft) {
  draft.state.edit_value().mutable_pair()->set_last_standby_spec_revision(draft.spec->revision());
}

void record_source_mode(const ReplicatedGroup& group, const PairedDirection& paired, GroupDraft& draft) {
  const pb::SourceReport* report = select_mode_report(group.source, paired, draft.state->pair());
  // Each direction has its own mode revisions.
  if (!is_mode_inherited(group.source, draft.state->pair())) {
    if (draft.state->pair().has_last_standby_spec_revision())
      draft.state.edit_value().mutable_pair()->clear_last_standby_spec_revision();
    if (report == nullptr || report->mode_revision() <= draft.state->highest_mode_revision()) return;
    draft.state.edit_value().set_highest_mode_revision(report->mode_revision());
  }
  if (report != nullptr) update_initial_mode(draft, get_reported_mode(*report));
}

pb::Mode get_source_mode(const ReplicatedGroup& group, const PairedDirection& paired) {
  const pb::SourceReport* report = select_mode_report(group.source, paired, group.store.get_state()->pair());
  return report != nullptr ? get_reported_mode(*report) : group.store.get_spec()->settings().initial_mode();
}

}  // namespace tidemark::coordinator
