#include "coordinator/retention/overwrite_sampler.h"

#include <algorithm>

#include "coordinator/points/write_pages.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// A bulk overwrite has at least this fraction of the volumes' size or of journal_size, whichever is smaller.
constexpr uint64_t kBulkOverwriteDivisor = 4;
// From a backlog's arrival. What is left of it then counts as written on arrival.
constexpr Duration kReplayTimeout = 2s;
// A longer interval between samples is a silence, which the next label accounts for.
constexpr Duration kMaximumReportInterval = 250ms;
constexpr uint64_t kPageWriteCount = 10'000;
constexpr Duration kMinimumBacklogDuration = 400ms;
constexpr Duration kMaximumStallDuration = 1500ms;
// Beyond this many pending reports of a stream, its bytes count with the last of them.
constexpr size_t kMaximumPendingReportCount = 16'384;

// Whether the overwrite detector would miss the rate of the writes between two consecutive points. A brief stall does
// not count, because listing its writes would burden a site that is already overloaded.
bool is_backlog(const KeptPoint& previous, const KeptPoint& next) {
  const Duration distance = next.point.time - previous.point.time;
  const Duration interval = next.elapsed_time.value_or(Duration()) - previous.elapsed_time.value_or(Duration());
  return distance > std::clamp<Duration>(2 * interval, kMinimumBacklogDuration, kMaximumStallDuration);
}

uint64_t get_arrived_bytes(const pb::StreamSummary& summary) {
  return summary.written_bytes_total() + summary.resync_bytes_total();
}

}  // namespace

OverwriteSampler::OverwriteSampler(JournaledGroup& group) : group_(group) { tasks_.spawn(process_samples()); }

OverwriteSampler::OverwriteSampler(const OverwriteSampler& origin)
    : group_(origin.group_),
      detector_(origin.detector_),
      stream_bytes_(origin.stream_bytes_),
      latest_(origin.latest_),
      pending_samples_(origin.pending_samples_),
      previous_sample_(origin.previous_sample_),
      clock_(origin.clock_),
      unlabelled_duration_(origin.unlabelled_duration_),
      label_time_(origin.label_time_) {
  tasks_.spawn(process_samples());
}

uint64_t OverwriteSampler::count_bytes(const pb::StreamSpec& stream, const pb::StreamSummary& summary,
                                       const KeptPoint& latest) {
  auto& [counted_bytes, pending_reports] = stream_bytes_[stream.id()];
  if (latest.excluded_hosts.contains(stream.host())) return counted_bytes;
  const uint64_t bytes = get_arrived_bytes(summary);
  if (pending_reports.empty() || pending_reports.back().bytes != bytes) {
    if (pending_reports.size() == kMaximumPendingReportCount) pending_reports.pop_back();
    pending_reports.push_back(
        {bytes, group_.copies.get_points().get_last_covered_gsn(stream.id()), from_proto(summary.last_write()).time});
  }
  for (; !pending_reports.empty(); pending_reports.pop_front()) {
    const StreamReport& report = pending_reports.front();
    if (report.covered_gsn > latest.point.gsn && report.last_write_time > latest.point.time + kMaximumReportInterval)
      break;
    counted_bytes = report.bytes;
  }
  return counted_bytes;
}

void OverwriteSampler::add_sample(const KeptPoint& latest, Point earliest) {
  const auto spec = group_.store.get_spec();
  std::erase_if(stream_bytes_, [&](const auto& entry) { return find_stream(*spec, entry.first) == nullptr; });
  const std::optional<KeptPoint> previous = std::exchange(latest_, latest);
  const bool has_backlog = previous && is_backlog(*previous, latest) &&
                           previous->point.gsn >= from_proto(group_.store.get_retention()->trim_point());
  Sample sample{
      .elapsed_time = group_.store.get_elapsed_time(),
      .latest = latest,
      .minimum_bytes = std::min(sum_volume_bytes(*spec), spec->settings().journal_size_bytes()) / kBulkOverwriteDivisor,
      .backlog_start = has_backlog ? std::optional(previous->point) : std::nullopt,
      .label_time = latest.point.time};
  const OfferedPoints& points = group_.copies.get_points();
  const std::optional<OfferedRange> range = points.find_range_at_or_before(latest.point.gsn, latest.excluded_hosts);
  Point last_change =
      std::ranges::max(range && range->has_first_label ? range->first : latest.point, earliest, {}, &Point::gsn);
  for (const pb::StreamSpec& stream : spec->streams()) {
    const pb::StreamSummary* summary = points.find_summary(stream.id());
    if (summary == nullptr || stream.is_joining()) continue;
    sample.total_bytes += count_bytes(stream, *summary, latest);
    sample.arrived_bytes += get_arrived_bytes(*summary);
    last_change = std::ranges::max(last_change, from_proto(summary->last_write()), {}, &Point::gsn);
  }
  // It has the same image, and every time since then resolves to it.
  if (last_change.gsn < latest.point.gsn) sample.latest.point = last_change;
  if (!pending_samples_.empty() || sample.backlog_start) {
    pending_samples_.push_back(std::move(sample));
    backlog_added_.notify_all();
  } else {
    submit_sample(std::move(sample));
  }
}

