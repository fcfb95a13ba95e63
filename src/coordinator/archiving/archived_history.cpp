#include "coordinator/archiving/archived_history.h"

#include <ranges>

#include "archive/archive_location.h"
#include "archive/archived_image.h"
#include "archive/log_queries.h"
#include "archive/object_format.h"
#include "archive/scrubber.h"
#include "coordinator/archiving/archived_groups.h"
#include "coordinator/archiving/group_definition.h"
#include "coordinator/commands/exports.h"
#include "protocol/archive_fetch.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kHistoryLoadTimeout = 10s;

// Returns the last GSN up to `last_gsn` at which `stream` has `volume` with its size, or zero. `stream` may be null.
Gsn find_last_specified_gsn(const pb::StreamSpec* stream, const pb::ArchivedGroup::Volume& volume, Gsn last_gsn) {
  if (stream == nullptr) return {};
  const auto volume_spec = std::ranges::find(stream->volumes(), volume.id(), &pb::VolumeSpec::id);
  if (volume_spec == stream->volumes().end()) return {};
  const Gsn gsn = std::min(last_gsn, find_change_gsn(*volume_spec, volume.size_bytes()));
  return get_volume_size(*volume_spec, gsn) == volume.size_bytes() ? gsn : Gsn();
}

// Leaves the points in (after, last] whose streams `location` can read for `spec`, without `excluded_hosts`. Returns
// the last GSN whose volumes `spec` lacks, or zero.
Gsn restrict_layouts(pb::ArchivedGroup& definition, const pb::GroupSpec& spec, const pb::ArchiveLocation& location,
                     const HostSet& excluded_hosts) {
  Gsn last_omitted_gsn;
  for (pb::ArchivedGroup::Layout& layout : *definition.mutable_layouts()) {
    *layout.mutable_last_gsn() = to_proto(std::min(from_proto(layout.last_gsn()), from_proto(location.last_gsn())));
    // The other direction of an imported group has other host names.
    for (pb::ArchivedGroup::Volume& volume : *layout.mutable_volumes()) {
      const auto* stream = find_stream(spec, archive::get_own_stream_id(volume.stream_id(), spec.id(), location));
      if (stream != nullptr && !location.paired_stream_ids().empty()) volume.set_host(stream->host());
    }
    erase_elements(*layout.mutable_volumes(),
                   [&](const auto& volume) { return excluded_hosts.contains(volume.host()); });
    const Gsn last_gsn = from_proto(layout.last_gsn());
    Gsn specified_gsn = last_gsn;
    for (const pb::ArchivedGroup::Volume& volume : layout.volumes()) {
      const StreamId stream_id = archive::get_own_stream_id(volume.stream_id(), spec.id(), location);
      specified_gsn = find_last_specified_gsn(find_stream(spec, stream_id), volume, specified_gsn);
    }
    if (specified_gsn == last_gsn || last_gsn <= from_proto(layout.after_gsn())) continue;
    last_omitted_gsn = last_gsn;
    if (specified_gsn > from_proto(layout.after_gsn())) {
      *layout.mutable_last_gsn() = to_proto(specified_gsn);
    } else {
      layout.clear_volumes();
    }
  }
  erase_elements(*definition.mutable_layouts(),
                 [](const auto& layout) { return from_proto(layout.last_gsn()) <= from_proto(layout.after_gsn()); });
  return last_omitted_gsn;
}

size_t count_withdrawals(const pb::GroupSpec& spec, const OfferedPoints& points) {
  size_t withdrawal_count = 0;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (const pb::StreamSummary* summary = points.find_summary(stream.id()))
      withdrawal_count += summary->withdrawn_size();
  }
  return withdrawal_count;
}

bool has_damaged_image(const ArchivedPoints& points, Gsn gsn) {
  const pb::Cut cut = points.get_cut(gsn);
  return std::ranges::any_of(points.list_volumes(gsn), [&](const pb::ArchivedGroup::Volume& volume) {
    return !points.get_view(volume.stream_id())
                ->graph.get_intact_graph()
                .is_readable(get_stream_gsn(cut, volume.stream_id()));
  });
}

}  // namespace

