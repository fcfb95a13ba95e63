#include "splitter/splitter.h"

#include "base/log.h"
#include "base/run_all.h"
#include "sequencer/latency_comparison.h"
#include "splitter/group_session.h"
#include "splitter/host_operations.h"
#include "splitter/write_path/volume_export.h"

namespace tidemark {
namespace splitter {
namespace {

// Clients wait this long for the attachments, which usually saves a resync and reveals old disks before they are used.
constexpr Duration kStartupTimeout = 3s;
constexpr Duration kLateFileInterval = 1s;

Task<Status> stop_session(GroupSession& session) {
  co_await session.stop();
  co_return Status();
}

Status check_release(const ApplianceDirectory::Listing& listing, const GroupMember& member) {
  const pb::GroupRecord& record = member.get_record();
  const auto release =
      std::ranges::find(listing.releases(), record.id(), &ApplianceDirectory::Listing::Release::group_id);
  if (release == listing.releases().end()) return {};
  // An appliance without etcd can still know the group from a time when the host had left it.
  RETURN_IF_ERROR(member.check_spec_revision(release->spec_revision()));
  return member.check_stream_ownership(release->foreign_stream_ids());
}

// The other errors of LocalVolume::open mean a wrong configuration, or another program that uses the volume.
bool is_storage_error(const Error& error) {
  return error.code != ErrorCode::kFailedPrecondition && error.code != ErrorCode::kIncompatibleVersion;
}

class HostSplitter final : public Splitter {
 public:
  HostSplitter(Runtime& runtime, SplitterConfig config)
      : config_(std::move(config)),
        clients_(runtime, dispatcher_),
        relays_(runtime, clients_),
        directory_(runtime, clients_, config_.appliances, [this](const auto& listing) { apply_listing(listing); }),
        host_{runtime,
              config_,
              clients_,
              directory_,
              relays_,
              RecordBuffer(config_.buffer_bytes),
              SpillFile(runtime, config_.data_directory, config_.spill_bytes)} {
    relays_.set_addresses(config_.appliances);
    dispatcher_.add_handler<pb::RequestGrant>(Access::kAppliances, [this](pb::RequestGrant request, CallContext&) {
      return serve_grant(std::move(request));
    });
    dispatcher_.add_handler<pb::WaitForActivity>(
        Access::kAppliances,
        [this](pb::WaitForActivity request, CallContext&) { return serve_activity_wait(std::move(request)); });
    dispatcher_.add_handler<pb::CompareLatency>(Access::kAppliances, [this](pb::CompareLatency request, CallContext&) {
      return compare_latency(host_.runtime, clients_, std::move(request));
    });
    dispatcher_.add_handler<pb::RunHostOperation>(
        Access::kAppliances,
        [this](pb::RunHostOperation request, CallContext&) { return serve_operation(std::move(request)); });
  }

  ~HostSplitter() override { dispatcher_.cancel_handlers(); }

  Task<Status> open() {
    CO_RETURN_IF_ERROR(co_await add_volumes(config_.volumes));
    tasks_.spawn(finish_startup());
    tasks_.spawn(open_late_files());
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
    const Semaphore::Reservation lock = co_await volume_list_mutex_.acquire();
    std::map<std::string, std::unique_ptr<LocalVolume>> added;
    for (VolumeConfig& config : configs) {
      if (LocalVolume* known = host_.find_volume(config.name)) {
        // The operator may have created or enlarged the file of an unprotected volume.
        if (known->is_awaiting_file()) {
          co_await open_late_file(*known);
        } else if (!known->is_protected()) {
          std::ignore = co_await known->get_file().open(OpenMode::kExisting);
        }
        continue;
      }
      if (volumes_with_failed_sync_.contains(config.name)) continue;
      auto volume = std::make_unique<LocalVolume>(host_.runtime, std::move(config), config_.name,
                                                  config_.runtime_directory + "/" + config_.name, host_.intent_policy);
      const Status opened = co_await volume->open();
      if (!opened && !is_storage_error(opened.error())) co_return opened;
      if (opened) {
        added.emplace(volume->get_name(), std::move(volume));
      } else {
        record_open_error(volume->get_config(), opened.error());
        if (volume->get_file().get_sync_failure()) volumes_with_failed_sync_.insert(volume->get_name());
      }
    }
    if (host_.is_stopping) co_return make_error(ErrorCode::kUnavailable, "the splitter is stopping");
    std::vector<LocalVolume*> protected_volumes;
    for (const auto& [name, volume] : added) {
      host_.open_errors.erase(name);
      unopened_volumes_.erase(name);
      if (volume->is_protected()) protected_volumes.push_back(volume.get());
    }
    host_.volumes.merge(added);
    adopt_volumes(std::move(protected_volumes));
    directory_.set_inventory(build_inventory());
    co_return Status();
  }

  Task<Status> stop() override {
    if (std::exchange(host_.is_stopping, true)) co_return Status();
    host_.changed.notify_all();
    std::vector<Task<Status>> session_stops;
    session_stops.reserve(sessions_.size());
    for (const auto& [group_id, session] : sessions_) session_stops.push_back(stop_session(*session));
    CO_RETURN_IF_ERROR(co_await run_all(std::move(session_stops)));
    std::vector<Task<Status>> volume_stops;
    volume_stops.reserve(host_.volumes.size());
    for (const auto& [name, volume] : host_.volumes) volume_stops.push_back(volume->record_clean_stop());
    co_return co_await run_all(std::move(volume_stops));
  }

 private:
  GroupSession& find_or_create_session(const pb::GroupRecord& record) {
    std::unique_ptr<GroupSession>& session = sessions_[record.id()];
    if (!session) session = std::make_unique<GroupSession>(host_, record);
    return *session;
  }

