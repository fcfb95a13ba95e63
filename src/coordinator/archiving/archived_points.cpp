#include "coordinator/archiving/archived_points.h"

#include "archive/archive_location.h"
#include "archive/archived_image.h"
#include "archive/directories.h"
#include "archive/log_queries.h"
#include "archive/lost_history.h"
#include "archive/object_format.h"
#include "base/units.h"
#include "coordinator/archiving/group_definition.h"
#include "coordinator/points/pins.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

// The uploads of a group's streams are not simultaneous, so their ends normally differ by less than this.
constexpr Duration kMaximumUploadSkew = 10s;

std::set<StreamId> list_streams(const pb::ArchivedGroup::Layout& layout) {
  std::set<StreamId> stream_ids;
  for (const pb::ArchivedGroup::Volume& volume : layout.volumes()) stream_ids.insert(volume.stream_id());
  return stream_ids;
}

// Both arguments are ascending.
std::vector<OfferedRange> clip_ranges(const std::vector<OfferedRange>& ranges,
                                      const std::vector<archive::GsnInterval>& intervals) {
  std::vector<OfferedRange> parts;
  for (const OfferedRange& range : ranges) {
    for (auto interval = std::ranges::lower_bound(intervals, range.first.gsn, {}, &archive::GsnInterval::last);
         interval != intervals.end() && interval->after < range.last.gsn; ++interval) {
      OfferedRange& part = parts.emplace_back(range);
      part.first.gsn = std::max(range.first.gsn, get_next_gsn(interval->after));
      part.last.gsn = std::min(range.last.gsn, interval->last);
      part.has_first_label &= part.first.gsn == range.first.gsn;
      part.has_last_label &= part.last.gsn == range.last.gsn;
    }
  }
  return parts;
}

std::vector<archive::GsnInterval> list_unexpired_intervals(const pb::ArchivedGroup& definition) {
  const Gsn floor_gsn = from_proto(definition.floor().gsn());
  std::vector<archive::GsnInterval> intervals;
  for (const Gsn gsn : list_retained_gsns(definition)) intervals.push_back({get_previous_gsn(gsn), gsn});
  intervals.push_back({floor_gsn.is_zero() ? Gsn() : get_previous_gsn(floor_gsn), kMaximumGsn});
  return intervals;
}

}  // namespace

Task<Result<ArchivedPoints>> ArchivedPoints::load_points(archive::Archive archive, pb::ArchivedGroup definition,
                                                         ReusedPoints reused_points, pb::ArchiveLocation location) {
  const std::set<StreamId> stream_ids = list_defined_streams(definition);
  std::vector<Task<Result<std::shared_ptr<const archive::StreamView>>>> tasks;
  tasks.reserve(stream_ids.size());
  for (const StreamId stream_id : stream_ids) {
    tasks.push_back(
        read_stream_view(archive, archive::get_stream_directory(archive::get_directory_id(definition), stream_id)));
  }
  ArchivedPoints points(archive, std::move(definition));
  auto stream_id = stream_ids.begin();
  for (auto& view : co_await wait_for_all(std::move(tasks))) {
    CO_ASSIGN_OR_RETURN(points.views_[*stream_id++], std::move(view));
  }
  std::ranges::copy(location.lost_histories(), std::back_inserter(points.lost_histories_));
  for (const pb::Point& end : location.unverified_ends()) points.unverified_ends_.push_back(from_proto(end));
  for (const auto& [id, view] : points.views_) {
    std::ranges::copy(view->stream.lost_histories(), std::back_inserter(points.lost_histories_));
    for (const pb::Point& end : view->stream.unverified_ends()) points.unverified_ends_.push_back(from_proto(end));
  }
  for (const pb::ArchivedGroup::Layout& layout : points.definition_.layouts()) points.add_ranges(layout, reused_points);
  for (const pb::ArchivedGroup::Bookmark& bookmark : points.definition_.bookmarks()) {
    if (reused_points == ReusedPoints::kOmit && points.is_reused(get_base_gsn(bookmark))) continue;
    if (points.is_final_cut_readable(bookmark) && !points.is_of_other_history(bookmark))
      points.final_cuts_[from_proto(bookmark.point().gsn())] = bookmark;
  }
  CO_RETURN_IF_ERROR(co_await points.label_range_ends());
  co_return points;
}

