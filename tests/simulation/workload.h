// Clients that write and read a set of volumes, and record their requests in a History.
#pragma once

#include "simulation/deployment.h"

namespace tidemark::simulation {

// Each worker issues bursts of requests to random volumes, usually one after the other's acknowledgement, which makes
// writes depend on each other across hosts. Every read is checked. It starts paused.
class Workload {
 public:
  using Connector = std::function<Task<Result<std::shared_ptr<VolumeConnection>>>(const VolumeLayout&)>;

  struct Options {
    std::string name;
    NameSet volumes;
    Connector connect;
    size_t worker_count = 1;

    // Whether a request may fail although its daemon is still running.
    std::function<bool()> may_fail = [] { return true; };
    // Whether a write may take longer than a few seconds.
    std::function<bool()> may_stall = [] { return true; };
  };

  // The references must outlive the workload.
  Workload(Deployment& deployment, const Settings& settings, SeededRandom& random, EventCounter& counter,
           History& history, Options options);

  void resume() { is_paused_ = false; }
  // A heavy load can exceed what the buffers and the link carry. The initial, light one cannot.
  void set_heavy(bool is_heavy) { is_heavy_ = is_heavy; }
  // Waits for the requests in flight, flushes every volume and disconnects.
  Task<> pause();
  // Like pause, without the flush.
  Task<> disconnect();
  // Abandons the requests in flight, and issues no further one.
  void disconnect_permanently();
  // Waits until every volume has acknowledged a new write.
  Task<> write_every_volume();
  // Reads and checks every volume. The workload must be paused.
  Task<Image> read_volumes();

  // Returns the longest duration of a request since the previous call.
  Duration take_maximum_latency() { return std::exchange(maximum_latency_, {}); }

  // While set, acknowledged writes count as durable at both sites.
  void set_synchronous(bool is_synchronous) { is_synchronous_ = is_synchronous; }
  Tick get_last_synchronous_tick() const { return last_synchronous_tick_; }
  // Only writes to these volumes advance get_last_synchronous_tick.
  void set_protected_volumes(NameSet volumes) { protected_volumes_ = std::move(volumes); }

 private:
  struct Client {
    const VolumeLayout* layout = nullptr;
    std::shared_ptr<VolumeConnection> connection;
    size_t request_count = 0;  // In flight.
    uint64_t acknowledged_write_count = 0;
    CellRange last_cells;
  };
  using ConnectionPointer = std::shared_ptr<VolumeConnection>;

  Task<> run_worker();
  Task<> run_request(Client& client, Promise<bool> finished);
  Task<Status> connect_client(Client& client);
  Task<Status> write_cells(Client& client, ConnectionPointer connection);
  Task<Status> read_cells(Client& client, ConnectionPointer connection);
  Task<Status> flush_volume(Client& client, ConnectionPointer connection);
  CellRange draw_cells(Client& client, size_t region_count);

  Runtime& runtime_;
  const Settings& settings_;
  SeededRandom& random_;
  EventCounter& counter_;
  History& history_;
  Options options_;
  std::vector<Client> clients_;
  bool is_paused_ = true;
  bool is_heavy_ = false;
  bool is_synchronous_ = false;
  NameSet protected_volumes_;
  Tick last_synchronous_tick_ = 0;
  Duration maximum_latency_{};
  TaskScope requests_;
  TaskScope workers_;
};

}  // namespace tidemark::simulation
