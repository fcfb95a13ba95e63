// Decides the next step of the failover in progress. It does no I/O, and failover_steps.h executes its results.
//
//   PHASE_DRAINING           DrainSource, StartGeneration
//   PHASE_STARTING           StartGeneration
//   PHASE_UNDOING_ROLLBACK   StartGeneration, FenceStreams, UndoPartialRollback
//   PHASE_FENCING            FenceStreams, ResolveCut
//   PHASE_BEGINNING          FenceStreams, BeginGeneration, ServeVolumes
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "coordinator/workflows/hold_plan.h"

namespace tidemark::coordinator {

// What the running attempt has done in the specification's generation. It is not stored: a new attempt repeats it.
struct FailoverProgress {
  bool has_started_generation = false;
  std::optional<Result<Point>> drained_point;
  std::optional<HostSet> unfenced_hosts;  // Present after FenceStreams.
  bool has_begun_generation = false;
};

namespace failover_step {

// Waits until the hosts have stopped writing, and a point has every write.
struct DrainSource {
  HostSet hosts;
};

// Commits the next generation, which no site serves.
struct StartGeneration {
  std::optional<Gsn> drained_gsn;
};

// A failover must not wait for the copies of an excluded host, whose loss may be the reason for the exclusion.
struct FenceStreams {
  std::vector<StreamId> stream_ids;
  std::vector<StreamId> optional_stream_ids;
  bool needs_summaries = true;  // Of every stream outside the unfenced hosts, also the retired ones.
};

struct UndoPartialRollback {
  HostSet unfenced_hosts;
};

// Commits the cut to serve, together with the holds of what it abandons.
struct ResolveCut {
  ImageCut served;
  std::vector<StreamId> stream_ids;  // Those of `served` that are still in the group.
  Point first_point;                 // Of the new generation.
  Point reported_point;
  std::optional<ImageCut> undo_cut;      // What a failover without the target would have served.
  std::optional<ImageCut> excluded_cut;  // A final cut with acknowledged writes of streams that are not served.
  std::optional<ImageCut> unserved_cut;  // Newer content of production; see newer_points.h.
  std::vector<Hold> newer_holds;
  std::optional<ImageCut> incomplete_cut;  // It lacks acknowledged writes, which no consistent cut has.
  HostSet truncated_hosts;                 // `served` lacks acknowledged writes because of their old disks.
};

struct BeginGeneration {
  std::vector<pb::BeginGeneration> requests;
};

struct ServeVolumes {};

// Removes the intent. After PHASE_DRAINING, the group stays fenced.
struct CancelFailover {
  Error error;
};

}  // namespace failover_step

using FailoverStep =
    std::variant<failover_step::DrainSource, failover_step::StartGeneration, failover_step::FenceStreams,
                 failover_step::UndoPartialRollback, failover_step::ResolveCut, failover_step::BeginGeneration,
                 failover_step::ServeVolumes, failover_step::CancelFailover>;

FailoverStep plan_failover_step(const GroupSnapshot& group, const FailoverProgress& progress, WallTime now);

// Returns the phase in which a failover continues after StartGeneration.
pb::FailoverIntent::Phase choose_fenced_phase(const pb::CoordinatorState& state);

// Returns the streams that new points require, except those of `excluded_hosts`.
std::vector<StreamId> list_required_streams(const pb::GroupSpec& spec, const HostSet& excluded_hosts = {});

}  // namespace tidemark::coordinator
