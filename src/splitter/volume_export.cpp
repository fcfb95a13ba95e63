#include "splitter/volume_export.h"

#include "base/log.h"
#include "splitter/stream_writer.h"

namespace tidemark::splitter {
namespace {

constexpr size_t kMaximumListedExtentCount = 4096;

// What the acknowledgement of a write waits for; `queue` is null for an unprotected volume.
struct WriteReceipt {
  std::shared_ptr<AcknowledgementQueue> queue;
  uint64_t ticket = 0;
  VolumeId volume_id = 0;
  // Shows a job's write to reads until the write's own coroutine has resumed.
  std::unique_ptr<AcknowledgementQueue::Entry> interim_entry;
};

Status check_servable(const HostContext& host, const LocalVolume& volume) {
  if (host.is_stopping) return make_error(ErrorCode::kUnavailable, "the splitter is stopping");
  if (volume.membership != nullptr) {
    const Error* refusal = volume.membership->writer.get_group().find_client_refusal(volume.membership->id);
    if (refusal != nullptr) return std::unexpected(*refusal);
  }
  if (volume.is_refused()) return std::unexpected(volume.get_refusal());
  return {};
}

// Must run in the turn in which the local write finishes, so that records keep the order of the local disk.
Result<WriteReceipt> record_local_write(LocalVolume& volume, LocalWrite write, Status status, MonotonicTime now) {
  StreamVolume* member = volume.membership;
  if (!status) {
    TIDEMARK_PROBE("splitter_local_write_failed");
    volume.request_failure.record_failure(write.extent, status.error(), now);
    if (member != nullptr) member->writer.mark_dirty(*member, write.extent, pb::GAP_REASON_LOCAL_WRITE_ERROR);
    return std::unexpected(std::move(status).error());
  }
  volume.request_failure.record_successful_write(write.extent);
  if (member == nullptr) return WriteReceipt();
  volume.get_evidence().note_write(write);
  const uint64_t ticket = member->writer.record_write(*member, std::move(write), now);
  return WriteReceipt{member->writer.get_acknowledgements(), ticket, member->id};
}

Task<Result<WriteReceipt>> write_in_job(Runtime& runtime, LocalVolume& volume, LocalWrite write) {
  ++volume.active_write_count;
  const ScopeExit finish([&volume] { --volume.active_write_count; });
  Status status = co_await volume.get_file().write_in_job(write);
  const Extent extent = write.extent;
  Result<WriteReceipt> receipt =
      record_local_write(volume, std::move(write), std::move(status), runtime.get_monotonic_time());
  if (receipt && receipt->queue && !receipt->queue->is_decided(receipt->ticket)) {
    receipt->interim_entry = std::make_unique<AcknowledgementQueue::Entry>(
        AcknowledgementQueue::Entry{.ticket = receipt->ticket, .volume_id = receipt->volume_id, .extent = extent});
    receipt->queue->add_entry(*receipt->interim_entry);
  }
  co_return receipt;
}

// A failure does not refuse the client. The next successful store records it.
Task<> store_clients(LocalVolume& volume) {
  if (!volume.is_protected()) co_return;
  const Status stored = co_await volume.get_store().store();
  if (!stored) spdlog::warn("volume_clients_not_stored volume={} error={}", volume.get_name(), stored.error().message);
}

class VolumeExport final : public BlockDevice {
 public:
  VolumeExport(HostContext& host, LocalVolume& volume)
      : host_(host),
        volume_(volume),
        file_(volume.get_file()),
        clients_(volume.get_clients()),
        size_bytes_(volume.get_size()),
        restore_generation_(clients_.get_restore_generation()) {
    ++clients_.export_count;
  }
  ~VolumeExport() override {  // NOLINT(bugprone-exception-escape): a failed allocation ends the process.
    --clients_.export_count;
    clients_.get_connections().remove_connection(handle_);
    if (identity_.empty()) return;
    clients_.remove_connection(identity_, connection_->has_client_disconnected(), has_modified_);
    if (connection_->has_client_disconnected()) volume_.get_tasks().spawn(store_clients(volume_));
  }

