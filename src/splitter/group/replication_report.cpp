#include "splitter/group/replication_report.h"

namespace tidemark::splitter {
namespace {

// Later points require an admitted stream, so it must be replicating, with every restriction of `record` stored.
bool is_admissible(const StreamWriter& writer, const pb::GroupRecord& record) {
  return writer.is_recording() && writer.has_committed_range() &&
         std::ranges::all_of(writer.list_volumes(), [&record](const StreamVolume* member) {
           return (get_restrictions(record) & ~member->stored_restrictions) == 0;
         });
}

pb::HostReport::Spill build_spill_report(const HostContext& host) {
  pb::HostReport::Spill report;
  const uint64_t buffer_bytes = host.buffer.get_drop_threshold_bytes();
  report.set_capacity_bytes(host.spill_store.get_capacity_bytes());
  const uint64_t free_buffer_bytes = buffer_bytes - std::min(buffer_bytes, host.buffer.get_used_bytes());
  report.set_free_bytes(host.spill_store.get_free_bytes() + host.spill_store.estimate_encoded_bytes(free_buffer_bytes));
  report.set_bytes_per_second(host.spill_store.get_written_bytes_per_second());
  report.set_problem(host.spill_store.describe_problem());
  return report;
}

// Only the wall clock dates the writes of an earlier process. A time in the future shows that it has been set back.
std::optional<Duration> find_last_write_age(Runtime& runtime, const StreamSet& streams) {
  std::optional<MonotonicTime> write_time;
  int64_t stored_time_us = 0;
  for (Stream* stream : streams.list_streams()) {
    write_time = std::max(write_time, stream->get_writer().get_last_write_time());
    for (const StreamVolume* member : stream->get_writer().list_volumes())
      stored_time_us = std::max(stored_time_us, member->volume.get_state().last_write_time_us());
  }
  if (write_time) return runtime.get_monotonic_time() - *write_time;
  const Duration stored_age = runtime.get_wall_time() - to_wall_time(stored_time_us);
  return stored_time_us != 0 && stored_age >= 0us ? std::optional(stored_age) : std::nullopt;
}

}  // namespace

pb::HostReport build_replication_report(const HostContext& host, const StreamSet& streams,
                                        const pb::GroupRecord& record, const LagTracker& lag,
                                        MonotonicTime start_time) {
  pb::HostReport report;
  *report.mutable_spill() = build_spill_report(host);
  const MonotonicTime now = host.runtime.get_monotonic_time();
  MonotonicTime unprotected_time = now;
  Gsn covered_gsn = kMaximumGsn;
  for (Stream* stream : streams.list_streams()) {
    pb::HostReport::Stream& stream_report = *report.add_streams() = stream->build_report();
    if (stream_report.state() == pb::STREAM_STATE_REPLICATING && stream->get_writer().is_joining() &&
        !is_admissible(stream->get_writer(), record)) {
      stream_report.set_state(pb::STREAM_STATE_INITIALIZING);
    }
    unprotected_time = std::min(unprotected_time, stream->get_writer().get_unprotected_time());
    if (!stream->get_writer().is_joining()) covered_gsn = std::min(covered_gsn, stream->get_writer().get_covered_gsn());
  }
  const auto find_oldest_write = [&](Gsn gsn) {
    return std::min(unprotected_time, lag.get_oldest_write_time(gsn).value_or(now));
  };
  const MonotonicTime oldest_write_time = find_oldest_write({});
  // A fenced host's writes never reach a point, and its coordinator may not know of the failover yet.
  report.set_is_lag_unknown(record.is_fenced() || oldest_write_time == kUnknownWriteTime);
  if (!record.is_fenced()) {
    report.set_lag_us((now - std::max(oldest_write_time, start_time)).count());
    report.set_own_lag_us((now - std::max(find_oldest_write(covered_gsn), start_time)).count());
  }
  if (const std::optional<Duration> age = find_last_write_age(host.runtime, streams))
    report.set_last_write_age_us(age->count());
  return report;
}

}  // namespace tidemark::splitter
