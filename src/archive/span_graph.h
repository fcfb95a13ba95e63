// Which spans make up each image of a stream, and therefore which images are readable and which spans are needed. It
// does no I/O.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "archive/archive.pb.h"
#include "journal/index/index_entry.h"

namespace tidemark::archive {

using journal::GsnInterval;
using Span = pb::ArchiveSpan;

struct SpanId {
  auto operator<=>(const SpanId&) const = default;

  uint64_t epoch = 0;
  uint64_t number = 0;
};

inline SpanId to_span_id(const Span::Id& id) { return {id.epoch(), id.number()}; }

// Returns the number of removed spans.
size_t remove_spans(pb::ArchivedStream& stream, const std::function<bool(const Span&)>& predicate);

// Returns the union of `intervals`: ascending, and not adjacent.
std::vector<GsnInterval> merge_intervals(std::vector<GsnInterval> intervals);

// The records of `span` within `gsns`.
struct ImageLayer {
  const Span* span = nullptr;
  GsnInterval gsns;
};

class SpanGraph {
 public:
  // `stream` must outlive the graph and its results.
  explicit SpanGraph(const pb::ArchivedStream& stream);

  // Returns the graph without the damaged spans, and without the snapshots that are based on them.
  const SpanGraph& get_intact_graph() const { return intact_graph_ ? *intact_graph_ : *this; }
  bool has_damage() const { return intact_graph_ != nullptr; }

  // Ascending.
  const std::vector<const Span*>& get_logs() const { return logs_; }
  // By last_gsn.
  const std::multimap<Gsn, const Span*>& get_snapshots() const { return snapshots_; }

  // Returns the layers of the image at `at`, topmost first, or nullopt if that is not readable. They have a damaged
  // span only if no other chain exists; its other blocks can still be read.
  std::optional<std::vector<ImageLayer>> find_layers(Gsn at) const;
  bool is_readable(Gsn at) const { return find_layers(at).has_value(); }
  // Whether the image at `gsn` is of a lost history, or precedes an unverified end of the log.
  bool may_differ_from_journal(Gsn gsn) const;
  // Returns layers that write every byte in which two readable images differ.
  std::vector<ImageLayer> list_differing_layers(Gsn left, Gsn right) const;
  // Ascending, and not adjacent.
  std::vector<GsnInterval> list_readable_intervals() const;
  // Returns the intervals without a point that snapshots have superseded, without the GSNs of those snapshots.
  std::vector<GsnInterval> list_superseded_intervals() const;
  // Returns the union of the readable and the superseded intervals: ascending, and not adjacent.
  std::vector<GsnInterval> list_gapless_intervals() const;
  // Returns the spans that the images from `floor_gsn` on and those at `kept_gsns` need, now or once they are readable.
  // A superseded image needs none, unless it is kept.
  std::set<SpanId> compute_required_spans(Gsn floor_gsn, const std::set<Gsn>& kept_gsns) const;
  // Returns the consecutive logs to merge next, which are all encrypted with `key_id`, or none.
  std::vector<const Span*> plan_merge(uint64_t key_id) const;

 private:
  // A walk from an image towards the image of zeros. Its layers so far end with every record in (at, replayed_gsn].
  struct Walk {
    Gsn at;
    Gsn replayed_gsn = at;
  };

  SpanGraph() = default;

  std::shared_ptr<const SpanGraph> build_intact_graph() const;
  // Adds the next layers of `walk`. With `stop_gsn`, it uses no snapshot, and stops there if the log
  // leads there. Returns false if it cannot continue.
  bool advance_walk(Walk& walk, std::optional<Gsn> stop_gsn, std::vector<ImageLayer>& layers) const;
  const Span* find_log(Gsn gsn) const;
  const Span* find_snapshot(Gsn after, Gsn last, Gsn replayed_gsn) const;
  std::set<Gsn> list_boundaries() const;

  std::vector<const Span*> logs_;
  std::multimap<Gsn, const Span*> snapshots_;
  std::vector<GsnInterval> differing_intervals_;
  std::shared_ptr<const SpanGraph> intact_graph_;  // Null without damage.
};

}  // namespace tidemark::archive
