// What the parts of one stream copy share, and what all copies of an appliance share. Runtime thread only.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "control/appliance_context.h"
#include "control/child_streams.h"
#include "control/copy_sets.h"
#include "journal/stream_journal.h"
#include "nbd/slot_table.h"
#include "protocol/credit_pool.h"
#include "protocol/group.pb.h"
#include "recovery/archiving/archive_exchange.h"
#include "recovery/copy.pb.h"
#include "recovery/replication/admission_delay.h"
#include "recovery/replication/overload_monitor.h"
#include "recovery/replication/slow_copy_detector.h"
#include "recovery/storage/disk_probe.h"
#include "recovery/storage/io_scheduler.h"
#include "recovery/storage/latency_meter.h"
#include "recovery/witness/checkpoint_writer.h"
#include "recovery/witness/commit_marker.h"
#include "recovery/witness/unwitnessed_marker.h"
#include "recovery/witness/witness_store.h"

namespace tidemark {

// Bounds a wait in a request handler, and a call between copies.
inline constexpr Duration kHandlerTimeout = 5s;
inline constexpr Duration kCopyCallTimeout = 10s;
// Between two appliances, for the batches of copies that are in sync.
inline constexpr uint32_t kBulkConnectionCount = 8;
// Further reads of NBD clients wait outside the queue of jobs, where they would delay appends.
inline constexpr uint64_t kMaximumConcurrentClientReads = 64;
// Of one stream of an image or of a failed-over group. Further reads wait before their request is built: building and
// repeating tens of thousands would occupy the event loop for seconds.
inline constexpr uint64_t kMaximumStartedReadsPerStream = 64;

// Of the NBD requests that an appliance forwards to one other, whose memory they take.
inline constexpr uint64_t kForwardedBytesPerPeer = 64 * kMebibyte;

// The state behind one group's WatchCopies replies.
struct GroupReportState {
  void mark_changed() {
    ++change_count;
    changed.notify_all();
  }

  uint64_t change_count = 0;
  Signal changed;
};

// See JournalUsage.
struct SpaceNeeds {
  uint64_t working_bytes = 0;
  uint64_t reclaimable_bytes = 0;
  uint64_t garbage_bytes = 0;
  uint64_t pin_bytes = 0;
  uint64_t awaited_trim_bytes = 0;
  uint64_t stored_bytes = 0;  // Of the log and the layers.
};

// What the copies of an appliance know about another appliance.
struct PeerState {
  IoScheduler link_scheduler;
  AdmissionDelay admission_delay;
  Semaphore forwarding_memory{kForwardedBytesPerPeer};
};

struct CopyResources {
  explicit CopyResources(ApplianceContext& context) : appliance(context) {}

  // Batches without records are small, and may use the reserve.
  bool has_space_for_batch(bool has_records) const { return !(has_records ? is_disk_full : is_reserve_exhausted); }
  // Backfills yield for a second after some stream of this appliance has committed late.
  void record_late_commit() { late_commit_expiry_time = appliance.runtime.get_monotonic_time() + 1s; }
  bool has_late_commit() const { return appliance.runtime.get_monotonic_time() < late_commit_expiry_time; }

  ApplianceContext& appliance;
  std::shared_ptr<JournalCache> journal_cache = make_journal_cache(256 * kMebibyte);  // The DiskMonitor resizes it.
  DiskSpace disk_space;
  std::map<StreamId, SpaceNeeds> copy_space_needs;
  SpaceNeeds space_needs;               // The highest working_bytes of a copy, and the sums of the other fields.
  uint64_t history_headroom_bytes = 0;  // The further space that kept points must leave available.
  uint64_t test_image_bytes = 0;        // Thinning counts them as available, so that a test image costs no kept point.
  bool is_disk_full = false;            // Less than the reserve is available.
  bool is_reserve_exhausted = false;    // Almost none of it is; maintenance stops.
  bool has_write_lacked_space = false;  // Cleared by the DiskMonitor.
  CreditPool credit_pool{appliance.config.buffer_bytes};
  CheckpointWriter checkpoint_writer{appliance};
  WitnessStore witness_store{appliance.runtime, appliance.mirror};
  DiskProbe disk_probe{appliance.runtime};
  IoScheduler disk_scheduler;
  Semaphore client_read_slots{kMaximumConcurrentClientReads};
  SlotTable forwarding_slots;  // By primary and group.
  SlotTable started_reads;     // By image and stream.
  // These three are of the appends of all copies.
  SpeedMeter disk_speed;
  LatencyMeter disk_latency;
  ThroughputMeter throughput;
  Semaphore backfill_slots{32};  // Each is for one message of about 4 MiB.
  MonotonicTime late_commit_expiry_time;
  std::set<StreamId> unconverted_stream_ids;  // See legacy/conversions.h.
  Semaphore conversion_mutex;
  MonotonicTime next_scrub_time;
  OverloadMonitor overload{appliance.runtime, appliance.membership};
  std::optional<MonotonicTime> removal_time;  // When a current backup was last removed although it is in the placement.
  std::map<std::string, PeerState> peers;     // By appliance name. Entries are never removed.
  std::map<std::string, GroupReportState> reports;        // By group name. Entries are never removed.
  std::map<uint64_t, ArchiveExchange> archive_exchanges;  // Likewise, by group identifier.
  Semaphore archive_fetch_slots{2};                       // Each takes up to about 300 MiB.
  TaskScope revocations;                                  // They outlast the copies that they delete.
};

struct CopyIdentity {
  std::string group;
  uint64_t group_id = 0;
  StreamId stream_id = 0;
  std::optional<ChildStream> child;  // Present if it is the copy of a child stream.
};

class CopyContext {
 public:
  CopyContext(CopyResources& shared_resources, CopyIdentity copy_identity);

