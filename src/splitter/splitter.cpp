#include "splitter/splitter.h"

#include "base/log.h"
#include "base/run_all.h"
#include "io/files/version_file.h"
#include "protocol/write_hold.pb.h"
#include "sequencer/latency_comparison.h"
#include "splitter/client_listing.h"
#include "splitter/group/group_session.h"
#include "splitter/host_operations.h"
#include "splitter/volume_list.h"
#include "splitter/write_path/published_runs.h"
#include "splitter/write_path/volume_export.h"

namespace tidemark {
namespace splitter {
namespace {

// Clients wait this long for the attachments, which usually saves a resync and reveals old disks before they are used.
constexpr Duration kStartupTimeout = 3s;
// With the times of the other steps, it stays below the 90 s after which systemd kills the process.
constexpr Duration kVolumeStopTimeout = 20s;

Task<Status> stop_volume(Runtime& runtime, LocalVolume& volume) {
  const Status status = co_await run_with_timeout(runtime, kVolumeStopTimeout, volume.record_clean_stop());
  if (has_error_code(status, ErrorCode::kTimeout)) {
    co_return make_error(ErrorCode::kTimeout,
                         "the storage of volume={} did not finish its writes within {}, so the next start checks it as "
                         "after a crash",
                         volume.get_name(), format_duration(kVolumeStopTimeout));
  }
  CO_RETURN_IF_ERROR(status);
  spdlog::info("volume_stopped volume={}", volume.get_name());
  co_return Status();
}

Task<Status> stop_session(Runtime& runtime, GroupSession& session) {
  // The session can release some of them while it drains.
  std::vector<Task<Status>> stops;
  for (const StreamVolume* member : session.get_member().list_volumes())
    stops.push_back(stop_volume(runtime, member->volume));
  co_await session.stop();
  co_return co_await run_all(std::move(stops));
}

Status prepare_release(const ApplianceDirectory::Listing& listing, GroupMember& member) {
  const pb::GroupRecord& record = member.get_record();
  const auto release =
      std::ranges::find(listing.releases(), record.id(), &ApplianceDirectory::Listing::Release::group_id);
  if (release == listing.releases().end()) return {};
  // An appliance without etcd can still know the group from a time when the host had left it.
  RETURN_IF_ERROR(member.check_spec_revision(release->spec_revision()));
  const Status ownership = member.check_stream_ownership(release->foreign_stream_ids());
  // A failback has replaced this host, which may have missed the failover.
  if (!ownership && !record.host().empty() && !record.is_fenced()) member.fence(record.generation() + 1);
  return ownership;
}

class HostSplitter final : public Splitter {
 public:
  HostSplitter(Runtime& runtime, SplitterConfig config)
      : config_(std::move(config)),
        clients_(runtime, dispatcher_),
        relays_(runtime, clients_),
        directory_(runtime, clients_, config_.appliances, config_.data_directory,
                   [this](const auto& listing) { apply_listing(listing); }),
        host_{runtime,
              config_,
              clients_,
              directory_,
              relays_,
              RecordBuffer(config_.buffer_bytes),
              SpillStore(runtime, config_.data_directory, config_.spill_bytes)} {
    relays_.set_addresses(config_.appliances);
    dispatcher_.add_handler<pb::RequestGrant>(Access::kAppliances, [this](pb::RequestGrant request, CallContext&) {
      return serve_grant(std::move(request));
    });
    dispatcher_.add_handler<pb::CompareLatency>(Access::kAppliances, [this](pb::CompareLatency request, CallContext&) {
      return compare_latency(host_.runtime, clients_, std::move(request));
    });
    dispatcher_.add_handler<pb::CountStalls>(Access::kAppliances, [this](pb::CountStalls request, CallContext&) {
      return count_stalls(host_.runtime, clients_, config_.grant_timeout, std::move(request));
    });
    dispatcher_.add_handler<pb::HoldWrites>(
        Access::kAppliances, [this](pb::HoldWrites request, CallContext&) { return hold_writes(std::move(request)); });
    dispatcher_.add_handler<pb::ReleaseWrites>(Access::kAppliances, [this](pb::ReleaseWrites request, CallContext&) {
      return release_writes(std::move(request));
    });
    dispatcher_.add_handler<pb::RunHostOperation>(
        Access::kAppliances,
        [this](pb::RunHostOperation request, CallContext&) { return serve_operation(std::move(request)); });
    dispatcher_.add_handler<pb::ListProductionClients>(
        Access::kAppliances,
        [this](const pb::ListProductionClients& request, CallContext&) { return serve_client_listing(request); });
  }

