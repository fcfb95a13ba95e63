// An NBD client's handle on a volume of a test image or on a failed-over volume.
#pragma once

#include <set>
#include <string>

#include "nbd/block_device.h"
#include "nbd/connection_registry.h"
#include "recovery/copy_manager.h"
#include "recovery/exports/unversioned_clients.h"
#include "recovery/exports/write_coalescer.h"

namespace tidemark {

struct ExportTarget {
  std::string name;
  std::string group;
  uint64_t group_id = 0;
  StreamId stream_id = 0;
  VolumeId volume_id = 0;
  uint64_t size_bytes = 0;
  std::string image_id;             // Empty for a failed-over volume.
  uint64_t restore_generation = 0;  // Of a failed-over volume.
  bool may_be_outdated = false;     // etcd has not confirmed it.
};

// Sends each request to the stream's primary, and repeats it across view changes. A write is durable when it completes.
// Requests wait during a failover that may keep the content, and while etcd awaits `site recover`. They fail with
// kIoError once the image is closed or revoked, or the restore generation has ended. A write of a revoked connection
// closes it.
class ExportDevice : public BlockDevice {
 public:
  ExportDevice(CopyManager& copies, ConnectionRegistry& registry, UnversionedClients& unversioned_clients,
               ExportTarget target);
  ExportDevice(const ExportDevice&) = delete;
  ~ExportDevice() override;

  Task<> attach_client(ClientConnection& connection, Attachment attachment) override;
  Task<> detach_client() override;
  uint64_t get_restore_generation() const override { return target_.restore_generation; }
  bool may_have_later_generation() const override { return is_failed_over() && target_.may_be_outdated; }
  uint64_t get_group_id() const override { return target_.group_id; }
  uint64_t get_size() const override { return target_.size_bytes; }
  Task<Result<Buffer>> read(Extent extent) override;
  Task<Status> write(uint64_t offset, Buffer data, bool force_unit_access) override;
  Task<Status> write_zeros(Extent extent, bool may_deallocate, bool force_unit_access) override;
  Task<Status> flush() override;
  Task<Result<std::vector<Extent>>> list_data_extents(Extent extent) override;
  Task<Result<std::vector<Extent>>> list_first_data_extents(Extent extent) override;

 private:
  struct Registration {
    StreamId stream_id = 0;
    uint64_t connection_id = 0;  // In that stream's ConnectionTable; 0 until the connection is registered.
  };

  bool is_failed_over() const { return target_.image_id.empty(); }
  Versioned<pb::GroupSpec> get_group_spec() const;
  bool is_group_lost() const;
  // Unlike check_export_record, it succeeds while the group is lost.
  Status check_open() const;
  Status check_export_record() const;
  bool needs_client_record() const { return unversioned_connection_.id != 0 && !is_recorded_ && refusal_.has_value(); }
  Task<Status> record_unversioned_client();
  Task<Status> wait_for_client_record(MonotonicTime deadline);
  Task<Result<Buffer>> execute(Registration registration, pb::AccessVolume::Operation operation, Extent extent = {},
                               CoalescedWrites writes = {});
  MonotonicTime compute_deadline() const;
  Task<Result<Buffer>> execute_until(MonotonicTime deadline, Registration registration,
                                     pb::AccessVolume::Operation operation, Extent extent, CoalescedWrites writes);
  Task<Result<std::vector<Extent>>> execute_listing(pb::AccessVolume::Operation operation, Extent extent);
  Task<Status> execute_write(pb::AccessVolume::Operation operation, CoalescedWrites writes);
  Task<Status> register_connection();
  Task<Status> register_with(Registration& registration);
  pb::ExportConnection describe_connection() const;
  Task<Status> prepare_first_write();

  CopyManager& copies_;
  ApplianceContext& context_;
  ConnectionRegistry& registry_;
  UnversionedClients& unversioned_clients_;
  const ExportTarget target_;
  const std::shared_ptr<Semaphore> read_slots_;
  ClientConnection* connection_ = nullptr;
  Attachment attachment_;
  uint64_t handle_ = 0;  // In `registry_`.
  Registration stream_{target_.stream_id};
  Registration child_{
      ChildStream{target_.stream_id, target_.image_id}.compute_id()};  // It takes the writes to an image.
  bool has_fenced_ = false;
  UnversionedClients::Connection unversioned_connection_;  // Its `id` is 0 unless the client is one.
  bool is_recorded_ = false;
  Status refusal_;  // Of every write, if the client may be stale.
  bool has_transferred_data_ = false;
  Semaphore record_mutex_;
  Semaphore fence_mutex_;
  uint64_t next_request_id_ = 1;
  std::set<uint64_t> pending_request_ids_;
  WriteCoalescer coalescer_{std::bind_front(&ExportDevice::execute_write, this, pb::AccessVolume::OPERATION_WRITE)};
};

}  // namespace tidemark
