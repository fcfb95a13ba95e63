#include "coordinator/workflows/possible_restore.h"

#include "control/catalog/site_epoch.h"
#include "control/copy_restarts.h"
#include "coordinator/points/final_cut.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

// Returns an upper bound of the stream's highest GSN at `site recover`. A primary of release 0.6.0 records only the
// restart that begins its view.
Gsn get_maximum_recovered_gsn(const pb::CopySet& copy_set, uint64_t imported_view) {
  if (copy_set.has_recovered_gsn()) return from_proto(copy_set.recovered_gsn());
  const pb::CopySet::Restart& restart = get_newest_restart(copy_set);
  return restart.view() > imported_view ? from_proto(restart.highest_gsn()) : kMaximumGsn;
}

}  // namespace

void update_possible_restore(JournaledGroup& group, GroupDraft& draft) {
  if (!draft.retention->has_possible_restore()) return;
  const OfferedPoints& points = group.copies.get_points();
  const pb::Retention::PossibleRestore restore = draft.retention->possible_restore();
  const uint64_t imported_view = get_view_base(get_site_epoch(group.appliance.mirror));
  const auto edit_restore = [&] { return draft.retention.edit_value().mutable_possible_restore(); };
  bool has_unconfirmed_stream = false;
  for (const pb::StreamSpec& stream : draft.spec->streams()) {
    bool is_unconfirmed = is_active(stream) && std::ranges::count(restore.unconfirmed_stream_ids(), stream.id()) != 0;
    const pb::StreamSummary* summary = points.find_summary(stream.id());
    const auto copy_set = group.store.get_copy_set(stream.id());
    if (summary != nullptr && copy_set->view() > imported_view) {
      const Gsn recovered_gsn = from_proto(copy_set->recovered_gsn());  // Zero is a safe lower bound.
      const Gsn highest_gsn = from_proto(summary->highest_gsn());
      if (!restore.may_have_later_writes() && from_proto(summary->last_write().gsn()) > recovered_gsn)
        edit_restore()->set_may_have_later_writes(true);
      // A failover begins a later generation without the host.
      if (is_unconfirmed && highest_gsn > get_maximum_recovered_gsn(*copy_set, imported_view) &&
          get_generation(highest_gsn.term) <= restore.generation()) {
        erase_elements(*edit_restore()->mutable_unconfirmed_stream_ids(),
                       [&](StreamId stream_id) { return stream_id == stream.id(); });
        is_unconfirmed = false;
      }
    }
    has_unconfirmed_stream |= is_unconfirmed;
  }
  const Gsn latest_gsn = points.find_latest_point().value_or(Point{}).gsn;
  if (!has_unconfirmed_stream ||
      (!draft.state->has_failover() && get_generation(latest_gsn.term) > restore.generation()))
    draft.retention.edit_value().clear_possible_restore();
}

Status check_final_cut_is_certain(const GroupSnapshot& group, const HostSet& excluded_hosts) {
  const std::optional<Point> latest = group.points.find_latest_point(excluded_hosts);
  if (!group.retention.has_possible_restore() || !latest) return {};
  const std::vector<StreamId> stream_ids =
      list_final_streams(group.points, group.state, group.retention, latest->gsn, excluded_hosts);
  const std::vector<StreamId> unconfirmed_ids =
      list_unconfirmed_dependencies(group.points, group.state, group.retention, latest->gsn, stream_ids);
  if (unconfirmed_ids.empty() ||
      !list_truncated_streams(group.points, group.retention, latest->gsn, stream_ids).empty())
    return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "hosts={} of group={} have not reconnected since `site recover`, and the other hosts' writes after "
                    "point={} may depend on theirs; start them, or fail over with --disks-not-restored if no recovery "
                    "appliance's disk was restored from a backup, and otherwise with --at {}",
                    format_names(list_stream_hosts(group.spec, unconfirmed_ids)), group.spec.name(), latest->gsn,
                    latest->gsn);
}

Status check_current_final_cut_is_certain(JournaledGroup& group, const HostSet& excluded_hosts) {
  if (!group.store.get_retention()->has_possible_restore()) return {};
  GroupDraft draft = group.store.create_draft();
  update_possible_restore(group, draft);
  return check_final_cut_is_certain(group.get_snapshot(draft), excluded_hosts);
}

std::optional<std::string> describe_possible_restore(const GroupSnapshot& group, std::vector<StreamId> stream_ids) {
  std::erase_if(stream_ids, [&](StreamId stream_id) {
    const pb::StreamSummary* summary = group.points.find_summary(stream_id);
    return summary == nullptr || summary->sync_sessions().empty() ||
           std::ranges::count(group.retention.possible_restore().unconfirmed_stream_ids(), stream_id) == 0;
  });
  if (stream_ids.empty()) return std::nullopt;
  return fmt::format(
      "hosts={} have not reconnected since `site recover`; if the recovery disks were restored, their acknowledged "
      "writes after the backup are missing",
      format_names(list_stream_hosts(group.spec, stream_ids)));
}

}  // namespace tidemark::coordinator