std::vector<OfferedRange> ArchivedPoints::list_covered_ranges(const pb::ArchivedGroup::Layout& layout) const {
  pb::GroupSpec spec;
  for (const StreamId stream_id : list_streams(layout)) spec.add_streams()->set_id(stream_id);
  OfferedPoints points;
  points.set_streams(spec, {});
  for (const pb::StreamSpec& stream : spec.streams()) {
    points.apply_summary(stream.id(), get_view(stream.id())->stream.summary());
  }
  return points.list_ranges();
}

bool ArchivedPoints::is_final_cut_readable(const pb::ArchivedGroup::Bookmark& bookmark) const {
  const Gsn address = from_proto(bookmark.point().gsn());
  const Gsn base_gsn = from_proto(bookmark.final_cut().point());
  if (!bookmark.has_final_cut() || (base_gsn < get_floor_gsn() && !bookmark.is_held()) ||
      address > get_last_defined_gsn(definition_) || address <= from_proto(get_layout(address).after_gsn()))
    return false;
  return std::ranges::all_of(bookmark.final_stream_ids(), [&](StreamId stream_id) {
    if (!views_.contains(stream_id)) return false;
    const archive::StreamView& view = *get_view(stream_id);
    const Gsn gsn = get_stream_gsn(bookmark.final_cut(), stream_id);
    // A stream that has restarted from an older disk has no such range.
    const auto precedes_cut = [&](const pb::CoverageRange& range) {
      return from_proto(range.first().gsn()) <= gsn && from_proto(range.last().gsn()) >= base_gsn;
    };
    return std::ranges::any_of(view.stream.summary().ranges(), precedes_cut) &&
           !is_withdrawn(view.stream.summary(), gsn) && view.graph.find_layers(gsn).has_value();
  });
}

bool ArchivedPoints::is_in_lost_history(Gsn gsn) const {
  return std::ranges::any_of(lost_histories_, [gsn](const pb::LostHistory& history) {
    return from_proto(history.after_gsn()) < gsn && gsn <= from_proto(history.last().gsn());
  });
}

bool ArchivedPoints::is_reused(Gsn gsn) const {
  return std::ranges::any_of(lost_histories_, [gsn](const pb::LostHistory& history) {
    return archive::get_reused_interval(history).contains(gsn);
  });
}

bool ArchivedPoints::is_label_of_later_history(Point label) const {
  const auto is_after_end = [&](Point end) { return label.gsn <= end.gsn && label.time > end.time; };
  return std::ranges::any_of(unverified_ends_, is_after_end) ||
         std::ranges::any_of(lost_histories_, [&](const pb::LostHistory& history) {
           return archive::get_reused_interval(history).contains(label.gsn) && is_after_end(from_proto(history.last()));
         });
}

bool ArchivedPoints::is_of_other_history(const pb::ArchivedGroup::Bookmark& bookmark) const {
  const Gsn gsn = get_base_gsn(bookmark);
  if (!bookmark.has_term_id()) return is_reused(gsn) || is_label_of_later_history(from_proto(bookmark.point()));
  const auto range = std::ranges::find_if(ranges_, [gsn](const OfferedRange& other) { return other.contains(gsn); });
  return range == ranges_.end() ? is_reused(gsn) : range->term_id != bookmark.term_id();
}

Status ArchivedPoints::check_bookmark_entry(const pb::ArchivedGroup::Bookmark& bookmark) const {
  if (!is_of_other_history(bookmark)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "bookmark={} is not in the archive of group={}: after a restore of the site, the archive may have "
                    "another history at point={}",
                    bookmark.name(), definition_.name(), from_proto(bookmark.point().gsn()));
}

// No stream's log needs to have these.
std::vector<Point> ArchivedPoints::list_recorded_labels() const {
  std::vector<Point> labels;
  for (const auto& point : definition_.snapshot_points()) labels.push_back(from_proto(point.point()));
  for (const auto& bookmark : definition_.bookmarks()) {
    if (bookmark.has_term_id() && is_of_other_history(bookmark)) continue;
    if (!bookmark.has_final_cut()) labels.push_back(from_proto(bookmark.point()));
  }
  std::erase_if(labels, [this](Point label) { return is_label_of_later_history(label); });
  return labels;
}

