// Whether the standby hosts are ready for a switchover, and the related fields of `group status`.
#pragma once

#include <string>
#include <vector>

#include "coordinator/group/replicated_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

// Returns why the standby hosts of an active direction cannot take over now. A planned switchover also needs their
// replica at the other site.
std::vector<std::string> list_standby_problems(JournaledGroup& group, const PairedDirection& paired, bool is_planned);

// Sums the byte counts of every standby volume.
pb::FollowPairedJournal::Volume sum_standby_progress(const PairedDirection& paired);

void add_pair_reasons(ReplicatedGroup& group, const PairedDirection& paired, pb::RecoveryReport& report);
void add_pair_details(ReplicatedGroup& group, const PairedDirection& paired, Json& details);

}  // namespace tidemark::coordinator
