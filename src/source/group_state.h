// What the parts of a source coordinator share: the group's records in etcd, its sequencer and the latest reports.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "control/pacing.h"
#include "control/peers/group_election.h"
#include "protocol/host.pb.h"
#include "rpc/connection.h"
#include "sequencer/sequencer.h"
#include "source/host_streams.h"
#include "source/source.pb.h"

namespace tidemark {

inline constexpr Duration kHostSilenceLimit = 1500ms;

bool is_detachment_valid(const pb::AttachmentRecord& attachment, const pb::OrderingRecord& ordering);

// What this coordinator knows of the process that has a host's attachment.
struct HostProcess {
  MonotonicTime contact_time;                         // Of its last request, or of this coordinator's start.
  MonotonicTime running_time = MonotonicTime::min();  // It is proven to have run after this.
  std::shared_ptr<RpcConnection> connection;          // Of its last request.
  uint64_t recorded_epoch = 0;                        // Also of earlier processes; see pb::AttachHost.
};

struct RefusedProcess {
  std::string problem;
  MonotonicTime request_time;
};

// What a host last sent to this coordinator.
struct HostSession {
  MonotonicTime report_time;  // Of its arrival.
  MonotonicTime earliest_build_time;
  pb::HostReport report;
  std::shared_ptr<RpcConnection> connection;
};

class SourceGroupState {
 public:
  SourceGroupState(ApplianceContext& context, Leadership leadership, const WatermarkBudget& watermark_budget);

  Versioned<pb::GroupSpec> get_spec() const;
  // Of the current specification. Valid until the caller suspends.
  const HostStreams& get_host_streams() const;
  WatermarkPacing get_pacing() const;
  // Exists once the specification has arrived from the recovery site.
  Versioned<pb::OrderingRecord> get_ordering() const;
  Versioned<pb::AttachmentRecord> get_attachment(const std::string& host) const;
  // Whether the host is known to acknowledge no write before it attaches again.
  bool is_detached(const std::string& host) const;
  // Whether the host has only joining streams, and its last report shows that none can be admitted yet. They are
  // admitted only at a GSN that follows a later report, and only once no final point can include their older sync
  // sessions. The specification alone can lack an admission.
  bool is_in_initial_copy(const std::string& host) const;
  HostProcess& get_process(const std::string& host);
  HostProcess& record_contact(const std::shared_ptr<RpcConnection>& connection);
  bool is_source_serving() const { return get_spec()->serving_site() == pb::SERVING_SITE_SOURCE; }
  // Notified after each change of those values.
  Signal& get_key_change_signal() const { return context.mirror.get_change_signal(leadership.group); }

  // Commits only while this coordinator leads the group.
  Task<Status> commit(Transaction transaction);
  // As commit, for the effect of `request`; see control/admin/command_log.h.
  Task<Status> commit_command(const AdminRequest& request, Transaction transaction);

  // Evaluates `predicate` after each change of the reports or of the group's keys. Returns false if `timeout` elapses
  // first.
  Task<bool> wait_until(Duration timeout, std::function<bool()> predicate);

  // The next exchange with the recovery site starts without waiting for its interval.
  void request_exchange();

  // Returns nullptr unless this coordinator sequences the committed term. Valid until the caller suspends.
  Sequencer* find_sequencer() const;
  // Every term of the current generation and site epoch exceeds it.
  uint64_t get_term_base() const;
  // Gives `ordering` a term above `minimum_term` and every term known here, in the specification's generation.
  void advance_term(pb::OrderingRecord& ordering, uint64_t minimum_term = 0) const;

  pb::SourceReport::Presence get_presence(const std::string& host) const;
  pb::SourceReport build_report() const;
  // Returns the connection for reverse calls to an attached host, or an error that names it.
  Result<std::shared_ptr<RpcConnection>> find_connection(const std::string& host) const;

  ApplianceContext& context;
  const Leadership leadership;
  const MonotonicTime start_time;
  MonotonicTime last_attachment_time = start_time;
  // Held across a read-modify-write of the ordering record.
  Semaphore ordering_mutex;
  std::unique_ptr<Sequencer> sequencer;
  std::map<std::string, HostSession> sessions;
  std::map<std::string, RefusedProcess> refused_processes;  // The last one of each host.
  // Per host that detached from this coordinator: when its oldest write outside the latest point was acknowledged.
  std::map<std::string, MonotonicTime> detached_write_times;
  std::map<std::string, MonotonicTime> detach_times;  // Of the same hosts.
  std::map<uint64_t, bool> is_verify_cancelled;  // By the operation_id of each `verify` that runs or may be repeated.
  Signal verify_cancelled;
  // By host: the last watermark that a CoverageProxy has committed in all of its streams.
  std::map<std::string, Gsn> covered_gsns;
  std::optional<pb::RecoveryReport> recovery_report;
  MonotonicTime recovery_report_time;
  MonotonicTime send_horizon_time;                   // Of the last report that has decided on the send horizon.
  std::optional<std::string> group_restore_problem;  // See kUnrestoredGroupReason.
  // Notified when a session or the recovery report changes.
  Signal reports_changed;
  ActivityTracker activity{context, leadership.group_id};
  Duration extra_report_interval{};  // By how much pacing may delay the next exchange.
  bool is_exchange_requested = false;
  Signal exchange_requested;

 private:
  std::optional<Duration> compute_detached_lag(const std::string& host) const;
  Duration get_silence(const std::string& host) const;

  const WatermarkBudget& watermark_budget_;
  mutable std::optional<HostStreams> host_streams_;
  std::map<std::string, HostProcess> processes_;
  std::string spec_key_;
  std::string ordering_key_;
};

}  // namespace tidemark
