// The Runtime of one simulated process. A test uses it like this:
//
//   SimulatedWorld world(seed);
//   MemoryFileSystem disk;
//   SimulatedRuntime runtime(world, disk, {.name = "node0"});
//   const Status status = world.scheduler.run_until_complete(run_operation(runtime));
#pragma once

#include "support/memory_file_system.h"
#include "support/scheduler.h"
#include "support/simulated_network.h"

namespace tidemark {

// What all processes of one simulation share. Must outlive them.
struct SimulatedWorld {
  explicit SimulatedWorld(uint64_t seed = 0) : scheduler(seed) {}

  Scheduler scheduler;
  SimulatedNetwork network{scheduler};
};

// A disk whose concurrent jobs share its bandwidth equally. Only File::read_uncached misses the cache.
struct SharedDisk {
  uint64_t bytes_per_second = 0;  // Of reads and writes together.
  Duration sync_latency{};
};

// A job runs as one event, and its completion as a later one. Each waits for a random delay.
struct JobDelays {
  Duration maximum_delay = 200us;
  double stall_probability = 0;
  Duration maximum_stall = 300ms;
  // If set, a job completes once the disk has written its bytes and those of earlier jobs. Reads are cached.
  std::optional<uint64_t> disk_bytes_per_second;
  bool is_disk_hung = false;              // No job that changes the disk completes.
  std::optional<SharedDisk> shared_disk;  // Replaces disk_bytes_per_second.
};

// To crash a process: call kill, destroy the objects that use the runtime and then the runtime, and call restart or
// lose_power on the file system.
class SimulatedRuntime final : public Runtime {
 public:
  // The wall time at simulated time zero, without skew: 2030-01-01T00:00:00Z.
  static constexpr WallTime kInitialWallTime{1'893'456'000s};

  SimulatedRuntime(SimulatedWorld& world, MemoryFileSystem& file_system, NodeIdentity identity = {"node"});
  SimulatedRuntime(const SimulatedRuntime&) = delete;
  ~SimulatedRuntime() override;

  MonotonicTime get_monotonic_time() override { return monotonic_origin_ + scheduler_.get_time(); }
  WallTime get_wall_time() override { return kInitialWallTime + scheduler_.get_time() + wall_clock_offset_; }
  uint64_t generate_random() override { return scheduler_.get_random().draw_bits(); }
  std::unique_ptr<Timer> start_timer(Duration delay, Callback callback) override;
  void post_callback(Callback callback) override { start_job_step(0us, std::move(callback)); }
  void submit_job(Callback job, Callback on_complete) override;
  // Usually without a delay. A stall stands for a blocked job, during which the process continues.
  void submit_inline_job(Callback job, InlineJobCompletion on_complete) override;
  void submit_offloadable_job(Callback job, InlineJobCompletion on_complete) override;
  bool is_saturated() override { return is_saturated_; }
  FileSystem& get_file_system() override { return file_system_; }
  Network& get_network() override { return *network_; }

  const NodeIdentity& get_identity() const { return identity_; }
  const ProcessPointer& get_process() const { return process_; }
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }
  void set_saturated(bool is_saturated) { is_saturated_ = is_saturated; }
  void set_job_delays(const JobDelays& delays) { job_delays_ = delays; }

  // As SIGSTOP and SIGCONT: the clocks keep running.
  void suspend();
  void resume() { scheduler_.resume_process(process_); }
  // Drops every later event and message of the process, and halts its file system.
  void kill();

 private:
  Duration draw_job_delay();
  void start_job_step(Duration delay, Callback step);
  void complete_disk_job(Duration delay, Callback on_complete);
  // Completes the job after the shared disk has transferred `bytes`, and a further `delay`.
  void transfer_job_bytes(uint64_t bytes, Duration delay, Callback on_complete);
  Duration reserve_disk_time(uint64_t bytes, std::optional<uint64_t> bytes_per_second);
  void mark_dead();

  Scheduler& scheduler_;
  MemoryFileSystem& file_system_;
  NodeIdentity identity_;
  ProcessPointer process_;
  std::unique_ptr<Network> network_;
  MonotonicTime monotonic_origin_;
  Duration wall_clock_offset_{};
  JobDelays job_delays_;
  bool is_saturated_ = true;
  Duration disk_idle_time_{};
  std::list<std::unique_ptr<Timer>> job_timers_;
};

}  // namespace tidemark
