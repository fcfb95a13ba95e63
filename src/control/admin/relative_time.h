// A time such as "5m ago". It is made absolute when a command starts, so that no wait or retry moves it.
#pragma once

#include "base/time.h"
#include "control/admin/admin_request.h"

namespace tidemark {

bool is_relative_time(std::string_view text);

// `text` satisfies is_relative_time.
Result<WallTime> parse_relative_time(std::string_view text, WallTime now);

// Whether the argument `at` is a relative time.
bool has_relative_time(const Json& arguments);

// Replaces a relative time in the argument `at` with the absolute one. An invalid one stays, for its handler to refuse.
void resolve_relative_time(Json& arguments, WallTime now);

}  // namespace tidemark
