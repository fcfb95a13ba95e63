// The points of a group that its archive restores by itself. It needs no site.
#pragma once

#include "archive/stream_view.h"
#include "coordinator/points/time_resolution.h"

namespace tidemark::coordinator {

// Must outlive its calls.
class ArchivedPoints {
 public:
  // A reused point is one of a lost history whose GSN the group's journal has assigned again. That journal's site must
  // omit it, because it names images by GSN.
  enum class ReusedPoints { kOffer, kOmit };

  // `location` adds what a journal that has forked from this directory has lost.
  static Task<Result<ArchivedPoints>> load_points(archive::Archive archive, pb::ArchivedGroup definition,
                                                  ReusedPoints reused_points = ReusedPoints::kOffer,
                                                  pb::ArchiveLocation location = {});

  const archive::Archive& get_archive() const { return archive_; }
  const pb::ArchivedGroup& get_definition() const { return definition_; }
  // Oldest first.
  const std::vector<OfferedRange>& get_ranges() const { return ranges_; }
  // Only snapshot points and held bookmarks are offered below it.
  Gsn get_floor_gsn() const { return from_proto(definition_.floor().gsn()); }
  bool is_offered(Gsn gsn) const;
  // No later point is offered, whichever hosts are excluded.
  Gsn get_last_host_gsn() const;
  // Returns a warning if a silent host keeps writes of the others out of `latest`, or an empty string.
  std::string describe_newer_host_points() const;
  // Returns a warning if a host had not confirmed the offered point `gsn` by its last upload, or an empty string.
  std::string describe_provisional_point(Gsn gsn) const;
  // Removes the points that `journal`, of the site that has written them, has withdrawn since the last upload.
  void omit_withdrawn_points(const OfferedPoints& journal);
  bool is_in_lost_history(Gsn gsn) const;
  bool is_reused(Gsn gsn) const;
  // Whether the archive's image at the GSN of `bookmark` may be of another history than the bookmark.
  bool is_of_other_history(const pb::ArchivedGroup::Bookmark& bookmark) const;
  // `gsn` must be offered.
  const pb::ArchivedGroup::Layout& get_layout(Gsn gsn) const;
  // These two describe the image at an offered point, which may be a bookmark's final cut.
  std::vector<pb::ArchivedGroup::Volume> list_volumes(Gsn gsn) const;
  pb::Cut get_cut(Gsn gsn) const;
  const std::shared_ptr<const archive::StreamView>& get_view(StreamId stream_id) const { return views_.at(stream_id); }

  // Accepts the same `when` as resolve_point. A time between two snapshot points below the floor is rounded down.
  // It refuses the GSN of a reused point, which is ambiguous.
  Task<Result<ResolvedPoint>> resolve_point(std::string when) const;

 private:
  ArchivedPoints(archive::Archive archive, pb::ArchivedGroup definition)
      : archive_(std::move(archive)), definition_(std::move(definition)) {}

  std::vector<OfferedRange> list_covered_ranges(const pb::ArchivedGroup::Layout& layout) const;
  bool is_final_cut_readable(const pb::ArchivedGroup::Bookmark& bookmark) const;
  Status check_bookmark_entry(const pb::ArchivedGroup::Bookmark& bookmark) const;
  // Whether a restored site has given `label` to a GSN at which the archive has an earlier history.
  bool is_label_of_later_history(Point label) const;
  std::vector<Point> list_recorded_labels() const;
  void add_ranges(const pb::ArchivedGroup::Layout& layout, ReusedPoints reused_points);
  Task<Status> label_range_ends();
  Task<Result<Point>> label_point(OfferedRange range, Gsn gsn) const;
  Task<Result<std::vector<Point>>> find_labels(pb::FindLabel request, std::set<StreamId> stream_ids) const;
  Task<Result<ResolvedPoint>> resolve_gsn(Gsn gsn) const;
  Task<Result<ResolvedPoint>> resolve_wall_time(WallTime time) const;
  std::unexpected<Error> make_not_offered_error(const std::string& subject, Gsn position) const;

  archive::Archive archive_;
  pb::ArchivedGroup definition_;
  std::map<StreamId, std::shared_ptr<const archive::StreamView>> views_;
  std::vector<pb::LostHistory> lost_histories_;  // Of every stream.
  std::vector<Point> unverified_ends_;           // Likewise.
  std::vector<OfferedRange> ranges_;
  std::map<Gsn, pb::ArchivedGroup::Bookmark> final_cuts_;  // The readable ones, by address.
};

}  // namespace tidemark::coordinator
