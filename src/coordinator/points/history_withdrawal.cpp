#include "coordinator/points/history_withdrawal.h"

#include <algorithm>

#include "control/copy_restarts.h"
#include "control/image_record.h"
#include "coordinator/commands/images.h"
#include "coordinator/points/image_cut.h"
#include "coordinator/points/pins.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

void withdraw_stream(GroupDraft& draft, pb::StreamSpec& stream, const OfferedPoints& points) {
  TIDEMARK_PROBE("coordinator_history_withdrawn");
  for (Pin& pin : *draft.retention.edit_value().mutable_pins()) {
    if (is_stream_pinned(pin, stream, points)) add_unique_element(*pin.mutable_excluded_hosts(), stream.host());
  }
  if (draft.spec->serving_site() != pb::SERVING_SITE_SOURCE) {
    exclude_stream(stream, draft.spec->generation(), draft.state.edit_value());
  }
  if (draft.spec->has_restore()) {
    pb::Restore& restore = *draft.spec.edit_value().mutable_restore();
    if (is_active(stream) && std::ranges::count(restore.skipped_stream_ids(), stream.id()) == 0) {
      add_unique_element(*draft.state.edit_value().mutable_restore()->mutable_abandoned_hosts(), stream.host());
    }
    add_unique_element(*restore.mutable_skipped_stream_ids(), stream.id());
    restore.set_round(restore.round() + 1);
  }
}

// Returns the streams whose history was replaced.
std::vector<StreamId> update_history_ids(GroupDraft& draft, const GroupStore& store) {
  std::vector<StreamId> lost_stream_ids;
  for (const pb::StreamSpec& stream : draft.spec->streams()) {
    const auto copy_set = store.get_copy_set(stream.id());
    const auto recorded = draft.state->history_ids().find(stream.id());
    const bool is_recorded = recorded != draft.state->history_ids().end();
    if (!copy_set.exists() || (is_recorded && recorded->second == copy_set->history_id())) continue;
    if (is_recorded) lost_stream_ids.push_back(stream.id());
    (*draft.state.edit_value().mutable_history_ids())[stream.id()] = copy_set->history_id();
  }
  return lost_stream_ids;
}

struct Withdrawal {
  std::vector<StreamId> lost_stream_ids;       // They have a new history.
  std::vector<StreamId> truncated_stream_ids;  // They have restarted without some committed batches.
  std::vector<pb::ImageRecord> damaged_images;
};

Withdrawal withdraw_lost_data(GroupDraft& draft, const GroupStore& store, const OfferedPoints& points) {
  Withdrawal withdrawal{.lost_stream_ids = update_history_ids(draft, store)};
  std::map<StreamId, Gsn> kept_gsns;
  for (int index = 0; index < draft.spec->streams_size(); ++index) {
    const StreamId stream_id = draft.spec->streams(index).id();
    const auto copy_set = store.get_copy_set(stream_id);
    const bool is_lost = std::ranges::count(withdrawal.lost_stream_ids, stream_id) > 0;
    if (const auto kept_gsn = find_unadopted_gsn(*copy_set, get_adoption(*draft.retention, stream_id))) {
      kept_gsns[stream_id] = *kept_gsn;
      const bool is_truncated =
          adopt_restarts(draft.retention.edit_value(), draft.spec->streams(index), *copy_set, points);
      if (is_truncated && !is_lost) withdrawal.truncated_stream_ids.push_back(stream_id);
    }
    if (!is_lost) continue;
    kept_gsns[stream_id] = {};
    withdraw_stream(draft, *draft.spec.edit_value().mutable_streams(index), points);
  }
  for (const Versioned<pb::ImageRecord>& image : store.list_images()) {
    const auto lacks_point = [&](StreamId stream_id) {
      return kept_gsns.contains(stream_id) && kept_gsns.at(stream_id) < get_image_gsn(*image, stream_id);
    };
    if (image->is_revoked() || std::ranges::none_of(image->stream_ids(), lacks_point)) continue;
    pb::ImageRecord& record = withdrawal.damaged_images.emplace_back(*image);
    record.set_is_revoked(!try_remove_lost_streams(record, lacks_point));
    if (record.is_revoked()) {
      revoke_image(draft, image);
    } else {
      replace_image(draft, image, record);
    }
  }
  return withdrawal;
}

void record_events(ApplianceContext& appliance, const GroupStore& store, const Withdrawal& withdrawal) {
  const auto record_event = [&](std::string kind, std::string message) {
    appliance.events.record_event(store.get_group_name(), std::move(kind), std::move(message));
  };
  const auto format_hosts = [&](const std::vector<StreamId>& stream_ids) {
    return format_names(list_stream_hosts(*store.get_spec(), stream_ids));
  };
  if (!withdrawal.lost_stream_ids.empty()) {
    record_event("history_withdrawn",
                 fmt::format("every copy of volumes of hosts={} was lost; the points and test images that include them "
                             "are withdrawn",
                             format_hosts(withdrawal.lost_stream_ids)));
  }
  if (!withdrawal.truncated_stream_ids.empty()) {
    TIDEMARK_PROBE("coordinator_summary_truncated");
    record_event(
        "history_truncated",
        fmt::format("volumes of hosts={} have restarted from an old disk; the points that it lacks are withdrawn",
                    format_hosts(withdrawal.truncated_stream_ids)));
  }
  for (const pb::ImageRecord& image : withdrawal.damaged_images) {
    std::apply(record_event, describe_image_loss(image, "no copy has its point"));
  }
}

}  // namespace

