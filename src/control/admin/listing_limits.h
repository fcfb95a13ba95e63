// The limits of listings that both the API server and the coordinator apply.
#pragma once

#include <cstdint>

namespace tidemark {

inline constexpr uint64_t kDefaultEventLimit = 100;
inline constexpr uint64_t kDefaultListedWriteCount = 1000;
inline constexpr uint64_t kMaximumListedWriteCount = 1'000'000;
inline constexpr const char* kIncompleteListingWarning =
    "the listing omits the writes of a gap or of trimmed history; `point list` shows the offered ranges";

}  // namespace tidemark
