#include "coordinator/archiving/group_definition.h"

#include <google/protobuf/util/message_differencer.h>

#include "archive/intervals.h"
#include "coordinator/points/pins.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

using Layout = pb::ArchivedGroup::Layout;
using SnapshotPoint = pb::ArchivedGroup::SnapshotPoint;

Gsn get_snapshot_gsn(const SnapshotPoint& point) { return from_proto(point.point().gsn()); }

// The images after one of these GSNs, up to the next one, have the same volumes.
std::set<Gsn> list_layout_boundaries(const pb::GroupSpec& spec, const pb::CoordinatorState& state) {
  std::set<Gsn> boundaries;
  for (const pb::StreamSpec& stream : spec.streams()) {
    boundaries.insert({from_proto(stream.required_after()), from_proto(stream.retired_after())});
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      boundaries.insert(from_proto(volume.removed_after()));
      for (const pb::VolumeSpec::Size& size : volume.sizes()) boundaries.insert(from_proto(size.after()));
    }
  }
  for (const pb::CoordinatorState::Exclusion& exclusion : state.exclusions()) {
    for (const uint32_t generation : {exclusion.generation(), exclusion.generation() + 1}) {
      boundaries.insert(Gsn{get_generation_base(generation), 0});
    }
  }
  return boundaries;
}

Layout build_layout(const pb::GroupSpec& spec, const OfferedPoints& points, Gsn after, Gsn last) {
  Layout layout;
  *layout.mutable_after_gsn() = to_proto(after);
  *layout.mutable_last_gsn() = to_proto(last);
  for (const StreamId stream_id : points.list_streams_at(last)) {
    const pb::StreamSpec& stream = *find_stream(spec, stream_id);
    for (const pb::VolumeSpec& volume_spec : stream.volumes()) {
      const std::optional<uint64_t> size_bytes = get_volume_size(volume_spec, last);
      if (!size_bytes) continue;
      pb::ArchivedGroup::Volume& volume = *layout.add_volumes();
      volume.set_stream_id(stream_id);
      volume.set_host(stream.host());
      volume.set_id(volume_spec.id());
      volume.set_name(volume_spec.name());
      volume.set_size_bytes(*size_bytes);
    }
  }
  return layout;
}

bool continues_layout(const Layout& earlier, const Layout& later) {
  return from_proto(earlier.last_gsn()) == from_proto(later.after_gsn()) &&
         std::equal(earlier.volumes().begin(), earlier.volumes().end(), later.volumes().begin(), later.volumes().end(),
                    google::protobuf::util::MessageDifferencer::Equals);
}

// A change of a silent host's volume takes effect after that host's last point, and one of a standby host's after the
// last point of its direction. The layouts can have passed both.
void truncate_layouts_at_volume_changes(pb::ArchivedGroup& definition, const pb::GroupSpec& spec) {
  std::map<VolumeId, const pb::VolumeSpec*> volume_specs;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) volume_specs[volume.id()] = &volume;
  }
  Gsn end_gsn = kMaximumGsn;
  for (const Layout& layout : definition.layouts()) {
    for (const pb::ArchivedGroup::Volume& volume : layout.volumes()) {
      const auto volume_spec = volume_specs.find(volume.id());
      if (volume_spec == volume_specs.end()) continue;
      const Gsn change_gsn = find_change_gsn(*volume_spec->second, volume.size_bytes());
      if (change_gsn < from_proto(layout.last_gsn())) end_gsn = std::min(end_gsn, change_gsn);
    }
  }
  // The earlier layouts cannot be built again.
  end_gsn = std::max(end_gsn, from_proto(spec.settings().archive().after_gsn()));
  erase_elements(*definition.mutable_layouts(),
                 [&](const Layout& layout) { return from_proto(layout.after_gsn()) >= end_gsn; });
  if (get_last_defined_gsn(definition) > end_gsn)
    *definition.mutable_layouts()->rbegin()->mutable_last_gsn() = to_proto(end_gsn);
}

}  // namespace

Gsn find_change_gsn(const pb::VolumeSpec& volume, uint64_t size_bytes) {
  for (const pb::VolumeSpec::Size& size : volume.sizes()) {
    if (size.bytes() > size_bytes) return from_proto(size.after());
  }
  return is_active(volume) ? kMaximumGsn : from_proto(volume.removed_after());
}

Gsn get_last_defined_gsn(const pb::ArchivedGroup& definition) {
  return definition.layouts().empty() ? Gsn() : from_proto(definition.layouts().rbegin()->last_gsn());
}

Gsn get_last_complete_gsn(const pb::ArchivedGroup& definition) {
  const Gsn last_gsn = get_last_defined_gsn(definition);
  const pb::ArchivedGroup::IncompleteInterval& interval = definition.incomplete_interval();
  return from_proto(interval.last_gsn()) == last_gsn ? from_proto(interval.after_gsn()) : last_gsn;
}

