#include "api/directions/locations.h"

#include "control/peers/site_exchange.h"

namespace tidemark {
namespace {

void add_direction(Direction direction, std::string_view operation, Json& result) {
  static const std::map<std::string_view, const char*> list_fields = {{"group.list", "groups"},
                                                                      {"appliance.list", "appliances"},
                                                                      {"host.list", "hosts"},
                                                                      {"image.list", "images"},
                                                                      {"event.list", "events"}};
  const std::string_view host_location = get_site_name(get_location(direction, Site::kSource));
  const auto annotate_entry = [&](Json& entry) {
    entry["direction"] = get_direction_name(direction);
    if (operation.starts_with("group.")) entry["production_site"] = host_location;
    if (operation == "host.list") entry["site"] = host_location;
  };
  if (operation == "group.status" || operation == "group.set_mode" || operation == kCurrentPointOperation)
    annotate_entry(result);
  if (const auto field = list_fields.find(operation); field != list_fields.end() && result.contains(field->second)) {
    for (Json& entry : result[field->second]) annotate_entry(entry);
  }
}

}  // namespace

Site parse_site_name(std::string_view name) {
  return name == get_site_name(Site::kSource) ? Site::kSource : Site::kRecovery;
}

Result<Direction> parse_direction(std::string_view name) {
  for (const Direction direction : kDirections) {
    if (name == get_direction_name(direction)) return direction;
  }
  return make_error(ErrorCode::kInvalidArgument, "direction={:?} is neither forward nor reverse", name);
}

void convert_to_roles(Direction direction, Json& arguments) {
  for (const char* name : {"site", "to"}) {
    const Json site = arguments.value(name, Json());
    if (direction == Direction::kReverse && (site == "source" || site == "recovery"))
      arguments[name] = site == "source" ? "recovery" : "source";
  }
}

Result<Json> convert_to_locations(Direction direction, std::string_view operation, Result<Json> result) {
  if (direction == Direction::kReverse) result = exchange_sites(std::move(result));
  if (result) add_direction(direction, operation, *result);
  return result;
}

}  // namespace tidemark
