#include "control/peers/membership.h"

#include "base/log.h"
#include "control/pacing.h"
#include "control/store/keys.h"
#include "control/store/mirror_confirmation.h"
#include "control/upgrade/versioned_store.h"
#include "io/execution/ticks.h"
#include "io/network/address.h"
#include "rpc/node_version.h"

namespace tidemark {
namespace {

constexpr Duration kMembershipPingInterval = 125ms;
// Exceeds the difference between the times at which two appliances notice the start or end of an outage of etcd or
// of the link.
constexpr Duration kDisconnectionTimeout = 5s;
// A peer that has been silent for longer is no evidence of this appliance's isolation.
constexpr Duration kIsolationLifetime = 10s;
// A sequencer's pause of twice this long exceeds the default grant_timeout, so tolerating it would save no point.
constexpr Duration kMaximumSourcePingTimeout = 600ms;
// The mean covers about 4 s.
constexpr int kPingTimeSmoothingFactor = 32;
constexpr Duration kOverloadReportLifetime = 30s;
constexpr Duration kRemoteReplyLifetime = 5s;
// A new process assumes contact with the other site for this long, which must not make its peers count as disconnected.
constexpr Duration kInitialContactLifetime = kDisconnectionTimeout / 2;
// The other site polls this site's appliances in turn, each under up to two addresses.
constexpr Duration kRemoteRequestDelayPerPeer = 600ms;
constexpr Duration kHostRequestLifetime = 5s;
constexpr Duration kIncarnationQueryTimeout = 1s;
constexpr Duration kMembershipRetryDelay = 200ms;
constexpr Duration kUnregisteredDowntime = 24h;

}  // namespace

Membership::Membership(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror,
                       RpcDispatcher& dispatcher, RpcClientPool& clients)
    : runtime_(runtime),
      config_(config),
      mirror_(mirror),
      clients_(clients),
      incarnation_(runtime.generate_random()),
      remote_reply_time_(runtime.get_monotonic_time() - kRemoteReplyLifetime + kInitialContactLifetime) {
  dispatcher.add_handler<pb::Ping>(Access::kPairedNodes, [this](pb::Ping, CallContext&) { return answer_ping(); });
  dispatcher.add_handler<pb::GetIncarnation>(
      Access::kAppliances, [this](pb::GetIncarnation, CallContext&) { return answer_incarnation_query(); });
  tasks_.spawn(maintain_records());
}

std::vector<pb::ApplianceRecord> Membership::list_appliances() const {
  std::vector<pb::ApplianceRecord> appliances;
  for (const auto& record : mirror_.list_values<pb::ApplianceRecord>(kAppliancePrefix)) {
    if (!is_from_other_site(record->name())) appliances.push_back(*record);
  }
  return appliances;
}

std::vector<pb::ApplianceRecord> Membership::list_available_appliances() const {
  std::vector<pb::ApplianceRecord> appliances = list_appliances();
  std::erase_if(appliances, [this](const auto& record) { return record.is_draining() || !is_alive(record.name()); });
  return appliances;
}

bool Membership::is_from_other_site(const std::string& name) const {
  const auto owner = mirror_.get_value<pb::IncarnationRecord>(kIncarnationPrefix + name);
  return owner.exists() && owner->site() != get_site_name(config_.site);
}

bool Membership::is_alive(const std::string& name) const {
  const auto peer = peers_.find(name);
  if (peer != peers_.end()) return !peer->second.failure_time;
  return name == config_.name ||
         (mirror_.get_value<pb::ApplianceRecord>(kAppliancePrefix + name).exists() && !is_from_other_site(name));
}

Duration Membership::get_downtime(const std::string& name) const {
  if (is_alive(name)) return 0us;
  const auto peer = peers_.find(name);
  return peer == peers_.end() ? kUnregisteredDowntime : runtime_.get_monotonic_time() - *peer->second.failure_time;
}

// With one live peer, the pings of both would show the stalls of either. So a peer that has just failed still counts.
Duration Membership::get_response_time(const std::string& name) const {
  if (const auto peer = peers_.find(name); peer != peers_.end()) return peer->second.response_time;
  if (name != config_.name) return 0us;
  std::optional<Duration> time;
  for (const auto& [peer_name, peer] : peers_) {
    if (peer.reply_time > runtime_.get_monotonic_time() - kIsolationLifetime)
      time = std::min(time.value_or(Duration::max()), peer.mean_ping_time);
  }
  return time.value_or(0us);
}

bool Membership::has_lasted(std::optional<MonotonicTime> failure_time) const {
  return failure_time && runtime_.get_monotonic_time() >= *failure_time + kDisconnectionTimeout;
}

Membership::FailureTime Membership::find_contact_failure(const std::string& name,
                                                         FailureTime ContactFailures::* contact) const {
  if (name != config_.name) {
    const auto peer = peers_.find(name);
    return peer == peers_.end() ? std::nullopt : peer->second.failures.*contact;
  }
  FailureTime earliest_time;
  for (const auto& [peer_name, peer] : peers_) {
    const FailureTime time = peer.own_failures.*contact;
    if (time && (!earliest_time || *time < *earliest_time)) earliest_time = time;
  }
  return earliest_time;
}

bool Membership::is_disconnected_from_etcd(const std::string& name) const {
  return has_lasted(find_contact_failure(name, &ContactFailures::etcd));
}

bool Membership::is_disconnected_from_peers(const std::string& name) const {
  return has_lasted(find_contact_failure(name, &ContactFailures::peers));
}

Membership::DiskState Membership::get_disk_state(const std::string& name) const {
  if (name == config_.name) return disk_;
  const auto peer = peers_.find(name);
  return peer == peers_.end() ? DiskState() : peer->second.disk;
}

bool Membership::is_fit(const std::string& name) const {
  return is_alive(name) && !is_disconnected_from_etcd(name) && !get_disk_state(name).failure_time;
}

Duration Membership::get_unfit_duration(const std::string& name) const {
  if (is_fit(name)) return 0us;
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration duration =
      std::max<Duration>({get_downtime(name), now - get_disk_state(name).failure_time.value_or(now),
                          now - find_contact_failure(name, &ContactFailures::etcd).value_or(now)});
  return std::min<Duration>(duration, now - isolation_end_time_);
}

std::optional<pb::DiskCapacity> Membership::find_disk_capacity(const std::string& name) const {
  return get_disk_state(name).capacity;
}

void Membership::set_disk_state(bool has_failed, std::optional<pb::DiskCapacity> capacity) {
  update_failure_time(disk_.failure_time, has_failed);
  disk_.capacity = std::move(capacity);
}

bool Membership::is_isolated() const {
  // The failures of several peers are noticed one after another, so only a later reply shows that the link works.
  MonotonicTime earliest_reply_time = runtime_.get_monotonic_time() - PingTimeout::kMinimumTimeout;
  for (const auto& [name, peer] : peers_) {
    earliest_reply_time = std::max(earliest_reply_time, peer.failure_time.value_or(earliest_reply_time));
  }
  size_t silent_count = 0;
  for (const auto& [name, peer] : peers_) {
    if (!peer.reply_time) continue;
    if (*peer.reply_time > earliest_reply_time) return false;
    if (runtime_.get_monotonic_time() < *peer.reply_time + kIsolationLifetime) ++silent_count;
  }
  return silent_count > 1;
}

bool Membership::was_isolated_within(Duration duration) const {
  return is_isolated() || full_isolation_time_ >= runtime_.get_monotonic_time() - duration;
}

bool Membership::is_site_overloaded() const {
  const MonotonicTime earliest_reply_time = runtime_.get_monotonic_time() - kOverloadReportLifetime;
  size_t overloaded_count = is_overloaded_ ? 1 : 0;
  for (const auto& [name, peer] : peers_) {
    if (peer.is_overloaded && peer.reply_time > earliest_reply_time) ++overloaded_count;
  }
  return overloaded_count > std::max<size_t>(1, (peers_.size() + 1) / 4);
}

bool Membership::is_disconnected_from_remote_site(const std::string& name) const {
  return has_lasted(find_contact_failure(name, &ContactFailures::remote_site));
}

bool Membership::has_remote_contact(const std::string& name) const {
  if (const auto peer = peers_.find(name); peer != peers_.end()) return !peer->second.lacks_remote_contact;
  const MonotonicTime now = runtime_.get_monotonic_time();
  return now < remote_reply_time_ + kRemoteReplyLifetime &&
         now < remote_request_time_ + kRemoteReplyLifetime + kRemoteRequestDelayPerPeer * std::ssize(peers_);
}

bool Membership::has_host_contact() const {
  return host_request_time_ && runtime_.get_monotonic_time() < *host_request_time_ + kHostRequestLifetime;
}

std::map<std::string, WallTime> Membership::list_certificate_expiry_times() const {
  std::map<std::string, WallTime> times = {{config_.name, runtime_.get_network().get_certificate_expiry_time()}};
  for (const auto& [name, peer] : peers_) {
    if (peer.certificate_expiry_time) times[name] = *peer.certificate_expiry_time;
  }
  return times;
}

pb::Ping::Reply Membership::describe_contacts() const {
  pb::Ping::Reply reply;
  reply.set_has_stale_mirror(!mirror_.is_current());
  reply.set_lacks_remote_contact(!has_remote_contact(config_.name));
  reply.set_reachable_peer_count(static_cast<uint32_t>(
      std::ranges::count_if(peers_, [](const auto& entry) { return !entry.second.failure_time; })));
  return reply;
}

Task<ReplyResult<pb::Ping>> Membership::answer_ping() {
  pb::Ping::Reply reply = describe_contacts();
  reply.set_certificate_expiry_time_us(to_microseconds(runtime_.get_network().get_certificate_expiry_time()));
  reply.set_coordination_revision(get_coordination_revision(mirror_));
  reply.set_has_failed_disk(disk_.failure_time.has_value());
  reply.set_is_overloaded(is_overloaded_);
  reply.set_response_time_us(get_response_time(config_.name) / 1us);
  if (disk_.capacity) *reply.mutable_disk_capacity() = *disk_.capacity;
  co_return reply;
}

Task<ReplyResult<pb::GetIncarnation>> Membership::answer_incarnation_query() {
  pb::GetIncarnation::Reply reply;
  reply.set_incarnation(incarnation_);
  co_return reply;
}

Result<Transaction::Condition> Membership::get_ownership_condition() const {
  const auto owner = mirror_.get_value<pb::IncarnationRecord>(kIncarnationPrefix + config_.name);
  if (owner->incarnation() == incarnation_) return owner.get_condition();
  return make_error(ErrorCode::kUnavailable, "this process is not registered in etcd as appliance={}", config_.name);
}

Task<Status> Membership::wait_for_displacement() {
  while (!displacement_) co_await changed_.wait();
  co_return std::unexpected(*displacement_);
}

Task<> Membership::maintain_records() {
  while (!mirror_.is_loaded()) co_await mirror_.get_change_signal().wait();
  const auto get_versions = [this] {
    return std::tuple(mirror_.get_prefix_version(kAppliancePrefix), mirror_.get_prefix_version(kIncarnationPrefix),
                      runtime_.get_cluster_version().get_storage_version());
  };
  while (!displacement_) {
    const auto versions = get_versions();
    for (const pb::ApplianceRecord& record : list_appliances()) {
      if (record.name() != config_.name && peers_.try_emplace(record.name()).second) {
        tasks_.spawn(monitor_peer(record.name()));
      }
    }
    if (!co_await register_appliance()) {
      co_await sleep_for(runtime_, kMembershipRetryDelay);
      continue;
    }
    while (get_versions() == versions) co_await wait_for_mirror_or_version(mirror_, runtime_.get_cluster_version());
    changed_.notify_all();
  }
}

Task<bool> Membership::is_name_in_use(std::string address) {
  RpcClient& client = clients_.get_client(address, ChannelClass::kControl, 0, config_.name);
  const auto reply = co_await client.call(pb::GetIncarnation(), kIncarnationQueryTimeout);
  co_return reply && reply->incarnation() != incarnation_;
}

Task<Status> Membership::register_appliance() {
  const auto stored = mirror_.get_value<pb::ApplianceRecord>(kAppliancePrefix + config_.name);
  const auto owner = mirror_.get_value<pb::IncarnationRecord>(kIncarnationPrefix + config_.name);
  const ControlMirror::PrefixVersion owner_version(mirror_.get_prefix_version(kIncarnationPrefix).first,
                                                   owner.revision);
  const bool is_owner = owner->incarnation() == incarnation_;
  if (is_owner) registration_version_ = owner_version;
  // A replaced etcd can hold the record of an earlier process.
  const bool was_displaced = registration_version_ && registration_version_->first == owner_version.first &&
                             registration_version_->second < owner_version.second;
  if (was_displaced || (!is_owner && stored.exists() && stored->address() != config_.address &&
                        co_await is_name_in_use(stored->address()))) {
    // The code gives exit status 2, after which systemd does not restart the process.
    displacement_ = Error{ErrorCode::kInvalidArgument,
                          fmt::format("another process is registered as appliance={} at address={}; stop it before "
                                      "you start this one, or give this one another name and an empty data_directory",
                                      config_.name, stored->address())};
    changed_.notify_all();
    co_return std::unexpected(*displacement_);
  }

  pb::ApplianceRecord record = *stored;
  record.set_name(config_.name);
  record.set_address(config_.address);
  record.set_wan_address(config_.wan_address);
  record.set_api_address(get_advertised_address(config_.api_address, config_.address));
  record.set_nbd_address(config_.nbd_address);
  record.set_machine_id(config_.machine_id);
  record.set_data_directory_id(config_.data_directory_id);
  *record.mutable_version() = make_version_record(runtime_.get_cluster_version());
  if (!is_owner) record.clear_is_stopping();
  pb::IncarnationRecord own_record;
  own_record.set_incarnation(incarnation_);
  own_record.set_site(std::string(get_site_name(config_.site)));
  Transaction transaction{.conditions = {stored.get_condition(), owner.get_condition()}};
  if (record.SerializeAsString() != stored->SerializeAsString())
    transaction.writes.push_back(make_put(stored.key, record));
  if (!is_owner) transaction.writes.push_back(make_put(owner.key, own_record));
  if (transaction.writes.empty()) co_return Status();
  co_return co_await mirror_.commit(std::move(transaction));
}

void Membership::update_failure_time(FailureTime& time, bool has_failed) {
  time = has_failed ? std::optional(time.value_or(runtime_.get_monotonic_time())) : std::nullopt;
}

void Membership::compare_contacts(ContactFailures& failures, const pb::Ping::Reply& subject,
                                  const pb::Ping::Reply& reference) {
  update_failure_time(failures.etcd, subject.has_stale_mirror() && !reference.has_stale_mirror());
  // Earlier contacts count first, so that two appliances never both count as the worse one.
  update_failure_time(failures.remote_site, subject.lacks_remote_contact() && !reference.lacks_remote_contact() &&
                                                !reference.has_stale_mirror());
  const bool is_reference_connected =
      !reference.has_stale_mirror() && (!reference.lacks_remote_contact() || subject.lacks_remote_contact());
  update_failure_time(failures.peers,
                      is_reference_connected && subject.reachable_peer_count() < reference.reachable_peer_count());
}

void Membership::record_contacts(Peer& peer, const ReplyResult<pb::Ping>& reply) {
  const pb::Ping::Reply own_contacts = describe_contacts();
  if (own_contacts.has_stale_mirror() || (own_contacts.reachable_peer_count() == 0 && peers_.size() > 1)) {
    isolation_end_time_ = runtime_.get_monotonic_time();
  }
  // Any peer's failure counts as an isolation until the next reply, so only the failure of all peers is remembered.
  if (own_contacts.reachable_peer_count() == 0 && is_isolated()) full_isolation_time_ = runtime_.get_monotonic_time();
  peer.lacks_remote_contact = reply && reply->lacks_remote_contact();
  if (!reply) {
    peer.failures = peer.own_failures = {};
    return;
  }
  compare_contacts(peer.failures, *reply, own_contacts);
  compare_contacts(peer.own_failures, own_contacts, *reply);
  update_failure_time(peer.disk.failure_time, reply->has_failed_disk());
  peer.disk.capacity = reply->has_disk_capacity() ? std::optional(reply->disk_capacity()) : std::nullopt;
  peer.is_overloaded = reply->is_overloaded();
  peer.response_time = Duration(reply->response_time_us());
  peer.reply_time = runtime_.get_monotonic_time();
}

Task<> Membership::monitor_peer(std::string name) {
  Peer& peer = peers_.at(name);
  PingTimeout timeout;
  const auto get_timeout = [&](MonotonicTime now) {
    const Duration limit = config_.site == Site::kSource ? kMaximumSourcePingTimeout : PingTimeout::kMaximumTimeout;
    return std::max(is_site_overloaded() ? PingTimeout::kMaximumTimeout : std::min(timeout.get_timeout(now), limit),
                    overload_timeout_.get_timeout(now));
  };
  for (MonotonicTime due_time = runtime_.get_monotonic_time();;) {
    const auto record = mirror_.get_value<pb::ApplianceRecord>(kAppliancePrefix + name);
    if (!record.exists()) break;
    RpcClient& client = clients_.get_client(record->address(), ChannelClass::kControl, 0, name);
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    // A peer fails after two consecutive timeouts, so that a pause of this process does not count against it.
    auto reply = co_await client.call(pb::Ping(), get_timeout(start_time));
    if (!reply) reply = co_await client.call(pb::Ping(), get_timeout(start_time));
    // With few groups and spare capacity, a late takeover costs more than a needless one.
    if (reply && (get_pacing_factor(config_, mirror_) > 1 || is_site_overloaded()))
      overload_timeout_.record_reply(start_time, runtime_.get_monotonic_time());
    timeout.record_ping(start_time, runtime_.get_monotonic_time(), reply.has_value());
    if (reply) peer.certificate_expiry_time = to_wall_time(reply->certificate_expiry_time_us());
    // The first ping after an outage includes a handshake.
    if (reply && peer.reply_time && !peer.failure_time) {
      const Duration ping_time =
          std::min<Duration>(runtime_.get_monotonic_time() - due_time, PingTimeout::kMinimumTimeout);
      peer.mean_ping_time += (ping_time - peer.mean_ping_time) / kPingTimeSmoothingFactor;
    }
    record_contacts(peer, reply);
    if (reply && peer.failure_time) {
      spdlog::info("appliance_reachable appliance={}", name);
      peer.failure_time.reset();
      changed_.notify_all();
    } else if (!reply && !peer.failure_time) {
      spdlog::warn("appliance_unreachable appliance={} error={:?}", name, reply.error().message);
      peer.failure_time = runtime_.get_monotonic_time();
      changed_.notify_all();
    }
    const Duration delay = get_time_until_tick(runtime_, kMembershipPingInterval);
    due_time = runtime_.get_monotonic_time() + delay;
    co_await sleep_for(runtime_, delay);
  }
  peers_.erase(name);
  changed_.notify_all();
}

}  // namespace tidemark
