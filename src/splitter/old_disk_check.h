// The signs of an old disk that only the recovery site can reveal.
#pragma once

#include "splitter/stream_writer.h"

namespace tidemark::splitter {

// Returns why the stream's newest image may differ from the volume outside its marked regions, if it may.
std::optional<pb::GapReason> find_history_change(const pb::VolumeState& state, const pb::OpenEpoch::Reply& reply);

// Refuses the volume if it is older than the stream that `reply` describes. The stream must not record meanwhile.
Task<Status> check_against_recovery_site(HostContext& host, StreamVolume& member, const pb::OpenEpoch::Reply& reply);

}  // namespace tidemark::splitter
