// The appliances of this site and a failure detector for them. Liveness is a hint; no promise depends on it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/node_config.h"
#include "control/incarnation.pb.h"
#include "control/peers/ping_timeout.h"
#include "control/site.pb.h"
#include "control/store/control_mirror.h"
#include "rpc/client.h"

namespace tidemark {

class Membership {
 public:
  // Registers this appliance and pings the others.
  Membership(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror, RpcDispatcher& dispatcher,
             RpcClientPool& clients);

  // Random for each process start.
  uint64_t get_incarnation() const { return incarnation_; }
  // Returns a condition that holds while this process owns the appliance's name, or an error if it does not own it.
  Result<Transaction::Condition> get_ownership_condition() const;
  // Returns only an error, once another process owns the name. This one must then exit.
  Task<Status> wait_for_displacement();

  // In name order, this one included.
  std::vector<pb::ApplianceRecord> list_appliances() const;
  // Those that are alive and not draining.
  std::vector<pb::ApplianceRecord> list_available_appliances() const;

  // False if `name` is not registered, or has refused a connection or missed pings for 1 s or more; see ping_timeout.h.
  bool is_alive(const std::string& name) const;
  // How long `name` has not been alive; zero while it is.
  Duration get_downtime(const std::string& name) const;
  // The recent mean of how late `name` wakes up and hears from its fastest peer, so it includes the stalls of its
  // machine and of its network. Zero if unknown.
  Duration get_response_time(const std::string& name) const;
  // These three: whether `name` answers pings but has lacked that contact for several seconds, while this appliance had
  // it. They also compare this appliance with the others.
  bool is_disconnected_from_etcd(const std::string& name) const;
  bool is_disconnected_from_peers(const std::string& name) const;
  bool is_disconnected_from_remote_site(const std::string& name) const;

  // Whether `name` can hold copies: it is alive, reaches etcd, and its disk works.
  bool is_fit(const std::string& name) const;
  // How long `name` has been unfit, without the time before this appliance was last isolated itself.
  Duration get_unfit_duration(const std::string& name) const;
  // Returns nullopt until `name` has measured its disk and reported the result.
  std::optional<pb::DiskCapacity> find_disk_capacity(const std::string& name) const;
  void set_disk_state(bool has_failed, std::optional<pb::DiskCapacity> capacity);
  // Whether several peers have recently stopped answering and none answers, so that the cause is probably this
  // appliance's own link or CPU.
  bool is_isolated() const;
  // Whether it is, or has been with every peer unreachable during the last `duration`.
  bool was_isolated_within(Duration duration) const;
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }
  // Whether at least two appliances, and over a quarter of all, have recently reported that they are overloaded.
  bool is_site_overloaded() const;

  // Whether `name`, which may be this appliance, had recent replies and requests from the other site when it last
  // reported.
  bool has_remote_contact(const std::string& name) const;
  void note_remote_reply() { remote_reply_time_ = runtime_.get_monotonic_time(); }
  void note_remote_request() { remote_request_time_ = runtime_.get_monotonic_time(); }
  // Whether a host has recently asked this appliance for the directory.
  bool has_host_contact() const;
  void note_host_request() { host_request_time_ = runtime_.get_monotonic_time(); }
  // By name: this appliance and those that have answered a ping.
  std::map<std::string, WallTime> list_certificate_expiry_times() const;
  // Notified when is_alive or an appliance record changes.
  Signal& get_change_signal() { return changed_; }

 private:
  using FailureTime = std::optional<MonotonicTime>;
  // Since when one appliance has lacked a contact that another has.
  struct ContactFailures {
    FailureTime etcd;
    FailureTime peers;
    FailureTime remote_site;
  };
  struct DiskState {
    FailureTime failure_time;
    std::optional<pb::DiskCapacity> capacity;
  };
  struct Peer {
    FailureTime failure_time;
    std::optional<MonotonicTime> reply_time;
    Duration mean_ping_time{};     // From the time at which each ping was due.
    Duration response_time{};      // As it has reported.
    ContactFailures failures;      // Of the peer, compared with this appliance.
    ContactFailures own_failures;  // The reverse.
    DiskState disk;
    bool lacks_remote_contact = false;
    bool is_overloaded = false;  // At `reply_time`.
    std::optional<WallTime> certificate_expiry_time;
  };

  pb::Ping::Reply describe_contacts() const;
  Task<ReplyResult<pb::Ping>> answer_ping();
  // Whether a misconfigured appliance has left that record.
  bool is_from_other_site(const std::string& name) const;
  Task<> maintain_records();
  Task<ReplyResult<pb::GetIncarnation>> answer_incarnation_query();
  Task<Status> register_appliance();
  // Whether another process answers for this appliance's name at `address`.
  Task<bool> is_name_in_use(std::string address);
  Task<> monitor_peer(std::string name);
  void record_contacts(Peer& peer, const ReplyResult<pb::Ping>& reply);
  void compare_contacts(ContactFailures& failures, const pb::Ping::Reply& subject, const pb::Ping::Reply& reference);
  void update_failure_time(FailureTime& time, bool has_failed);
  FailureTime find_contact_failure(const std::string& name, FailureTime ContactFailures::* contact) const;
  DiskState get_disk_state(const std::string& name) const;
  bool has_lasted(std::optional<MonotonicTime> failure_time) const;

  Runtime& runtime_;
  const ApplianceConfig& config_;
  ControlMirror& mirror_;
  RpcClientPool& clients_;
  uint64_t incarnation_;
  // The mirror's count of etcd replacements, and the revision, of this process's IncarnationRecord when last seen.
  std::optional<ControlMirror::PrefixVersion> registration_version_;
  std::optional<Error> displacement_;
  MonotonicTime remote_reply_time_;
  MonotonicTime remote_request_time_ = runtime_.get_monotonic_time();
  std::optional<MonotonicTime> host_request_time_;
  MonotonicTime isolation_end_time_ = runtime_.get_monotonic_time();
  std::optional<MonotonicTime> full_isolation_time_;  // When it was last isolated with every peer unreachable.
  DiskState disk_;
  bool is_overloaded_ = false;
  OverloadTimeout overload_timeout_;
  std::map<std::string, Peer> peers_;
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace tidemark
