// The text form of a grant, in which `point.reserve` passes it to `bookmark.create`.
#pragma once

#include "protocol/gsn.h"
#include "protocol/host.pb.h"

namespace tidemark {

std::string format_grant_token(const pb::RequestGrant::Reply& grant);
Result<pb::RequestGrant::Reply> parse_grant_token(const std::string& text);

}  // namespace tidemark
