// One configured volume: its file, its state, and whether its content can be trusted.
#pragma once

#include "config/node_config.h"
#include "protocol/gsn.h"
#include "splitter/volume_state/stale_volume_detector.h"
#include "splitter/write_path/flush_predictor.h"
#include "splitter/write_path/remote_client_record.h"
#include "splitter/write_path/request_failure.h"
#include "splitter/write_path/volume_clients.h"
#include "splitter/write_path/write_time_record.h"

namespace tidemark::splitter {

struct StreamVolume;

// Lives as long as the splitter once it has been served. Use it on the runtime's thread only.
class LocalVolume {
 public:
  LocalVolume(Runtime& runtime, VolumeConfig config, std::string host, std::string runtime_directory,
              const std::string& data_directory, std::shared_ptr<IntentPolicy> policy);

  // Opens the file and its state, and looks for the signs of an old disk. A missing file is no error.
  // `on_file_locked` is called before the state is loaded.
  Task<Status> open(std::function<void()> on_file_locked = [] {});
  // Looks for changes that bypass the splitter. Returns whether the volume must be closed and opened again.
  Task<bool> inspect_storage();
  // What inspect_storage or a request has found wrong with the files, or an empty string.
  std::string describe_storage_problem() const;
  // Fails, retryably, unless the paths still name the files of this volume.
  Task<Status> check_paths();
  // Leaves the files as a crash would. The volume is refused from this call on, and writes nothing after it.
  Task<> close();
  bool is_closed() const { return is_closed_; }

  const std::string& get_name() const { return config_.name; }
  const VolumeConfig& get_config() const { return config_; }
  VolumeFile& get_file() { return file_; }
  VolumeStateStore& get_store() { return store_; }
  StaleVolumeDetector& get_evidence() { return evidence_; }
  VolumeTrust& get_trust() { return trust_; }
  const VolumeTrust& get_trust() const { return trust_; }
  VolumeClients& get_clients() { return clients_; }
  const VolumeClients& get_clients() const { return clients_; }
  RemoteClientRecord& get_remote_client_record() { return remote_client_record_; }
  WriteTimeRecord& get_write_time_record() { return write_time_record_; }
  pb::VolumeState& get_state() { return store_.get_state(); }
  const pb::VolumeState& get_state() const { return store_.get_state(); }
  bool is_protected() const { return get_state().has_group(); }
  // Without a state, only an appliance knows whether the volume is in a group.
  bool has_state() const { return is_protected() || get_state().has_trust(); }
  uint64_t get_size() const { return is_protected() ? get_state().size_bytes() : file_.get_attributes().size_bytes; }
  // The logical sector size of attached devices; 0 means 512. A protected volume has that of its specification. Any
  // other has the configured one, or else the one that its backing device had when the state was created.
  uint32_t get_sector_bytes() const;
  // For work that must finish even if the request that began it is cancelled.
  TaskScope& get_tasks() { return tasks_; }

  // Changes the state in memory only. The whole volume is marked.
  void protect(const pb::GroupRecord& group, StreamId stream_id, VolumeId volume_id, uint64_t size_bytes);
  // Stores the state in the background.
  void unprotect();
  // Makes the volume `size_bytes` long, in the file and then in the state in memory.
  Task<Status> grow(uint64_t size_bytes);

  // Declares whether each client write is synced before its acknowledgement. In the background, the state gets
  // `syncs_every_write` after a sync of the file, or loses it. Writes must be synced for as long as
  // VolumeStateStore::may_claim_synced_writes holds.
  void set_sync_policy(bool syncs_every_write) {
    if (syncs_every_write != syncs_every_write_) change_sync_policy(syncs_every_write);
  }

  // Returns the blocks that may differ from the stream, when the volume joins it.
  ExtentSet take_initial_backlog();
  // Makes a later start compare `extent`, which needs a resync or a comparison.
  void mark_backlog(Extent extent);

