#include "coordinator/points/image_cut.h"

#include <algorithm>
#include <set>

#include "coordinator/points/final_cut.h"
#include "coordinator/points/point_errors.h"
#include "protocol/archive_fetch.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {

ImageCut::ImageCut(Point point, std::vector<StreamId> stream_ids, HostSet excluded_hosts)
    : point_(point),
      base_time_(point.time),
      cut_(make_cut(point.gsn)),
      stream_ids_(std::move(stream_ids)),
      excluded_hosts_(std::move(excluded_hosts)) {
  std::ranges::sort(stream_ids_);
}

Result<ImageCut> ImageCut::select_offered(const GroupSnapshot& group, Point point, const HostSet& excluded_hosts) {
  RETURN_IF_ERROR(check_point_is_offered(group, point.gsn, excluded_hosts));
  return ImageCut(point, group.points.list_streams_at(point.gsn, excluded_hosts), excluded_hosts);
}

Result<ImageCut> ImageCut::select_latest(const GroupSnapshot& group, const HostSet& excluded_hosts, Gsn last_gsn) {
  return select_offered(group, group.points.find_latest_point(excluded_hosts, last_gsn).value_or(Point{}),
                        excluded_hosts);
}

Result<ImageCut> ImageCut::select_final(const GroupSnapshot& group, ImageCut latest) {
  const Gsn base_gsn = latest.get_base_gsn();
  ASSIGN_OR_RETURN(std::vector<StreamId> stream_ids, latest.list_active_streams(group.spec));
  for (const StreamId stream_id :
       list_final_streams(group.points, group.state, group.retention, base_gsn, latest.excluded_hosts_)) {
    if (!latest.find_stream_gsn(stream_id)) stream_ids.push_back(stream_id);
  }
  ImageCut cut(latest.point_, stream_ids, latest.excluded_hosts_);
  cut.cut_ = compute_final_cut(group.points, group.state, group.retention, base_gsn, stream_ids);
  RETURN_IF_ERROR(check_cut_is_readable(group.retention, cut.cut_, stream_ids));
  if (!cut.is_final()) return latest;
  cut.assign_address(group);
  return cut;
}

Result<ImageCut> ImageCut::select_stored(const GroupSnapshot& group, const pb::ImageCut& stored, const PinId& pin_id,
                                         const HostSet& excluded_hosts) {
  const Point point = from_proto(stored.point());
  if (stored.cut().is_archived()) return select_archived(group, stored, excluded_hosts);
  if (stored.cut().overrides().empty()) return select_offered(group, point, excluded_hosts);
  const Pin* pin = find_pin(group.retention, pin_id);
  const auto make_missing_error = [&] {
    return make_not_offered_error(group, "point=" + format_gsn(point.gsn), point.gsn, excluded_hosts);
  };
  if (pin == nullptr) return make_missing_error();
  HostSet unpinned_hosts = to_host_set(pin->excluded_hosts());
  const std::set<StreamId> stored_ids(stored.stream_ids().begin(), stored.stream_ids().end());
  std::vector<StreamId> stream_ids;
  HostSet lost_hosts;
  for (const pb::StreamSpec& stream : group.spec.streams()) {
    if (!stored_ids.contains(stream.id()) || excluded_hosts.contains(stream.host())) continue;
    stream_ids.push_back(stream.id());
    const pb::StreamSummary* summary = group.points.find_summary(stream.id());
    if (unpinned_hosts.contains(stream.host()) ||
        (summary != nullptr && is_withdrawn(*summary, get_stream_gsn(stored.cut(), stream.id()))))
      lost_hosts.insert(stream.host());
  }
  if (stream_ids.empty()) return make_missing_error();
  if (!lost_hosts.empty()) {
    return make_error(ErrorCode::kPointNotOffered,
                      "point={} of group={} has lost volumes of hosts={}; the others are offered with {}", point.gsn,
                      group.spec.name(), format_names(lost_hosts), format_exclusion_options(lost_hosts));
  }
  unpinned_hosts.insert(excluded_hosts.begin(), excluded_hosts.end());
  ImageCut cut(point, std::move(stream_ids), std::move(unpinned_hosts));
  cut.load_cut(stored);
  return cut;
}