Point find_last_definable_point(const pb::ArchivedGroup& definition, const OfferedPoints& points) {
  if (!has_incomplete_points(definition)) return points.find_latest_point().value_or(Point());
  return points.find_newest_label().value_or(Point());
}

void extend_layouts(pb::ArchivedGroup& definition, const pb::GroupSpec& spec, const pb::CoordinatorState& state,
                    const OfferedPoints& points) {
  const Gsn complete_gsn =
      std::max(get_last_complete_gsn(definition), points.find_latest_point().value_or(Point()).gsn);
  const Gsn newest_gsn = find_last_definable_point(definition, points).gsn;
  if (newest_gsn >= get_last_defined_gsn(definition)) truncate_layouts_at_volume_changes(definition, spec);
  std::set<Gsn> boundaries = list_layout_boundaries(spec, state);
  boundaries.insert(newest_gsn);
  Gsn after = std::max(get_last_defined_gsn(definition), from_proto(spec.settings().archive().after_gsn()));
  while (after < newest_gsn) {
    const Gsn last = *boundaries.upper_bound(after);
    Layout layout = build_layout(spec, points, std::exchange(after, last), last);
    if (!definition.layouts().empty() && continues_layout(*definition.layouts().rbegin(), layout)) {
      *definition.mutable_layouts()->rbegin()->mutable_last_gsn() = layout.last_gsn();
    } else {
      *definition.add_layouts() = std::move(layout);
    }
  }
  definition.clear_incomplete_interval();
  if (const Gsn last_gsn = get_last_defined_gsn(definition); complete_gsn < last_gsn) {
    *definition.mutable_incomplete_interval()->mutable_after_gsn() = to_proto(complete_gsn);
    *definition.mutable_incomplete_interval()->mutable_last_gsn() = to_proto(last_gsn);
  }
}

Gsn drop_withdrawn_snapshot_points(pb::ArchivedGroup& definition, const OfferedPoints& points) {
  const Gsn floor_gsn = from_proto(definition.floor().gsn());
  const bool has_replacement = points.find_latest_point().has_value();
  Gsn last_confirmed_gsn = kMaximumGsn;
  erase_elements(*definition.mutable_snapshot_points(), [&](const pb::ArchivedGroup::SnapshotPoint& point) {
    const Gsn gsn = from_proto(point.point().gsn());
    if (gsn <= floor_gsn) return false;
    for (const StreamId stream_id : points.list_streams_at(gsn)) {
      const pb::StreamSummary* summary = points.find_summary(stream_id);
      if (summary == nullptr) continue;
      if (is_withdrawn(*summary, gsn) && has_replacement) return true;
      const bool is_provisional = summary->has_provisional() && !summary->provisional().has_ended() &&
                                  gsn > from_proto(summary->provisional().after());
      if (is_provisional || is_withdrawn(*summary, gsn))
        last_confirmed_gsn = std::min(last_confirmed_gsn, get_previous_gsn(gsn));
    }
    return false;
  });
  return last_confirmed_gsn;
}

void insert_snapshot_point(pb::ArchivedGroup& definition, Point archived, Duration elapsed) {
  auto& points = *definition.mutable_snapshot_points();
  const auto next = std::ranges::lower_bound(points, archived.gsn, {}, get_snapshot_gsn);
  if (archived.gsn <= from_proto(definition.floor().gsn()) ||
      (next != points.end() && get_snapshot_gsn(*next) == archived.gsn))
    return;
  const auto index = next - points.begin();
  SnapshotPoint point;
  point.set_elapsed_us(next == points.end() ? elapsed.count() : next->elapsed_us());
  *point.mutable_point() = to_proto(archived);
  *points.Add() = std::move(point);
  std::rotate(points.pointer_begin() + index, points.pointer_end() - 1, points.pointer_end());
}

Gsn find_due_floor_gsn(const pb::ArchivedGroup& definition, const pb::GroupSettings& settings, Gsn highest_floor_gsn,
                       Duration elapsed) {
  Gsn floor_gsn = from_proto(definition.floor().gsn());
  for (const SnapshotPoint& point : definition.snapshot_points()) {
    if (elapsed.count() - point.elapsed_us() >= settings.retention_us() && get_snapshot_gsn(point) <= highest_floor_gsn)
      floor_gsn = std::max(floor_gsn, get_snapshot_gsn(point));
  }
  return floor_gsn;
}