  bool is_refused() const {
    return trust_.get_state() == TrustState::kRefused || !file_.is_open() || is_admission_pending_ || is_closed_;
  }
  // Requires is_refused. The message has the operator's choices.
  Error get_refusal() const;
  void log_refusal() const;
  // For a volume whose stream is that of another host.
  Error describe_foreign_state() const;
  // Fails if a restore would create a regular file instead of a missing block device.
  Status check_device_presence() const;
  // Opens or creates the file with the volume's size. A refused volume durably loses the evidence about its content.
  // Any other keeps it until `overwrite` or finish_replacement, because the replacement can still be cancelled.
  Task<Status> prepare_replacement();
  // See VolumeTrust::finish_replacement. A refusal ends only when that is durable.
  Task<Status> finish_replacement(Gsn gsn, uint32_t generation);

  // For restores: durably enters TrustState::kOverwriting, unless the volume awaits its repair, and then writes.
  Task<Status> overwrite(LocalWrite write);
  // Stores VolumeTrust::finish_rollback. The file must be synced.
  Task<Status> finish_rollback(uint64_t restore_id, Gsn committed_gsn);
  // Marks the write's regions durably, then writes.
  Task<Status> mark_and_write(LocalWrite write);

  // Syncs the file and stores its size and modification time. No write may be in progress or follow.
  Task<Status> record_clean_stop();

  // `extent` has changed without the splitter, and the operator keeps that. The caller stores the state.
  void accept_foreign_write(Extent extent);
  // Sets the state's has_foreign_writer, and with `has_mismatch` that field too.
  void note_foreign_writer(bool has_mismatch = false);
  // Another program has the file open, for reading or writing.
  bool is_open_elsewhere() const { return is_open_elsewhere_; }
  // Increases with each note_foreign_writer.
  uint64_t get_foreign_write_count() const { return foreign_write_count_; }
  // No local evidence has contradicted the file when it was opened.
  bool has_passed_examination() const { return has_passed_examination_; }
  bool was_stopped_cleanly() const { return was_stopped_cleanly_; }

  // Set by the stream that has the volume.
  StreamVolume* membership = nullptr;
  // From the last clean stop until the stream records, and from the end of the recording to the next clean stop.
  pb::BacklogBinding backlog_binding;
  // Maintained by the volume's exports. A write is active from its admission to its acknowledgement.
  uint32_t active_write_count = 0;
  RequestFailure request_failure;
  FlushPredictor flush_predictor;
  bool is_being_accepted = false;
  bool awaits_run_publication = false;  // From a boot until write_path/published_runs.h has published a run.
  bool lacks_recovery_copy = false;  // The stream had no consistent image at its last epoch, and got no record since.

 private:
  Task<> store_state_in_background();
  Task<Status> load_state();
  // False if the volume's page cache may have been lost since the previous process.
  Task<bool> probe_page_cache();
  Task<Status> check_deferred_log();
  Task<Status> handle_lost_writes();
  Task<Status> examine_file();
  void record_unconfirmed_marks();
  Task<Status> resume_clients();
  void change_sync_policy(bool syncs_every_write);
  Task<> record_synced_writes(uint64_t policy_change_count);
  void discard_replaced_evidence();
  void update_required_size();
  void recover_backlog();
  Task<std::unique_ptr<VolatileFile>> open_deferred_log();
  Task<Status> replay_deferred_writes();

  Runtime& runtime_;
  VolumeConfig config_;
  std::string host_;
  std::string runtime_directory_;
  std::optional<ExtentSet> recovered_backlog_;
  VolumeFile file_;
  VolumeStateStore store_;
  VolumeClients clients_{store_.get_state()};
  RemoteClientRecord remote_client_record_;
  WriteTimeRecord write_time_record_{runtime_, store_};
  StaleVolumeDetector evidence_;
  VolumeTrust trust_;
  bool is_overwrite_durable_ = false;
  bool is_evidence_discard_pending_ = false;
  bool syncs_every_write_ = false;
  uint64_t sync_policy_change_count_ = 0;
  bool is_admission_pending_ = false;
  bool is_closed_ = false;
  std::shared_ptr<VolatileFile> cache_probe_;
  std::string path_problem_;
  uint64_t foreign_write_count_ = 0;
  bool is_open_elsewhere_ = false;
  bool was_stopped_cleanly_ = false;
  bool has_passed_examination_ = false;
  SurvivingMemory surviving_memory_;
  Semaphore replacement_mutex_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