void ArchivedPoints::add_ranges(const pb::ArchivedGroup::Layout& layout, ReusedPoints reused_points) {
  std::vector<OfferedRange> ranges =
      clip_ranges(list_covered_ranges(layout), {{from_proto(layout.after_gsn()), from_proto(layout.last_gsn())}});
  ranges = clip_ranges(ranges, list_unexpired_intervals(definition_));
  for (const StreamId stream_id : list_streams(layout)) {
    ranges = clip_ranges(ranges, get_view(stream_id)->graph.list_readable_intervals());
    for (const archive::GsnInterval& incomplete : archive::list_incomplete_images(*get_view(stream_id)))
      ranges = clip_ranges(ranges, {{{}, incomplete.after}, {incomplete.last, kMaximumGsn}});
  }
  for (const pb::LostHistory& history : lost_histories_) {
    const archive::GsnInterval reused = archive::get_reused_interval(history);
    if (reused_points == ReusedPoints::kOmit)
      ranges = clip_ranges(ranges, {{{}, reused.after}, {reused.last, kMaximumGsn}});
  }
  for (const OfferedRange& range : ranges) {
    if (ranges_.empty() || range.has_first_label || get_next_gsn(ranges_.back().last.gsn) != range.first.gsn) {
      ranges_.push_back(range);
    } else {
      ranges_.back().last = range.last;
      ranges_.back().has_last_label = range.has_last_label;
    }
  }
}

Task<Status> ArchivedPoints::label_range_ends() {
  for (OfferedRange& range : ranges_) {
    CO_ASSIGN_OR_RETURN(range.first, co_await label_point(range, range.first.gsn));
    CO_ASSIGN_OR_RETURN(range.last, co_await label_point(range, range.last.gsn));
  }
  co_return Status();
}

Task<Result<Point>> ArchivedPoints::label_point(OfferedRange range, Gsn gsn) const {
  std::vector<Point> labels = list_recorded_labels();
  append_labels(range, labels);
  if (std::ranges::find(labels, gsn, &Point::gsn) == labels.end()) {
    pb::FindLabel request;
    *request.mutable_gsn() = to_proto(gsn);
    CO_ASSIGN_OR_RETURN(const auto stream_labels, co_await find_labels(request, list_streams(get_layout(gsn))));
    labels.insert(labels.end(), stream_labels.begin(), stream_labels.end());
  }
  co_return label_gsn(gsn, std::move(labels), range);
}

Task<Result<std::vector<Point>>> ArchivedPoints::find_labels(pb::FindLabel request,
                                                             std::set<StreamId> stream_ids) const {
  std::vector<Task<Result<pb::FindLabel::Reply>>> tasks;
  tasks.reserve(stream_ids.size());
  for (const StreamId stream_id : stream_ids) tasks.push_back(find_label(archive_, get_view(stream_id), request));
  std::vector<Point> labels;
  for (auto& result : co_await wait_for_all(std::move(tasks))) {
    // A point whose own label is damaged gets the time of a neighbour, so that the other points stay available.
    if (!result && request.has_gsn() && archive::is_damage(result.error())) continue;
    CO_ASSIGN_OR_RETURN(const pb::FindLabel::Reply reply, std::move(result));
    append_labels(reply, labels);
  }
  co_return labels;
}

bool ArchivedPoints::is_offered(Gsn gsn) const {
  return final_cuts_.contains(gsn) ||
         std::ranges::any_of(ranges_, [gsn](const OfferedRange& range) { return range.contains(gsn); });
}

const pb::ArchivedGroup::Layout& ArchivedPoints::get_layout(Gsn gsn) const {
  return *std::find_if(definition_.layouts().begin(), definition_.layouts().end(),
                       [gsn](const auto& layout) { return gsn <= from_proto(layout.last_gsn()); });
}

std::vector<pb::ArchivedGroup::Volume> ArchivedPoints::list_volumes(Gsn gsn) const {
  const auto final_cut = final_cuts_.find(gsn);
  std::vector<pb::ArchivedGroup::Volume> volumes;
  for (const pb::ArchivedGroup::Volume& volume : get_layout(gsn).volumes()) {
    if (final_cut == final_cuts_.end() ||
        std::ranges::count(final_cut->second.final_stream_ids(), volume.stream_id()) > 0)
      volumes.push_back(volume);
  }
  return volumes;
}