Task<Result<ArchivedHistory::Part>> ArchivedHistory::load_part(RestorableGroup& group, pb::ArchiveLocation location,
                                                               HostSet excluded_hosts) {
  CO_ASSIGN_OR_RETURN(const archive::Archive opened, co_await open_location(*group.appliance.archives, location));
  const std::string directory =
      archive::get_definition_directory(archive::get_group_directory(archive::get_directory_id(location)));
  CO_ASSIGN_OR_RETURN(const archive::Commit commit, co_await read_usable_commit(opened, directory));
  CO_ASSIGN_OR_RETURN(auto definition, parse_group_definition(commit.content));
  if (commit.sequence_number == 0) definition.set_name(group.get_name());
  const Gsn last_omitted_gsn = restrict_layouts(definition, *group.store.get_spec(), location, excluded_hosts);
  // The original site can have continued since the import, with numbers that this group also uses.
  erase_elements(*definition.mutable_bookmarks(), [&](const pb::ArchivedGroup::Bookmark& bookmark) {
    return from_proto(bookmark.point().gsn()) > from_proto(location.last_gsn());
  });
  const auto reused_points = location.group_id() == group.store.get_group_id() || location.is_fork_parent()
                                 ? ArchivedPoints::ReusedPoints::kOmit
                                 : ArchivedPoints::ReusedPoints::kOffer;
  CO_ASSIGN_OR_RETURN(ArchivedPoints points,
                      co_await ArchivedPoints::load_points(opened, std::move(definition), reused_points, location));
  if (location.group_id() == group.store.get_group_id()) points.omit_withdrawn_points(group.copies.get_points());
  co_return Part{std::move(location), std::move(points), last_omitted_gsn, commit.needs_newer_key()};
}

Task<Result<std::shared_ptr<const ArchivedHistory>>> ArchivedHistory::load_history(RestorableGroup& group,
                                                                                   HostSet excluded_hosts,
                                                                                   Duration maximum_age) {
  const auto spec = group.store.get_spec();
  const MonotonicTime now = group.runtime.get_monotonic_time();
  const size_t withdrawal_count = count_withdrawals(*spec, group.copies.get_points());
  if (const auto& cached = group.archive_reads.history;
      cached && cached->withdrawal_count_ == withdrawal_count && cached->spec_revision_ == spec->revision() &&
      cached->excluded_hosts_ == excluded_hosts && now - cached->read_time_ < maximum_age)
    co_return cached;
  const auto history = std::make_shared<ArchivedHistory>();
  history->group_id_ = spec->id();
  history->spec_revision_ = spec->revision();
  history->excluded_hosts_ = excluded_hosts;
  history->withdrawal_count_ = withdrawal_count;
  history->read_time_ = now;
  const std::vector<pb::ArchiveLocation> locations = archive::list_locations(*spec);
  for (auto location = locations.rbegin(); location != locations.rend(); ++location) {
    if (!location->offers_points()) continue;
    Result<Part> part =
        co_await run_with_timeout(group.runtime, kHistoryLoadTimeout, load_part(group, *location, excluded_hosts));
    if (!part) {
      co_return make_error(ErrorCode::kFailedPrecondition, "appliance={} cannot read archive={}: {}",
                           group.appliance.config.name, location->url(), part.error().message);
    }
    history->parts_.push_back(std::move(*part));
  }
  co_return group.archive_reads.history = history;
}

const ArchivedHistory::Part* ArchivedHistory::find_part(Gsn gsn) const {
  const auto part =
      std::find_if(parts_.rbegin(), parts_.rend(), [gsn](const Part& other) { return other.points.is_offered(gsn); });
  return part == parts_.rend() ? nullptr : &*part;
}

std::vector<OfferedRange> ArchivedHistory::list_ranges() const {
  std::vector<OfferedRange> ranges;
  for (const Part& part : parts_) std::ranges::copy(part.points.get_ranges(), std::back_inserter(ranges));
  // A fork begins with the journal's log, which its parent has too.
  std::ranges::sort(ranges, {}, [](const OfferedRange& range) { return std::pair(range.last.gsn, range.first.gsn); });
  return ranges;
}

Point ArchivedHistory::get_last_point() const {
  const std::vector<OfferedRange> ranges = list_ranges();
  return ranges.empty() ? Point() : ranges.back().last;
}

Gsn ArchivedHistory::get_last_omitted_gsn() const {
  Gsn gsn;
  for (const Part& part : parts_) gsn = std::max(gsn, part.last_omitted_gsn);
  return gsn;
}

std::string ArchivedHistory::describe_newer_host_points() const {
  const Part* part = find_part(get_last_point().gsn);
  return part == nullptr ? "" : part->points.describe_newer_host_points();
}

bool ArchivedHistory::is_inherited(Gsn gsn) const {
  return std::ranges::any_of(parts_,
                             [&](const Part& part) { return is_inherited(part) && part.points.is_offered(gsn); });
}

std::vector<archive::GsnInterval> ArchivedHistory::list_inherited_intervals() const {
  std::vector<archive::GsnInterval> intervals;
  for (const Part& part : parts_) {
    if (!is_inherited(part)) continue;
    // Otherwise the journal can have newer points below that floor.
    if (part.location.lost_histories().empty() && part.location.unverified_ends().empty())
      intervals.push_back({{}, std::min(part.points.get_floor_gsn(), from_proto(part.location.last_gsn()))});
    for (const OfferedRange& range : part.points.get_ranges())
      intervals.push_back({get_previous_gsn(range.first.gsn), range.last.gsn});
  }
  return archive::merge_intervals(std::move(intervals));
}