  ~HostSplitter() override { dispatcher_.cancel_handlers(); }

  Task<Status> open(uint16_t loaded_version) {
    tasks_.spawn(maintain_version_file(host_.runtime, config_.data_directory, loaded_version));
    CO_RETURN_IF_ERROR(co_await add_volumes(config_.volumes));
    tasks_.spawn(finish_startup());
    tasks_.spawn(answer_inventory_requests());
    co_return Status();
  }

  std::vector<std::string> list_exports() override {
    std::vector<std::string> names;
    names.reserve(host_.volumes.size());
    for (const auto& [name, volume] : host_.volumes) names.push_back(name);
    return names;
  }

  Task<Result<std::unique_ptr<BlockDevice>>> open_export(std::string name) override {
    if (host_.open_errors.contains(name)) co_return std::unexpected(host_.open_errors.at(name));
    LocalVolume* volume = host_.find_volume(name);
    if (volume == nullptr) co_return make_error(ErrorCode::kNotFound, "host={} has no such volume", config_.name);
    while (is_starting_ && !host_.is_stopping) co_await host_.changed.wait();
    create_unprotected_state(*volume);
    if (!volume->has_state() && volume->get_file().is_open()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "volume={} has no state file at state_path={}, so it is served only when an appliance has "
                           "reported whether it is in a group",
                           name, volume->get_config().state_path);
    }
    co_return open_volume_export(host_, *volume);
  }

  Task<Status> add_volumes(std::vector<VolumeConfig> configs) override {
    return volume_list_.add_volumes(std::move(configs));
  }

  Task<Status> stop() override {
    if (std::exchange(host_.is_stopping, true)) co_return Status();
    host_.changed.notify_all();
    // Nothing waits for a volume of another group, whose storage may hang.
    std::vector<Task<Status>> stops;
    stops.reserve(sessions_.size());
    for (const auto& [group_id, session] : sessions_) stops.push_back(stop_session(host_.runtime, *session));
    for (const auto& [name, volume] : host_.volumes) {
      if (volume->membership == nullptr) stops.push_back(stop_volume(host_.runtime, *volume));
    }
    co_return co_await run_all(std::move(stops));
  }

 private:
  GroupSession& find_or_create_session(const pb::GroupRecord& record) {
    std::unique_ptr<GroupSession>& session = sessions_[record.id()];
    if (!session) session = std::make_unique<GroupSession>(host_, record);
    return *session;
  }

  // A group's session starts from the newest of its stored records.
  void adopt_volumes(std::vector<LocalVolume*> volumes) {
    std::erase_if(volumes, [](const LocalVolume* volume) { return !volume->is_protected(); });
    std::ranges::sort(volumes, std::greater(),
                      [](const LocalVolume* volume) { return get_record_rank(volume->get_state().group()); });
    for (LocalVolume* volume : volumes) {
      find_or_create_session(volume->get_state().group()).get_member().adopt_volume(*volume);
    }
    // The listing is applied again, because it may release the groups of these volumes.
    directory_.set_inventory(build_inventory());
  }

  void detach_volume(LocalVolume& volume) {
    if (volume.membership != nullptr) sessions_.at(volume.get_state().group().id())->get_member().detach_volume(volume);
  }

  // Whether every group of the host has assigned its volumes, and none has the one with `name`.
  bool is_confirmed_unprotected(const std::string& name) const {
    const auto lacks_volume = [&name](const Stream* stream) { return stream->lacks_volume(name); };
    return directory_.has_complete_listing() && std::ranges::all_of(sessions_, [&](const auto& entry) {
             const GroupMember& member = entry.second->get_member();
             return member.has_applied_spec() && std::ranges::none_of(member.list_streams(), lacks_volume);
           });
  }

