// An NBD client's handle on a volume of a test image or on a failed-over volume.
#pragma once

#include <set>
#include <string>

#include "nbd/block_device.h"
#include "recovery/copy_manager.h"

namespace tidemark {

struct ExportTarget {
  std::string name;
  std::string group;
  uint64_t group_id = 0;
  StreamId stream_id = 0;
  VolumeId volume_id = 0;
  uint64_t size_bytes = 0;
  std::string image_id;     // Empty for a failed-over volume.
  uint32_t generation = 0;  // Of a failed-over volume.
};

// The block requests of this process to one stream; see pb::AccessVolume.
struct PendingRequests {
  uint64_t next_request_id = 1;
  std::set<uint64_t> request_ids;
};

// Sends each request to the stream's primary, and repeats it across view changes. A write is durable when it completes.
// Requests fail with kIoError once the image is closed or revoked, or the generation has ended.
class ExportDevice : public BlockDevice {
 public:
  ExportDevice(CopyManager& copies, PendingRequests& pending_requests, ExportTarget target);
  ExportDevice(const ExportDevice&) = delete;
  ~ExportDevice() override;

  uint64_t get_size() const override { return target_.size_bytes; }
  Task<Result<Buffer>> read(Extent extent) override;
  Task<Status> write(uint64_t offset, Buffer data, bool force_unit_access) override;
  Task<Status> write_zeros(Extent extent, bool may_deallocate, bool force_unit_access) override;
  Task<Status> flush() override;
  Task<Result<std::vector<Extent>>> list_data_extents(Extent extent) override;

 private:
  bool is_failed_over() const { return target_.image_id.empty(); }
  void add_to_client_count(int change);
  Status check_open() const;
  Task<Result<Buffer>> execute(pb::AccessVolume::Operation operation, Extent extent, Buffer data = {});
  Task<Result<Buffer>> send_with_write_token(pb::AccessVolume& request, Buffer data);
  bool has_write_token() const { return write_token_ && write_token_view_ == get_copy_set()->view(); }
  Task<Status> update_write_token();
  Task<Result<Buffer>> send_request(pb::AccessVolume& request, Buffer data);
  Task<Result<IncomingMessage>> wait_for_view_change(uint64_t view);
  Versioned<pb::CopySet> get_copy_set() const;

  CopyManager& copies_;
  ApplianceContext& context_;
  PendingRequests& pending_requests_;
  const ExportTarget target_;
  // See pb::AccessVolume. The token is empty after a conflict.
  Semaphore write_token_mutex_;
  std::optional<uint64_t> write_token_;
  uint64_t write_token_view_ = 0;
};

}  // namespace tidemark
