#include "coordinator/retention/exclusion_pins.h"

#include "base/check.h"
#include "coordinator/points/pins.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

const std::string kExclusionPinPrefix = "latest_without_hosts/";  // + point

}  // namespace

void update_exclusion_pins(pb::Retention& retention, const OfferedPoints& points) {
  erase_elements(*retention.mutable_pins(), [&](const Pin& pin) {
    if (!pin.name().starts_with(kExclusionPinPrefix)) return false;
    const std::optional<Point> latest = points.find_latest_point(to_host_set(pin.excluded_hosts()));
    return !latest || latest->gsn != from_proto(pin.cut().point()) ||
           points.find_latest_point().value_or(Point{}).gsn >= latest->gsn;
  });
  const Gsn trim_gsn = from_proto(retention.trim_point());
  HostSet excluded_hosts;
  for (Gsn previous = points.find_latest_point().value_or(Point{}).gsn; previous < trim_gsn;) {
    const std::optional<std::string> host = points.find_slowest_host(excluded_hosts);
    if (!host) return;
    excluded_hosts.insert(*host);
    const std::optional<Point> latest = points.find_latest_point(excluded_hosts);
    if (!latest || latest->gsn <= previous) continue;
    previous = latest->gsn;
    const std::string name = kExclusionPinPrefix + format_gsn(latest->gsn);
    if (latest->gsn >= trim_gsn || find_pin(retention, name) != nullptr) continue;
    TIDEMARK_PROBE("coordinator_exclusion_point_pinned");
    set_pin(retention, make_pin(name, *latest, excluded_hosts));
  }
}

}  // namespace tidemark::coordinator
