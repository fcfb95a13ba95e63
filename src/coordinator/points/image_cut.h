// The content of a bookmark, test image, rollback or failover: one GSN for each included stream. It does no I/O.
#pragma once

#include <optional>
#include <vector>

#include "coordinator/group_snapshot.h"
#include "coordinator/points/pins.h"

namespace tidemark::coordinator {

// Every instance is consistent across its streams, because only the rules for offered points (offered_points.h) and
// final cuts (final_cut.h) construct one. It is readable when it is constructed, and stays so only while it is pinned.
class ImageCut {
 public:
  // These four return kPointNotOffered or kTrimmed if there is no such cut.
  static Result<ImageCut> select_offered(const GroupSnapshot& group, Point point, const HostSet& excluded_hosts = {});
  static Result<ImageCut> select_latest(const GroupSnapshot& group, const HostSet& excluded_hosts = {},
                                        Gsn last_gsn = kMaximumGsn);
  // Adds the acknowledged writes after `latest`, a result of select_latest. The streams must be fenced.
  static Result<ImageCut> select_final(const GroupSnapshot& group, ImageCut latest);
  // Returns the cut whose encode() is `stored`, without `excluded_hosts`. A final cut needs its pin `pin_id`.
  static Result<ImageCut> select_stored(const GroupSnapshot& group, const pb::ImageCut& stored, const PinId& pin_id,
                                        const HostSet& excluded_hosts = {});
  // `stored` is from an ArchivedHistory::Resolution.
  static Result<ImageCut> select_archived(const GroupSnapshot& group, const pb::ImageCut& stored,
                                          const HostSet& excluded_hosts);

  // Adds the writes of `stream_ids` that only the pin of another cut has. The union of consistent cuts is consistent.
  void merge_pinned_cut(const GroupSnapshot& group, const Pin& pin, const std::vector<StreamId>& stream_ids);

  // What operators name the cut by. That of a final cut is the boundary before the generation that fenced its streams.
  Point get_point() const { return point_; }
  // The newest offered point that the cut contains.
  Gsn get_base_gsn() const { return from_proto(cut_.point()); }
  // Whether it exceeds that point.
  bool is_final() const { return !cut_.overrides().empty(); }
  bool is_archived() const { return cut_.is_archived(); }
  // Whether it is archived, or has blocks that were not fetched yet.
  bool reads_archive(const OfferedPoints& points) const;
  const pb::Cut& get_gsns() const { return cut_; }
  // Returns nullopt if the cut lacks the stream.
  std::optional<Gsn> find_stream_gsn(StreamId stream_id) const;
  // Ascending.
  const std::vector<StreamId>& get_stream_ids() const { return stream_ids_; }
  // Returns those that are still in the group, or kFailedPrecondition if there are none.
  Result<std::vector<StreamId>> list_active_streams(const pb::GroupSpec& spec) const;
  const HostSet& get_excluded_hosts() const { return excluded_hosts_; }

  Pin build_pin(PinId id) const;
  pb::ImageCut encode() const;

 private:
  ImageCut(Point point, std::vector<StreamId> stream_ids, HostSet excluded_hosts);
  void load_cut(const pb::ImageCut& stored);
  void assign_address(const GroupSnapshot& group);

  Point point_;
  WallTime base_time_;  // The label of get_base_gsn().
  pb::Cut cut_;
  std::vector<StreamId> stream_ids_;
  HostSet excluded_hosts_;
};

// No sequencer grants such a GSN.
inline bool is_final_cut_address(Gsn gsn) {
  return !gsn.is_zero() && gsn == get_generation_boundary(get_generation(gsn.term));
}

}  // namespace tidemark::coordinator