  // A group's session starts from the newest of its stored records.
  void adopt_volumes(std::vector<LocalVolume*> volumes) {
    std::ranges::sort(volumes, std::greater(), [](const LocalVolume* volume) {
      return std::pair(volume->get_state().group().version(), volume->get_name());
    });
    for (LocalVolume* volume : volumes) {
      find_or_create_session(volume->get_state().group()).get_member().adopt_volume(*volume);
    }
  }

  void record_open_error(const VolumeConfig& config, const Error& cause) {
    const Error error{ErrorCode::kUnavailable,
                      fmt::format("volume={} cannot be opened: {}", config.name, cause.message)};
    if (std::exchange(host_.open_errors[config.name], error).message != error.message) {
      spdlog::error("volume_open_failed {}", error.message);
    }
    unopened_volumes_[config.name] = config;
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

  // A device, a mount or a permission can appear after the splitter has started.
  Task<> open_late_files() {
    while (true) {
      co_await sleep_for(host_.runtime, kLateFileInterval);
      for (const auto& entry : std::map(unopened_volumes_)) {
        const Status status = co_await add_volumes(std::vector(1, entry.second));
        if (!status) record_open_error(entry.second, status.error());
      }
      const Semaphore::Reservation lock = co_await volume_list_mutex_.acquire();
      for (const auto& entry : host_.volumes) {
        if (entry.second->is_awaiting_file() && !host_.is_stopping) co_await open_late_file(*entry.second);
        create_unprotected_state(*entry.second);
      }
    }
  }

  Task<> open_late_file(LocalVolume& volume) {
    std::ignore = co_await volume.open_late_file();
    if (!volume.get_file().is_open() || host_.is_stopping) co_return;
    spdlog::info("volume_appeared volume={}", volume.get_name());
    if (volume.is_protected() && volume.membership == nullptr) adopt_volumes({&volume});
    if (volume.is_protected() && !volume.is_refused()) {
      // Deferred writes of the previous process may have just been applied.
      StreamVolume& member = *volume.membership;
      member.writer.mark_unverified(member, volume.take_initial_backlog(), pb::GAP_REASON_HOST_CRASH);
      for (Stream* stream : find_or_create_session(volume.get_state().group()).get_member().list_streams()) {
        if (stream->get_id() == volume.get_state().stream_id()) stream->replace_epoch();
      }
    }
    directory_.set_inventory(build_inventory());
  }

  pb::HostInventory build_inventory() const {
    pb::HostInventory inventory;
    inventory.set_host(config_.name);
    for (const auto& [name, volume] : host_.volumes) {
      const uint64_t size_bytes = std::max(volume->get_size(), volume->get_file().get_attributes().size_bytes);
      if (size_bytes == 0) continue;
      pb::HostInventory::Volume& entry = *inventory.add_volumes();
      entry.set_name(name);
      entry.set_size_bytes(size_bytes);
    }
    return inventory;
  }

  void apply_listing(const ApplianceDirectory::Listing& listing) {
    relays_.set_addresses({listing.relay_addresses().begin(), listing.relay_addresses().end()});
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
      if (const Status status = check_release(listing, session->second->get_member()); !status) {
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
    if (Sequencer* sequencer = member->get_context().pipeline.get_sequencer()) return sequencer;
    return make_error(ErrorCode::kUnavailable, "host={} is not the sequencer of group={}", config_.name, group);
  }

  Task<ReplyResult<pb::RequestGrant>> serve_grant(pb::RequestGrant request) {
    CO_ASSIGN_OR_RETURN(Sequencer * sequencer, find_sequencer(request.group()));
    co_return sequencer->grant(request.count(), request.is_activity());
  }

  Task<ReplyResult<pb::WaitForActivity>> serve_activity_wait(pb::WaitForActivity request) {
    CO_ASSIGN_OR_RETURN(Sequencer * sequencer, find_sequencer(request.group()));
    co_await sequencer->wait_for_activity(from_proto(request.after()), Duration(request.hold_us()));
    co_return pb::WaitForActivity::Reply();
  }

  Task<ReplyResult<pb::RunHostOperation>> serve_operation(pb::RunHostOperation request) {
    CO_ASSIGN_OR_RETURN(GroupMember * member, find_group(request.group()));
    CO_ASSIGN_OR_RETURN(std::string result_json,
                        co_await run_host_operation(host_, member->list_streams(), std::move(request)));
    pb::RunHostOperation::Reply reply;
    reply.set_result_json(std::move(result_json));
    co_return reply;
  }

  SplitterConfig config_;
  RpcDispatcher dispatcher_;
  RpcClientPool clients_;
  RelayPool relays_;
  ApplianceDirectory directory_;
  HostContext host_;
  bool is_starting_ = true;
  std::map<std::string, VolumeConfig> unopened_volumes_;  // See HostContext::open_errors.
  // They are not opened again, because a later fdatasync would succeed without writing the pages of the failed one.
  std::set<std::string> volumes_with_failed_sync_;
  Semaphore volume_list_mutex_;
  std::map<uint64_t, std::unique_ptr<GroupSession>> sessions_;  // By group identifier.
  TaskScope tasks_;
};

}  // namespace
}  // namespace splitter

Task<Result<std::unique_ptr<Splitter>>> Splitter::start(Runtime& runtime, SplitterConfig config) {
  if (config.appliances.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "host={} has no appliance address", config.name);
  }
  auto instance = std::make_unique<splitter::HostSplitter>(runtime, std::move(config));
  CO_RETURN_IF_ERROR(co_await instance->open());
  co_return std::move(instance);
}

}  // namespace tidemark
