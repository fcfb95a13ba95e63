// The signs of an old disk that only the recovery site can reveal.
#pragma once

#include "splitter/resync/volume_comparer.h"

namespace tidemark::splitter {

// Refuses the volume if it is older than the stream that `reply` describes, and repairs it if VolumeTrust says so. The
// stream must not record meanwhile. `expected_summary` is from AbsentVolumes.
Task<Status> check_against_recovery_site(HostContext& host, StreamVolume& member, ScanSlots& slots,
                                         const pb::OpenEpoch::Reply& reply, pb::StreamSummary expected_summary);

// The initial comparison of check_against_recovery_site, for a volume whose stream records and has sent nothing after
// `position`. It fails only if it has refused the volume.
Task<Status> check_recorded_volume(HostContext& host, StreamVolume& member, ScanSlots& slots, StreamPosition position);

inline constexpr std::string_view kUnmarkedRegionCause = "it had no unreplicated write to this region";

struct ContentCheck {
  StreamPosition position;              // Committed, in the stream's open epoch.
  const VolumeFile::WriteWatch& watch;  // It has every write to the slice that the batches up to `position` lack.
  std::string_view cause;               // For the refusal.
  Gsn at = kMaximumGsn;                 // The image that the volume should equal.
};

// If a byte of the slice that no client has written differs from the newest image, refuses the volume durably and
// fails.
Task<Status> check_slice(VolumeComparer& comparer, ContentCheck check, const ComparisonSlice& slice);

}  // namespace tidemark::splitter
