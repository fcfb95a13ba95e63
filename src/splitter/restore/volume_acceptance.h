// `volume accept`: the operator's choice between a refused volume and its recovery copy.
#pragma once

#include <nlohmann/json.hpp>

#include "splitter/stream.h"

namespace tidemark::splitter {

struct AcceptanceOptions {
  bool keeps_recovery = false;
  // The other fields apply only then.
  std::optional<Gsn> image_gsn;  // Of pb::CheckRecoveryCopy::Reply.
  std::string salvage_id;        // A complete image that save_refused_volume has filled.
  bool discards_content = false;
};

// Returns the fields of the command's result, or kUnsavedContent if it would overwrite content that is not saved.
Task<Result<nlohmann::json>> accept_volume(HostContext& host, Stream& stream, StreamVolume& member,
                                           AcceptanceOptions options);

// Stores the volume's difference from the image at `base_gsn` in a salvage image, and returns its size in bytes.
Task<Result<uint64_t>> save_refused_volume(HostContext& host, Stream& stream, StreamVolume& member,
                                           std::string salvage_id, Gsn base_gsn);

}  // namespace tidemark::splitter