bool ArchivedHistory::is_thinned(Gsn gsn) const {
  return std::ranges::any_of(parts_, [gsn](const Part& part) {
    const std::vector<OfferedRange>& ranges = part.points.get_ranges();
    return !ranges.empty() && ranges.front().first.gsn <= gsn && gsn < part.points.get_floor_gsn();
  });
}

std::vector<pb::ArchivedGroup::Bookmark> ArchivedHistory::list_imported_bookmarks() const {
  const auto get_epoch = [](const auto& bookmark) {
    return get_pair_epoch(get_generation(bookmark.point().gsn().term()));
  };
  std::map<std::string, pb::ArchivedGroup::Bookmark> bookmarks_by_name;
  for (const Part& part : parts_) {
    if (!is_imported(part)) continue;
    // The points of two directions alternate.
    for (const auto& bookmark : part.points.get_definition().bookmarks()) {
      pb::ArchivedGroup::Bookmark& selected = bookmarks_by_name[bookmark.name()];
      if (get_epoch(bookmark) >= get_epoch(selected)) selected = bookmark;
    }
  }
  std::vector<pb::ArchivedGroup::Bookmark> bookmarks;
  std::ranges::move(std::views::values(bookmarks_by_name), std::back_inserter(bookmarks));
  std::ranges::sort(bookmarks, {}, [](const auto& bookmark) { return from_proto(bookmark.point().gsn()); });
  return bookmarks;
}

bool ArchivedHistory::has_other_term_id(const std::string& name, Point point, uint64_t term_id) const {
  for (const Part& part : parts_) {
    for (const pb::ArchivedGroup::Bookmark& bookmark : part.points.get_definition().bookmarks()) {
      if (bookmark.name() != name || from_proto(bookmark.point()) != point) continue;
      return bookmark.has_term_id() ? bookmark.term_id() != term_id : part.points.is_of_other_history(bookmark);
    }
  }
  return false;
}

Task<Result<ArchivedHistory::Resolution>> ArchivedHistory::resolve_point(std::string when) const {
  Result<Resolution> resolution = make_error(ErrorCode::kPointNotOffered, "the group has no archive");
  for (const Part& part : std::views::reverse(parts_)) {
    // The other direction can have a closer point than the one to which a time is rounded down.
    if (resolution && (!resolution->resolved.earlier_by || part.location.paired_stream_ids().empty())) continue;
    Result<Resolution> candidate = co_await resolve_in_part(part, when);
    if (!candidate && candidate.error().code != ErrorCode::kPointNotOffered) co_return candidate;
    if (!resolution || (candidate && candidate->resolved.point.gsn > resolution->resolved.point.gsn))
      resolution = std::move(candidate);
  }
  co_return resolution;
}

Task<Result<ArchivedHistory::Resolution>> ArchivedHistory::resolve_imported_bookmark(
    pb::ArchivedGroup::Bookmark bookmark) const {
  const auto is_same = [&](const pb::ArchivedGroup::Bookmark& other) {
    return other.name() == bookmark.name() && from_proto(other.point()) == from_proto(bookmark.point());
  };
  Result<Resolution> resolution = make_error(ErrorCode::kNotFound, "bookmark={} was not imported", bookmark.name());
  // A fork also lists the bookmarks whose points only its parent has.
  for (auto part = parts_.rbegin(); part != parts_.rend() && !resolution; ++part) {
    if (is_imported(*part) && std::ranges::any_of(part->points.get_definition().bookmarks(), is_same))
      resolution = co_await resolve_in_part(*part, bookmark.name());
  }
  co_return resolution;
}

Task<Result<std::vector<std::string>>> ArchivedHistory::list_inherited_damage() const {
  std::vector<std::string> messages;
  for (const Part& part : parts_) {
    if (!is_inherited(part) || part.location.has_other_writer()) continue;
    for (const StreamId stream_id : list_defined_streams(part.points.get_definition())) {
      for (const archive::Span& span : part.points.get_view(stream_id)->stream.spans()) {
        const Status verdict = co_await archive::Scrubber::read_span(part.points.get_archive(), span);
        if (!verdict && !archive::is_damage(verdict.error())) co_return std::unexpected(verdict.error());
        if (!verdict) messages.push_back(verdict.error().message);
      }
    }
  }
  co_return messages;
}

Task<Result<ArchivedHistory::Resolution>> ArchivedHistory::resolve_in_part(const Part& part, std::string when) const {
  CO_ASSIGN_OR_RETURN(ResolvedPoint resolved, co_await part.points.resolve_point(std::move(when)));
  const auto add_warning = [&](const std::string& warning) {
    resolved.warning += resolved.warning.empty() || warning.empty() ? warning : "; " + warning;
  };
  if (has_damaged_image(part.points, resolved.point.gsn))
    add_warning("the archive has damaged objects of this point, so some reads may fail");
  if (is_imported(part)) add_warning(part.points.describe_provisional_point(resolved.point.gsn));
  co_return Resolution{resolved, build_cut(part, resolved.point)};
}

