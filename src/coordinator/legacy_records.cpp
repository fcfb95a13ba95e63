#include "coordinator/legacy_records.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "coordinator/points/pins.h"
#include "coordinator/workflows/failover_planner.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

struct PinPrefix {
  std::string_view text;
  pb::PinOwner owner;
};

// The first match applies.
constexpr auto kPinPrefixes = std::to_array<PinPrefix>({
    {"image/", pb::PIN_OWNER_IMAGE},
    {"bookmark/", pb::PIN_OWNER_BOOKMARK},
    {"kept/", pb::PIN_OWNER_KEPT_POINT},
    {"overwrite/", pb::PIN_OWNER_OVERWRITE_CANDIDATE},
    {"failover", pb::PIN_OWNER_FAILOVER},
    {"failback_base", pb::PIN_OWNER_FAILBACK_BASE},
    {"restore", pb::PIN_OWNER_RESTORE},
    {"previous_restore", pb::PIN_OWNER_PREVIOUS_RESTORE},
    {"partial_rollback", pb::PIN_OWNER_PARTIAL_ROLLBACK},
    {"unconfirmed_floor", pb::PIN_OWNER_UNCONFIRMED_FLOOR},
    {"floor", pb::PIN_OWNER_FLOOR},
    {"newer/served", pb::PIN_OWNER_SERVED_CUT},
    {"newer/", pb::PIN_OWNER_NEWER_POINT},
    {"latest_without_hosts/", pb::PIN_OWNER_NEWER_POINT},
    {"latest", pb::PIN_OWNER_LATEST_POINT},
    {"final/", pb::PIN_OWNER_SESSION_END},
    {"confirmed/", pb::PIN_OWNER_CONFIRMED_POINT},
    {"consistent", pb::PIN_OWNER_CONSISTENT_IMAGE},
    {"production", pb::PIN_OWNER_PRODUCTION_IMAGE},
});

// A pin with an unknown name keeps its id, and so its data.
PinId convert_pin_id(const Pin& pin) {
  if (pin.owner() != pb::PIN_OWNER_UNSPECIFIED) return get_pin_id(pin);
  if (pin.name() == "undo") return {pb::PIN_OWNER_FAILOVER, pin.name()};
  for (const PinPrefix& prefix : kPinPrefixes) {
    if (pin.name().starts_with(prefix.text)) return {prefix.owner, pin.name().substr(prefix.text.size())};
  }
  return get_pin_id(pin);
}

void convert_pins(pb::Retention& retention) {
  const auto pins = std::exchange(*retention.mutable_pins(), {});
  for (const Pin& pin : pins) {
    Pin converted = copy_pin(pin, convert_pin_id(pin));
    // Two prefixes have one owner. The point stays offered with each host that either pin includes.
    if (const Pin* other = find_pin(retention, get_pin_id(converted))) {
      const HostSet hosts = to_host_set(other->excluded_hosts());
      erase_elements(*converted.mutable_excluded_hosts(),
                     [&](const std::string& host) { return !hosts.contains(host); });
    }
    set_pin(retention, std::move(converted));
  }
}

bool lacks_failover_phase(const pb::CoordinatorState& state) {
  return state.has_failover() && state.failover().phase() == pb::FailoverIntent::PHASE_UNSPECIFIED;
}

void convert_failover(pb::CoordinatorState& state, const pb::Retention& retention) {
  pb::FailoverIntent& intent = *state.mutable_failover();
  const Pin* pin = find_pin(retention, kFailoverPin);
  const bool serves_final_cut = pin != nullptr && !pin->cut().overrides().empty();
  if (intent.legacy_is_draining()) {
    intent.set_phase(pb::FailoverIntent::PHASE_DRAINING);
  } else if (intent.legacy_is_offering_undo_point()) {
    // Some streams may have begun the generation that offered the final cut as a point.
    intent.set_phase(pb::FailoverIntent::PHASE_STARTING);
    intent.clear_first_point();
  } else if (intent.has_first_point()) {
    intent.set_phase(pb::FailoverIntent::PHASE_BEGINNING);
    *intent.mutable_served_point() = serves_final_cut ? intent.first_point() : intent.legacy_target();
  } else {
    intent.set_phase(choose_fenced_phase(state));
  }
  // The resolution of a final cut also stored its offered point there.
  if (intent.has_legacy_target() && !serves_final_cut)
    *intent.mutable_target_cut()->mutable_point() = intent.legacy_target();
  intent.clear_legacy_is_draining();
  intent.clear_legacy_is_offering_undo_point();
  intent.clear_legacy_target();
}

bool lacks_served_cut(const pb::CoordinatorState& state) {
  return state.has_newer_points() && !state.newer_points().has_source_generation();
}

// Version 0.4.0 did not record the served cut. That of its first failover is a lower bound.
void estimate_served_cut(const pb::GroupSpec& spec, pb::CoordinatorState& state, pb::Retention& retention) {
  const Pin* base = find_pin(retention, kFailbackBasePin);
  if (base == nullptr) base = find_pin(retention, kFailoverPin);
  if (base == nullptr) {
    state.clear_newer_points();
    return;
  }
  Pin served = copy_pin(*base, kServedPin);
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_active(stream) && !stream.is_excluded())
      (*served.mutable_cut()->mutable_overrides())[stream.id()] = to_proto(get_stream_gsn(base->cut(), stream.id()));
  }
  state.mutable_newer_points()->set_source_generation(get_generation(served.cut().point().term()));
  state.mutable_newer_points()->set_is_served_cut_estimated(true);
  set_pin(retention, std::move(served));
}

}  // namespace

bool has_legacy_records(const pb::CoordinatorState& state, const pb::Retention& retention) {
  const auto is_legacy = [](const Pin& pin) {
    return pin.owner() == pb::PIN_OWNER_UNSPECIFIED && convert_pin_id(pin).owner != pin.owner();
  };
  return lacks_failover_phase(state) || lacks_served_cut(state) || std::ranges::any_of(retention.pins(), is_legacy);
}

void convert_legacy_records(const pb::GroupSpec& spec, pb::CoordinatorState& state, pb::Retention& retention) {
  convert_pins(retention);
  if (lacks_failover_phase(state)) convert_failover(state, retention);
  if (lacks_served_cut(state)) estimate_served_cut(spec, state, retention);
}

}  // namespace tidemark::coordinator
