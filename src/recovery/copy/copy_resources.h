// What all copies of an appliance share. Runtime thread only.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "control/appliance_context.h"
#include "journal/stream_journal.h"
#include "nbd/slot_table.h"
#include "protocol/credit_pool.h"
#include "recovery/archiving/archive_exchange.h"
#include "recovery/backfill/backfill_scheduler.h"
#include "recovery/copy/group_report_state.h"
#include "recovery/replication/admission_delay.h"
#include "recovery/replication/overload_monitor.h"
#include "recovery/replication/slow_copy_detector.h"
#include "recovery/storage/disk_probe.h"
#include "recovery/storage/io_scheduler.h"
#include "recovery/storage/latency_meter.h"
#include "recovery/storage/space_class.h"
#include "recovery/storage/space_share.h"
#include "recovery/witness/checkpoint_writer.h"
#include "recovery/witness/witness_store.h"

namespace tidemark {

class CatalogStore;

// Further reads of NBD clients wait outside the queue of jobs, where they would delay appends.
inline constexpr uint64_t kMaximumConcurrentClientReads = 64;
// Of one stream of an image or of a failed-over group. Further reads wait before their request is built: building and
// repeating tens of thousands would occupy the event loop for seconds.
inline constexpr uint64_t kMaximumStartedReadsPerStream = 64;

// Of the NBD requests that an appliance forwards to one other, whose memory they take.
inline constexpr uint64_t kForwardedBytesPerPeer = 64 * kMebibyte;

// What the copies of an appliance know about another appliance.
struct PeerState {
  IoScheduler link_scheduler;
  AdmissionDelay admission_delay;
  Semaphore forwarding_memory{kForwardedBytesPerPeer};
};

struct CopyResources {
  CopyResources(ApplianceContext& context, const CatalogStore& catalog_store)
      : appliance(context), catalogs(catalog_store) {}

  bool has_space_for_batch(SpaceClass space_class) const { return space_class >= first_accepted_class; }
  void record_late_commit() { late_commit_expiry_time = appliance.runtime.get_monotonic_time() + 1s; }
  bool has_late_commit() const { return appliance.runtime.get_monotonic_time() < late_commit_expiry_time; }
  // Whether a stream is late and this disk may be the cause, so that optional maintenance yields to the appends.
  bool has_append_backlog() const {
    return has_late_commit() && disk_scheduler.is_busy(appliance.runtime.get_monotonic_time());
  }
  // Stricter: appends must queue on this disk. A backlog that is due to a host, the link between the sites or another
  // appliance leaves the disk to the backfills.
  bool must_backfills_yield() const {
    const MonotonicTime now = appliance.runtime.get_monotonic_time();
    return has_late_commit() && disk_latency.get_sustained_latency(now) > IoScheduler::kTargetLatency / 2;
  }
  uint64_t get_guaranteed_rate(const BackfillScheduler::Share& share) const {
    return share.get_guaranteed_bytes_per_second(
        throughput.get_bytes_per_second(appliance.runtime.get_monotonic_time()));
  }

  ApplianceContext& appliance;
  const CatalogStore& catalogs;
  std::shared_ptr<JournalCache> journal_cache = make_journal_cache(256 * kMebibyte);  // The DiskMonitor resizes it.
  DiskSpace disk_space;
  std::map<StreamId, SpaceNeeds> copy_space_needs;
  SpaceNeeds space_needs;               // The highest working_bytes of a copy, and the sums of the other fields.
  uint64_t history_headroom_bytes = 0;  // The further space that kept points must leave available.
  uint64_t test_image_bytes = 0;        // Thinning counts them as available, so that a test image costs no kept point.
  bool is_disk_full = false;            // Less than the reserve is available.
  bool is_reserve_exhausted = false;    // Almost none of it is; maintenance stops.
  bool has_write_lacked_space = false;  // Cleared by the DiskMonitor.
  SpaceClass first_accepted_class = SpaceClass::kWrites;  // Another one exactly while is_disk_full.
  bool has_rollback_space = true;                         // SpaceClass::kRestoreWatermark is accepted, with a margin.
  bool has_failover_space = true;                         // See ReserveFile::has_failover_space.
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
  BackfillScheduler backfill_scheduler;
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

}  // namespace tidemark