  Task<> attach_client(ClientConnection& connection, Attachment attachment) override {
    connection_ = &connection;
    handle_ = clients_.get_connections().add_connection(&connection, attachment);
    must_fence_ = true;
    const std::string identity = connection.get_client_identity();
    if (identity.empty()) co_return;
    identity_ = clients_.add_connection(identity, attachment.has_generation);
    is_stale_ = clients_.is_stale(identity_);
    co_await store_clients(volume_);
  }

  uint64_t get_restore_generation() const override { return restore_generation_; }
  // A client that has learned of a growth through another connection can use the added part.
  uint64_t get_size() const override { return std::max(size_bytes_, volume_.get_size()); }

  Task<Result<Buffer>> read(Extent extent) override {
    while (must_wait_for_check()) co_await host_.changed.wait();
    CO_RETURN_IF_ERROR(check_usable());
    Result<Buffer> data = co_await file_.read(extent);
    if (!data) record_failure(extent, data.error());
    // A client must not act on a write that could still be missing from a later point. A read can wait for writes, so
    // this check follows it.
    if (const StreamVolume* member = volume_.membership) {
      const std::shared_ptr<AcknowledgementQueue> queue = member->writer.get_acknowledgements();
      AcknowledgementQueue::Entry entry{.ticket = queue->find_undecided_write(member->id, extent)};
      if (entry.ticket != 0) {
        queue->add_entry(entry);
        co_await entry.decided.wait();
      }
    }
    CO_RETURN_IF_ERROR(check_usable());
    co_return data;
  }

  Task<Status> write(uint64_t offset, Buffer data, bool force_unit_access) override {
    const Extent extent{offset, data.size()};
    return apply_write({.extent = extent, .data = std::move(data)}, force_unit_access);
  }

  Task<Status> write_zeros(Extent extent, bool may_deallocate, bool force_unit_access) override {
    return apply_write({.extent = extent, .may_deallocate = may_deallocate}, force_unit_access);
  }

  Task<Status> flush() override {
    CO_RETURN_IF_ERROR(check_usable());
    has_modified_ = true;
    volume_.get_evidence().note_flush();
    co_return co_await file_.sync();
  }

  Task<Result<std::vector<Extent>>> list_data_extents(Extent extent) override {
    return list_extents(extent, kMaximumListedExtentCount);
  }
  Task<Result<std::vector<Extent>>> list_first_data_extents(Extent extent) override { return list_extents(extent, 2); }

 private:
  // The last of `maximum_count` extents covers the rest.
  Task<Result<std::vector<Extent>>> list_extents(Extent extent, size_t maximum_count) {
    while (must_wait_for_check()) co_await host_.changed.wait();
    CO_RETURN_IF_ERROR(check_usable());
    CO_ASSIGN_OR_RETURN(std::vector<Extent> extents, co_await file_.list_data(extent, maximum_count));
    if (extents.size() == maximum_count) extents.back().length = extent.get_end() - extents.back().offset;
    co_return extents;
  }

  void record_failure(Extent extent, const Error& error) {
    volume_.request_failure.record_failure(extent, error, host_.runtime.get_monotonic_time());
  }

  Status check_usable() const {
    if (is_stale_ || clients_.get_restore_generation() != restore_generation_) {
      return make_error(ErrorCode::kPermissionDenied, "volume={} was restored; detach it and connect again",
                        volume_.get_name());
    }
    return check_servable(host_, volume_);
  }

  Status check_writable(Extent extent) const {
    RETURN_IF_ERROR(check_usable());
    if (extent.get_end() > volume_.get_size()) {
      return make_error(ErrorCode::kInvalidArgument, "volume={} now has size_bytes={}", volume_.get_name(),
                        volume_.get_size());
    }
    if (volume_.membership != nullptr) {
      const Error* refusal = volume_.membership->writer.get_group().find_write_refusal(volume_.membership->id);
      if (refusal != nullptr) return std::unexpected(*refusal);
    }
    return {};
  }

