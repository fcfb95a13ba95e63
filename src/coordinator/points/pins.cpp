#include "coordinator/points/pins.h"

#include "protocol/repeated_field.h"

namespace tidemark::coordinator {

Pin make_pin(std::string name, Point point, const HostSet& excluded_hosts) {
  Pin pin;
  pin.set_name(std::move(name));
  *pin.mutable_cut()->mutable_point() = to_proto(point.gsn);
  pin.set_time_us(to_microseconds(point.time));
  pin.mutable_excluded_hosts()->Add(excluded_hosts.begin(), excluded_hosts.end());
  return pin;
}

Point get_pin_point(const Pin& pin) { return {from_proto(pin.cut().point()), to_wall_time(pin.time_us())}; }

const Pin* find_pin(const pb::Retention& retention, std::string_view name) {
  const auto pin = std::ranges::find(retention.pins(), name, &Pin::name);
  return pin == retention.pins().end() ? nullptr : &*pin;
}

void set_pin(pb::Retention& retention, Pin pin) {
  const auto existing = std::ranges::find(*retention.mutable_pins(), pin.name(), &Pin::name);
  *(existing == retention.mutable_pins()->end() ? retention.add_pins() : &*existing) = std::move(pin);
}

void remove_pin(pb::Retention& retention, std::string_view name) {
  erase_elements(*retention.mutable_pins(), [&](const Pin& pin) { return pin.name() == name; });
}

bool is_gsn_pinned(const pb::Retention& retention, StreamId stream_id, Gsn gsn) {
  return std::ranges::any_of(retention.pins(),
                             [&](const Pin& pin) { return get_stream_gsn(pin.cut(), stream_id) == gsn; });
}

bool is_pin_lost(const pb::Retention& retention, std::string_view name) {
  const Pin* pin = find_pin(retention, name);
  return pin != nullptr && pin->is_lost();
}

Status check_cut_is_readable(const pb::Retention& retention, const pb::Cut& cut,
                             const std::vector<StreamId>& stream_ids) {
  for (const StreamId stream_id : stream_ids) {
    const Gsn gsn = get_stream_gsn(cut, stream_id);
    const Gsn trim_gsn = get_stream_gsn(retention.trim_cut(), stream_id);
    if (gsn < trim_gsn && !is_gsn_pinned(retention, stream_id, gsn)) {
      return make_error(ErrorCode::kTrimmed, "gsn={} precedes trim_point={} of stream={:x} and is not pinned", gsn,
                        trim_gsn, stream_id);
    }
  }
  return {};
}

}  // namespace tidemark::coordinator
