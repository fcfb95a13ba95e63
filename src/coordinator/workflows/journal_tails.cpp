#include "coordinator/workflows/journal_tails.h"

#include <algorithm>

#include "control/image_record.h"
#include "coordinator/commands/images.h"
#include "coordinator/workflows/recovery_copy.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

// Trimming keeps this image readable: it never passes highest_gsn, and it pins a consistent_gsn inside a resync.
Gsn get_tail_gsn(const pb::StreamSummary& summary, Gsn last_gsn) {
  return std::min({get_read_gsn(summary, get_consistent_gsn(summary)), from_proto(summary.highest_gsn()), last_gsn});
}

// Returns an upper bound of the GSNs of the writes that were acknowledged after their commit.
Gsn get_last_acknowledged_gsn(const pb::StreamSummary& summary) {
  const Gsn last_write = from_proto(summary.last_write().gsn());
  const bool is_from_recovery_site = last_write > from_proto(summary.state_write_gsn());
  if (is_from_recovery_site) return last_write;
  if (summary.sync_sessions().empty()) return {};
  return std::min(last_write, from_proto(summary.sync_sessions().rbegin()->end()));
}

bool is_tail_held(const GroupStore& store, StreamId stream_id, Gsn first_gsn, Gsn last_gsn) {
  return std::ranges::any_of(store.list_images(), [&](const Versioned<pb::ImageRecord>& image) {
    const Gsn gsn = get_image_gsn(*image, stream_id);
    return !image->salvage().cause().empty() && !image->is_revoked() &&
           std::ranges::count(image->stream_ids(), stream_id) > 0 && first_gsn <= gsn && gsn <= last_gsn;
  });
}

bool has_unheld_tail(JournaledGroup& group, StreamId stream_id, Gsn kept_gsn, const TailHold& hold) {
  const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
  if (summary == nullptr) return false;
  // After a write of a later generation, the summary no longer shows who acknowledged the earlier ones.
  const Gsn last_write = from_proto(summary->last_write().gsn());
  const bool counts_every_write = hold.includes_asynchronous_writes || last_write > hold.last_gsn;
  const Gsn tail_gsn = get_tail_gsn(*summary, hold.last_gsn);
  Gsn required_gsn = counts_every_write ? last_write : get_last_acknowledged_gsn(*summary);
  if (hold.offered_gsns.contains(stream_id))
    required_gsn = std::max(required_gsn, std::min(last_write, hold.offered_gsns.at(stream_id)));
  required_gsn = std::min(required_gsn, tail_gsn);
  return required_gsn > kept_gsn && !is_tail_held(group.store, stream_id, required_gsn, tail_gsn);
}

}  // namespace

std::optional<std::string> hold_journal_tails(JournaledGroup& group, GroupDraft& draft, const TailHold& hold) {
  const auto needs_image = [&](const auto& entry) { return has_unheld_tail(group, entry.first, entry.second, hold); };
  if (std::ranges::none_of(hold.kept_gsns, needs_image)) return std::nullopt;
  pb::ImageRecord image;
  Pin pin = make_pin({}, {});  // Its point is zero, so it pins nothing of the other streams.
  Point newest;
  for (const StreamId stream_id : hold.image_stream_ids) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    const Gsn gsn = summary == nullptr ? Gsn() : get_tail_gsn(*summary, hold.last_gsn);
    if (gsn.is_zero() || !is_gsn_readable(*draft.retention, stream_id, gsn)) continue;
    bool has_volume = false;
    for (const pb::VolumeSpec& volume : find_stream(*draft.spec, stream_id)->volumes()) {
      const bool is_partly_restored =
          has_missed_undo(group.copies.get_points(), *draft.state, stream_id, volume.id()) ||
          (std::ranges::count(draft.state->partly_restored_volume_ids(), volume.id()) > 0 &&
           gsn < get_production_end_gsn(*summary));
      if (is_partly_restored) image.add_omitted_volume_ids(volume.id());
      has_volume = has_volume || !is_partly_restored;
    }
    if (!has_volume) continue;
    (*pin.mutable_cut()->mutable_overrides())[stream_id] = to_proto(gsn);
    image.add_stream_ids(stream_id);
    if (gsn > newest.gsn) newest = {gsn, get_highest_point(*summary).time};
  }
  if (image.stream_ids().empty()) return std::nullopt;
  TIDEMARK_PROBE("coordinator_journal_tail_held");
  image.set_id(format_id(group.runtime.generate_random()));
  image.set_group(group.get_name());
  *image.mutable_point() = to_proto(newest);
  *image.mutable_cut() = pin.cut();
  image.mutable_salvage()->set_is_complete(true);
  image.mutable_salvage()->set_cause(hold.cause);
  image.mutable_salvage()->set_creation_time_us(to_microseconds(group.runtime.get_wall_time()));
  put_image(draft, image, std::move(pin));
  return image.id();
}

}  // namespace tidemark::coordinator
