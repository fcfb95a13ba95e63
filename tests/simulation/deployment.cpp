#include "simulation/deployment.h"

#include "base/log.h"
#include "coordinator/keys.h"
#include "protocol/group_spec.h"
#include "simulation/host_files.h"

namespace tidemark::simulation {
namespace {

std::string get_appliance_name(Site site, size_t index) { return fmt::format("{}{}", get_site_name(site), index); }

Site get_other_site(Site site) { return site == Site::kSource ? Site::kRecovery : Site::kSource; }

template <typename Message>
std::vector<Message> read_messages(const StoreSnapshot& snapshot) {
  std::vector<Message> messages;
  for (const StoreEntry& entry : snapshot.entries) {
    TIDEMARK_CHECK(messages.emplace_back().ParseFromString(entry.value), "key={} does not parse", entry.key);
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
    : world_(other.world_), settings_(settings), sites_(other.sites_) {}

Deployment::Deployment(SimulatedWorld& world, const Settings& settings)
    : world_(world), settings_(settings), sites_(std::make_shared<Sites>(world)) {
  world.network.set_wan_conditions(get_normal_wan_conditions());
  for (size_t index = 0; index < settings.host_count; ++index) add_host(fmt::format("host{}", index));
  for (size_t index = 0; index < settings.source_appliance_count; ++index) add_appliance(Site::kSource, index);
  for (size_t index = 0; index < settings.recovery_appliance_count; ++index) add_appliance(Site::kRecovery, index);
  world.network.set_local_conditions(get_normal_local_conditions());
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

std::vector<Node*> Deployment::list_appliances(Site site) {
  return list_nodes([site](const Node& node) { return !node.is_host() && node.get_site() == get_site_name(site); });
}

const VolumeLayout& Deployment::get_layout(const std::string& volume) const {
  const auto layout = std::ranges::find(settings_.volumes, volume, &VolumeLayout::name);
  TIDEMARK_CHECK(layout != settings_.volumes.end(), "volume={} does not exist", volume);
  return *layout;
}

std::string Deployment::get_volume_path(const VolumeLayout& layout) { return kVolumeDirectory + "/" + layout.name; }

VolumeImage Deployment::read_production(const VolumeLayout& layout) {
  return decode_file(layout, read_volume_content(get_node(layout.host).get_disk(), layout));
}

VolumeImage Deployment::read_production_file(const VolumeLayout& layout) {
  return decode_file(layout, get_node(layout.host).get_disk().get_content(get_volume_path(layout)));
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

Task<Result<Json>> Deployment::execute(std::string operation, Json arguments) {
  const AdminOperation& definition = *find_admin_operation(operation);
  if (definition.http_path.contains("{group}")) arguments["group"] = settings_.group_name;
  Node* node = select_appliance(definition, arguments);
  const auto level = definition.http_method == "GET" ? spdlog::level::debug : spdlog::level::info;
  const std::string request =
      fmt::format("operation={} via={} arguments={}", operation, node->get_name(), arguments.dump());
  spdlog::log(level, "simulation_request {}", request);
  std::string& last_result = last_results_[operation + " " + arguments.value("site", "")];
  last_result = last_result.substr(0, last_result.find(" (in progress)")) + " (in progress)";
  Result<Json> result = co_await node->execute({operation, arguments, "operator"});
  last_result = fmt::format("at time={} {}", to_seconds(world_.scheduler.get_time()),
                            result ? serialize_json(*result) : "error: " + result.error().message);
  spdlog::log(level, "simulation_reply operation={} {}", operation, last_result);
  TIDEMARK_CHECK(!has_error_code(result, ErrorCode::kInternal) && !has_error_code(result, ErrorCode::kInvalidArgument),
                 "{} {}", request, last_result);
  co_return result;
}

Task<Result<Json>> Deployment::execute_with_retries(std::string operation, Json arguments,
                                                    std::optional<ErrorCode> final_error) {
  while (true) {
    Result<Json> result = co_await execute(operation, arguments);
    if (result || result.error().code == final_error) co_return result;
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
  for (const auto& [operation, result] : last_results_) text += fmt::format("\n  {} {:.1500}", operation, result);
  return text;
}

UndoGuard Deployment::unmount_recovery_etcd(const std::optional<StoreSnapshot>& other_data) {
  sites_->unmounted_recovery_data = sites_->recovery_etcd.read_prefix("");
  other_data ? sites_->recovery_etcd.restore_data(*other_data) : sites_->recovery_etcd.erase_data();
  return make_undo_guard(
      [this] { sites_->recovery_etcd.restore_data(std::exchange(sites_->unmounted_recovery_data, {}).value()); });
}

StoreSnapshot Deployment::read_recovery_data(const std::string& prefix) const {
  if (!sites_->unmounted_recovery_data) return sites_->recovery_etcd.read_prefix(prefix);
  StoreSnapshot data = *sites_->unmounted_recovery_data;
  std::erase_if(data.entries, [&](const StoreEntry& entry) { return !entry.key.starts_with(prefix); });
  return data;
}

pb::GroupSpec Deployment::get_spec() const {
  return read_messages<pb::GroupSpec>(read_recovery_data(kGroupPrefix + settings_.group_name)).at(0);
}

pb::CoordinatorState Deployment::get_coordinator_state() const {
  return read_messages<pb::CoordinatorState>(read_recovery_data(coordinator::get_state_key(get_spec().id()))).at(0);
}

Gsn Deployment::get_trim_point() const {
  const auto retentions = read_messages<pb::Retention>(read_recovery_data(kRetentionPrefix + settings_.group_name));
  return std::max(lost_trim_point_, retentions.empty() ? Gsn() : from_proto(retentions.front().trim_point()));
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
                        .compression_stage = settings_.compression_stage,
                        .defers_writes = settings_.defers_writes,
                        .deferral_threshold = 0};
  // The volumes are smaller than a chunk, so only a host without chunks logs single writes.
  if (name == "host0") config.marked_chunk_bytes = 0;
  for (const VolumeLayout& layout : list_host_volumes(name)) {
    const std::string path = get_volume_path(layout);
    config.volumes.push_back({layout.name, path, path + ".tidemark", layout.is_write_through});
  }
  install_host_disk(
      sites_->nodes.emplace_back(world_, sites_->source_etcd, NodeIdentity{name, Role::kSplitter}, config), false);
}

void Deployment::install_host_disk(Node& host, bool are_volumes_grown) {
  MemoryFileSystem& disk = host.get_disk();
  for (const std::string& directory : {Node::kDataDirectory, kVolumeDirectory}) {
    disk.restore_snapshot(directory, MemoryFileSystem().take_snapshot("/"));
  }
  // The files are created on the host's own disk, whose clock gives them their modification times.
  disk.restart();
  disk.set_faults({});
  disk.set_capacity(std::nullopt);
  disk.reattach_files();
  disk.set_mount_point(kVolumeDirectory);
  for (const VolumeLayout& layout : list_host_volumes(host.get_name())) {
    const auto file = disk.open_file(get_volume_path(layout), OpenMode::kCreateIfMissing).value();
    file->resize(are_volumes_grown ? layout.grown_size_bytes : layout.initial_size_bytes).value();
    file->sync().value();
  }
  disk.sync_directory(kVolumeDirectory).value();
}

void Deployment::add_appliance(Site site, size_t index) {
  const std::string name = get_appliance_name(site, index);
  const std::string address = list_addresses(site)[index];
  const ApplianceConfig config{.name = name,
                               .site = site,
                               .data_directory = Node::kDataDirectory,
                               .listen_address = address,
                               .address = address,
                               .wan_address = address,
                               .api_address = name + ":443",
                               .nbd_address = name + ":10809",
                               .remote_appliances = list_addresses(get_other_site(site)),
                               .wan_connection_count = 2,
                               .cache_bytes = settings_.cache_bytes,
                               .buffer_bytes = settings_.appliance_buffer_bytes};
  sites_->nodes.emplace_back(world_, get_etcd(site),
                             NodeIdentity{name, Role::kAppliance, std::string(get_site_name(site))}, config);
}

std::vector<std::string> Deployment::list_addresses(Site site) const {
  std::vector<std::string> addresses(site == Site::kSource ? settings_.source_appliance_count
                                                           : settings_.recovery_appliance_count);
  for (size_t index = 0; index < addresses.size(); ++index)
    addresses[index] = get_appliance_name(site, index) + ":7400";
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
