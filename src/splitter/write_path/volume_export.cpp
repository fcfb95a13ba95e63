#include "splitter/write_path/volume_export.h"

#include "base/log.h"
#include "nbd/client_identity.h"
#include "nbd/data_extents.h"
#include "nbd/export_request.h"
#include "splitter/write_path/client_write.h"
#include "splitter/write_path/published_runs.h"
#include "splitter/write_path/stream_writer.h"

namespace tidemark::splitter {
namespace {

constexpr size_t kVolumeExportMaximumListedExtentCount = 4096;

Status check_servable(const HostContext& host, const LocalVolume& volume) {
  if (host.is_stopping) return make_error(ErrorCode::kUnavailable, "the splitter is stopping");
  if (volume.membership != nullptr) {
    const Error* refusal = volume.membership->writer.get_admission().find_client_refusal(volume.membership->id);
    if (refusal != nullptr) return std::unexpected(*refusal);
  }
  if (volume.is_refused()) return std::unexpected(volume.get_refusal());
  return {};
}

// A failure does not refuse the client. The next successful store records it.
Task<Status> store_clients(LocalVolume& volume, bool has_remote_change = false) {
  if (!volume.has_state()) co_return Status();
  const Status stored = co_await volume.get_store().persist_state();
  if (stored) volume.get_clients().write_backup();
  if (!stored) spdlog::warn("volume_clients_not_stored volume={} error={}", volume.get_name(), stored.error().message);
  if (stored && has_remote_change)
    co_await volume.get_remote_client_record().store_run_id(volume.get_clients().get_remote_run_id());
  co_return stored;
}

Task<> store_clients_in_background(LocalVolume& volume) { std::ignore = co_await store_clients(volume); }

// A later power loss can then take none of the remote clients' writes.
Task<> sync_remote_writes(LocalVolume& volume, uint64_t token) {
  if (!co_await volume.get_file().sync()) co_return;
  volume.get_clients().note_remote_sync(token);
  std::ignore = co_await store_clients(volume);
}

uint64_t get_served_size(const LocalVolume& volume) {
  return volume.membership == nullptr ? volume.get_size()
                                      : volume.membership->served_size_bytes.value_or(volume.get_size());
}

// A request can meet a fault before any sync does.
bool is_storage_error(const Error& error) {
  return error.code == ErrorCode::kIoError || error.code == ErrorCode::kNoSpace;
}

class VolumeExport final : public BlockDevice {
 public:
  VolumeExport(HostContext& host, LocalVolume& volume)
      : host_(host),
        volume_(volume),
        file_(volume.get_file()),
        clients_(volume.get_clients()),
        size_bytes_(get_served_size(volume)),
        restore_generation_(clients_.get_restore_generation()) {
    ++clients_.export_count;
  }
  // NOLINTNEXTLINE(bugprone-exception-escape): a failed allocation ends the process.
  ~VolumeExport() override { release_volume(); }

  Task<> attach_client(ClientConnection& connection, Attachment attachment) override {
    connection_ = &connection;
    handle_ = clients_.get_connections().add_connection(&connection, attachment);
    attachment_sequence_ = attachment.sequence;
    must_fence_ = true;
    if (connection.is_remote()) co_await wait_for_published_runs(host_, volume_);
    identity_ = connection.get_client_identity();
    if (identity_.empty()) co_return;
    if (attachment.forgets_clients && clients_.needs_confirmation()) volume_.request_failure = {};
    client_key_ = clients_.add_connection(identity_, attachment);
    is_stale_ = !attachment.has_generation && clients_.is_stale(identity_);
    if (is_stale_) spdlog::warn("stale_client_connected error={:?}", describe_stale_client());
    const bool has_remote_change = connection.is_remote() || attachment.forgets_clients;
    // After a restart, every attached device reconnects at once. Only a write makes this run's identifier evidence.
    is_store_deferred_ = attachment.has_generation && !has_remote_change && clients_.is_stored(client_key_);
    if (is_store_deferred_) co_return;
    const Status stored = co_await store_clients(volume_, has_remote_change);
    if (stored && connection.is_remote()) co_await publish_remote_run(host_, volume_);
  }

  Task<> detach_client() override {
    // The stored state already has every connection as lost.
    const bool has_changed =
        !identity_.empty() && (connection_->get_end() != ConnectionEnd::kLost || !has_transferred_data_);
    release_volume();
    if (connection_->is_remote() && volume_.has_state() && check_usable()) {
      if (const auto token = clients_.begin_remote_sync())
        volume_.get_tasks().spawn(sync_remote_writes(volume_, *token));
    }
    if (has_changed)
      std::ignore = co_await run_in_scope(volume_.get_tasks(), store_clients(volume_, connection_->is_remote()));
  }

