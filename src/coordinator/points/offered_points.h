// Decides which points of a group are offered. It does no I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/site.pb.h"
#include "coordinator/coordinator.pb.h"
#include "coordinator/hosts.h"
#include "protocol/stream.pb.h"

namespace tidemark::coordinator {

// Every index from `first` to `last` is offered.
struct OfferedRange {
  bool contains(Gsn gsn) const { return first.gsn <= gsn && gsn <= last.gsn; }

  Point first;
  Point last;
  uint64_t term_id = 0;  // 0 for a pinned point below the trim point.
  // False where a change of the required streams cuts the range, and the time there is only a bound of the label.
  bool has_first_label = true;
  bool has_last_label = true;
};

struct RangeStart {
  Gsn gsn;
  pb::GapReason preceding_gap_reason = pb::GAP_REASON_UNKNOWN;
};

// A point is offered when every stream that it requires covers it, and it is at or above the trim point or pinned.
//
// Only each stream's ranges are stored, so an update costs as much as the ranges that it adds. Queries intersect them
// by binary search. They omit the streams of `excluded_hosts`, and treat a stream without a summary as covering
// nothing, so a result is complete only if list_unknown_streams is empty.
class OfferedPoints {
 public:
  // Forgets the streams that `spec` lacks, and the summaries of those whose history in `state` has changed.
  void set_streams(const pb::GroupSpec& spec, const pb::CoordinatorState& state);
  // If `retention` has adopted another restart of a stream, its points above the restart are no longer offered, and its
  // next summary replaces the current one.
  void set_retention(const pb::Retention& retention);
  // `summary` may omit the ranges that end below get_last_covered_gsn. One older than the current is ignored.
  void apply_summary(StreamId stream_id, const pb::StreamSummary& summary);

  Point get_trim_point() const { return trim_point_; }
  // The intersections that all backward searches have computed.
  uint64_t get_search_step_count() const { return search_step_count_; }
  // Returns the newest summary without its ranges, or nullptr.
  const pb::StreamSummary* find_summary(StreamId stream_id) const;
  // Returns zero if the stream has no range, or has not reported since its restart.
  Gsn get_last_covered_gsn(StreamId stream_id) const;
  // Returns the hosts of the currently required streams, first the one whose coverage ends first.
  std::vector<std::string> list_hosts_by_coverage() const;
  // Returns the lowest end of the currently required streams' coverage, or nullopt if one of them has none.
  std::optional<Point> find_lowest_coverage() const;
  // Returns the highest labelled GSN of any stream, which is at or above every offered point.
  std::optional<Point> find_newest_label() const;
  // Returns the streams without a summary, other than joining ones, that some point at or above the trim point
  // requires.
  std::vector<StreamId> list_unknown_streams(const HostSet& excluded_hosts = {}) const;
  // Returns the streams of the image at `point`.
  std::vector<StreamId> list_streams_at(Gsn point, const HostSet& excluded_hosts = {}) const;
  bool has_stream_at(Gsn point, StreamId stream_id) const;

  // These return the range that contains `gsn`, or else the nearest one on that side. A range ends where the set of
  // required streams changes.
  std::optional<OfferedRange> find_range_at_or_before(Gsn gsn, const HostSet& excluded_hosts = {}) const;
  std::optional<OfferedRange> find_range_at_or_after(Gsn gsn, const HostSet& excluded_hosts = {}) const;
  // Returns the end of find_range_at_or_before(last_gsn).
  std::optional<Point> find_latest_point(const HostSet& excluded_hosts = {}, Gsn last_gsn = kMaximumGsn) const;
  bool is_offered(Gsn gsn, const HostSet& excluded_hosts = {}) const;
  // Returns the hosts of the image at `gsn` whose own volumes are not offered there.
  HostSet list_uncovering_hosts(Gsn gsn) const;
  // Returns, per host, the result of find_latest_point without all other hosts.
  std::map<std::string, Point> list_latest_host_points(Gsn last_gsn = kMaximumGsn) const;
  // The same, but only at and above the trim point.
  std::map<std::string, Point> list_untrimmed_host_points(Gsn last_gsn) const;
  // Returns the newest point up to `last_gsn` whose image has the stream, without all other hosts. A failover can have
  // excluded the stream from later points of its host.
  std::optional<Point> find_latest_stream_point(StreamId stream_id, Gsn last_gsn = kMaximumGsn) const;
  // Whether `gsn` is below the trim point, and at or above the oldest kept point.
  bool is_in_thinned_history(Gsn gsn) const { return gsn >= oldest_kept_gsn_ && gsn < trim_point_.gsn; }
  // Returns the newest point that the last ranges of all streams share, even if it is below the trim point.
  std::optional<Point> find_last_common_point() const;
  // Whether some stream has not reported since its restart.
  bool has_restarted_stream() const;
  // Whether `gsn` is next to a change of the required streams that a version before 0.5.0 has recorded. That version
  // stored later times than their labels with the pins, bookmarks and images of such points.
  bool is_at_unlabelled_boundary(Gsn gsn) const;
  // Oldest first, joined across changes of the required streams.
  std::vector<OfferedRange> list_ranges(const HostSet& excluded_hosts = {}) const;
  // Like list_ranges, but omits nearly all ranges whose labels are in order and far from `time`. resolve_time then has
  // the same result, unless it finds backward labels.
  std::vector<OfferedRange> list_ranges_near(WallTime time, const HostSet& excluded_hosts) const;
  // Returns the stream's first range that begins above `after`, and follows a gap with one of `reasons`.
  std::optional<RangeStart> find_range_start(StreamId stream_id, Gsn after,
                                             std::initializer_list<pb::GapReason> reasons) const;
  // Explains the gap between the neighbouring offered points `after` and `before`.
  std::string describe_gap(Gsn after, Gsn before, const HostSet& excluded_hosts = {}) const;

