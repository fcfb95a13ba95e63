#include "archive/archived_image.h"

#include "protocol/archive_fetch.h"
#include "protocol/repeated_field.h"

namespace tidemark::archive {
namespace {

// Returns the last range that begins at or before `gsn`, or nullptr.
const pb::CoverageRange* find_preceding_range(const StreamView& view, Gsn gsn) {
  const auto& ranges = view.stream.summary().ranges();
  const auto later = std::upper_bound(ranges.begin(), ranges.end(), gsn, [](Gsn key, const pb::CoverageRange& range) {
    return key < from_proto(range.first().gsn());
  });
  return later == ranges.begin() ? nullptr : &*std::prev(later);
}

bool leads_to_image_of_zeros(const StreamView& view, const pb::ArchiveFetch& fetch) {
  const std::vector<const Span*>& logs = view.graph.get_logs();
  const Gsn target = from_proto(fetch.archived_gsn());
  if (logs.empty() || !from_proto(logs.front()->after_gsn()).is_zero() ||
      target.term >= logs.front()->frames().first_gsn().term())
    return false;
  const auto is_stored_revert = [&](const Span::Revert& revert) {
    return from_proto(revert.gsn()) == from_proto(fetch.first_gsn()) && from_proto(revert.target()) == target;
  };
  return std::ranges::any_of(logs,
                             [&](const Span* log) { return std::ranges::any_of(log->reverts(), is_stored_revert); });
}

}  // namespace

pb::ArchivedPoint make_archived_point(const pb::ArchiveLocation& location, Gsn gsn) {
  pb::ArchivedPoint point;
  point.set_url(location.url());
  point.set_group_id(location.group_id());
  point.set_directory_id(location.directory_id());
  *point.mutable_gsn() = to_proto(gsn);
  return point;
}

void record_archived_failover(pb::GroupSpec& spec, const pb::ArchivedPoint& target) {
  erase_elements(*spec.mutable_archived_failovers(),
                 [&](const pb::ArchivedFailover& failover) { return failover.generation() == spec.generation(); });
  pb::ArchivedFailover& failover = *spec.add_archived_failovers();
  failover.set_generation(spec.generation());
  *failover.mutable_target() = target;
}

ArchivedImage get_fetched_image(const pb::GroupSpec& spec, const pb::ArchiveFetch& fetch) {
  ArchivedImage image{from_proto(fetch.archived_gsn())};
  for (const pb::ArchivedFailover& failover : spec.archived_failovers()) {
    if (failover.generation() == get_generation(fetch.first_gsn().term())) image.origin = failover.target();
  }
  return image;
}

bool has_image_of_point(const StreamView& view, Gsn gsn, Gsn point_gsn) {
  // The range before the GSN of a final cut can expire while that image is kept.
  const pb::CoverageRange* range = find_preceding_range(view, gsn);
  return (range == nullptr || from_proto(range->last().gsn()) >= point_gsn) && view.graph.is_readable(gsn);
}

bool has_covered_image(const StreamView& view, Gsn gsn) {
  return find_preceding_range(view, gsn) != nullptr && has_image_of_point(view, gsn, gsn);
}

bool has_fetched_image(const StreamView& view, const pb::GroupSpec& spec, const pb::ArchiveFetch& fetch) {
  const auto [gsn, origin] = get_fetched_image(spec, fetch);
  if (origin.url().empty()) return spec.former_archives().empty() && has_covered_image(view, gsn);
  const std::optional<pb::ArchiveLocation> location = find_own_location(spec);
  return location && is_same_location(origin, *location) && has_image_of_point(view, gsn, from_proto(origin.gsn()));
}

std::vector<GsnInterval> list_incomplete_images(const StreamView& view) {
  std::vector<GsnInterval> intervals;
  for (const pb::ArchiveFetch& fetch : view.stream.summary().archive_fetches()) {
    const std::vector<pb::ArchiveFetch> chain = list_fetch_chain(view.stream.summary(), from_proto(fetch.first_gsn()));
    const auto origin = std::ranges::find_if(chain, &pb::ArchiveFetch::has_archived_gsn);
    if (origin == chain.end() || !leads_to_image_of_zeros(view, *origin)) continue;
    intervals.push_back({get_previous_gsn(from_proto(fetch.first_gsn())),
                         fetch.has_end_gsn() ? get_previous_gsn(from_proto(fetch.end_gsn())) : kMaximumGsn});
  }
  return intervals;
}

}  // namespace tidemark::archive
