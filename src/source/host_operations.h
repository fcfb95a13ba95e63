// The admin operations that the source coordinator delegates to splitters.
#pragma once

#include "source/group_state.h"

namespace tidemark {

Task<Result<Json>> verify_group(SourceGroupState& state, AdminRequest request);
Task<Result<Json>> accept_volume(SourceGroupState& state, AdminRequest request);

}  // namespace tidemark
