#include "coordinator/points/pins.h"

#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

bool has_id(const Pin& pin, const PinId& id) { return pin.owner() == id.owner && pin.name() == id.name; }

}  // namespace

pb::Cut make_cut(Gsn point) {
  pb::Cut cut;
  *cut.mutable_point() = to_proto(point);
  return cut;
}

Pin make_pin(PinId id, Point point, const HostSet& excluded_hosts) {
  Pin pin = copy_pin({}, std::move(id));
  *pin.mutable_cut() = make_cut(point.gsn);
  pin.set_time_us(to_microseconds(point.time));
  pin.mutable_excluded_hosts()->Add(excluded_hosts.begin(), excluded_hosts.end());
  return pin;
}

Point get_pin_point(const Pin& pin) { return {from_proto(pin.cut().point()), to_wall_time(pin.time_us())}; }

Pin copy_pin(Pin pin, PinId id) {
  pin.set_owner(id.owner);
  pin.set_name(std::move(id.name));
  return pin;
}

const Pin* find_pin(const pb::Retention& retention, const PinId& id) {
  for (const auto* pins : {&retention.pins(), &retention.archived_pins()}) {
    const auto pin = std::ranges::find_if(*pins, [&](const Pin& other) { return has_id(other, id); });
    if (pin != pins->end()) return &*pin;
  }
  return nullptr;
}

void set_pin(pb::Retention& retention, Pin pin) {
  const auto has_same_id = [id = get_pin_id(pin)](const Pin& other) { return has_id(other, id); };
  auto& pins = pin.cut().is_archived() ? *retention.mutable_archived_pins() : *retention.mutable_pins();
  erase_elements(pin.cut().is_archived() ? *retention.mutable_pins() : *retention.mutable_archived_pins(), has_same_id);
  const auto existing = std::ranges::find_if(pins, has_same_id);
  *(existing == pins.end() ? pins.Add() : &*existing) = std::move(pin);
}

void remove_pin(pb::Retention& retention, const PinId& id) {
  for (auto* pins : {retention.mutable_pins(), retention.mutable_archived_pins()})
    erase_elements(*pins, [&](const Pin& pin) { return has_id(pin, id); });
}

void remove_pins(pb::Retention& retention, pb::PinOwner owner) {
  for (auto* pins : {retention.mutable_pins(), retention.mutable_archived_pins()})
    erase_elements(*pins, [&](const Pin& pin) { return pin.owner() == owner; });
}

bool is_gsn_pinned(const pb::Retention& retention, StreamId stream_id, Gsn gsn) {
  return std::ranges::any_of(retention.pins(), [&](const Pin& pin) {
    return get_stream_gsn(pin.cut(), stream_id) == gsn && !omits_stream(pin, stream_id);
  });
}

bool is_gsn_readable(const pb::Retention& retention, StreamId stream_id, Gsn gsn) {
  return gsn >= get_stream_gsn(retention.trim_cut(), stream_id) || is_gsn_pinned(retention, stream_id, gsn);
}

bool is_pin_lost(const pb::Retention& retention, const PinId& id) {
  const Pin* pin = find_pin(retention, id);
  return pin != nullptr && pin->is_lost();
}

Status check_cut_is_readable(const pb::Retention& retention, const pb::Cut& cut,
                             const std::vector<StreamId>& stream_ids) {
  if (cut.is_archived()) return {};
  for (const StreamId stream_id : stream_ids) {
    const Gsn gsn = get_stream_gsn(cut, stream_id);
    if (!is_gsn_readable(retention, stream_id, gsn)) {
      return make_error(ErrorCode::kTrimmed, "gsn={} precedes trim_point={} of stream={:x} and is not pinned", gsn,
                        get_stream_gsn(retention.trim_cut(), stream_id), stream_id);
    }
  }
  return {};
}

}  // namespace tidemark::coordinator