bool is_stream_pinned(const Pin& pin, const pb::StreamSpec& stream, const OfferedPoints& points) {
  return pin.cut().overrides().contains(stream.id()) ||
         (std::ranges::count(pin.excluded_hosts(), stream.host()) == 0 &&
          std::ranges::count(points.list_streams_at(from_proto(pin.cut().point())), stream.id()) > 0);
}

Task<Status> adopt_histories(ApplianceContext& appliance, GroupStore& store,
                             std::function<const OfferedPoints&()> get_points) {
  Withdrawal withdrawal;
  CO_RETURN_IF_ERROR(co_await store.commit_change([&](GroupDraft& draft) -> Status {
    withdrawal = withdraw_lost_data(draft, store, get_points());
    if (!withdrawal.lost_stream_ids.empty()) {
      draft.state.edit_value().set_withdrawal_time_us(to_microseconds(appliance.runtime.get_wall_time()));
    }
    return {};
  }));
  record_events(appliance, store, withdrawal);
  co_return Status{};
}

bool adopt_restarts(pb::Retention& retention, const pb::StreamSpec& stream, const pb::CopySet& copy_set,
                    const OfferedPoints& points) {
  pb::Retention::Adoption& adoption = (*retention.mutable_adoptions())[stream.id()];
  const Point kept = find_unadopted_point(copy_set, adoption).value_or(Point{.gsn = kMaximumGsn});
  const bool is_salvaged = copy_set.salvage_view() > adoption.restart_view();
  adoption.set_restart_view(get_newest_restart(copy_set).view());
  *adoption.mutable_kept_gsn() = to_proto(kept.gsn);
  adoption.set_kept_time_us(to_microseconds(kept.time));
  if (!kept.gsn.is_zero() && kept.gsn < get_stream_gsn(retention.trim_cut(), stream.id()))
    adoption.set_suspends_trimming(true);
  std::set<Gsn> lost_gsns;
  for (const pb::Gsn& gsn : adoption.lost_gsns()) {
    if (is_gsn_pinned(retention, stream.id(), from_proto(gsn))) lost_gsns.insert(from_proto(gsn));
  }
  const pb::StreamSummary* summary = points.find_summary(stream.id());
  Gsn committed_gsn = summary == nullptr ? Gsn() : from_proto(summary->highest_gsn());
  if (is_salvaged) {
    committed_gsn = std::max(committed_gsn, get_next_gsn(from_proto(get_newest_restart(copy_set).highest_gsn())));
  }
  for (Pin& pin : *retention.mutable_pins()) {
    const Gsn gsn = get_stream_gsn(pin.cut(), stream.id());
    if (gsn <= kept.gsn) continue;
    // Also for a pin that excludes the host, which it may do because another of the host's streams has lost it.
    lost_gsns.insert(gsn);
    if (!is_stream_pinned(pin, stream, points)) continue;
    committed_gsn = std::max(committed_gsn, gsn);
    // A workflow continues without a stream that has a new history; see withdraw_stream.
    if (!kept.gsn.is_zero()) pin.set_is_lost(true);
    add_unique_element(*pin.mutable_excluded_hosts(), stream.host());
  }
  adoption.clear_lost_gsns();
  for (const Gsn gsn : lost_gsns) *adoption.add_lost_gsns() = to_proto(gsn);
  if (committed_gsn <= kept.gsn) return false;
  *adoption.mutable_highest_lost_gsn() = to_proto(std::max(committed_gsn, from_proto(adoption.highest_lost_gsn())));
  return true;
}

Task<Status> revoke_withdrawn_images(ApplianceContext& appliance, GroupStore& store, const OfferedPoints& points) {
  std::vector<std::string> image_ids;
  CO_RETURN_IF_ERROR(co_await store.commit_change([&](GroupDraft& draft) -> Status {
    image_ids.clear();
    for (const Versioned<pb::ImageRecord>& image : store.list_images()) {
      const auto has_withdrawn_point = [&](StreamId stream_id) {
        const pb::StreamSummary* summary = points.find_summary(stream_id);
        const Gsn point = from_proto(image->point().gsn());
        return summary != nullptr &&
               is_withdrawn(*summary, is_final_cut_address(point) ? get_image_gsn(*image, stream_id) : point);
      };
      if (image->is_revoked() || image->has_salvage() || std::ranges::none_of(image->stream_ids(), has_withdrawn_point))
        continue;
      revoke_image(draft, image);
      image_ids.push_back(image->id());
    }
    return {};
  }));
  for (const std::string& image_id : image_ids) {
    appliance.events.record_event(store.get_group_name(), "image_revoked",
                                  fmt::format("image={} was revoked because its point is from an old disk", image_id));
  }
  co_return Status{};
}

void exclude_stream(pb::StreamSpec& stream, uint32_t generation, pb::CoordinatorState& state) {
  stream.set_is_excluded(true);
  if (state.exclusions().empty() || state.exclusions().rbegin()->generation() != generation) {
    state.add_exclusions()->set_generation(generation);
  }
  add_unique_element(*state.mutable_exclusions()->rbegin()->mutable_stream_ids(), stream.id());
}

void revoke_image(GroupDraft& draft, const Versioned<pb::ImageRecord>& image) {
  pb::ImageRecord record = *image;
  record.set_is_revoked(true);
  replace_image(draft, image, record);
  remove_pin(draft.retention.edit_value(), get_image_pin_id(record.id()));
}

}  // namespace tidemark::coordinator