  const std::string& get_appliance_name() const { return appliance.config.name; }
  MonotonicTime get_time() const { return runtime.get_monotonic_time(); }
  bool is_child() const { return identity.child.has_value(); }
  // The stream of the specification that has this one's volumes and placement.
  StreamId get_specified_stream_id() const { return identity.child ? identity.child->parent_id : identity.stream_id; }

  // These read the mirror. The specification is empty if the group no longer exists.
  Versioned<pb::GroupSpec> get_group_spec() const;
  Versioned<pb::CopySet> get_copy_set() const;
  Versioned<pb::CopyProgress> get_checkpoint() const;
  // This stream's part of the group's pb::Retention. Two calls without a suspension between them see one value. A child
  // stream has no pins, and its trim cut is kMaximumGsn.
  pb::StreamRetention get_stream_retention() const;
  Gsn get_trim_cut() const;
  // Empty unless the stream is archived.
  std::string get_archive_url() const;
  std::set<Gsn> list_pins() const;
  std::set<Gsn> list_pins_except_kept_points() const;
  pb::Retention::Adoption get_adoption() const;
  // Whether a copy with `floor_gsn` has trimmed past the group's trim point, which a restored etcd has set back.
  bool has_lost_trim(Gsn floor_gsn) const;
  // The group's journal_size, divided equally among its active streams.
  uint64_t get_journal_share_bytes() const;
  // Whether a restart may have lost the image at `gsn`; see control/copy_restarts.h.
  bool may_have_lost(Gsn gsn) const;
  // The appliances that should hold the stream, the preferred primary first.
  std::vector<std::string> list_placement() const;
  // Empty if the specification names none.
  std::string get_specified_standby() const;
  // kNoSpace unless CopyResources::has_space_for_batch.
  Status check_space_for_batch(bool has_records) const;
  bool is_declared_lost(const std::string& appliance_name) const;
  // Adds the deletion of the stream's lost-copy declarations, and of those appliances' holder keys, to `transaction`.
  void add_lost_key_deletions(Transaction& transaction) const;
  // Returns the GSN at which the image reads the specified stream. kUnavailable if it is closed, revoked or not yet in
  // the mirror.
  Result<Gsn> find_image_gsn(const std::string& image_id) const;

  // `connection_offset` selects another of the bulk connections than the stream's own.
  RpcCaller& get_route(const std::string& appliance_name, ChannelClass channel_class,
                       uint64_t connection_offset = 0) const;
  // Transfers have their own connections, so that no commit queues behind their messages.
  RpcCaller& get_transfer_route(const std::string& appliance_name, uint32_t connection_offset) const;
  void record_event(std::string kind, const std::string& message) const;
  // Assigns `text` to `problem`, which the copy's report shows, and logs a change.
  void set_problem(std::string& problem, const std::string& text) const;

  CopyResources& resources;
  ApplianceContext& appliance;
  Runtime& runtime;
  const CopyIdentity identity;
  GroupReportState& report_state;
  ArchiveExchange& archive_exchange = resources.archive_exchanges[identity.group_id];
  CommitMarker commit_marker;
  UnwitnessedMarker unwitnessed_marker{runtime};
  // Of the copy set that this copy last tried to replace. While it is current, that commit may still take effect.
  int64_t replaced_set_revision = 0;
  // From the primary, while this appliance does not reach etcd. It replaces the mirror's until that has its revision.
  pb::StreamRetention forwarded_retention;
  Signal control_changed;  // The mirror, liveness, free space, the role or a backup's state.
  Signal log_changed;      // Durability, an acknowledgement, or anything that the manager notifies.
};

inline bool is_image_open(const Versioned<pb::ImageRecord>& image) { return image.exists() && !image->is_revoked(); }

// Returns the bulk route that carries a stream's payloads to a recovery appliance.
RpcCaller& get_bulk_route(ApplianceContext& context, const std::string& appliance_name, StreamId stream_id);

// Whether the recovery site serves the stream's volumes in the specification's generation.
bool is_served_at_recovery_site(const pb::GroupSpec& spec, StreamId stream_id);

// Returns `summary` without the ranges that end below `first_range_end`, except the last. It does not copy the omitted
// ranges, and leaves `summary` unchanged.
pb::StreamSummary copy_summary_suffix(pb::StreamSummary& summary, Gsn first_range_end);

}  // namespace tidemark
