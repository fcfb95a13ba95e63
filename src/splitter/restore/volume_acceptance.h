// `volume accept`: the operator's choice between a refused volume and its recovery copy.
#pragma once

#include <nlohmann/json.hpp>

#include "splitter/stream.h"

namespace tidemark::splitter {

// Returns the fields of the command's result. `image_gsn` is that of pb::CheckRecoveryCopy::Reply.
Task<Result<nlohmann::json>> accept_volume(HostContext& host, Stream& stream, StreamVolume& member, bool keeps_recovery,
                                           std::optional<Gsn> image_gsn);

}  // namespace tidemark::splitter