void keep_points_before_gap(pb::ArchivedGroup& definition, const std::vector<Point>& points, Duration elapsed) {
  for (const Point point : points) insert_snapshot_point(definition, point, elapsed);
  const bool has_expired_point = std::ranges::any_of(points, [&](Point point) {
    return std::ranges::count(definition.snapshot_points(), point.gsn, get_snapshot_gsn) == 0;
  });
  for (SnapshotPoint& point : *definition.mutable_snapshot_points()) {
    point.set_precedes_gap(std::ranges::count(points, get_snapshot_gsn(point), &Point::gsn) != 0 ||
                           (has_expired_point && point.precedes_gap()));
  }
}

void update_snapshot_points(pb::ArchivedGroup& definition, const pb::GroupSettings& settings, Point latest,
                            Gsn highest_floor_gsn, Duration elapsed) {
  const Duration retention(settings.retention_us());
  const auto get_age = [elapsed](const SnapshotPoint& point) { return elapsed - Duration(point.elapsed_us()); };
  auto& points = *definition.mutable_snapshot_points();
  // A restored or replaced etcd has moved the elapsed time back.
  if (const Duration age = points.empty() ? 0us : get_age(*points.rbegin()); age < 0us) {
    for (SnapshotPoint& point : points) point.set_elapsed_us(point.elapsed_us() + age.count());
  }
  if (points.empty() || (get_age(*points.rbegin()) >= archive::get_snapshot_interval(retention) &&
                         latest.gsn > from_proto(points.rbegin()->point().gsn()))) {
    SnapshotPoint& point = *points.Add();
    *point.mutable_point() = to_proto(latest);
    point.set_elapsed_us(elapsed.count());
  }
  const Gsn floor_gsn = find_due_floor_gsn(definition, settings, highest_floor_gsn, elapsed);
  if (floor_gsn > from_proto(definition.floor().gsn()))
    *definition.mutable_floor() = std::ranges::find(points, floor_gsn, get_snapshot_gsn)->point();
  std::optional<int64_t> previous_hour;
  erase_elements(points, [&](const SnapshotPoint& point) {
    const int64_t hour = Duration(point.elapsed_us()) / archive::kLongTermPointInterval;
    return get_snapshot_gsn(point) < floor_gsn && !point.precedes_gap() &&
           (get_age(point) > get_archive_retention(settings) || std::exchange(previous_hour, hour) == hour);
  });
}

Point get_window_start(const pb::ArchivedGroup& definition) {
  const auto& points = definition.snapshot_points();
  if (const auto kept = std::ranges::find_if(points, &SnapshotPoint::precedes_gap); kept != points.end())
    return from_proto(kept->point());
  return from_proto(definition.has_floor() ? definition.floor() : points[0].point());
}

Gsn get_base_gsn(const pb::ArchivedGroup::Bookmark& bookmark) {
  return from_proto(bookmark.has_final_cut() ? bookmark.final_cut().point() : bookmark.point().gsn());
}

std::vector<pb::Cut> list_held_cuts(const pb::ArchivedGroup& definition) {
  std::vector<pb::Cut> cuts;
  for (const pb::ArchivedGroup::Bookmark& bookmark : definition.bookmarks()) {
    if (bookmark.is_held())
      cuts.push_back(bookmark.has_final_cut() ? bookmark.final_cut() : make_cut(get_base_gsn(bookmark)));
  }
  return cuts;
}

std::set<Gsn> list_retained_gsns(const pb::ArchivedGroup& definition) {
  std::set<Gsn> gsns;
  for (const auto& point : definition.snapshot_points()) gsns.insert(from_proto(point.point().gsn()));
  for (const pb::Cut& cut : list_held_cuts(definition)) gsns.insert(from_proto(cut.point()));
  gsns.erase(gsns.lower_bound(from_proto(definition.floor().gsn())), gsns.end());
  return gsns;
}

void drop_expired_definitions(pb::ArchivedGroup& definition) {
  const std::set<Gsn> retained_gsns = list_retained_gsns(definition);
  const Gsn oldest_gsn = retained_gsns.empty() ? from_proto(definition.floor().gsn()) : *retained_gsns.begin();
  erase_elements(*definition.mutable_bookmarks(), [&](const pb::ArchivedGroup::Bookmark& bookmark) {
    return bookmark.revision() == 0 && from_proto(bookmark.point().gsn()) < oldest_gsn;
  });
  erase_elements(*definition.mutable_layouts(),
                 [&](const Layout& layout) { return from_proto(layout.last_gsn()) < oldest_gsn; });
}

std::set<StreamId> list_defined_streams(const pb::ArchivedGroup& definition) {
  std::set<StreamId> stream_ids;
  for (const Layout& layout : definition.layouts()) {
    for (const pb::ArchivedGroup::Volume& volume : layout.volumes()) stream_ids.insert(volume.stream_id());
  }
  return stream_ids;
}

}  // namespace tidemark::coordinator
