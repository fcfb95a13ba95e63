// The recovery site admits a joining stream only after a report that it replicates. The source site commits its consent
// before it forwards such a report, so every later coordinator knows which joining streams no point can need.
#pragma once

#include "source/group_state.h"

namespace tidemark {

// `attachment` will replace the host's record, in a transaction that leaves `ordering`.
void transfer_admission_consent(const SourceGroupState& state, const std::string& host,
                                const pb::OrderingRecord& ordering, pb::AttachmentRecord& attachment);

// Commits the consent that `report` needs. A stream that does not get it in time is reported as initializing.
Task<> consent_to_admissions(SourceGroupState& state, std::string host, pb::HostReport& report);

// Whether the host has only joining streams, and the recovery site cannot have admitted one.
bool lacks_admission_consent(const SourceGroupState& state, const std::string& host);

}  // namespace tidemark
