// The text of a gap's `reason`.
#pragma once

#include <map>
#include <string>

#include "coordinator/hosts.h"
#include "protocol/stream.pb.h"

namespace tidemark::coordinator {

// Names each reason and, unless it applies to the whole group, its hosts.
std::string format_gap_reasons(const std::map<pb::GapReason, HostSet>& hosts_by_reason);

}  // namespace tidemark::coordinator
