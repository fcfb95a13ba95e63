#include "support/simulated_runtime.h"

#include "io/network/cluster_version.h"
namespace tidemark {

SimulatedRuntime::SimulatedRuntime(SimulatedWorld& world, MemoryFileSystem& file_system, NodeIdentity identity)
    : Runtime(*identity.release),
      scheduler_(world.scheduler),
      file_system_(file_system),
      identity_(std::move(identity)),
      process_(std::make_shared<SimulatedProcess>(identity_.name)),
      monotonic_origin_(scheduler_.get_random().draw_duration(1s, 1000h)) {
  identity_.version = get_cluster_version().shared_from_this();
  network_ = world.network.attach_process(identity_, process_);
}

SimulatedRuntime::~SimulatedRuntime() { mark_dead(); }

std::unique_ptr<Timer> SimulatedRuntime::start_timer(Duration delay, Callback callback) {
  // Time advances even for a zero delay, so that a polling loop cannot stop the clock.
  return scheduler_.start_timer(std::max(delay, 1us), process_, std::move(callback));
}

void SimulatedRuntime::submit_job(Callback job, Callback on_complete) {
  start_job_step(draw_job_delay(), [this, job = std::move(job), on_complete = std::move(on_complete)]() mutable {
    const uint64_t previous_bytes = file_system_.get_written_bytes_total();
    const uint64_t previous_mutation_count = file_system_.get_mutation_count();
    const uint64_t previous_read_bytes = file_system_.get_read_bytes_total();
    const uint64_t previous_sync_count = file_system_.get_sync_count();
    file_system_.take_read_delay();  // Reads outside a job take no time.
    job();
    const Duration read_delay = file_system_.take_read_delay();
    const uint64_t written_bytes = file_system_.get_written_bytes_total() - previous_bytes;
    if (const std::optional<SharedDisk>& disk = job_delays_.shared_disk) {
      const auto sync_count = static_cast<int64_t>(file_system_.get_sync_count() - previous_sync_count);
      const uint64_t read_bytes = file_system_.get_read_bytes_total() - previous_read_bytes;
      return transfer_job_bytes(written_bytes + read_bytes,
                                read_delay + sync_count * disk->sync_latency + draw_job_delay(),
                                std::move(on_complete));
    }
    const Duration disk_delay = reserve_disk_time(written_bytes, job_delays_.disk_bytes_per_second);
    if (file_system_.get_mutation_count() == previous_mutation_count) {
      start_job_step(read_delay + draw_job_delay(), std::move(on_complete));
    } else {
      complete_disk_job(read_delay + disk_delay + draw_job_delay(), std::move(on_complete));
    }
  });
}

void SimulatedRuntime::complete_disk_job(Duration delay, Callback on_complete) {
  start_job_step(delay, [this, on_complete = std::move(on_complete)]() mutable {
    job_delays_.is_disk_hung ? complete_disk_job(100ms, std::move(on_complete)) : on_complete();
  });
}

void SimulatedRuntime::submit_inline_job(Callback job, InlineJobCompletion on_complete) {
  // An appliance's inline jobs sync, and a host's only reach the page cache.
  if (job_delays_.shared_disk && identity_.role == Role::kAppliance)
    return submit_job(std::move(job), [on_complete = std::move(on_complete)]() mutable { on_complete(0us); });
  const Duration delay = draw_job_delay();
  const Duration blocked_time = delay > job_delays_.maximum_delay ? delay : 0us;
  Callback complete = [on_complete = std::move(on_complete), blocked_time]() mutable { on_complete(blocked_time); };
  start_job_step(blocked_time / 2,
                 [this, job = std::move(job), complete = std::move(complete), blocked_time]() mutable {
                   job();
                   start_job_step(blocked_time / 2, std::move(complete));
                 });
}

void SimulatedRuntime::submit_offloadable_job(Callback job, InlineJobCompletion on_complete) {
  if (!is_saturated_) return submit_inline_job(std::move(job), std::move(on_complete));
  submit_job(std::move(job), [on_complete = std::move(on_complete)]() mutable { on_complete(0us); });
}

void SimulatedRuntime::transfer_job_bytes(uint64_t bytes, Duration delay, Callback on_complete) {
  if (bytes == 0 || !job_delays_.shared_disk) return complete_disk_job(delay, std::move(on_complete));
  constexpr uint64_t kRequestBytes = 128 * 1024;
  const uint64_t request_bytes = std::min(bytes, kRequestBytes);
  start_job_step(reserve_disk_time(request_bytes, job_delays_.shared_disk->bytes_per_second),
                 [this, bytes = bytes - request_bytes, delay, on_complete = std::move(on_complete)]() mutable {
                   transfer_job_bytes(bytes, delay, std::move(on_complete));
                 });
}

Duration SimulatedRuntime::reserve_disk_time(uint64_t bytes, std::optional<uint64_t> bytes_per_second) {
  if (!bytes_per_second || bytes == 0) return {};
  const Duration now = scheduler_.get_time();
  disk_idle_time_ = std::max(disk_idle_time_, now) + Duration(bytes * 1'000'000 / *bytes_per_second);
  return disk_idle_time_ - now;
}

void SimulatedRuntime::suspend() {
  if (!process_->is_dead()) process_->state = SimulatedProcess::State::kSuspended;
}

void SimulatedRuntime::kill() {
  mark_dead();
  file_system_.halt();
}

Duration SimulatedRuntime::draw_job_delay() {
  SeededRandom& random = scheduler_.get_random();
  const bool is_stalled = random.draw_boolean(job_delays_.stall_probability);
  return random.draw_duration(1us, is_stalled ? job_delays_.maximum_stall : job_delays_.maximum_delay);
}

void SimulatedRuntime::start_job_step(Duration delay, Callback step) {
  const auto timer = job_timers_.emplace(job_timers_.end());
  *timer = start_timer(delay, [this, timer, step = std::move(step)]() mutable {
    job_timers_.erase(timer);
    step();
  });
}

void SimulatedRuntime::mark_dead() {
  process_->state = SimulatedProcess::State::kDead;
  scheduler_.resume_process(process_);
}

}  // namespace tidemark