 private:
  struct CoveredRange : OfferedRange {
    pb::GapReason preceding_gap_reason = pb::GAP_REASON_UNKNOWN;
    WallTime maximum_time;  // Of the labels of this and the earlier ranges.
  };
  struct Stream {
    // Without a label in `kept`, the new last point has the later label of the previous one.
    void truncate(Point kept);
    // Call it after adding or changing the last range.
    void index_last_labels();
    // Returns the first range that ends at or after `gsn`, or nullptr. Ascending searches take constant time.
    const CoveredRange* find_range_at_or_after(Gsn gsn) const;

    StreamId id = 0;
    std::string host;
    uint64_t history_id = 0;
    uint64_t restart_view = 0;
    bool has_restarted = false;  // Since `summary`.
    std::optional<pb::StreamSummary> summary;
    std::vector<CoveredRange> ranges;
    Duration largest_regression{};  // Of a label below an earlier one.
    // No later range follows a gap with that reason.
    std::map<pb::GapReason, Gsn> last_start_gsns;
    mutable size_t search_index = 0;  // Of the last result of find_range_at_or_after.
  };
  using StreamList = std::vector<const Stream*>;
  // The GSNs from `first` to `last`, which all require the same streams.
  struct Interval {
    Gsn first;
    Gsn last;
    StreamList streams;
    std::optional<WallTime> preceding_time;  // The label of the GSN before `first`.
    std::optional<WallTime> last_time;
    // `streams` share no point above the first and up to the second, and no later summary changes that.
    mutable std::pair<Gsn, Gsn> known_gap;
  };
  struct PinnedPoint {
    Point point;
    HostSet excluded_hosts;
  };

  void build_intervals(const pb::GroupSpec& spec, const pb::CoordinatorState& state);
  void forget_known_gaps();
  const Interval& get_interval(Gsn gsn) const;
  static StreamList select_streams(const Interval& interval, const HostSet& excluded_hosts);
  static std::map<std::string_view, StreamList> group_streams_by_host(const Interval& interval);
  static bool is_stream_in_pin(const PinnedPoint& pin, const Stream* stream);
  std::optional<OfferedRange> search_backward(const Interval& interval, Gsn start, const StreamList& streams) const;
  std::optional<OfferedRange> search_forward(const Interval& interval, Gsn start, const StreamList& streams) const;
  OfferedRange clip_range(OfferedRange range, const Interval& interval) const;
  // Outside `first` to `last`, it lists only pins, and the ranges at the ends of that span and of each interval.
  std::vector<OfferedRange> list_ranges_between(Gsn first, Gsn last, const HostSet& excluded_hosts) const;
  bool is_pin_offered(const PinnedPoint& pin, const HostSet& excluded_hosts) const;

  std::map<StreamId, Stream> streams_;
  std::vector<Interval> intervals_{{Gsn{}, kMaximumGsn, {}}};  // Ascending; they tile all GSNs.
  mutable uint64_t search_step_count_ = 0;
  std::set<Gsn> unlabelled_boundaries_;
  Point trim_point_;
  Gsn oldest_kept_gsn_ = kMaximumGsn;
  std::map<Gsn, bool> gap_flags_;         // The precedes_gap of each kept point.
  std::multimap<Gsn, PinnedPoint> pins_;  // Those below the trim point.
};

// Returns a GSN that follows every point of the earlier generations, and precedes those of `generation`.
inline Gsn get_generation_boundary(uint32_t generation) { return {get_generation_base(generation), 0}; }

}  // namespace tidemark::coordinator
