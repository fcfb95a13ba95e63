// The steps of a failover that change restore generations; see protocol/export_generation.h.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Call it before a failover changes the serving site. It keeps the generations of the exports that have not ended.
void carry_over_export_generations(pb::GroupSpec& spec);
// For a group that goes back. The client of an unchanged volume may have acted on another volume's abandoned writes.
void end_all_exports(pb::GroupSpec& spec);
// Ends the exports whose content changes if only `stream_ids` are served, at `cut`. The streams must be fenced.
void end_replaced_exports(CopyMonitor& copies, GroupDraft& draft, const pb::Cut& cut,
                          const std::vector<StreamId>& stream_ids);
// Call it when the recovery site begins to serve.
void assign_export_generations(Runtime& runtime, pb::GroupSpec& spec);

// The failed-over streams that lose their last current copy if an appliance is declared lost.
struct ServedLoss {
  std::vector<StreamId> stream_ids;
  bool has_older_copy = false;  // Of any of them, as far as is known.
};

ServedLoss find_served_loss(const JournaledGroup& group, const std::string& appliance);

}  // namespace tidemark::coordinator
