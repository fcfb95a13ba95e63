// The limits that admin operations enforce. docs/management.md lists them.
#pragma once

#include <cstddef>

#include "base/units.h"

namespace tidemark::coordinator {

inline constexpr size_t kMaximumGroupCount = 1000;
// Per group. Removed volumes and their streams count until they are trimmed.
inline constexpr size_t kMaximumVolumeCount = 4096;
inline constexpr size_t kMaximumStreamCount = 1024;
inline constexpr size_t kMaximumImageCount = 64;
inline constexpr size_t kMaximumSalvageCount = 32;
inline constexpr size_t kMaximumBookmarkCount = 1000;
inline constexpr size_t kMaximumHeldBookmarkCount = 64;
inline constexpr size_t kMaximumAutomaticHoldCount = 256;
inline constexpr size_t kMaximumSizeChangeCount = 64;  // Per volume, within the retained history.

inline constexpr uint64_t kMaximumVolumeBytes = uint64_t{256} << 40;
inline constexpr uint64_t kMinimumJournalBytes = kMebibyte;
inline constexpr uint64_t kMaximumJournalBytes = uint64_t{1} << 60;
inline constexpr uint64_t kMaximumJournalCopies = 8;
inline constexpr uint64_t kMinimumBandwidthBytesPerSecond = 64 * kKibibyte;
inline constexpr Duration kMinimumDuration = 100ms;  // Of retention, lag_limit, hold and timeout.
inline constexpr Duration kMaximumDuration = 3650 * 24h;

}  // namespace tidemark::coordinator
