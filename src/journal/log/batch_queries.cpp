#include "journal/log/batch_queries.h"

#include <algorithm>

namespace tidemark::journal {
namespace {

constexpr uint32_t kMaximumListedWrites = 100'000;

}  // namespace

std::vector<Point> list_labels(const Batch& batch, Gsn highest_gsn) {
  const BatchHeader& header = batch.get_header();
  std::vector<Point> labels;
  labels.reserve(header.record_count + 2);
  const auto add_label = [&](uint64_t index, int64_t time_us) {
    const Point label{{header.term, index}, to_wall_time(time_us)};
    if (label.gsn <= highest_gsn) return;
    if (labels.empty() || labels.back().gsn < label.gsn) return labels.push_back(label);
    const auto position = std::ranges::lower_bound(labels, label.gsn, {}, &Point::gsn);
    if (position->gsn != label.gsn) labels.insert(position, label);
  };
  for (uint32_t index = 0; index < header.record_count; ++index) {
    const RecordHeader record = batch.get_record_header(index);
    add_label(record.index, record.time_us);
  }
  if (header.has_watermark()) {
    add_label(header.covered_first_index, header.covered_first_time_us);
    add_label(header.covered_last_index, header.covered_last_time_us);
  }
  return labels;
}

bool exceeds_key(Point label, const pb::FindLabel& request) {
  return request.has_gsn() ? label.gsn > from_proto(request.gsn()) : to_microseconds(label.time) > request.time_us();
}

bool search_labels(const Batch& batch, const pb::FindLabel& request, Gsn& highest_gsn, pb::FindLabel::Reply& reply) {
  for (const Point& label : list_labels(batch, highest_gsn)) {
    if (exceeds_key(label, request)) {
      *reply.mutable_following() = to_proto(label);
      return true;
    }
    *reply.mutable_preceding() = to_proto(label);
    highest_gsn = label.gsn;
  }
  return false;
}

void add_backward_label(const pb::StreamSummary& summary, const pb::FindLabel& request, pb::FindLabel::Reply& reply) {
  if (!reply.has_following()) return;
  for (const pb::BackwardStep& step : summary.backward_steps()) {
    const Point label = from_proto(step.label());
    if (label.gsn > from_proto(reply.following().gsn()) && !exceeds_key(label, request))
      *reply.mutable_backward() = step.label();
  }
}

bool is_reply_full(const pb::ListWrites& request, const pb::ListWrites::Reply& reply) {
  const uint32_t limit = request.limit() == 0 ? kMaximumListedWrites : std::min(request.limit(), kMaximumListedWrites);
  return static_cast<uint32_t>(reply.writes_size()) == limit;
}

bool append_writes(const Batch& batch, const pb::ListWrites& request, pb::ListWrites::Reply& reply) {
  const Gsn after = from_proto(request.after());
  const Gsn last = from_proto(request.last());
  for (uint32_t index = 0; index < batch.get_header().record_count; ++index) {
    const RecordHeader record = batch.get_record_header(index);
    const Gsn gsn{batch.get_header().term, record.index};
    const bool continues_write = !reply.writes().empty() && from_proto(reply.writes().rbegin()->point().gsn()) == gsn;
    if (gsn > last || (!continues_write && is_reply_full(request, reply))) return false;
    if (gsn <= after || record.type == RecordType::kRevert || (record.flags & kResyncFlag) != 0) continue;
    if (continues_write) {
      pb::Extent& extent = *reply.mutable_writes()->rbegin()->mutable_extent();
      extent.set_length(extent.length() + record.length);
      continue;
    }
    pb::Write& write = *reply.add_writes();
    *write.mutable_point() = to_proto(Point{gsn, to_wall_time(record.time_us)});
    write.set_volume_id(record.volume_id);
    *write.mutable_extent() = to_proto(record.get_extent());
  }
  return true;
}

}  // namespace tidemark::journal