  // With that state, later starts serve the volume without an appliance.
  void create_unprotected_state(LocalVolume& volume) {
    if (volume.has_state() || volume.is_refused() || host_.is_stopping) return;
    if (is_confirmed_unprotected(volume.get_name())) volume.unprotect();
  }

  pb::HostInventory build_inventory() const {
    pb::HostInventory inventory = volume_list_.build_inventory();
    inventory.set_request_revision(answered_request_revision_);
    return inventory;
  }

  void update_inventory() {
    for (const auto& [name, volume] : host_.volumes) create_unprotected_state(*volume);
    pb::HostInventory inventory = build_inventory();
    if (inventory.SerializeAsString() != directory_.get_inventory().SerializeAsString()) {
      directory_.set_inventory(std::move(inventory));
    }
  }

  void remove_unbound_backlogs() {
    // A second process with the host's name, which may share the data directory, is refused by its groups.
    const bool is_admitted = directory_.has_complete_listing() && std::ranges::all_of(sessions_, [](const auto& entry) {
                               return entry.second->get_member().has_applied_spec();
                             });
    if (!is_admitted) return;
    std::set<uint64_t> manifest_ids;
    for (const auto& [name, volume] : host_.volumes) {
      if (!volume->get_state().group().is_fenced()) manifest_ids.insert(volume->backlog_binding.manifest_id());
    }
    host_.backlogs.retain_backlogs(manifest_ids);
  }

  Task<> answer_inventory_requests() {
    while (true) {
      while (answered_request_revision_ == inventory_request_revision_) co_await inventory_requested_.wait();
      const int64_t revision = inventory_request_revision_;
      co_await volume_list_.refresh_volumes();
      answered_request_revision_ = revision;
      update_inventory();
    }
  }

  void apply_listing(const ApplianceDirectory::Listing& listing) {
    relays_.set_addresses({listing.relay_addresses().begin(), listing.relay_addresses().end()});
    inventory_request_revision_ = listing.inventory_request_revision();
    inventory_requested_.notify_all();
    check_published_runs(host_, listing);
    if (!host_.is_stopping) update_sessions(listing);
    for (const auto& [group_id, session] : sessions_) {
      const auto group = std::ranges::find(listing.groups(), group_id, &ApplianceDirectory::Listing::Group::id);
      session->set_coordinator(group == listing.groups().end() ? "" : group->coordinator_address());
    }
    for (const auto& [name, volume] : host_.volumes) create_unprotected_state(*volume);
    host_.changed.notify_all();
  }

  void update_sessions(const ApplianceDirectory::Listing& listing) {
    for (const uint64_t group_id : listing.released_group_ids()) {
      const auto session = sessions_.find(group_id);
      if (session == sessions_.end()) continue;
      if (const Status status = prepare_release(listing, session->second->get_member()); !status) {
        spdlog::warn("group_not_released error={}", status.error().message);
        continue;
      }
      spdlog::info("group_released group={}", session->second->get_member().get_record().name());
      session->second->release();
      sessions_.erase(session);
    }
    for (const auto& group : listing.groups()) {
      pb::GroupRecord record;
      record.set_name(group.name());
      record.set_id(group.id());
      find_or_create_session(record);
    }
    std::vector<ApplianceDirectory::Listing::Group> unlisted_groups;
    for (const auto& [group_id, session] : sessions_) {
      if (std::ranges::count(listing.groups(), group_id, &ApplianceDirectory::Listing::Group::id) == 0) {
        unlisted_groups.emplace_back().set_id(group_id);
        unlisted_groups.back().set_name(session->get_member().get_record().name());
        unlisted_groups.back().set_minimum_spec_revision(session->get_member().get_record().minimum_spec_revision());
      }
    }
    directory_.set_unlisted_groups(std::move(unlisted_groups));
  }

  Task<> finish_startup() {
    co_await wait_until(host_.runtime, host_.changed, kStartupTimeout, [this] {
      return directory_.has_listing() &&
             std::ranges::all_of(sessions_, [](const auto& entry) { return entry.second->get_member().has_started(); });
    });
    is_starting_ = false;
    host_.changed.notify_all();
  }

