#include "recovery/copy/copy_retention.h"

#include "control/copy_restarts.h"
#include "control/image_record.h"
#include "control/kept_pin.h"
#include "protocol/group_spec.h"

namespace tidemark {

Versioned<pb::Retention> CopyRetention::get_group_retention() const {
  static const auto child_retention = [] {
    auto retention = std::make_shared<pb::Retention>();
    *retention->mutable_trim_cut()->mutable_point() = to_proto(kMaximumGsn);
    return retention;
  }();
  if (stream_.is_child()) return {.value = child_retention};
  return stream_.appliance.mirror.get_value<pb::Retention>(kRetentionPrefix + stream_.identity.group);
}

const pb::StreamRetention* CopyRetention::find_forwarded_retention() const {
  return forwarded_retention_.revision() > get_group_retention().revision ? &forwarded_retention_ : nullptr;
}

// Returns the pins apart from those that precede the stream's addition. Those can be below its trim cut when they are
// set, so its copies would not agree on them.
std::vector<const pb::Retention::Pin*> CopyRetention::list_stream_pins(const pb::Retention& retention) const {
  const StreamId stream_id = stream_.identity.stream_id;
  const auto spec = stream_.get_group_spec();
  const pb::StreamSpec* stream = find_stream(*spec, stream_id);
  const Gsn first_gsn = stream == nullptr ? Gsn() : from_proto(stream->required_after());
  std::vector<const pb::Retention::Pin*> pins;
  for (const pb::Retention::Pin& pin : retention.pins()) {
    if (omits_stream(pin, stream_id)) continue;
    if (from_proto(pin.cut().point()) >= first_gsn || pin.cut().overrides().contains(stream_id)) pins.push_back(&pin);
  }
  return pins;
}

pb::StreamRetention CopyRetention::get_stream_retention() const {
  if (const pb::StreamRetention* forwarded = find_forwarded_retention()) return *forwarded;
  const auto retention = get_group_retention();
  pb::StreamRetention result;
  result.set_revision(retention.revision);
  *result.mutable_trim_cut() = to_proto(get_trim_cut());
  for (const pb::Retention::Pin* pin : list_stream_pins(*retention)) {
    *(is_kept_pin(*pin) ? result.add_kept_pins() : result.add_other_pins()) =
        to_proto(get_stream_gsn(pin->cut(), stream_.identity.stream_id));
  }
  return result;
}

bool CopyRetention::has_lost_trim(Gsn floor_gsn) const {
  const auto retention = get_group_retention();
  return find_forwarded_retention() == nullptr && from_proto(retention->trim_cut().point()) < floor_gsn &&
         get_stream_gsn(retention->trim_cut(), stream_.identity.stream_id) < floor_gsn;
}

Gsn CopyRetention::get_trim_cut() const {
  if (const pb::StreamRetention* forwarded = find_forwarded_retention()) return from_proto(forwarded->trim_cut());
  const auto retention = get_group_retention();
  const Gsn trim_gsn = get_stream_gsn(retention->trim_cut(), stream_.identity.stream_id);
  const pb::Retention::Adoption adoption = get_adoption();
  // A log that ends below the trim cut may hold the only consistent image, which the coordinator has yet to pin.
  const bool is_suspended = adoption.suspends_trimming() ||
                            find_unadopted_gsn(*stream_.get_copy_set(), adoption).value_or(kMaximumGsn) < trim_gsn;
  return is_suspended ? Gsn() : trim_gsn;
}

std::set<Gsn> CopyRetention::list_pins() const {
  const auto retention = get_group_retention();
  std::set<Gsn> pins;
  if (const pb::StreamRetention* forwarded = find_forwarded_retention()) {
    pins = list_pins_except_kept_points();
    for (const pb::Gsn& pin : forwarded->kept_pins()) pins.insert(from_proto(pin));
    return pins;
  }
  for (const pb::Retention::Pin* pin : list_stream_pins(*retention))
    pins.insert(get_stream_gsn(pin->cut(), stream_.identity.stream_id));
  return pins;
}

std::set<Gsn> CopyRetention::list_pins_except_kept_points() const {
  const auto retention = get_group_retention();
  std::set<Gsn> pins;
  if (const pb::StreamRetention* forwarded = find_forwarded_retention()) {
    for (const pb::Gsn& pin : forwarded->other_pins()) pins.insert(from_proto(pin));
    return pins;
  }
  for (const pb::Retention::Pin* pin : list_stream_pins(*retention)) {
    if (!is_kept_pin(*pin)) pins.insert(get_stream_gsn(pin->cut(), stream_.identity.stream_id));
  }
  return pins;
}

pb::Retention::Adoption CopyRetention::get_adoption() const {
  if (stream_.is_child()) {
    pb::Retention::Adoption adoption;  // It has no points that a restart could withdraw.
    adoption.set_restart_view(stream_.get_copy_set()->view());
    return adoption;
  }
  return tidemark::get_adoption(*get_group_retention(), stream_.identity.stream_id);
}

bool CopyRetention::may_have_lost(Gsn gsn) const {
  const auto retention = get_group_retention();
  const pb::Retention::Adoption& adoption = tidemark::get_adoption(*retention, stream_.identity.stream_id);
  if (gsn > find_unadopted_gsn(*stream_.get_copy_set(), adoption).value_or(kMaximumGsn)) return true;
  if (std::ranges::none_of(adoption.lost_gsns(), [gsn](const pb::Gsn& lost) { return from_proto(lost) == gsn; })) {
    return false;
  }
  // A writer that had not seen the commit has resent the batches if the point was offered and pinned again.
  return std::ranges::none_of(retention->pins(), [&](const pb::Retention::Pin& pin) {
    return pin.excluded_hosts().empty() && get_stream_gsn(pin.cut(), stream_.identity.stream_id) == gsn;
  });
}

bool CopyRetention::update_forwarded_retention(const pb::StreamRetention& retention) {
  if (retention.revision() <= forwarded_retention_.revision()) return false;
  forwarded_retention_ = retention;
  return true;
}

}  // namespace tidemark