  uint64_t get_restore_generation() const override { return restore_generation_; }
  uint32_t get_sector_bytes() const override { return std::max(volume_.get_sector_bytes(), kDefaultSectorBytes); }
  uint64_t get_group_id() const override { return volume_.get_state().group().id(); }
  // A client that has learned of a growth through another connection can use the added part.
  uint64_t get_size() const override { return std::max(size_bytes_, get_served_size(volume_)); }

  Task<Result<Buffer>> read(Extent extent) override {
    while (must_wait_for_check()) co_await host_.changed.wait();
    CO_RETURN_IF_ERROR(check_request());
    CO_RETURN_IF_ERROR(check_no_postponed_repair(extent));
    Result<Buffer> data = co_await file_.read(extent);
    if (!data) record_failure(extent, data.error());
    if (!data) record_write_refusal(is_storage_error(data.error()));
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
    CO_RETURN_IF_ERROR(check_request());
    has_transferred_data_ = true;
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
    CO_RETURN_IF_ERROR(check_request());
    // The writes that it would cover may be lost.
    if (is_stale_) co_return make_error(ErrorCode::kPermissionDenied, "{}", describe_stale_client());
    volume_.get_evidence().note_flush();
    volume_.flush_predictor.record_flush();
    const Status status = co_await file_.sync();
    if (!status) record_write_refusal();
    co_return status;
  }

  Task<Result<std::vector<Extent>>> list_data_extents(Extent extent) override {
    return list_extents(extent, kVolumeExportMaximumListedExtentCount);
  }
  Task<Result<std::vector<Extent>>> list_first_data_extents(Extent extent) override {
    return list_extents(extent, 2, kShortHoleBytes);
  }

 private:
  void release_volume() {
    if (std::exchange(is_released_, true)) return;
    --clients_.export_count;
    clients_.get_connections().remove_connection(handle_);
    if (identity_.empty()) return;
    const bool was_stale = is_stale_ || clients_.get_restore_generation() != restore_generation_;
    clients_.remove_connection(client_key_, connection_->get_end(), has_transferred_data_, was_stale,
                               attachment_sequence_);
  }

  // The last of `maximum_count` extents covers the rest.
  Task<Result<std::vector<Extent>>> list_extents(Extent extent, size_t maximum_count, uint64_t maximum_hole_bytes = 0) {
    while (must_wait_for_check()) co_await host_.changed.wait();
    CO_RETURN_IF_ERROR(check_request());
    CO_ASSIGN_OR_RETURN(std::vector<Extent> extents,
                        co_await file_.list_data(extent, maximum_count, maximum_hole_bytes));
    if (extents.size() == maximum_count) extents.back().length = extent.get_end() - extents.back().offset;
    // A hole can come from a write of zeros that is not acknowledged yet. The client then reads it, and waits.
    const StreamVolume* member = volume_.membership;
    if (member != nullptr && member->writer.get_acknowledgements()->find_undecided_write(member->id, extent) != 0)
      extents = {extent};
    CO_RETURN_IF_ERROR(check_request());
    has_transferred_data_ = true;
    co_return extents;
  }

  void record_failure(Extent extent, const Error& error) {
    volume_.request_failure.record_failure(extent, error, host_.runtime.get_monotonic_time());
  }

  Status check_usable() const {
    if (clients_.get_restore_generation() != restore_generation_) {
      return make_error(ErrorCode::kPermissionDenied, "volume={} was restored; detach it and connect again",
                        volume_.get_name());
    }
    return check_servable(host_, volume_);
  }

  Status check_request() {
    Status status = check_usable();
    if (!status) record_write_refusal();
    return status;
  }

  std::string describe_stale_client() const {
    return fmt::format(
        "volume={0} is read-only for this client ({1}), which may have cached its content before a restore; to write, "
        "discard its cache and connect to export={0}@generation={2}, or {3}",
        volume_.get_name(), describe_client(identity_), restore_generation_,
        list_process_keys(identity_).empty() || clients_.needs_confirmation()
            ? "stop every such client and " + describe_client_removal(volume_.get_name())
            : "restart the client");
  }

  Status check_writable(Extent extent) const {
    RETURN_IF_ERROR(check_usable());
    // Admitting the write would discard the fingerprints by which the disk is recognized when it returns.
    if (const std::optional<Error> failure = file_.get_sync_failure()) return std::unexpected(*failure);
    if (is_stale_) return make_error(ErrorCode::kPermissionDenied, "{}", describe_stale_client());
    if (extent.get_end() > volume_.get_size()) {
      return make_error(ErrorCode::kInvalidArgument, "volume={} now has size_bytes={}", volume_.get_name(),
                        volume_.get_size());
    }
    if (const Error* refusal = find_write_refusal()) return std::unexpected(*refusal);
    return {};
  }

  const Error* find_write_refusal() const {
    const StreamVolume* member = volume_.membership;
    return member == nullptr ? nullptr : member->writer.get_admission().find_write_refusal(member->id);
  }

