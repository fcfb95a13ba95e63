// The points of a group that its archives offer to commands.
#pragma once

#include "coordinator/archiving/archived_points.h"
#include "coordinator/group/restorable_group.h"
#include "coordinator/points/write_pages.h"

namespace tidemark::coordinator {

// Immutable. Must outlive its calls.
class ArchivedHistory {
 public:
  struct Resolution {
    ResolvedPoint resolved;
    pb::ImageCut cut;  // In the archive that has resolved the point.
  };

  // Returns a history that was read within `maximum_age`. It is empty if the group has no archive.
  static Task<Result<std::shared_ptr<const ArchivedHistory>>> load_history(RestorableGroup& group,
                                                                           HostSet excluded_hosts,
                                                                           Duration maximum_age = 1s);

  // Ascending by their last points. Those of a fork and its parent can overlap.
  std::vector<OfferedRange> list_ranges() const;
  // Returns zero if there is none.
  Point get_last_point() const;
  // Returns the last GSN that is omitted because the specification lacks its volumes, or zero.
  Gsn get_last_omitted_gsn() const;
  // Whether the newest archive has later points under a key that this appliance lacks.
  bool needs_newer_key() const { return !parts_.empty() && parts_.back().needs_newer_key; }
  // As in ArchivedPoints, for the archive that has the last point.
  std::string describe_newer_host_points() const;
  bool is_offered(Gsn gsn) const { return find_part(gsn) != nullptr; }
  // Whether a directory other than the group's own offers `gsn`.
  bool is_inherited(Gsn gsn) const;
  // Returns the GSNs whose points such directories offer or have expired: ascending, and not adjacent.
  std::vector<archive::GsnInterval> list_inherited_intervals() const;
  // Whether only hourly points remain after `gsn`.
  bool is_thinned(Gsn gsn) const;
  std::vector<pb::ArchivedGroup::Bookmark> list_imported_bookmarks() const;

  // Whether the archive shows that the bookmark `name` at `point` is of another history than the term `term_id`.
  bool has_other_term_id(const std::string& name, Point point, uint64_t term_id) const;

  // As ArchivedPoints::resolve_point, for a point, a time or `latest`.
  Task<Result<Resolution>> resolve_point(std::string when) const;
  // `bookmark` is from list_imported_bookmarks.
  Task<Result<Resolution>> resolve_imported_bookmark(pb::ArchivedGroup::Bookmark bookmark) const;
  // Reads every span of the directories other than the group's own, and returns the error of each damaged one.
  Task<Result<std::vector<std::string>>> list_inherited_damage() const;
  // As read_write_page. The writes must lie in one range.
  Task<Result<WritePage>> read_write_page(Gsn after, Gsn last, uint64_t write_count) const;

 private:
  struct Part {
    pb::ArchiveLocation location;
    ArchivedPoints points;
    Gsn last_omitted_gsn;
    bool needs_newer_key = false;
  };

  static Task<Result<Part>> load_part(RestorableGroup& group, pb::ArchiveLocation location, HostSet excluded_hosts);
  // Returns the newest one that offers `gsn`, or nullptr.
  const Part* find_part(Gsn gsn) const;
  bool is_inherited(const Part& part) const { return is_imported(part) || part.location.is_fork_parent(); }
  bool is_imported(const Part& part) const { return part.location.group_id() != group_id_; }
  Task<Result<Resolution>> resolve_in_part(const Part& part, std::string when) const;
  pb::ImageCut build_cut(const Part& part, Point point) const;

  uint64_t group_id_ = 0;
  uint64_t spec_revision_ = 0;
  size_t withdrawal_count_ = 0;
  HostSet excluded_hosts_;
  MonotonicTime read_time_;
  std::vector<Part> parts_;  // Oldest first.
};

bool has_archived_points(const pb::GroupSpec& spec);
// Returns false only if no archive offers `gsn`. It does no I/O.
bool may_archive_offer(const RestorableGroup& group, Gsn gsn);
// Returns the oldest GSN whose volumes an archived point can need in the specification.
Gsn get_oldest_archived_gsn(RestorableGroup& group, const pb::Retention& retention);
// Returns the hosts of the served streams that lack blocks, which only a writer at the recovery site can fetch.
HostSet list_fetching_hosts(JournaledGroup& group);
Status check_no_archive_fetch(JournaledGroup& group);

}  // namespace tidemark::coordinator
