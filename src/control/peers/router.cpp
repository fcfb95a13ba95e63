#include "control/peers/router.h"

#include <fmt/ranges.h>

#include "base/checksum.h"
#include "control/copy_sets.h"
#include "control/store/keys.h"
#include "protocol/group.pb.h"

namespace tidemark {
namespace {

// Polls overlap and rotate, so that an appliance that is suspended or has a stale mirror delays no update.
constexpr Duration kDirectoryPollInterval = 300ms;
constexpr Duration kDirectoryHold = 1s;
// A reply lists every group and stream, so a large site sends several changes in one.
constexpr Duration kDirectoryDelayPerGroup = 200us;
constexpr Duration kDirectoryTimeout = 4s;
// A lower version is accepted when no appliance has confirmed the current one for this long: etcd was replaced.
constexpr Duration kVersionLifetime = 3s;
constexpr uint64_t kVersionsPerRevision = 1 << 24;

class UnknownRoute : public RpcCaller {
 public:
  Task<Result<IncomingMessage>> call_raw(MethodId /*method_id*/, OutgoingMessage /*request*/,
                                         Duration /*timeout*/) override {
    co_return make_error(ErrorCode::kUnavailable, "the responsible appliance is not known yet");
  }
};

RpcCaller& get_unknown_route() {
  static UnknownRoute route;
  return route;
}

// The key depends on the configured addresses, so that correcting those also discards what they have led to.
Versioned<pb::GetSiteDirectory::Reply> get_stored_directory(const ApplianceConfig& config,
                                                            const ControlMirror& mirror) {
  const std::string addresses = fmt::format("{}", fmt::join(config.remote_appliances, ","));
  return mirror.get_value<pb::GetSiteDirectory::Reply>(
      fmt::format("remote_addresses/{:08x}", compute_crc32c(to_bytes(addresses))));
}

// Lets an appliance find the other site after the configured ones have been retired. It writes once per change of its
// own directory, which can be older than that of its peers.
Task<> store_remote_addresses(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror, Router& router) {
  for (std::string saved_value;;
       co_await wait_for_signal(runtime, router.get_remote_change_signal(), kVersionLifetime)) {
    pb::GetSiteDirectory::Reply addresses;
    for (const pb::ApplianceRecord& record : router.get_remote_directory().appliances())
      addresses.add_appliances()->set_wan_address(record.wan_address());
    const std::string value = addresses.SerializeAsString();
    const auto stored = get_stored_directory(config, mirror);
    if (value.empty() || (value == saved_value && stored.exists()) || !mirror.is_current()) continue;
    const Transaction transaction{.writes = {make_put(stored.key, addresses)}};
    if (stored->SerializeAsString() == value || co_await mirror.commit(transaction)) saved_value = value;
  }
}

}  // namespace

Router::Router(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror, Membership& membership,
               RpcDispatcher& dispatcher, RpcClientPool& clients)
    : runtime_(runtime),
      config_(config),
      mirror_(mirror),
      membership_(membership),
      clients_(clients),
      indirect_routes_(runtime, config, mirror, membership, dispatcher, clients) {
  dispatcher.add_handler<pb::GetSiteDirectory>(Access::kAppliances, [this](pb::GetSiteDirectory request, CallContext&) {
    return serve_directory(std::move(request));
  });
  if (config_.remote_appliances.empty()) return;
  remote_address_ = config_.remote_appliances.front();
  tasks_.spawn(follow_remote_directory());
  tasks_.spawn(store_remote_addresses(runtime_, config_, mirror_, *this));
}

RpcCaller& Router::get_appliance_route(Site site, const std::string& name, ChannelClass channel_class,
                                       uint32_t connection_index) {
  if (site == config_.site) {
    const auto record = mirror_.get_value<pb::ApplianceRecord>(kAppliancePrefix + name);
    if (!record.exists()) return get_unknown_route();
    return clients_.get_client(record->address(), channel_class, connection_index, name);
  }
  const auto record = std::ranges::find(remote_directory_.appliances(), name, &pb::ApplianceRecord::name);
  if (record == remote_directory_.appliances().end()) return get_unknown_route();
  return clients_.get_client(record->wan_address(), to_wan_class(channel_class), connection_index, name);
}

RpcCaller& Router::get_any_route(Site site, const std::string& name, ChannelClass channel_class,
                                 uint32_t connection_index) {
  return site == config_.site && indirect_routes_.has_route(name)
             ? indirect_routes_.get_route(name, channel_class, connection_index)
             : get_appliance_route(site, name, channel_class, connection_index);
}

bool Router::is_reachable(const std::string& name) const {
  return membership_.is_alive(name) || indirect_routes_.has_route(name);
}

RpcCaller& Router::get_site_route(Site site) {
  if (site == config_.site) return get_appliance_route(site, config_.name);
  return remote_address_.empty() ? get_unknown_route()
                                 : clients_.get_client(remote_address_, ChannelClass::kWanControl);
}

RpcCaller& Router::get_coordinator_route(Site site, const std::string& group) {
  return get_any_route(site, find_coordinator(site, group));
}

RpcCaller& Router::get_primary_route(StreamId stream_id, ChannelClass channel_class) {
  return get_any_route(Site::kRecovery, find_primary(stream_id), channel_class);
}

std::string Router::find_coordinator(Site site, const std::string& group) const {
  if (site == config_.site) return mirror_.get_value<pb::LeaderRecord>(kLeaderPrefix + group)->appliance();
  const auto entry = remote_coordinators_.find(group);
  return entry == remote_coordinators_.end() ? "" : entry->second;
}

std::string Router::find_primary(StreamId stream_id) const {
  if (config_.site == Site::kRecovery) {
    return get_copy_set(mirror_, stream_id)->primary();
  }
  const auto entry = remote_primaries_.find(stream_id);
  return entry == remote_primaries_.end() ? "" : entry->second;
}

uint64_t Router::get_directory_version() {
  ControlMirror::PrefixVersion key_version;
  for (const auto* prefix : {&kAppliancePrefix, &kIncarnationPrefix, &kGroupPrefix, &kLeaderPrefix, &kCopySetPrefix}) {
    key_version = std::max(key_version, mirror_.get_prefix_version(*prefix));
  }
  if (std::exchange(directory_key_version_, key_version) == key_version) return directory_version_;
  // A replaced etcd can reach the same revision with other content, so the low bits are a checksum of the content.
  const std::string content = build_directory().SerializeAsString();
  const auto revision = static_cast<uint64_t>(key_version.second);
  directory_version_ = revision * kVersionsPerRevision + compute_crc32c(to_bytes(content)) % kVersionsPerRevision;
  return directory_version_;
}

pb::GetSiteDirectory::Reply Router::build_directory() const {
  pb::GetSiteDirectory::Reply directory;
  for (pb::ApplianceRecord& record : membership_.list_appliances()) *directory.add_appliances() = std::move(record);
  for (const auto& spec : mirror_.list_values<pb::GroupSpec>(kGroupPrefix)) {
    auto& group = *directory.add_groups();
    group.set_name(spec->name());
    group.set_id(spec->id());
    group.set_coordinator(find_coordinator(config_.site, spec->name()));
    if (config_.site == Site::kSource) continue;
    for (const pb::StreamSpec& stream_spec : spec->streams()) {
      auto& stream = *directory.add_streams();
      stream.set_id(stream_spec.id());
      stream.set_primary(find_primary(stream_spec.id()));
    }
  }
  for (const auto& spec : mirror_.list_values<pb::GroupSpec>(kDeletedGroupPrefix)) {
    directory.add_deleted_group_ids(spec->id());
  }
  return directory;
}

Task<ReplyResult<pb::GetSiteDirectory>> Router::serve_directory(pb::GetSiteDirectory request) {
  membership_.note_remote_request();
  // A poll is held. Any other caller needs a linearizable read.
  if (request.hold_us() == 0) CO_RETURN_IF_ERROR(co_await mirror_.synchronize());
  const MonotonicTime deadline = runtime_.get_monotonic_time() + std::min(Duration(request.hold_us()), kDirectoryHold);
  const Duration delay = kDirectoryDelayPerGroup * static_cast<int64_t>(mirror_.count_keys(kGroupPrefix));
  while (runtime_.get_monotonic_time() < deadline) {
    co_await sleep_for(runtime_, delay);
    if (get_directory_version() > request.known_version()) break;
    co_await wait_for_signal(runtime_, mirror_.get_change_signal(),
                             std::max<Duration>(deadline - runtime_.get_monotonic_time(), 0us));
  }
  if (!mirror_.is_loaded()) {
    co_return make_error(ErrorCode::kUnavailable, "appliance={} has not reached etcd yet", config_.name);
  }
  pb::GetSiteDirectory::Reply directory;
  if (get_directory_version() != request.known_version()) directory = build_directory();
  directory.set_version(get_directory_version());
  co_return directory;
}

std::vector<std::string> Router::list_remote_addresses() const {
  std::vector<std::string> addresses = config_.remote_appliances;
  const auto stored = get_stored_directory(config_, mirror_);
  for (const pb::ApplianceRecord& record :
       (remote_directory_.version() != 0 ? remote_directory_ : *stored).appliances()) {
    if (std::ranges::count(addresses, record.wan_address()) == 0) addresses.push_back(record.wan_address());
  }
  return addresses;
}

Task<> Router::follow_remote_directory() {
  for (size_t address_index = runtime_.generate_random() % config_.remote_appliances.size();; ++address_index) {
    const std::vector<std::string> addresses = list_remote_addresses();
    tasks_.spawn(poll_remote_directory(addresses[address_index % addresses.size()]));
    co_await wait_for_signal(runtime_, remote_changed_, kDirectoryPollInterval);
  }
}

Task<> Router::poll_remote_directory(std::string address) {
  pb::GetSiteDirectory request;
  request.set_known_version(remote_directory_.version());
  request.set_hold_us(kDirectoryHold.count());
  auto directory = co_await clients_.get_client(address, ChannelClass::kWanControl).call(request, kDirectoryTimeout);
  if (!directory) co_return;
  remote_address_ = address;
  membership_.note_remote_reply();
  if (directory->version() == remote_directory_.version()) {
    remote_confirmation_time_ = runtime_.get_monotonic_time();
  } else if (directory->version() != request.known_version()) {
    accept_remote_directory(std::move(*directory));
  }
}

void Router::accept_remote_directory(pb::GetSiteDirectory::Reply directory) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (directory.version() < remote_directory_.version() && now - remote_confirmation_time_ < kVersionLifetime) return;
  remote_confirmation_time_ = now;
  remote_directory_ = std::move(directory);
  remote_primaries_.clear();
  for (const auto& stream : remote_directory_.streams()) remote_primaries_[stream.id()] = stream.primary();
  remote_coordinators_.clear();
  for (const auto& group : remote_directory_.groups()) remote_coordinators_[group.name()] = group.coordinator();
  remote_changed_.notify_all();
}

}  // namespace tidemark
