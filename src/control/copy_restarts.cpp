#include "control/copy_restarts.h"

#include "protocol/repeated_field.h"

namespace tidemark {

const pb::Retention::Adoption& get_adoption(const pb::Retention& retention, StreamId stream_id) {
  const auto entry = retention.adoptions().find(stream_id);
  return entry == retention.adoptions().end() ? pb::Retention::Adoption::default_instance() : entry->second;
}

const pb::CopySet::Restart& get_newest_restart(const pb::CopySet& copy_set) {
  return copy_set.restarts().empty() ? pb::CopySet::Restart::default_instance() : *copy_set.restarts().rbegin();
}

void add_restart(pb::CopySet& copy_set, const pb::Retention::Adoption& adoption, Point highest) {
  auto& restarts = *copy_set.mutable_restarts();
  const auto is_redundant = [&](const pb::CopySet::Restart& restart) {
    return restart.view() <= adoption.restart_view() || from_proto(restart.highest_gsn()) >= highest.gsn;
  };
  erase_elements(restarts, is_redundant);
  pb::CopySet::Restart& restart = *restarts.Add();
  restart.set_view(copy_set.view());
  *restart.mutable_highest_gsn() = to_proto(highest.gsn);
  restart.set_highest_time_us(to_microseconds(highest.time));
}

std::optional<Point> find_unadopted_point(const pb::CopySet& copy_set, const pb::Retention::Adoption& adoption) {
  // add_restart keeps the GSNs ascending.
  for (const pb::CopySet::Restart& restart : copy_set.restarts()) {
    if (restart.view() > adoption.restart_view()) {
      return Point{from_proto(restart.highest_gsn()), to_wall_time(restart.highest_time_us())};
    }
  }
  return std::nullopt;
}

std::optional<Gsn> find_unadopted_gsn(const pb::CopySet& copy_set, const pb::Retention::Adoption& adoption) {
  return find_unadopted_point(copy_set, adoption).transform([](Point point) { return point.gsn; });
}

}  // namespace tidemark
