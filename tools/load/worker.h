#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "common/history.h"
#include "load/connection.h"
#include "load/freshness.h"
#include "load/schedule.h"
#include "load/statistics.h"
#include "load/workload.h"

namespace tools {

// The state that all workers share. Only the atomic fields change while they run.
struct LoadRun {
  const LoadOptions& options;
  const std::atomic<bool>& is_stop_requested;
  uint64_t run_id = 0;
  HistoryWriter* history = nullptr;  // Optional.
  int64_t start_ns = 0;
  std::atomic<uint64_t> next_chunk_id = HistoryWriter::kChunkRecordCount;  // Skips the chunk that holds kNoWrite.
  std::atomic<uint64_t> started_operation_count = 0;                       // Maintained only with an operation limit.
};

// One thread's event loop over its own volumes.
class Worker : private OperationHandler {
 public:
  Worker(LoadRun& run, std::vector<AssignedVolume> volumes);

  // Throws if a volume is still not connected after the connect timeout.
  void connect_volumes();

  // Generates load until the schedule ends or a stop is requested, then waits for the outstanding operations.
  void run_load();

  const LoadStatistics& get_statistics() const { return statistics_; }

 private:
  struct VolumeState {
    Connection connection;
    uint64_t name_hash = 0;
    uint32_t chain_count = 0;  // Outstanding dependency chains that started on this volume.
    int64_t disconnection_ns = 0;
    bool is_send_requested = false;
    bool is_polling_output = false;
    bool is_filled = false;
    FreshnessTracker freshness{};
  };

  void prepare_request(Operation& operation, std::span<std::byte> payload) override;
  void finish_operation(const Operation& operation, Outcome outcome, std::span<const std::byte> data) override;

  bool is_generating() const;
  bool is_receiving_paused() const;
  void maintain_connections();
  void start_due_operations();
  void replenish_queue(uint32_t volume);
  // Returns the number of operations in the chain, which is 0 if none was started.
  uint32_t start_chain(uint32_t volume, int64_t scheduled_ns);
  void submit_operation(const Operation& operation);
  void request_send(uint32_t volume);
  void send_requests();
  void process_events(int64_t deadline_ns);
  void watch_socket(uint32_t volume, int epoll_operation);
  void handle_disconnection(uint32_t volume);
  void close_connection(uint32_t volume);
  uint32_t allocate_write_id();
  void record_issue(const Operation& operation, RecordKind kind);
  void record_success(const Operation& operation, int64_t now_ns);
  bool is_stale(const Operation& read, uint64_t sector, uint32_t write_id) const;
  void verify_read(const Operation& operation, std::span<const std::byte> data);

  LoadRun& run_;
  const LoadOptions& options_;
  std::vector<AssignedVolume> volumes_;
  std::deque<VolumeState> states_;
  std::optional<Workload> workload_;  // Needs the export sizes.
  ArrivalSchedule schedule_;
  FileDescriptor epoll_;
  std::vector<std::byte> scratch_;
  std::vector<uint32_t> volumes_to_send_;
  LoadStatistics statistics_;
  int64_t end_ns_ = 0;
  uint64_t outstanding_count_ = 0;
  size_t filled_volume_count_ = 0;
  uint32_t next_write_id_ = 0;
  uint64_t published_acknowledgement_count_ = 0;
};

}  // namespace tools