  bool must_wait_for_check() const { return volume_.get_trust().is_awaiting_repair() && check_writable({}); }

  bool must_wait_for_admission() const {
    if (must_wait_for_check()) return true;
    const StreamVolume* member = volume_.membership;
    return member != nullptr && (member->writer.get_group().is_holding_writes || member->writer.must_wait_for_buffer());
  }

  // Returns whether the write may start in this turn.
  bool try_admit(const LocalWrite& write) const {
    return check_writable(write.extent) && !must_wait_for_admission() && !file_.must_delay_write(write.extent) &&
           volume_.get_store().try_prepare_write(write.extent, write.is_zeros());
  }

  // Waits for the first condition that keeps try_admit from succeeding.
  Task<Status> wait_for_admission(Extent extent) {
    CO_RETURN_IF_ERROR(check_writable(extent));
    if (must_wait_for_admission()) {
      co_await host_.changed.wait();
    } else if (file_.must_delay_write(extent)) {
      TIDEMARK_PROBE("splitter_write_waits_for_overlap");
      co_await file_.get_write_finished_signal().wait();
    } else if (const Status stored = co_await volume_.get_store().store(); !stored) {
      record_failure(extent, stored.error());
      co_return stored;
    }
    co_return Status();
  }

  Task<Status> apply_write(LocalWrite write, bool force_unit_access) {
    if (must_fence_) CO_RETURN_IF_ERROR(co_await clients_.get_connections().fence_earlier_connections(handle_));
    must_fence_ = false;
    has_modified_ = true;
    while (!try_admit(write)) CO_RETURN_IF_ERROR(co_await wait_for_admission(write.extent));
    ++volume_.active_write_count;
    const ScopeExit finish([this] { --volume_.active_write_count; });
    AcknowledgementQueue::Entry entry{.extent = write.extent};

    Result<WriteReceipt> receipt;
    if (const MonotonicTime now = host_.runtime.get_monotonic_time(); file_.can_write_inline(write, now)) {
      Status status = file_.write_inline(write, now);
      receipt = record_local_write(volume_, std::move(write), std::move(status), now);
    } else {
      receipt = co_await run_in_scope(volume_.get_tasks(), write_in_job(host_.runtime, volume_, std::move(write)));
    }
    if (!receipt) co_return std::unexpected(std::move(receipt).error());
    AcknowledgementQueue* queue = receipt->queue.get();
    entry.ticket = receipt->ticket;
    entry.volume_id = receipt->volume_id;

    // The mode can change during either wait, so both conditions are evaluated again in the turn of the reply.
    const bool needs_sync = force_unit_access || volume_.get_config().is_write_through;
    uint64_t sync_round = 0;
    bool is_durable = false;
    while (true) {
      if (sync_round == 0 && (needs_sync || (queue != nullptr && !queue->is_asynchronous()))) {
        volume_.get_evidence().note_flush();
        sync_round = file_.request_extent_sync(entry.extent);
      }
      if (queue != nullptr && !queue->is_decided(entry.ticket)) {
        queue->add_entry(entry);
        co_await entry.decided.wait();
      } else if (sync_round != 0 && !is_durable) {
        CO_RETURN_IF_ERROR(co_await file_.wait_for_extent_sync(sync_round));
        is_durable = true;
      } else {
        co_return queue != nullptr ? queue->get_outcome(entry.ticket) : Status();
      }
    }
  }

  HostContext& host_;
  LocalVolume& volume_;
  VolumeFile& file_;
  VolumeClients& clients_;
  uint64_t size_bytes_;
  uint64_t restore_generation_;
  ClientConnection* connection_ = nullptr;
  uint64_t handle_ = 0;
  std::string identity_;
  bool is_stale_ = false;
  bool must_fence_ = false;
  bool has_modified_ = false;
};

}  // namespace

Result<std::unique_ptr<BlockDevice>> open_volume_export(HostContext& host, LocalVolume& volume) {
  RETURN_IF_ERROR(check_servable(host, volume));
  return std::make_unique<VolumeExport>(host, volume);
}

}  // namespace tidemark::splitter
