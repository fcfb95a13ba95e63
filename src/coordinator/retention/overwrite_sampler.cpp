#include "coordinator/retention/overwrite_sampler.h"

#include <algorithm>

#include "coordinator/points/write_pages.h"

namespace tidemark::coordinator {
namespace {

// A bulk overwrite has at least this fraction of the volumes' size or of journal_size, whichever is smaller.
constexpr uint64_t kBulkOverwriteDivisor = 4;
// From a backlog's arrival. What is left of it then counts as written on arrival.
constexpr Duration kReplayTimeout = 2s;
// A longer interval between samples is a silence, which the next label accounts for.
constexpr Duration kMaximumReportInterval = 250ms;
constexpr uint64_t kPageWriteCount = 10'000;

}  // namespace

OverwriteSampler::OverwriteSampler(GroupContext& group) : group_(group) { tasks_.spawn(process_samples()); }

void OverwriteSampler::add_sample(const KeptPoint& latest, Point earliest, std::optional<Point> backlog_start) {
  const auto spec = group_.store.get_spec();
  Sample sample{
      .elapsed_time = group_.store.get_elapsed_time(),
      .latest = latest,
      .minimum_bytes = std::min(sum_volume_bytes(*spec), spec->settings().journal_size_bytes()) / kBulkOverwriteDivisor,
      .backlog_start = backlog_start,
      .label_time = latest.point.time};
  const OfferedPoints& points = group_.copies.get_points();
  const std::optional<OfferedRange> range = points.find_range_at_or_before(latest.point.gsn, latest.excluded_hosts);
  Point last_change =
      std::ranges::max(range && range->has_first_label ? range->first : latest.point, earliest, {}, &Point::gsn);
  for (const pb::StreamSpec& stream : spec->streams()) {
    const pb::StreamSummary* summary = points.find_summary(stream.id());
    if (summary == nullptr || stream.is_joining()) continue;
    sample.total_bytes += summary->written_bytes_total() + summary->resync_bytes_total();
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
      replayed.total_bytes = std::min(replayed.total_bytes + write.extent().length(), sample.total_bytes);
      detector_.add_sample(clock_, replayed.latest, replayed.total_bytes, sample.minimum_bytes);
      TIDEMARK_PROBE("coordinator_backlog_write_replayed");
    }
    after = page.last;
  }
  replay_idle_time(sample.label_time);
  co_return Status();
}

}  // namespace tidemark::coordinator
