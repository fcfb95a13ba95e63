#include "load/worker.h"

#include <sys/epoll.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <thread>

#include "common/content.h"

namespace tools {
namespace {

constexpr int64_t kMaintenanceIntervalNs = 20'000'000;
constexpr std::chrono::microseconds kPausedSendInterval(100);
constexpr uint64_t kMaximumOutstanding = 1 << 20;
constexpr int kMaximumArrivalsPerIteration = 4096;

double sum_shares(const std::vector<AssignedVolume>& volumes) {
  return std::transform_reduce(volumes.begin(), volumes.end(), 0.0, std::plus(), std::mem_fn(&AssignedVolume::share));
}

RecordKind get_record_kind(const Operation& operation) {
  if (!operation.is_write()) return RecordKind::kFlush;
  return operation.has_payload() ? RecordKind::kData : RecordKind::kZeros;
}

}  // namespace

Worker::Worker(LoadRun& run, std::vector<AssignedVolume> volumes)
    : run_(run),
      options_(run.options),
      volumes_(std::move(volumes)),
      schedule_(options_, options_.is_closed_loop() ? 0 : sum_shares(volumes_)),
      epoll_(check_system_call(epoll_create1(0), "epoll_create1")),
      scratch_(Connection::get_scratch_size(std::ranges::max(options_.write_sizes, {}, &WriteSize::bytes).bytes)) {
  for (const AssignedVolume& volume : volumes_) {
    states_.push_back({Connection(volume.description.nbd_uri, *this), hash_volume_name(volume.description.name)});
  }
}

void Worker::connect_volumes() {
  // These records bound the start of the first connections.
  for (uint32_t volume = 0; volume < states_.size(); ++volume) close_connection(volume);
  const int64_t deadline_ns = read_clock_ns() + convert_to_nanoseconds(options_.connect_timeout_seconds);
  std::vector<uint64_t> size_bytes;
  while (size_bytes.size() < states_.size()) {
    const Connection& connection = states_[size_bytes.size()].connection;
    if (connection.is_ready()) {
      size_bytes.push_back(connection.get_export_size());
      continue;
    }
    if (read_clock_ns() > deadline_ns || run_.is_stop_requested) {
      const VolumeDescription& volume = volumes_[size_bytes.size()].description;
      throw_error("cannot connect to volume={} at nbd_uri={}: {}", volume.name, volume.nbd_uri,
                  connection.get_handshake_error());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    maintain_connections();
  }
  workload_.emplace(options_, volumes_, size_bytes, combine_hashes(options_.seed, volumes_.front().history_index));
}

void Worker::run_load() {
  prctl(PR_SET_TIMERSLACK, 1000);  // The default slack of 50 us would be measured as latency.
  end_ns_ = run_.start_ns;
  for (const Phase& phase : options_.phases) end_ns_ += convert_to_nanoseconds(phase.seconds);
  int64_t maintenance_ns = 0;
  const int64_t reconnect_interval_ns = convert_to_nanoseconds(options_.reconnect_interval_seconds);
  int64_t reconnect_ns = run_.start_ns + reconnect_interval_ns;
  while (is_generating()) {
    if (const int64_t now_ns = read_clock_ns(); now_ns >= maintenance_ns) {
      maintenance_ns = now_ns + kMaintenanceIntervalNs;
      maintain_connections();
      for (uint32_t volume = 0; volume < states_.size(); ++volume) replenish_queue(volume);
    }
    start_due_operations();
    if (reconnect_interval_ns > 0 && read_clock_ns() >= reconnect_ns) {
      reconnect_ns = read_clock_ns() + reconnect_interval_ns;
      send_requests();
      if (const uint32_t volume = workload_->draw_volume(); states_[volume].connection.is_ready()) {
        handle_disconnection(volume);
      }
    }
    process_events(std::min({maintenance_ns, end_ns_, run_.start_ns + schedule_.get_next_arrival_ns()}));
  }
  const int64_t deadline_ns = read_clock_ns() + convert_to_nanoseconds(options_.drain_timeout_seconds);
  while (outstanding_count_ > 0 && read_clock_ns() < deadline_ns) {
    process_events(std::min(deadline_ns, read_clock_ns() + kMaintenanceIntervalNs));
  }
  statistics_.unanswered_requests = outstanding_count_;
  for (uint32_t volume = 0; volume < states_.size(); ++volume) close_connection(volume);
}

bool Worker::is_generating() const {
  if (run_.is_stop_requested || filled_volume_count_ == states_.size()) return false;
  if (options_.operation_limit > 0 && run_.started_operation_count >= options_.operation_limit) return false;
  // Arrivals that are overdue at the end still count: omitting them would hide an overloaded generator.
  return schedule_.get_next_arrival_ns() != ArrivalSchedule::kNever || read_clock_ns() < end_ns_;
}

void Worker::maintain_connections() {
  for (uint32_t volume = 0; volume < states_.size(); ++volume) {
    Connection& connection = states_[volume].connection;
    if (!connection.is_ready() && connection.advance_handshake()) watch_socket(volume, EPOLL_CTL_ADD);
  }
}

void Worker::start_due_operations() {
  const int64_t now_ns = read_clock_ns();
  for (int count = 0; count < kMaximumArrivalsPerIteration; ++count) {
    const int64_t scheduled_ns = run_.start_ns + schedule_.get_next_arrival_ns();
    if (scheduled_ns > now_ns) break;
    const uint32_t chain_length = start_chain(workload_->draw_volume(), scheduled_ns);
    if (chain_length == 0) break;
    schedule_.advance_by(chain_length * workload_->draw_interarrival_factor());
  }
}

void Worker::replenish_queue(uint32_t volume) {
  const VolumeState& state = states_[volume];
  while (state.chain_count < options_.queue_depth && state.connection.is_ready() &&
         outstanding_count_ < kMaximumOutstanding && is_generating()) {
    if (start_chain(volume, read_clock_ns()) == 0) break;
  }
}

uint32_t Worker::start_chain(uint32_t volume, int64_t scheduled_ns) {
  const std::optional<Operation> operation = workload_->create_operation(volume, scheduled_ns);
  if (!operation) {
    if (!std::exchange(states_[volume].is_filled, true)) ++filled_volume_count_;
    return 0;
  }
  const uint32_t chain_length = operation->kind == OperationKind::kLogWrite ? 2 : 1;
  if (options_.operation_limit > 0 &&
      run_.started_operation_count.fetch_add(chain_length) >= options_.operation_limit) {
    return 0;
  }
  ++states_[volume].chain_count;
  submit_operation(*operation);
  return chain_length;
}

void Worker::submit_operation(const Operation& operation) {
  Connection& connection = states_[operation.volume].connection;
  if (!connection.is_ready() || outstanding_count_ >= kMaximumOutstanding) {
    ++statistics_.skipped_operations;
    --states_[operation.origin_volume].chain_count;
    return;
  }
  ++outstanding_count_;
  connection.queue_operation(operation);
  if (!connection.is_send_blocked()) request_send(operation.volume);
}

void Worker::request_send(uint32_t volume) {
  if (!std::exchange(states_[volume].is_send_requested, true)) volumes_to_send_.push_back(volume);
}

void Worker::send_requests() {
  // A disconnection can append to volumes_to_send_, so this loop uses an index.
  for (size_t index = 0; index < volumes_to_send_.size(); ++index) {
    const uint32_t volume = volumes_to_send_[index];
    VolumeState& state = states_[volume];
    state.is_send_requested = false;
    if (!state.connection.is_ready()) continue;
    if (!state.connection.send_requests(scratch_)) {
      handle_disconnection(volume);
    } else if (state.is_polling_output != state.connection.is_send_blocked()) {
      watch_socket(volume, EPOLL_CTL_MOD);
    }
  }
  volumes_to_send_.clear();
}

bool Worker::is_receiving_paused() const {
  const int64_t pause_ns = convert_to_nanoseconds(options_.receive_pause_seconds);
  return pause_ns > 0 && (read_clock_ns() - run_.start_ns) / pause_ns % 2 == 0;
}

void Worker::process_events(int64_t deadline_ns) {
  send_requests();
  if (is_receiving_paused()) {
    for (uint32_t volume = 0; volume < states_.size(); ++volume) request_send(volume);
    std::this_thread::sleep_for(kPausedSendInterval);
    return;
  }
  const int64_t timeout_ns = std::max<int64_t>(0, deadline_ns - read_clock_ns());
  const timespec timeout{.tv_sec = timeout_ns / kNanosecondsPerSecond, .tv_nsec = timeout_ns % kNanosecondsPerSecond};
  std::array<epoll_event, 256> events;
  const int event_count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
  if (event_count < 0 && errno != EINTR) check_system_call(event_count, "epoll_pwait2");
  for (int index = 0; index < event_count; ++index) {
    const uint32_t volume = events[index].data.u32;
    Connection& connection = states_[volume].connection;
    if (events[index].events != EPOLLOUT && !connection.receive_replies(scratch_)) {
      handle_disconnection(volume);
    } else if (connection.is_send_blocked() ? (events[index].events & EPOLLOUT) != 0 : connection.has_backlog()) {
      request_send(volume);
    }
  }
  const uint64_t published_count = std::exchange(published_acknowledgement_count_, statistics_.acknowledged_writes);
  if (run_.history != nullptr && statistics_.acknowledged_writes > published_count) {
    run_.history->count_acknowledgements(statistics_.acknowledged_writes - published_count);
  }
}

void Worker::watch_socket(uint32_t volume, int epoll_operation) {
  VolumeState& state = states_[volume];
  state.is_polling_output = state.connection.is_send_blocked();
  epoll_event event{.events = state.is_polling_output ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.u32 = volume}};
  check_system_call(epoll_ctl(epoll_.get(), epoll_operation, state.connection.get_socket(), &event), "epoll_ctl");
}

void Worker::handle_disconnection(uint32_t volume) {
  ++statistics_.disconnections;
  close_connection(volume);
  if (options_.has_volatile_cache) states_[volume].freshness = {};
}

void Worker::close_connection(uint32_t volume) {
  states_[volume].connection.disconnect();
  states_[volume].disconnection_ns = read_clock_ns();
  record_issue({.volume = volume, .write_id = allocate_write_id()}, RecordKind::kDisconnection);
}

uint32_t Worker::allocate_write_id() {
  if (next_write_id_ % HistoryWriter::kChunkRecordCount == 0) {
    const uint64_t first_id = run_.next_chunk_id.fetch_add(HistoryWriter::kChunkRecordCount);
    if (first_id > UINT32_MAX) throw_error("the run exceeds the limit of {} writes", UINT32_MAX);
    next_write_id_ = first_id;
    if (run_.history != nullptr) run_.history->allocate_chunk(next_write_id_);
  }
  return next_write_id_++;
}

void Worker::prepare_request(Operation& operation, std::span<std::byte> payload) {
  operation.write_id = allocate_write_id();
  generate_content({states_[operation.volume].name_hash, operation.offset / kSectorBytes},
                   {run_.run_id, operation.write_id}, options_.content_shape, payload);
  record_issue(operation, get_record_kind(operation));
}

void Worker::record_issue(const Operation& operation, RecordKind kind) {
  if (run_.history == nullptr) return;
  WriteRecord& record = run_.history->get_record(operation.write_id);
  record.first_sector = operation.offset / kSectorBytes;
  record.volume_index = volumes_[operation.volume].history_index;
  record.sector_count = operation.length / kSectorBytes;
  record.is_fua = operation.is_fua ? 1 : 0;
  record.kind = kind;
  record.dependency_id = operation.dependency_id;
  record.issue_ns.store(read_clock_ns(), std::memory_order_release);
}

void Worker::finish_operation(const Operation& operation, Outcome outcome, std::span<const std::byte> data) {
  --outstanding_count_;
  switch (outcome) {
    case Outcome::kSucceeded: {
      const int64_t now_ns = read_clock_ns();
      record_success(operation, now_ns);
      verify_read(operation, data);
      if (operation.kind == OperationKind::kLogWrite) {
        submit_operation(workload_->create_dependent_write(operation, now_ns));
        return;
      }
      break;
    }
    case Outcome::kErrorReply:
      ++statistics_.error_replies;
      break;
    case Outcome::kUnanswered:
      if (operation.is_write()) ++statistics_.indeterminate_writes;
      break;
    case Outcome::kNotIssued:
      ++statistics_.skipped_operations;
      break;
  }
  --states_[operation.origin_volume].chain_count;
  replenish_queue(operation.origin_volume);
}

void Worker::record_success(const Operation& operation, int64_t now_ns) {
  const int64_t latency_ns = now_ns - operation.scheduled_ns;
  const bool is_measured = operation.scheduled_ns - run_.start_ns >= convert_to_nanoseconds(options_.warmup_seconds);
  if (operation.kind == OperationKind::kRead) {
    if (is_measured) statistics_.reads.record_latency(latency_ns);
    return;
  }
  if (run_.history != nullptr) {
    WriteRecord& record = run_.history->get_record(operation.write_id);
    record.acknowledge_ns.store(now_ns, std::memory_order_relaxed);
    if (options_.requires_fresh_reads) {
      const uint64_t first_sector = options_.working_set.pack_offset(operation.offset) / kSectorBytes;
      states_[operation.volume].freshness.add_acknowledged_write(record, first_sector);
    }
  }
  if (operation.kind == OperationKind::kFlush) {
    if (is_measured) statistics_.flushes.record_latency(latency_ns);
    return;
  }
  ++statistics_.acknowledged_writes;
  statistics_.seconds.resize((now_ns - run_.start_ns) / kNanosecondsPerSecond + 1);
  SecondStatistics& second = statistics_.seconds.back();
  ++second.write_count;
  second.maximum_latency_ns = std::max(second.maximum_latency_ns, latency_ns);
  if (!is_measured) return;
  if (operation.has_payload()) statistics_.measured_write_bytes += operation.length;
  statistics_.writes.record_latency(latency_ns);
  if (operation.kind == OperationKind::kLogWrite) statistics_.log_writes.record_latency(latency_ns);
}

bool Worker::is_stale(const Operation& read, uint64_t sector, uint32_t write_id) const {
  const WriteRecord& record = run_.history->get_record(write_id);
  const VolumeState& state = states_[read.volume];
  int64_t end_ns = record.acknowledge_ns;
  // An unanswered write precedes every write of the next connection.
  if (end_ns == 0 && record.issue_ns < state.disconnection_ns) end_ns = state.disconnection_ns;
  const uint64_t packed_sector = options_.working_set.pack_offset(sector * kSectorBytes) / kSectorBytes;
  return end_ns != 0 && state.freshness.is_replaced(packed_sector, end_ns, read.scheduled_ns);
}

// Only the sectors that this run wrote can be verified.
void Worker::verify_read(const Operation& operation, std::span<const std::byte> data) {
  for (size_t position = 0; position < data.size(); position += kSectorBytes) {
    const SectorAddress address{states_[operation.volume].name_hash, (operation.offset + position) / kSectorBytes};
    const SectorTag tag = decode_sector_tag(address, &data[position]);
    if (tag.run_id != run_.run_id) continue;
    if (!is_sector_intact(address, tag, options_.content_shape, &data[position])) {
      ++statistics_.corrupt_reads;
      return;
    }
    if (options_.requires_fresh_reads && is_stale(operation, address.sector, tag.write_id)) {
      ++statistics_.stale_reads;
      return;
    }
  }
}

}  // namespace tools
