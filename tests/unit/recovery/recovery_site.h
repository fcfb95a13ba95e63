// A simulated recovery site with one stream. The test takes the roles of the writer and the coordinator.
#pragma once

#include <gmock/gmock.h>

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "recovery/recovery_service.h"
#include "rpc/server.h"
#include "support/simulated_etcd.h"

namespace tidemark {

class RecoverySiteTest : public testing::Test {
 protected:
  static constexpr StreamId kStreamId = 0x51;
  static constexpr uint64_t kGroupId = 7;
  static constexpr VolumeId kVolumeId = 1;
  static constexpr uint64_t kBlockBytes = 4096;
  static constexpr uint64_t kBlockCount = 64;
  static constexpr uint64_t kTerm = 1;
  static constexpr Duration kTimeout = 2min;
  static constexpr const char* kGroup = "group0";
  static constexpr const char* kDataDirectory = "/data";

  struct Process {
    Process(RecoverySiteTest& site, MemoryFileSystem& disk, const std::string& name);
    ~Process();

    SimulatedRuntime runtime;
    std::unique_ptr<ControlStore> store;
    ApplianceContext context;
    RecoveryService service{context};
    RpcServer server{runtime, context.dispatcher};
  };
  struct Node {
    MemoryFileSystem disk;
    std::unique_ptr<Process> process;
  };

  // Starts the appliances "a", "b" and "c", places the stream on "a" and "b", and opens epoch 1.
  void SetUp() override;

  Node& get_node(const std::string& name) { return nodes_.at(name.front() - 'a'); }
  static std::string get_copy_directory() {
    return fmt::format("{}/copies/{}-{}", kDataDirectory, format_id(kGroupId), format_id(kStreamId));
  }
  void start_node(const std::string& name);
  // A power loss, which drops the unsynced data.
  void crash_node(const std::string& name);
  MemoryFileSystem::Snapshot save_disk(const std::string& name);
  // The node must be stopped. A null `snapshot` empties the disk.
  void replace_disk(const std::string& name, const MemoryFileSystem::Snapshot& snapshot = nullptr);
  using SavedDisks = std::map<std::string, MemoryFileSystem::Snapshot>;
  SavedDisks save_member_disks() { return {{"a", save_disk("a")}, {"b", save_disk("b")}}; }
  // Crashes the nodes together, and starts them on `disks`.
  void restart_on_disks(const SavedDisks& disks);
  // Flips a bit in every stored copy of the block with `version`, and returns their number.
  size_t corrupt_block(const std::string& name, uint64_t version);

  void put_value(const std::string& key, const google::protobuf::Message& value);
  void delete_value(const std::string& key);
  void set_placement(const std::vector<std::string>& appliances);
  // Changes the placement in a new revision, and waits for the copies.
  void move_copies(const std::vector<std::string>& placement);
  void declare_lost(const std::string& name);
  // Trims everything that has been written, except the images at `pins`.
  void trim_log(const std::vector<Gsn>& pins = {});
  pb::CopySet get_copy_set(StreamId stream_id = kStreamId) const;
  std::vector<StreamId> list_child_ids() const;
  const Status& get_store_status(const std::string& name) {
    return get_node(name).process->context.mirror.get_store_status();
  }
  bool has_event(const std::string& kind) const;
  pb::WatchCopies::Reply::Copy get_report(const std::string& name);

  // These fail the test after kTimeout.
  void wait_for_condition(const std::string& description, const std::function<bool()>& condition);
  // The members must also be those of every child stream.
  void wait_for_members(const std::string& primary, const std::vector<std::string>& members);
  void wait_for_problem(const std::string& name, const std::string& text);

  template <typename T>
  T run_task(Task<T> task) {
    return world_.scheduler.run_until_complete(std::move(task), 20min);
  }
  RpcCaller& get_client(const std::string& name) { return clients_.get_client(name + ":1", ChannelClass::kBulk); }
  // Repeats the request until the current primary gives a final answer or `timeout` elapses.
  template <typename Request>
  Task<ReplyResult<Request>> call_primary(Request request, BufferChain payload = {}, Duration timeout = kTimeout) {
    request.set_stream_id(kStreamId);
    const Duration deadline = world_.scheduler.get_time() + timeout;
    while (true) {
      auto reply = co_await get_client(get_copy_set().primary()).call(request, 1s, payload);
      if (reply || !is_retryable(reply.error()) || world_.scheduler.get_time() > deadline) co_return reply;
      co_await sleep_for(client_runtime_, 50ms);
    }
  }

  // Block contents are incompressible and derive from a version; version 0 is zeros.
  static Buffer make_block(uint64_t version);
  ReplyResult<pb::OpenEpoch> open_epoch(uint64_t epoch);
  // Returns the next batch: one write with a watermark.
  Batch make_batch(uint32_t sync_revision = 0);
  Task<ReplyResult<pb::AppendBatch>> append_batch(const Batch& batch, Duration timeout = kTimeout);
  void write_blocks(size_t write_count);
  Gsn get_last_gsn() const { return {kTerm, last_index_}; }
  // Returns the volume's content after the write with `gsn`.
  static std::string make_image(Gsn gsn);
  // Checks that exactly `copy_count` copies answer, each with the image at `at`.
  void expect_copies(size_t copy_count, Gsn at);

  void create_image(const std::string& image_id, Gsn point);
  // Fences the stream and serves the image at `target` in `generation`, with GSNs from the appliance "c".
  void fail_over(uint32_t generation, Gsn target);
  std::unique_ptr<BlockDevice> open_device(const std::string& name, const std::string& export_name);
  // Returns the error message if the read fails.
  std::string read_volume(BlockDevice& device);

  SimulatedWorld world_;
  SimulatedEtcd etcd_{world_, "recovery"};
  uint64_t buffer_bytes_ = kGibibyte;                                 // Of the appliances that start next.
  uint16_t cluster_version_ = get_release().minimum_cluster_version;  // Likewise.
  pb::GroupSpec spec_;
  StreamPosition position_;
  uint64_t last_index_ = 0;
  Gsn last_grant_;
  Duration next_grant_delay_{};
  MemoryFileSystem client_disk_;
  SimulatedRuntime client_runtime_{world_, client_disk_, {.name = "client", .site = "recovery"}};

 private:
  void add_sequencer_handlers(Process& process);

  std::array<Node, 3> nodes_;
  RpcDispatcher client_dispatcher_;
  RpcClientPool clients_{client_runtime_, client_dispatcher_};
};

}  // namespace tidemark
