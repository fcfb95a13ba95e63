#include "archive/archived_image.h"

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

}  // namespace tidemark::archive