Gsn ArchivedPoints::get_last_host_gsn() const {
  Gsn gsn;
  for (const auto& [stream_id, view] : views_) gsn = std::max(gsn, get_coverage_end(view->stream.summary()).gsn);
  return std::min(gsn, get_last_defined_gsn(definition_));
}

std::string ArchivedPoints::describe_newer_host_points() const {
  if (ranges_.empty() || ranges_.back().last.gsn >= get_last_host_gsn()) return "";
  const Point latest = ranges_.back().last;
  const auto& volumes = get_layout(get_last_host_gsn()).volumes();
  HostSet lagging_hosts;
  for (const pb::ArchivedGroup::Volume& volume : volumes) {
    if (get_coverage_end(get_view(volume.stream_id())->stream.summary()).time <= latest.time + kMaximumUploadSkew)
      lagging_hosts.insert(volume.host());
  }
  const auto has_newer_write = [&](const pb::ArchivedGroup::Volume& volume) {
    return !lagging_hosts.contains(volume.host()) &&
           from_proto(get_view(volume.stream_id())->stream.summary().last_write().gsn()) > latest.gsn;
  };
  if (lagging_hosts.empty() || std::ranges::none_of(volumes, has_newer_write)) return "";
  return fmt::format(
      "the points of hosts={} end at time={}, and the archive has later writes of the other hosts; to use those, add "
      "{}",
      format_names(lagging_hosts), format_time(latest.time), format_exclusion_options(lagging_hosts));
}

std::string ArchivedPoints::describe_provisional_point(Gsn gsn) const {
  const pb::Cut cut = get_cut(gsn);
  HostSet hosts;
  Gsn confirmed_gsn = gsn;
  for (const pb::ArchivedGroup::Volume& volume : list_volumes(gsn)) {
    const pb::ProvisionalInterval& interval = get_view(volume.stream_id())->stream.summary().provisional();
    if (!contains_gsn(interval, get_stream_gsn(cut, volume.stream_id()))) continue;
    hosts.insert(volume.host());
    confirmed_gsn = std::min(confirmed_gsn, from_proto(interval.after()));
  }
  if (hosts.empty()) return "";
  const auto later = std::ranges::find_if(ranges_, [&](const auto& range) { return range.first.gsn > confirmed_gsn; });
  return fmt::format(
      "hosts={} restarted before point={}, and the archive lacks the result of the comparison of their volumes; if one "
      "came back with an old disk, {}",
      format_names(hosts), gsn,
      later == ranges_.begin() ? "this image is inconsistent, and no earlier one is offered"
                               : fmt::format("use `--at {}`, the last point before that restart",
                                             std::min(confirmed_gsn, later[-1].last.gsn)));
}

void ArchivedPoints::omit_withdrawn_points(const OfferedPoints& journal) {
  std::map<StreamId, const pb::StreamSummary*> summaries;
  for (const auto& [stream_id, view] : views_) {
    const pb::StreamSummary* summary = journal.find_summary(stream_id);
    if (summary != nullptr && !summary->withdrawn().empty()) summaries[stream_id] = summary;
  }
  if (summaries.empty()) return;
  const auto is_point_withdrawn = [&](Gsn gsn) {
    const pb::Cut cut = get_cut(gsn);
    return std::ranges::any_of(list_volumes(gsn), [&](const pb::ArchivedGroup::Volume& volume) {
      const auto summary = summaries.find(volume.stream_id());
      return summary != summaries.end() && is_withdrawn(*summary->second, get_stream_gsn(cut, volume.stream_id()));
    });
  };
  // A stream withdraws whole ranges.
  std::erase_if(ranges_, [&](const OfferedRange& range) {
    return is_point_withdrawn(range.first.gsn) || is_point_withdrawn(range.last.gsn);
  });
  std::erase_if(final_cuts_, [&](const auto& entry) { return is_point_withdrawn(entry.first); });
}

pb::Cut ArchivedPoints::get_cut(Gsn gsn) const {
  return final_cuts_.contains(gsn) ? final_cuts_.at(gsn).final_cut() : make_cut(gsn);
}

