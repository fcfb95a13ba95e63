// Stands in for both sites of one group with one stream, so that a test can control each reply to a splitter.
#pragma once

#include <deque>
#include <set>

#include "protocol/batch.h"
#include "protocol/credit_pool.h"
#include "protocol/host.pb.h"
#include "protocol/stream.pb.h"
#include "rpc/server.h"
#include "support/simulated_runtime.h"

namespace tidemark::splitter {

class FakeSite {
 public:
  static constexpr uint64_t kVolumeBytes = 8 << 20;
  // The first one is also the coordinator.
  static constexpr std::array<const char*, 2> kAddresses = {"source0:7400", "source1:7400"};

  // The stream at the recovery site.
  struct Copy {
    std::vector<Batch> batches;
    pb::StreamSummary summary;
    uint64_t history_id = 1;
  };

  struct HeldGrant {
    uint32_t count = 0;
    Promise<Gsn> first;
  };

  explicit FakeSite(SimulatedWorld& world);
  ~FakeSite();

  SimulatedRuntime& get_runtime(size_t appliance_index) { return appliances_[appliance_index].runtime; }
  void publish_assignment() { assignment.set_version(assignment.version() + 1); }
  void begin_term(uint64_t term);
  // Returns the first of `count` new GSNs.
  Gsn take_gsns(uint32_t count);

  std::vector<uint8_t> build_image(Gsn at = kMaximumGsn) const;
  std::vector<RecordHeader> list_records() const;
  Gsn get_covered_gsn() const;

  pb::Assignment assignment;
  Copy copy;
  bool is_reachable = true;        // Otherwise every request fails.
  bool is_link_up = true;          // Otherwise every stream request fails.
  size_t refused_grant_count = 0;  // Of the next requests.
  bool is_holding_grants = false;  // Requests for records then wait in `held_grants`, and the others fail.
  std::deque<HeldGrant> held_grants;
  Duration grant_delay{};
  uint64_t grant_request_count = 0;
  bool is_holding_batches = false;
  // The host must attach again, and its request is treated as if it had been built before the host knew a term.
  bool needs_outdated_attachment = false;
  std::optional<size_t> isolated_relay_index;  // This appliance never answers a stream request.
  std::optional<Extent> changed_extent;        // Listed as changed since any GSN. By default, every block is.
  std::optional<size_t> slow_relay_index;      // This appliance delays each stream request by 400 ms.
  std::set<uint64_t> lost_block_offsets;       // These blocks hash to zeros until a record begins there.
  std::optional<Gsn> send_horizon;
  bool has_recovery_report = true;  // Otherwise a host learns neither the latest point nor the send horizon.
  Duration link_round_trip = 40ms;
  uint64_t link_bytes_per_second = 1'000'000'000;

  uint64_t request_count = 0;
  uint64_t link_bytes = 0;
  pb::HostReport last_report;
  std::optional<Gsn> detach_gsn;

 private:
  struct Appliance {
    Appliance(SimulatedWorld& world, const std::string& name) : runtime(world, disk, {.name = name}) {}

    MemoryFileSystem disk;
    SimulatedRuntime runtime;
    RpcDispatcher dispatcher;
    RpcServer server{runtime, dispatcher};
  };

  template <typename Request>
  void add_handler(Task<ReplyResult<Request>> (FakeSite::*handler)(Request, Buffer));
  template <typename Request>
  Task<ReplyResult<Request>> serve_request(size_t appliance_index, Task<ReplyResult<Request>> reply);
  Task<Status> cross_link(uint64_t payload_bytes);

  Task<ReplyResult<pb::RegisterHost>> register_host(pb::RegisterHost request, Buffer payload);
  Task<ReplyResult<pb::AttachHost>> attach_host(pb::AttachHost request, Buffer payload);
  Task<ReplyResult<pb::SyncHost>> sync_host(pb::SyncHost request, Buffer payload);
  Task<ReplyResult<pb::DetachHost>> detach_host(pb::DetachHost request, Buffer payload);
  Task<ReplyResult<pb::RequestGrant>> request_grant(pb::RequestGrant request, Buffer payload);
  Task<ReplyResult<pb::WaitForActivity>> wait_for_activity(pb::WaitForActivity request, Buffer payload);
  Task<ReplyResult<pb::OpenEpoch>> open_epoch(pb::OpenEpoch request, Buffer payload);
  Task<ReplyResult<pb::AppendBatch>> append_batch(pb::AppendBatch request, Buffer payload);
  Task<ReplyResult<pb::ListChangedExtents>> list_changes(pb::ListChangedExtents request, Buffer payload);
  Task<ReplyResult<pb::HashExtents>> hash_extents(pb::HashExtents request, Buffer payload);
  Task<ReplyResult<pb::ReadExtents>> read_extents(pb::ReadExtents request, CallContext& context);
  void commit_batch(const Batch& batch);

  std::deque<Appliance> appliances_;
  uint64_t epoch_ = 0;
  uint64_t last_index_ = 0;
  MonotonicTime link_idle_time_ = MonotonicTime::min();
  CreditPool credit_pool_{kGibibyte};
  Signal committed_;
};

}  // namespace tidemark::splitter