  // A failover postpones the repair without a limit.
  bool must_wait_for_check() const {
    return volume_.get_trust().is_awaiting_repair() && check_usable() && !file_.get_sync_failure() &&
           find_write_refusal() == nullptr;
  }

  Status check_no_postponed_repair(Extent extent) const {
    const StreamVolume* member = volume_.membership;
    if (!volume_.get_trust().needs_repair_after_failover() || member == nullptr || !member->unverified.overlaps(extent))
      return {};
    return make_error(ErrorCode::kPermissionDenied,
                      "offset={} of volume={} may hold a write that was never acknowledged; it is readable again after "
                      "`tidemark failback`",
                      extent.offset, volume_.get_name());
  }

  bool must_wait_for_admission() const {
    if (must_wait_for_check()) return true;
    const StreamVolume* member = volume_.membership;
    return member != nullptr &&
           (member->writer.get_admission().delays_writes() || member->writer.must_wait_for_buffer());
  }

  // The result applies in this turn only.
  bool try_admit(const LocalWrite& write) const {
    return check_writable(write.extent) && !must_wait_for_admission() && !file_.must_delay_write(write) &&
           volume_.get_store().prepare_write(write.extent, write.is_zeros()) == WriteReadiness::kReady;
  }

  // Call it when a request fails. A restore generation can follow each of these causes.
  void record_write_refusal(bool has_storage_error = false) {
    const bool has_storage_fault =
        client_key_.first == 0 && (has_storage_error || volume_.is_refused() || file_.get_sync_failure());
    if (!has_transferred_data_ || (find_write_refusal() == nullptr && !has_storage_fault)) return;
    clients_.set_write_refused(client_key_, true);
    is_write_admitted_ = false;
  }

  // Waits for the first condition that keeps try_admit from succeeding.
  Task<Status> wait_for_admission(LocalWrite write) {
    record_write_refusal();
    CO_RETURN_IF_ERROR(check_writable(write.extent));
    if (must_wait_for_admission()) {
      co_await host_.changed.wait();
    } else if (file_.must_delay_write(write)) {
      TIDEMARK_PROBE("splitter_write_waits_for_overlap");
      co_await file_.get_delay_signal(write.extent).wait();
    } else if (const Status stored = co_await volume_.get_store().wait_for_readiness(); !stored) {
      record_failure(write.extent, stored.error());
      co_return stored;
    }
    co_return Status();
  }

  Task<Status> apply_write(LocalWrite write, bool force_unit_access) {
    // A refused write must not revoke other connections.
    if (const Status writable = must_fence_ ? check_writable(write.extent) : Status(); !writable) {
      record_write_refusal();
      // Few clients show the error's message, so the status names the remedy.
      if (is_stale_ && clients_.needs_confirmation()) record_failure(write.extent, writable.error());
      co_return writable;
    }
    ConnectionRegistry& connections = clients_.get_connections();
    CO_RETURN_IF_ERROR(connections.begin_write(handle_));
    if (must_fence_) CO_RETURN_IF_ERROR(co_await connections.fence_earlier_connections(handle_));
    must_fence_ = false;
    if (connections.has_closed_predecessor(handle_))
      CO_RETURN_IF_ERROR(co_await connections.drain_predecessors(handle_));
    while (!try_admit(write)) {
      const Status waited = co_await wait_for_admission(write);
      if (!waited) record_write_refusal(is_storage_error(waited.error()));
      CO_RETURN_IF_ERROR(waited);
    }
    has_transferred_data_ = true;
    if (!std::exchange(is_write_admitted_, true)) clients_.set_write_refused(client_key_, false);
    if (std::exchange(is_store_deferred_, false)) volume_.get_tasks().spawn(store_clients_in_background(volume_));
    const Status status = co_await execute_client_write(host_.runtime, volume_, std::move(write), force_unit_access);
    if (!status) record_write_refusal(is_storage_error(status.error()));
    co_return status;
  }

  HostContext& host_;
  LocalVolume& volume_;
  VolumeFile& file_;
  VolumeClients& clients_;
  uint64_t size_bytes_;
  uint64_t restore_generation_;
  ClientConnection* connection_ = nullptr;
  uint64_t handle_ = 0;
  uint64_t attachment_sequence_ = 0;
  std::string identity_;
  VolumeClients::ClientKey client_key_;
  bool is_store_deferred_ = false;
  bool is_stale_ = false;
  bool must_fence_ = false;
  bool is_released_ = false;
  bool has_transferred_data_ = false;  // Otherwise the client can have cached nothing through this connection.
  bool is_write_admitted_ = false;     // Of the connection's latest write.
};

}  // namespace

Result<std::unique_ptr<BlockDevice>> open_volume_export(HostContext& host, LocalVolume& volume) {
  RETURN_IF_ERROR(check_servable(host, volume));
  return std::make_unique<VolumeExport>(host, volume);
}

}  // namespace tidemark::splitter
