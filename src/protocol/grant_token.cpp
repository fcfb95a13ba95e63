#include "protocol/grant_token.h"

#include <boost/algorithm/string.hpp>

#include "base/units.h"

namespace tidemark {

std::string format_grant_token(const pb::RequestGrant::Reply& grant) {
  const Point point = from_proto(grant.first());
  return fmt::format("{}/{}/{}", point.gsn, grant.term_id(), format_time(point.time));
}

Result<pb::RequestGrant::Reply> parse_grant_token(const std::string& text) {
  std::vector<std::string> fields;
  boost::split(fields, text, boost::is_any_of("/"));
  if (fields.size() != 3)
    return make_error(ErrorCode::kInvalidArgument, "reservation={:?} is not from a result of point.reserve", text);
  ASSIGN_OR_RETURN(const Gsn gsn, parse_gsn(fields[0]));
  ASSIGN_OR_RETURN(const uint64_t term_id, parse_count(fields[1]));
  ASSIGN_OR_RETURN(const WallTime time, parse_time(fields[2]));
  pb::RequestGrant::Reply grant;
  *grant.mutable_first() = to_proto(Point{gsn, time});
  grant.set_term_id(term_id);
  return grant;
}

}  // namespace tidemark