pb::ImageCut ArchivedHistory::build_cut(const Part& part, Point point) const {
  pb::ImageCut cut;
  *cut.mutable_point() = to_proto(point);
  *cut.mutable_cut() = part.points.get_cut(point.gsn);
  cut.mutable_cut()->set_is_archived(true);
  *cut.mutable_cut()->mutable_archived_point() =
      archive::make_archived_point(part.location, from_proto(cut.cut().point()));
  for (const auto& [stream_id, gsn] : std::exchange(*cut.mutable_cut()->mutable_overrides(), {}))
    (*cut.mutable_cut()->mutable_overrides())[archive::get_own_stream_id(stream_id, group_id_, part.location)] = gsn;
  for (const pb::ArchivedGroup::Volume& volume : part.points.list_volumes(point.gsn))
    add_unique_element(*cut.mutable_stream_ids(),
                       archive::get_own_stream_id(volume.stream_id(), group_id_, part.location));
  return cut;
}

Task<Result<WritePage>> ArchivedHistory::read_write_page(Gsn after, Gsn last, uint64_t write_count) const {
  const ArchivedPoints& points = find_part(last)->points;
  last = std::min(last, from_proto(points.get_layout(get_next_gsn(after)).last_gsn()));
  std::set<StreamId> stream_ids;
  for (const pb::ArchivedGroup::Volume& volume : points.list_volumes(last)) stream_ids.insert(volume.stream_id());
  const pb::ListWrites request = make_write_page_request(after, last, write_count, stream_ids.size());
  std::vector<Task<Result<pb::ListWrites::Reply>>> tasks;
  tasks.reserve(stream_ids.size());
  for (const StreamId stream_id : stream_ids)
    tasks.push_back(list_writes(points.get_archive(), points.get_view(stream_id), request));
  std::vector<pb::ListWrites::Reply> replies;
  for (auto& reply : co_await wait_for_all(std::move(tasks))) {
    CO_ASSIGN_OR_RETURN(replies.emplace_back(), std::move(reply));
  }
  co_return merge_write_replies(request, replies);
}

bool has_archived_points(const pb::GroupSpec& spec) {
  return std::ranges::any_of(archive::list_locations(spec), &pb::ArchiveLocation::offers_points);
}

bool may_archive_offer(const RestorableGroup& group, Gsn gsn) {
  const auto spec = group.store.get_spec();
  const auto may_offer = [gsn](const pb::ArchiveLocation& location) {
    return location.offers_points() && gsn <= from_proto(location.last_gsn());
  };
  if (std::ranges::any_of(spec->former_archives(), may_offer)) return true;
  if (spec->settings().archive().url().empty()) return false;
  const std::optional<archive::RetainedPoints>& points = group.archive.retained_points;
  return !points || gsn >= points->floor_gsn || points->snapshot_gsns.contains(gsn) ||
         points->pinned_gsns.contains(gsn);
}

Gsn get_oldest_archived_gsn(RestorableGroup& group, const pb::Retention& retention) {
  const auto spec = group.store.get_spec();
  if (std::ranges::any_of(spec->former_archives(), &pb::ArchiveLocation::offers_points)) return {};
  Gsn oldest = kMaximumGsn;
  for (const pb::Cut& cut : group.archive_reads.list_kept_cuts(retention, group.runtime.get_monotonic_time()))
    oldest = std::min(oldest, from_proto(cut.point()));
  if (spec->settings().archive().url().empty()) return oldest;
  const archive::RetainedPoints points = group.archive.retained_points.value_or(archive::RetainedPoints());
  if (!points.pinned_gsns.empty()) oldest = std::min(oldest, *points.pinned_gsns.begin());
  return std::min({oldest, points.floor_gsn, points.snapshot_gsns.empty() ? Gsn() : *points.snapshot_gsns.begin()});
}

HostSet list_fetching_hosts(JournaledGroup& group) {
  std::vector<StreamId> stream_ids = list_served_streams(*group.store.get_spec());
  std::erase_if(stream_ids, [&](StreamId stream_id) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    return summary == nullptr || !needs_archive(*summary, kMaximumGsn);
  });
  return list_stream_hosts(*group.store.get_spec(), stream_ids);
}

Status check_no_archive_fetch(JournaledGroup& group) {
  if (list_fetching_hosts(group).empty()) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "group={} is still fetching blocks from its archive; repeat this when `group status` has no fetching_hosts",
      group.get_name());
}

}  // namespace tidemark::coordinator
