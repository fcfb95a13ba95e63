// Builds a group's specification, state and summaries for tests of the coordinator's I/O-free classes.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "coordinator/points/offered_points.h"
#include "coordinator/points/required_pins.h"
#include "coordinator/retention/trim_plan.h"

namespace tidemark::coordinator {

// The label of a point is its term in hours plus its index in seconds.
inline Point make_point(uint64_t term, uint64_t index) {
  return {{term, index}, WallTime(std::chrono::hours(term & UINT32_MAX) + std::chrono::seconds(index))};
}

class HistoryFixture : public testing::Test {
 protected:
  // Stream N belongs to "hostN".
  pb::StreamSpec& add_stream(StreamId stream_id) {
    pb::StreamSpec& stream = *spec.add_streams();
    stream.set_id(stream_id);
    stream.set_host(fmt::format("host{}", stream_id));
    apply_definitions();
    return stream;
  }

  void add_streams(size_t stream_count) {
    for (StreamId stream_id = 1; stream_id <= stream_count; ++stream_id) add_stream(stream_id);
  }

  void apply_definitions() {
    points.set_streams(spec, state);
    points.set_retention(retention);
  }

  GroupSnapshot get_snapshot() const { return {spec, state, retention, points}; }

  void update_required_pins() {
    replace_required_pins(retention, compute_required_pins(get_snapshot(), retention.trim_cut()));
  }

  // Reports one range, as the reply to a watch that knows the earlier ones does.
  void cover_range(StreamId stream_id, uint64_t term, uint64_t first_index, uint64_t last_index,
                   pb::GapReason reason = pb::GAP_REASON_UNKNOWN, uint64_t term_id = 7) {
    pb::StreamSummary& summary = summaries[stream_id];
    summary.clear_ranges();
    pb::CoverageRange& range = *summary.add_ranges();
    *range.mutable_first() = to_proto(make_point(term, first_index));
    *range.mutable_last() = to_proto(make_point(term, last_index));
    range.set_term_id(term_id);
    range.set_preceding_gap_reason(reason);
    *summary.mutable_highest_gsn() = range.last().gsn();
    publish_summary(stream_id);
  }

  void append_write(StreamId stream_id, uint64_t term, uint64_t index) {
    *summaries[stream_id].mutable_last_write() = to_proto(make_point(term, index));
    *summaries[stream_id].mutable_highest_gsn() = to_proto(Gsn{term, index});
    publish_summary(stream_id);
  }

  void add_session(StreamId stream_id, uint32_t revision, uint64_t end_index) {
    pb::SyncSession& session = *summaries[stream_id].add_sync_sessions();
    session.set_revision(revision);
    *session.mutable_end() = to_proto(Gsn{1, end_index});
    session.set_has_ended(true);
    append_write(stream_id, 1, end_index);
  }

  void trim_to(Point point) {
    advance_trim_point(retention, spec, state, points, point);
    apply_definitions();
  }

  void publish_summary(StreamId stream_id) {
    pb::StreamSummary& summary = summaries[stream_id];
    summary.mutable_position()->set_sequence(summary.position().sequence() + 1);
    points.apply_summary(stream_id, summary);
  }

  // Returns, for example, "1.5-1.9 2.1-2.4".
  std::string format_ranges(const HostSet& excluded_hosts = {}) const {
    std::vector<std::string> texts;
    for (const OfferedRange& range : points.list_ranges(excluded_hosts)) {
      texts.push_back(fmt::format("{}-{}", range.first.gsn, range.last.gsn));
    }
    return fmt::to_string(fmt::join(texts, " "));
  }

  pb::GroupSpec spec;
  pb::CoordinatorState state;
  pb::Retention retention;
  std::map<StreamId, pb::StreamSummary> summaries;
  OfferedPoints points;
};

}  // namespace tidemark::coordinator
