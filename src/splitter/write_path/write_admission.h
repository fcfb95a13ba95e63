// Decides whether a group's volumes admit clients and writes on a host.
#pragma once

#include <optional>
#include <vector>

#include "protocol/group_spec.h"
#include "splitter/volume_state.pb.h"
#include "splitter/write_path/write_holds.h"

namespace tidemark::splitter {

// The owner notifies HostContext::changed after a change.
class WriteAdmission {
 public:
  // The conditions that pb::GroupRecord does not store.
  struct ProcessState {
    std::string_view host_name;
    std::optional<Error> duplicate_refusal;
    bool is_attached = false;
    bool is_awaiting_acceptance = false;
    bool has_machine_changed = false;  // Since the attachment that the record names.
    bool has_standby_stream = false;
  };

  // A restriction applies while either `record` or `stored_record`, its durable version, has it.
  void update_restrictions(const pb::GroupRecord& record, const pb::GroupRecord& stored_record,
                           const ProcessState& process);
  void update_restored_volume_ids(const pb::GroupRecord& record, const pb::GroupRecord& stored_record);
  WriteHolds& get_write_holds() { return write_holds_; }

  // These two return nullptr if the volume admits clients or writes.
  const Error* find_client_refusal(VolumeId volume_id) const {
    return restore_refusal_ && is_volume_restored(restored_volume_ids_, volume_id) ? &*restore_refusal_ : nullptr;
  }
  const Error* find_write_refusal(VolumeId volume_id) const {
    return fence_refusal_ ? &*fence_refusal_ : find_client_refusal(volume_id);
  }
  // It applies to the writes of every volume, including the pending ones.
  const std::optional<Error>& get_fence_refusal() const { return fence_refusal_; }
  bool delays_writes() const { return is_holding_writes_ || !write_holds_.is_empty(); }

 private:
  std::optional<Error> restore_refusal_;
  std::vector<VolumeId> restored_volume_ids_;  // Empty if `restore_refusal_` applies to every volume.
  std::optional<Error> fence_refusal_;
  bool is_holding_writes_ = false;
  WriteHolds write_holds_;
};

}  // namespace tidemark::splitter
