#include "simulation/deployment.h"

#include "base/log.h"
#include "control/catalog/record_reader.h"
#include "control/catalog/site_epoch.h"
#include "control/store/compressing_store.h"
#include "coordinator/keys.h"
#include "next_release/next_release.h"
#include "protocol/group_spec.h"
#include "simulation/host_files.h"

namespace tidemark::simulation {
namespace {

std::string get_appliance_name(Direction direction, Site site, size_t index) {
  return fmt::format("{}{}{}", get_site_name(get_location(direction, site)), index,
                     direction == Direction::kReverse ? "-reverse" : "");
}

Site get_other_site(Site site) { return site == Site::kSource ? Site::kRecovery : Site::kSource; }

template <typename Message>
std::vector<Message> read_messages(const StoreSnapshot& snapshot) {
  std::vector<Message> messages;
  for (const StoreEntry& entry : snapshot.entries) {
    TIDEMARK_CHECK(messages.emplace_back().ParseFromString(decode_store_value(entry.value).value()),
                   "key={} does not parse", entry.key);
  }
  return messages;
}

VolumeImage decode_file(const VolumeLayout& layout, const FileContent& file) {
  const Buffer content = Buffer::allocate(layout.region_bytes);
  VolumeImage image;
  for (size_t index = 0; index < layout.region_offsets.size(); ++index) {
    file.read(layout.region_offsets[index], content.get_span());
    std::ranges::copy(layout.decode_content(layout.get_region_cells(index), content.get_span(), "the production file"),
                      std::back_inserter(image));
  }
  return image;
}

}  // namespace

Deployment::Sites::Sites(SimulatedWorld& world)
    : calls(world.network),
      source_etcd(world, "source"),
      recovery_etcd(world, "recovery"),
      client_runtime(world, client_disk, {.name = "client"}) {}

Deployment::Deployment(const Deployment& other, const Settings& settings)
    : world_(other.world_), settings_(settings), sites_(other.sites_) {
  if (settings.direction == other.settings_.direction) return;
  last_results_ = other.last_results_;
  add_nodes();
}

Deployment::Deployment(SimulatedWorld& world, const Settings& settings)
    : world_(world), settings_(settings), sites_(std::make_shared<Sites>(world)) {
  world.network.set_wan_conditions(get_normal_wan_conditions());
  world.network.set_local_conditions(get_normal_local_conditions());
  add_nodes();
}

void Deployment::add_nodes() {
  for (size_t index = 0; index < settings_.host_count; ++index)
    add_host(fmt::format("host{}{}", index, settings_.host_name_suffix));
  for (size_t index = 0; index < settings_.source_appliance_count; ++index) add_appliance(Site::kSource, index);
  for (size_t index = 0; index < settings_.recovery_appliance_count; ++index) add_appliance(Site::kRecovery, index);
  for (Node& node : sites_->nodes) node.set_job_delays(get_normal_job_delays());
}

LinkConditions Deployment::get_normal_wan_conditions() const {
  return {.latency = settings_.wan_latency, .jitter = 1ms, .bytes_per_second = 100'000'000};
}

Node& Deployment::get_node(const std::string& name) {
  const auto node = std::ranges::find(sites_->nodes, name, &Node::get_name);
  TIDEMARK_CHECK(node != sites_->nodes.end(), "node={} does not exist", name);
  return *node;
}

std::vector<Node*> Deployment::list_nodes(const std::function<bool(const Node&)>& predicate) {
  std::vector<Node*> nodes;
  for (Node& node : sites_->nodes) {
    if (!predicate || predicate(node)) nodes.push_back(&node);
  }
  return nodes;
}

std::vector<Node*> Deployment::list_hosts() {
  return list_nodes([this](const Node& node) { return node.is_host() && node.get_direction() == settings_.direction; });
}

std::vector<Node*> Deployment::list_appliances(Site site) {
  return list_nodes([&](const Node& node) {
    return !node.is_host() && node.get_direction() == settings_.direction &&
           node.get_site() == get_site_name(get_location(site));
  });
}

const VolumeLayout& Deployment::get_layout(const std::string& volume) const {
  const auto layout = std::ranges::find(settings_.volumes, volume, &VolumeLayout::name);
  TIDEMARK_CHECK(layout != settings_.volumes.end(), "volume={} does not exist", volume);
  return *layout;
}

std::string Deployment::get_volume_path(const VolumeLayout& layout) { return kVolumeDirectory + "/" + layout.name; }

VolumeImage Deployment::read_host_volume(Node& host, const VolumeLayout& layout) {
  return decode_file(layout, host.get_disk().get_content(get_volume_path(layout)));
}

void Deployment::write_production(const VolumeLayout& layout, CellRange cells, WriteId id) {
  const auto file = get_node(layout.host).get_disk().open_file(get_volume_path(layout), OpenMode::kExisting).value();
  file->write(layout.get_extent(cells).offset, layout.generate_content(cells, id).get_span()).value();
  file->sync().value();
}

Task<Result<std::shared_ptr<VolumeConnection>>> Deployment::open_volume(Json volume) {
  if (!volume.at("nbd_uri").is_string()) {
    co_return make_error(ErrorCode::kUnavailable, "volume={} has no nbd_uri", volume.dump());
  }
  // SCHEME://NODE:PORT/EXPORT
  const std::string uri = volume.at("nbd_uri");
  const size_t node_start = uri.find("://") + 3;
  TIDEMARK_CHECK(uri.starts_with("nbd"), "volume={} has an invalid nbd_uri", volume.dump());
  const std::vector<Node*> appliances = list_appliances(Site::kRecovery);
  Node& node = settings_.reconnect_probability > 0
                   ? *world_.scheduler.get_random().draw_element(appliances)
                   : get_node(uri.substr(node_start, uri.find(':', node_start) - node_start));
  co_return co_await VolumeConnection::open(node, uri.substr(uri.find('/', node_start) + 1),
                                            get_layout(volume.at("name")));
}

Task<Result<Image>> Deployment::read_volumes(Json volumes) {
  Image image;
  for (const Json& volume : volumes) {
    CO_ASSIGN_OR_RETURN(const auto connection, co_await open_volume(volume));
    CO_ASSIGN_OR_RETURN(image[volume.at("name")], co_await connection->read_volume());
  }
  co_return image;
}

Task<Image> Deployment::read_served_volumes() {
  const auto has_volumes = [](const Json& status) { return !status.value("volumes", Json::array()).empty(); };
  while (true) {
    const Json status = co_await wait_for_status(Site::kRecovery, has_volumes);
    Result<Image> image = co_await read_volumes(status.at("volumes"));
    if (image) co_return std::move(*image);
    spdlog::info("simulation_volume_unreadable error={}", image.error().message);
    co_await sleep_for(sites_->client_runtime, kRetryInterval);
  }
}

Task<Result<std::shared_ptr<VolumeConnection>>> Deployment::open_served_volume(std::string name) {
  CO_ASSIGN_OR_RETURN(const Json status, co_await get_status(Site::kRecovery));
  for (const Json& volume : status.value("volumes", Json::array())) {
    if (volume.at("name") == name && volume.contains("nbd_uri")) co_return co_await open_volume(volume);
  }
  co_return make_error(ErrorCode::kUnavailable, "status has no URI for volume={}", name);
}

Task<Result<Json>> Deployment::execute(std::string operation, Json arguments, int64_t base_revision) {
  const AdminOperation& definition = *find_admin_operation(operation);
  if (definition.http_path.contains("{group}")) arguments["group"] = settings_.group_name;
  // The workloads stay connected, so the operator overrides the guard unless a scenario passes "false".
  for (const char* flag : {kYesArgument, kForceArgument}) {
    if (definition.arguments.contains(flag) && operation != "group.delete") arguments.emplace(flag, "true");
  }
  Node* node = select_appliance(definition, arguments);
  const auto level = definition.http_method == "GET" ? spdlog::level::debug : spdlog::level::info;
  const std::string request =
      fmt::format("operation={} via={} arguments={}", operation, node->get_name(), arguments.dump());
  spdlog::log(level, "simulation_request {}", request);
  std::string& last_result = (*last_results_)[fmt::format("{} {} {}", get_direction_name(settings_.direction),
                                                          operation, arguments.value("site", ""))];
  last_result = last_result.substr(0, last_result.find(" (in progress)")) + " (in progress)";
  AdminRequest admin_request{operation, arguments, "operator"};
  admin_request.base_revision = base_revision;
  Result<Json> result = co_await node->execute(std::move(admin_request));
  last_result = fmt::format("at time={} {}", to_seconds(world_.scheduler.get_time()),
                            result ? serialize_json(*result) : "error: " + result.error().message);
  spdlog::log(level, "simulation_reply operation={} {}", operation, last_result);
  TIDEMARK_CHECK(!has_error_code(result, ErrorCode::kInternal) && !has_error_code(result, ErrorCode::kInvalidArgument),
                 "{} {}", request, last_result);
  co_return result;
}

bool Deployment::is_group_missing(const Error& error) const {
  return error.code == ErrorCode::kNotFound &&
         error.message.contains(fmt::format("group={} does not exist", settings_.group_name));
}

Task<Result<Json>> Deployment::execute_with_retries(std::string operation, Json arguments,
                                                    std::optional<ErrorCode> final_error) {
  while (true) {
    Result<Json> result = co_await execute(operation, arguments);
    if (result || (result.error().code == final_error && !is_group_missing(result.error()))) co_return result;
    co_await sleep_for(sites_->client_runtime, kRetryInterval);
  }
}

Task<Json> Deployment::execute_until_success(std::string operation, Json arguments) {
  co_return *co_await execute_with_retries(std::move(operation), std::move(arguments), std::nullopt);
}

Task<Result<Json>> Deployment::get_status(Site site) {
  return execute("group.status", {{"site", get_site_name(site)}});
}

Task<Json> Deployment::wait_for_status(Site site, std::function<bool(const Json&)> predicate) {
  while (true) {
    Result<Json> status = co_await get_status(site);
    if (status && predicate(*status)) co_return std::move(*status);
    co_await sleep_for(sites_->client_runtime, kRetryInterval);
  }
}

std::string Deployment::format_last_results() const {
  std::string text;
  for (const auto& [operation, result] : *last_results_) text += fmt::format("\n  {} {:.4000}", operation, result);
  return text;
}

UndoGuard Deployment::unmount_recovery_etcd(const std::optional<StoreSnapshot>& other_data) {
  sites_->unmounted_recovery_data = sites_->recovery_etcd.read_prefix("");
  other_data ? sites_->recovery_etcd.restore_data(*other_data) : sites_->recovery_etcd.erase_data();
  return make_undo_guard(
      [this] { sites_->recovery_etcd.restore_data(std::exchange(sites_->unmounted_recovery_data, {}).value()); });
}

void Deployment::replace_recovery_etcd(const StoreSnapshot& other_data) {
  sites_->lost_recovery_data = sites_->recovery_etcd.read_prefix("");
  sites_->recovery_etcd.restore_data(other_data);
}

StoreSnapshot Deployment::read_recovery_data(const std::string& prefix) const {
  if (settings_.direction == Direction::kReverse) return sites_->source_etcd.read_prefix("reverse/" + prefix);
  const auto get_epoch = [](const StoreSnapshot& snapshot) {
    return RecordReader(snapshot).read_value<pb::SiteRecord>(kSiteRecordKey).epoch();
  };
  std::optional<StoreSnapshot>& lost_data = sites_->lost_recovery_data;
  if (lost_data && get_epoch(sites_->recovery_etcd.read_prefix(kSiteRecordKey)) > get_epoch(*lost_data))
    lost_data.reset();
  if (!lost_data && !sites_->unmounted_recovery_data) return sites_->recovery_etcd.read_prefix(prefix);
  StoreSnapshot data = lost_data ? *lost_data : *sites_->unmounted_recovery_data;
  std::erase_if(data.entries, [&](const StoreEntry& entry) { return !entry.key.starts_with(prefix); });
  return data;
}

pb::GroupSpec Deployment::get_spec() const {
  return read_messages<pb::GroupSpec>(read_recovery_data(kGroupPrefix + settings_.group_name)).at(0);
}

pb::CoordinatorState Deployment::get_coordinator_state() const {
  return read_messages<pb::CoordinatorState>(read_recovery_data(coordinator::get_state_key(get_spec().id()))).at(0);
}

pb::Retention Deployment::get_retention() const {
  const auto retentions = read_messages<pb::Retention>(read_recovery_data(kRetentionPrefix + settings_.group_name));
  return retentions.empty() ? pb::Retention() : retentions.front();
}

bool Deployment::is_protected(const std::string& volume_name, Gsn point) const {
  const auto is_match = [&](const pb::VolumeSpec& volume) { return volume.name() == volume_name && is_active(volume); };
  const pb::GroupSpec spec = get_spec();
  return std::ranges::any_of(spec.streams(), [&](const pb::StreamSpec& stream) {
    return is_required_at(stream, point) && std::ranges::any_of(stream.volumes(), is_match);
  });
}

bool Deployment::has_redundant_copies() const {
  return std::ranges::all_of(read_messages<pb::CopySet>(read_recovery_data(kCopySetPrefix)),
                             [](const pb::CopySet& copies) { return copies.in_sync_size() > 1; });
}

std::vector<VolumeLayout> Deployment::list_host_volumes(const std::string& host) const {
  std::vector<VolumeLayout> layouts = settings_.volumes;
  layouts.insert(layouts.end(), settings_.second_group_volumes.begin(), settings_.second_group_volumes.end());
  std::erase_if(layouts, [&](const VolumeLayout& layout) { return layout.host != host; });
  return layouts;
}

void Deployment::add_host(const std::string& name) {
  SplitterConfig config{.name = name,
                        .data_directory = Node::kDataDirectory,
                        .nbd_address = name + ":10809",
                        .appliances = list_addresses(Site::kSource),
                        .buffer_bytes = settings_.buffer_bytes,
                        .dirty_bitmap_bytes = settings_.dirty_bitmap_bytes,
                        .spill_bytes = settings_.spill_bytes,
                        .grant_timeout = settings_.grant_timeout,
                        .compression_stage = settings_.compression_stage,
                        .machine_id = name};
  config.direction = settings_.direction;
  // The volumes are smaller than a chunk, so only a host without chunks logs single writes.
  if (name == "host0") config.marked_chunk_bytes = 0;
  for (const VolumeLayout& layout : list_host_volumes(name)) {
    const std::string path = get_volume_path(layout);
    config.volumes.push_back({layout.name, path, path + ".tidemark", layout.is_write_through});
  }
  install_host_disk(sites_->nodes.emplace_back(world_, get_etcd(Site::kSource),
                                               make_identity(name, Role::kSplitter, Site::kSource), config),
                    false);
}

void Deployment::record_host_crash(History& history, const std::string& host, CrashKind kind,
                                   const NameSet& unchecked_volumes, bool is_switching_over) {
  const bool is_power_loss = kind == CrashKind::kPowerLoss;
  // The host takes the group's mode from the newest of its state files.
  const bool may_be_repaired = std::ranges::any_of(settings_.volumes, [&](const VolumeLayout& layout) {
    return layout.host == host && read_volume_state(get_node(host).get_disk(), layout).group().mode() != pb::MODE_ASYNC;
  });
  for (const VolumeLayout& layout : settings_.volumes) {
    if (layout.host != host || unchecked_volumes.contains(layout.name)) continue;
    // The next start would let a remote client flush, so the power loss must have taken no acknowledged write.
    if (is_power_loss && read_volume_state(get_node(host).get_disk(), layout).syncs_every_write()) {
      TIDEMARK_PROBE("simulation_synced_writes_checked");
      history.check_acknowledged_writes(layout.name, read_production(layout), "production with syncs_every_write");
    }
    history.record_crash(layout.name, read_production(layout), is_power_loss,
                         may_be_repaired || (is_power_loss && is_switching_over));
  }
}

void Deployment::install_host_disk(Node& host, bool are_volumes_grown,
                                   const std::optional<std::string>& replaced_host) {
  MemoryFileSystem& disk = host.get_disk();
  for (const std::string& directory : {Node::kDataDirectory, kVolumeDirectory}) {
    disk.restore_snapshot(directory, MemoryFileSystem().take_snapshot("/"));
  }
  host.reset_storage_version();
  // The files are created on the host's own disk, whose clock gives them their modification times.
  disk.restart();
  disk.set_faults({});
  disk.set_capacity(std::nullopt);
  disk.reattach_files();
  disk.set_mount_point(kVolumeDirectory);
  for (const VolumeLayout& layout : list_host_volumes(replaced_host.value_or(host.get_name()))) {
    const auto file = disk.open_file(get_volume_path(layout), OpenMode::kCreateIfMissing).value();
    file->resize(are_volumes_grown ? layout.grown_size_bytes : layout.initial_size_bytes).value();
    file->sync().value();
  }
  disk.sync_directory(kVolumeDirectory).value();
}

void Deployment::add_appliance(Site site, size_t index) {
  const std::string name = get_appliance_name(settings_.direction, site, index);
  const std::string address = list_addresses(site)[index];
  ApplianceConfig config{.name = name,
                         .site = site,
                         .data_directory = Node::kDataDirectory,
                         .listen_address = address,
                         .address = address,
                         .wan_address = address,
                         .api_address = name + ":443",
                         .nbd_address = name + ":10809",
                         .remote_appliances = list_addresses(get_other_site(site)),
                         .wan_connection_count = 2,
                         .watermark_rate = settings_.watermark_rate,
                         .cache_bytes = settings_.cache_bytes,
                         .buffer_bytes = settings_.appliance_buffer_bytes,
                         .archive_key_path = Node::kArchiveKeyPath};
  config.direction = settings_.direction;
  config.initial_cluster_version = get_shipped_release().maximum_cluster_version;
  config.minimum_pacing_factor = settings_.pacing_factor;
  config.paired_appliances = list_paired_addresses(site);
  sites_->nodes.emplace_back(world_, get_etcd(site), make_identity(name, Role::kAppliance, site), config);
}

NodeIdentity Deployment::make_identity(std::string name, Role role, Site site) const {
  return {std::move(name), role, std::string(get_site_name(get_location(site))), settings_.direction};
}

std::vector<std::string> Deployment::list_paired_addresses(Site site) const {
  if (!settings_.has_standby_hosts) return {};
  return list_addresses(get_other_site(site), get_opposite(settings_.direction));
}

std::vector<std::string> Deployment::list_addresses(Site site, std::optional<Direction> direction) const {
  std::vector<std::string> addresses(site == Site::kSource ? settings_.source_appliance_count
                                                           : settings_.recovery_appliance_count);
  for (size_t index = 0; index < addresses.size(); ++index)
    addresses[index] = get_appliance_name(direction.value_or(settings_.direction), site, index) + ":7400";
  return addresses;
}

// Some requests go to the other site, which forwards them.
Node* Deployment::select_appliance(const AdminOperation& operation, const Json& arguments) {
  SeededRandom& random = world_.scheduler.get_random();
  const Site site = operation.site.value_or(arguments.value("site", "") == "source" ? Site::kSource : Site::kRecovery);
  std::vector<Node*> nodes = list_appliances(operation.site && random.draw_boolean(0.1) ? get_other_site(site) : site);
  std::swap(nodes.front(), random.draw_element(nodes));
  const auto node = std::ranges::find_if(nodes, &Node::is_responsive);
  return node == nodes.end() ? nodes.front() : *node;
}

bool is_healthy(const Json& status) {
  return status.at("state") == "replicating" && status.at("mode") != "sync_pending" && status.at("lagging") == false &&
         status.at("degraded") == false && !status.at("latest_point").is_null();
}

bool is_volume_refused(const Json& status, const std::string& volume) {
  return std::ranges::any_of(status.at("reasons"), [&](const Json& reason) {
    const std::string text = reason;
    return text.contains("volume=" + volume) && text.contains("volume accept");
  });
}

Gsn get_point(const Json& value) { return parse_gsn(value.get<std::string>()).value(); }

}  // namespace tidemark::simulation