std::unexpected<Error> ArchivedPoints::make_not_offered_error(const std::string& subject, Gsn position) const {
  const auto later =
      std::ranges::find_if(ranges_, [&](const OfferedRange& range) { return range.first.gsn > position; });
  return make_error(
      ErrorCode::kPointNotOffered,
      "{} is not in the archive of group={}; nearest offered point before: {}; nearest offered point after: {}",
      subject, definition_.name(),
      format_neighbour(later == ranges_.begin() ? std::nullopt : std::optional(later[-1].last)),
      format_neighbour(later == ranges_.end() ? std::nullopt : std::optional(later->first)));
}

Task<Result<ResolvedPoint>> ArchivedPoints::resolve_gsn(Gsn gsn) const {
  if (final_cuts_.contains(gsn)) co_return ResolvedPoint{from_proto(final_cuts_.at(gsn).point())};
  for (const OfferedRange& range : ranges_) {
    if (!range.contains(gsn)) continue;
    CO_ASSIGN_OR_RETURN(const Point point, co_await label_point(range, gsn));
    co_return ResolvedPoint{point};
  }
  co_return make_not_offered_error("point=" + format_gsn(gsn), gsn);
}

Task<Result<ResolvedPoint>> ArchivedPoints::resolve_wall_time(WallTime time) const {
  pb::FindLabel request;
  request.set_time_us(to_microseconds(time));
  CO_ASSIGN_OR_RETURN(std::vector<Point> labels, co_await find_labels(request, list_defined_streams(definition_)));
  std::ranges::copy(list_recorded_labels(), std::back_inserter(labels));
  const TimeResolution resolution = resolve_time(time, std::move(labels), ranges_);
  const std::string warning = describe_backward_labels(resolution);
  if (resolution.point) co_return ResolvedPoint{*resolution.point, warning};
  const auto later = std::ranges::find_if(ranges_, [&](const OfferedRange& range) { return range.first.time > time; });
  if (time < from_proto(definition_.floor()).time && later != ranges_.begin()) {
    co_return round_time_down(time, later[-1].last, warning);
  }
  co_return make_not_offered_error("time=" + format_time(time), resolution.position);
}

Task<Result<ResolvedPoint>> ArchivedPoints::resolve_point(std::string when) const {
  if (when == kLatestPointName) {
    if (ranges_.empty()) co_return make_not_offered_error(when, kMaximumGsn);
    co_return ResolvedPoint{ranges_.back().last};
  }
  if (const Result<Gsn> gsn = parse_gsn(when)) {
    if (!is_reused(final_cuts_.contains(*gsn) ? get_base_gsn(final_cuts_.at(*gsn)) : *gsn)) {
      CO_ASSIGN_OR_RETURN(ResolvedPoint resolved, co_await resolve_gsn(*gsn));
      if (std::ranges::any_of(unverified_ends_, [&](Point end) { return *gsn <= end.gsn; })) {
        resolved.warning =
            "the journal has lost archived writes since this point; if the site was restored from a backup, it may "
            "have assigned this number again, so check the point's time";
      }
      co_return resolved;
    }
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "point={} is not in the archive of group={}: at that number it has only a history that the "
                         "site has lost in a restore, which `archive export` reads by a bookmark or a time",
                         *gsn, definition_.name());
  }
  for (const pb::ArchivedGroup::Bookmark& bookmark : definition_.bookmarks()) {
    if (bookmark.name() != when) continue;
    CO_RETURN_IF_ERROR(check_bookmark_entry(bookmark));
    Result<ResolvedPoint> resolved = co_await resolve_gsn(from_proto(bookmark.point().gsn()));
    if (!resolved && !bookmark.excluded_hosts().empty()) {
      resolved.error().message +=
          fmt::format("; bookmark={} needs {}", when, format_exclusion_options(to_host_set(bookmark.excluded_hosts())));
    }
    co_return resolved;
  }
  if (validate_name("bookmark", when)) {
    co_return make_error(ErrorCode::kNotFound, "bookmark={} is not in the archive of group={}; see `archive list`",
                         when, definition_.name());
  }
  CO_ASSIGN_OR_RETURN(const WallTime time, parse_absolute_or_relative_time(when, archive_.runtime.get_wall_time()));
  co_return co_await resolve_wall_time(time);
}

}  // namespace tidemark::coordinator