  Result<GroupMember*> find_group(const std::string& name) {
    for (const auto& [group_id, session] : sessions_) {
      if (session->get_member().get_record().name() == name && !host_.is_stopping) return &session->get_member();
    }
    return make_error(ErrorCode::kUnavailable, "host={} does not serve group={}", config_.name, name);
  }

  Result<Sequencer*> find_sequencer(const std::string& group) {
    ASSIGN_OR_RETURN(GroupMember * member, find_group(group));
    if (Sequencer* sequencer = member->get_pipeline().get_sequencer()) return sequencer;
    return make_error(ErrorCode::kUnavailable, "host={} is not the sequencer of group={}", config_.name, group);
  }

  Task<ReplyResult<pb::HoldWrites>> hold_writes(pb::HoldWrites request) {
    CO_ASSIGN_OR_RETURN(GroupMember * member, find_group(request.group()));
    member->get_write_holds().add_hold(host_.runtime, host_.changed, request.hold_id(),
                                       Duration(request.duration_us()));
    co_return pb::HoldWrites::Reply();
  }

  Task<ReplyResult<pb::ReleaseWrites>> release_writes(pb::ReleaseWrites request) {
    CO_ASSIGN_OR_RETURN(GroupMember * member, find_group(request.group()));
    if (!member->get_write_holds().remove_hold(request.hold_id()))
      co_return make_error(ErrorCode::kTimeout, "host={} has resumed its writes too early", config_.name);
    host_.changed.notify_all();
    co_return pb::ReleaseWrites::Reply();
  }

  Task<ReplyResult<pb::RequestGrant>> serve_grant(pb::RequestGrant request) {
    CO_ASSIGN_OR_RETURN(Sequencer * sequencer, find_sequencer(request.group()));
    co_return sequencer->grant(request.count(), request.is_activity());
  }

  Task<ReplyResult<pb::ListProductionClients>> serve_client_listing(pb::ListProductionClients request) {
    CO_ASSIGN_OR_RETURN(const GroupMember* member, find_group(request.group()));
    co_return list_group_clients(config_, *member, request.is_restore_pending());
  }

  Task<ReplyResult<pb::RunHostOperation>> serve_operation(pb::RunHostOperation request) {
    if (request.operation() == "volume.accept") co_await volume_list_.refresh_volumes();
    CO_ASSIGN_OR_RETURN(GroupMember * member, find_group(request.group()));
    CO_ASSIGN_OR_RETURN(std::string result_json,
                        co_await run_host_operation(host_, member->list_streams(), std::move(request)));
    pb::RunHostOperation::Reply reply;
    reply.set_result_json(std::move(result_json));
    co_return reply;
  }

  SplitterConfig config_;
  RpcDispatcher dispatcher_{config_.direction};
  RpcClientPool clients_;
  RelayPool relays_;
  ApplianceDirectory directory_;
  HostContext host_;
  bool is_starting_ = true;
  int64_t inventory_request_revision_ = 0;
  int64_t answered_request_revision_ = 0;
  Signal inventory_requested_;
  VolumeList volume_list_{host_,
                          {.on_open = [this](auto volumes) { adopt_volumes(std::move(volumes)); },
                           .on_close = [this](LocalVolume& volume) { detach_volume(volume); },
                           .on_inspection =
                               [this] {
                                 update_inventory();
                                 remove_unbound_backlogs();
                               }}};
  std::map<uint64_t, std::unique_ptr<GroupSession>> sessions_;  // By group identifier.
  TaskScope tasks_;
};

}  // namespace
}  // namespace splitter

Task<Result<std::unique_ptr<Splitter>>> Splitter::start(Runtime& runtime, SplitterConfig config) {
  if (config.appliances.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "host={} has no appliance address", config.name);
  }
  CO_ASSIGN_OR_RETURN(const uint16_t loaded_version, load_version_file(runtime, config.data_directory));
  auto instance = std::make_unique<splitter::HostSplitter>(runtime, std::move(config));
  CO_RETURN_IF_ERROR(co_await instance->open(loaded_version));
  co_return std::move(instance);
}

}  // namespace tidemark