Result<ImageCut> ImageCut::select_archived(const GroupSnapshot& group, const pb::ImageCut& stored,
                                           const HostSet& excluded_hosts) {
  ImageCut cut(from_proto(stored.point()), {stored.stream_ids().begin(), stored.stream_ids().end()}, excluded_hosts);
  cut.load_cut(stored);
  for (const StreamId stream_id : cut.stream_ids_) {
    // The archive learns of a withdrawal later than the journal.
    const pb::StreamSummary* summary = group.points.find_summary(stream_id);
    if (find_stream(group.spec, stream_id) == nullptr ||
        (summary != nullptr && is_withdrawn(*summary, get_stream_gsn(cut.cut_, stream_id))))
      return make_not_offered_error(group, "point=" + format_gsn(cut.point_.gsn), cut.point_.gsn, excluded_hosts);
  }
  return cut;
}

bool ImageCut::reads_archive(const OfferedPoints& points) const {
  return is_archived() || std::ranges::any_of(stream_ids_, [&](StreamId stream_id) {
           const pb::StreamSummary* summary = points.find_summary(stream_id);
           return summary != nullptr && needs_archive(*summary, get_stream_gsn(cut_, stream_id));
         });
}

void ImageCut::merge_pinned_cut(const GroupSnapshot& group, const Pin& pin, const std::vector<StreamId>& stream_ids) {
  for (const StreamId stream_id : stream_ids) {
    const std::optional<Gsn> own_gsn = find_stream_gsn(stream_id);
    if (!own_gsn) stream_ids_.insert(std::ranges::lower_bound(stream_ids_, stream_id), stream_id);
    if (const Gsn gsn = get_stream_gsn(pin.cut(), stream_id); !own_gsn || gsn > *own_gsn)
      (*cut_.mutable_overrides())[stream_id] = to_proto(gsn);
  }
  if (is_final()) assign_address(group);
}

void ImageCut::load_cut(const pb::ImageCut& stored) {
  cut_ = stored.cut();
  if (stored.base_time_us() != 0) base_time_ = to_wall_time(stored.base_time_us());
}

void ImageCut::assign_address(const GroupSnapshot& group) {
  point_.gsn = get_generation_boundary(group.spec.generation());
  for (const StreamId stream_id : stream_ids_) {
    const pb::StreamSummary* summary = group.points.find_summary(stream_id);
    if (summary != nullptr && from_proto(summary->last_write().gsn()) <= get_stream_gsn(cut_, stream_id))
      point_.time = std::max(point_.time, from_proto(summary->last_write()).time);
  }
}

std::optional<Gsn> ImageCut::find_stream_gsn(StreamId stream_id) const {
  if (!std::ranges::binary_search(stream_ids_, stream_id)) return std::nullopt;
  return get_stream_gsn(cut_, stream_id);
}

Result<std::vector<StreamId>> ImageCut::list_active_streams(const pb::GroupSpec& spec) const {
  std::vector<StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_active(stream) && find_stream_gsn(stream.id())) stream_ids.push_back(stream.id());
  }
  if (!stream_ids.empty()) return stream_ids;
  return make_error(ErrorCode::kFailedPrecondition,
                    "every volume of point={} has been removed from group={}; use `image open` to read it", point_.gsn,
                    spec.name());
}

Pin ImageCut::build_pin(PinId id) const {
  Pin pin = make_pin(std::move(id), {get_base_gsn(), base_time_}, excluded_hosts_);
  *pin.mutable_cut() = cut_;
  return pin;
}

pb::ImageCut ImageCut::encode() const {
  pb::ImageCut message;
  *message.mutable_point() = to_proto(point_);
  *message.mutable_cut() = cut_;
  if (base_time_ != point_.time) message.set_base_time_us(to_microseconds(base_time_));
  message.mutable_stream_ids()->Assign(stream_ids_.begin(), stream_ids_.end());
  return message;
}

}  // namespace tidemark::coordinator
