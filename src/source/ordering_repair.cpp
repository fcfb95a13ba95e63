#include "source/ordering_repair.h"

#include "source/write_stop.h"

namespace tidemark {
namespace {

// A repair uses the next revision, which the lost etcd may have given to another mode.
bool is_mode_outdated(const pb::OrderingRecord& ordering, const pb::KnownOrdering& known) {
  return known.mode_revision() > ordering.mode_revision() ||
         (known.mode_revision() == ordering.mode_revision() && known.mode() != ordering.mode());
}

// MODE_ASYNC was committed only after every host had left its session. An unfinished change to it is cancelled.
void repair_mode(pb::OrderingRecord& ordering, const pb::KnownOrdering& known) {
  const bool is_asynchronous =
      known.mode() == pb::MODE_ASYNC && (ordering.mode() == pb::MODE_ASYNC || !known.was_detached());
  ordering.set_mode_revision(known.mode_revision());
  restart_mode(ordering, is_asynchronous ? pb::MODE_ASYNC : pb::MODE_SYNC, /*awaits_sessions=*/true);
}

}  // namespace

void restart_mode(pb::OrderingRecord& ordering, pb::Mode mode, bool awaits_sessions) {
  ordering.set_mode(mode);
  ordering.set_mode_revision(ordering.mode_revision() + 1);
  ordering.clear_session_revision();
  ordering.clear_stopped_hosts();
  ordering.set_awaits_sessions(awaits_sessions && mode == pb::MODE_SYNC);
}

bool repair_ordering(pb::OrderingRecord& ordering, const pb::GroupSpec& spec, const pb::KnownOrdering& known) {
  const bool has_lost_mode = is_mode_outdated(ordering, known);
  if (has_lost_mode) repair_mode(ordering, known);
  const bool has_lost_restart = known.restart_count() > ordering.restart_count();
  if (has_lost_restart) {
    ordering.set_restart_count(known.restart_count());
    revoke_detachments(ordering);
  }
  const bool has_lost_abort = restore_lost_abort(ordering, spec, known);
  return has_lost_mode || has_lost_restart || has_lost_abort;
}

pb::KnownOrdering get_known_ordering(const pb::GroupSpec& spec, const pb::RecoveryReport& report) {
  pb::KnownOrdering known;
  known.set_mode(report.has_unrecorded_session() ? pb::MODE_SYNC : spec.settings().initial_mode());
  known.set_mode_revision(report.highest_mode_revision());
  return known;
}

void revoke_detachments(pb::OrderingRecord& ordering) {
  TIDEMARK_PROBE("detachments_revoked");
  ordering.set_detachment_generation(ordering.detachment_generation() + 1);
}

}  // namespace tidemark