bool OverwriteSampler::is_replaying_below(Gsn target) const {
  return std::ranges::any_of(pending_samples_, [&](const Sample& sample) {
    return sample.backlog_start && sample.backlog_start->gsn < target;
  });
}

void OverwriteSampler::advance_clock(WallTime label_time) {
  if (label_time == label_time_) return;
  const Duration step = std::max(label_time - std::exchange(label_time_, label_time), Duration::zero());
  clock_ += std::max(step, std::exchange(unlabelled_duration_, Duration::zero()));
}

void OverwriteSampler::submit_sample(Sample sample) {
  // A replay has counted a part of the pending reports.
  sample.total_bytes = std::max(sample.total_bytes, std::min(previous_sample_.total_bytes, sample.arrived_bytes));
  const bool has_new_label = sample.label_time != label_time_;
  advance_clock(sample.label_time);
  if (has_new_label || sample.total_bytes != previous_sample_.total_bytes) {
    if (!has_new_label)
      unlabelled_duration_ += std::min(sample.elapsed_time - previous_sample_.elapsed_time, kMaximumReportInterval);
    detector_.add_sample(clock_ + unlabelled_duration_, sample.latest, sample.total_bytes, sample.minimum_bytes);
  }
  previous_sample_ = std::move(sample);
}

Task<> OverwriteSampler::process_samples() {
  while (true) {
    while (pending_samples_.empty()) co_await backlog_added_.wait();
    const Sample& sample = pending_samples_.front();
    const Duration timeout = sample.elapsed_time + kReplayTimeout - group_.store.get_elapsed_time();
    if (sample.backlog_start && timeout > Duration::zero())
      std::ignore = co_await run_with_timeout(group_.runtime, timeout, replay_backlog(sample));
    submit_sample(std::move(pending_samples_.front()));
    pending_samples_.pop_front();
  }
}

Task<Status> OverwriteSampler::replay_backlog(Sample sample) {
  const HostSet& excluded_hosts = sample.latest.excluded_hosts;
  Sample replayed = previous_sample_;
  replayed.latest.excluded_hosts = excluded_hosts;
  const auto replay_idle_time = [&](WallTime end_time) {
    advance_clock(end_time);
    detector_.extend_idle_time(clock_, replayed.latest, replayed.total_bytes);
  };
  for (Gsn after = sample.backlog_start->gsn; after < sample.latest.point.gsn;) {
    const std::optional<OfferedRange> range =
        group_.copies.get_points().find_range_at_or_after(get_next_gsn(after), excluded_hosts);
    if (!range || range->first.gsn > sample.latest.point.gsn) break;
    CO_ASSIGN_OR_RETURN(
        const WritePage page,
        co_await read_write_page(group_, std::max(after, get_previous_gsn(range->first.gsn)),
                                 std::min(range->last.gsn, sample.latest.point.gsn), kPageWriteCount, excluded_hosts));
    for (const pb::Write& write : page.writes) {
      const Point point = from_proto(write.point());
      replay_idle_time(point.time);
      replayed.latest.point = point;
      replayed.latest.elapsed_time = sample.elapsed_time;
      replayed.total_bytes = std::min(replayed.total_bytes + write.extent().length(), sample.arrived_bytes);
      previous_sample_.total_bytes = replayed.total_bytes;
      detector_.add_sample(clock_, replayed.latest, replayed.total_bytes, sample.minimum_bytes);
      TIDEMARK_PROBE("coordinator_backlog_write_replayed");
    }
    after = page.last;
  }
  replay_idle_time(sample.label_time);
  co_return Status();
}

}  // namespace tidemark::coordinator
