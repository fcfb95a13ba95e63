#include "simulation/disk_faults.h"

#include "base/log.h"
#include "base/object_bytes.h"
#include "protocol/batch.h"
#include "simulation/fault_choices.h"
#include "simulation/faults.h"
#include "splitter/volume_state/state_file.h"

namespace tidemark::simulation {
namespace {

// Disk faults spare the source appliances, which store nothing.
Node& draw_storage_node(Simulation& simulation) {
  if (simulation.random.draw_boolean(0.6)) return draw_recovery_appliance(simulation);
  simulation.may_requests_fail = true;
  simulation.may_requests_stall = true;
  return draw_node(simulation, simulation.deployment.list_hosts());
}

// Returns a reservation if every stream has a second copy, and no other appliance is recovering from data loss.
Task<std::optional<Semaphore::Reservation>> reserve_data_loss(Simulation& simulation) {
  std::optional<Semaphore::Reservation> reservation = simulation.data_loss_lock.try_acquire();
  if (!reservation || simulation.settings.journal_copies < 2) co_return std::nullopt;
  for (Simulation* group : simulation.list_groups()) {
    const Result<Json> status = co_await group->deployment.get_status(Site::kRecovery);
    if (!status || !is_healthy(*status)) co_return std::nullopt;
  }
  if (!simulation.deployment.has_redundant_copies()) co_return std::nullopt;
  co_return reservation;
}

// The fault model requires one intact in-sync copy of each stream, so damage lasts only while each has two.
Task<> keep_flipped_bit(Deployment& deployment, UndoGuard flip) {
  while (deployment.has_redundant_copies())
    co_await deployment.get_etcd(Site::kRecovery).wait_for_change(kCopySetPrefix);
  flip.reset();
}

void undo_damage_of_other_nodes(Simulation& simulation, const Node& node) {
  if (std::exchange(simulation.damaged_node, &node) != &node) simulation.latent_damage.cancel_all();
}

// Returns the offsets of the data of those records in a segment file whose GSN index has `parity`. With
// `lists_headers`, those of the batch headers whose sequence has it.
std::vector<uint64_t> list_log_offsets(const FileContent& content, uint64_t parity, bool lists_headers) {
  const Buffer bytes = Buffer::allocate(content.get_size());
  content.read(0, bytes.get_span());
  const std::string_view text = to_text(bytes.get_span());
  const std::string_view magic = to_text(get_object_bytes(kBatchMagic));
  std::vector<uint64_t> offsets;
  for (size_t offset = text.find(magic); offset != std::string_view::npos; offset = text.find(magic, offset + 1)) {
    BatchHeader header;
    if (text.size() - offset < sizeof(header)) break;
    std::memcpy(&header, text.data() + offset, sizeof(header));
    if (header.total_bytes > text.size() - offset) continue;
    const Result<Batch> batch = Batch::parse(bytes.get_slice(offset, header.total_bytes));
    if (batch && lists_headers && header.sequence % 2 == parity) offsets.push_back(offset);
    if (!batch || lists_headers) continue;
    for (const Record& record : batch->list_records()) {
      if (record.header.type == RecordType::kData && record.header.index % 2 == parity)
        offsets.push_back(record.stored_bytes.data() - bytes.data());
    }
  }
  return offsets;
}

void flip_latent_bit(Simulation& simulation, Node& node, const std::string& path, uint64_t offset) {
  spdlog::info("simulation_bit_flip node={} path={} offset={}", node.get_name(), path, offset);
  TIDEMARK_PROBE("simulation_bit_flipped");
  UndoGuard flip = make_undo_guard(node.get_disk().flip_bit(path, offset, simulation.random.draw_below(8)));
  simulation.latent_damage.spawn(keep_flipped_bit(simulation.deployment, std::move(flip)));
}

Task<> wait_for_repair(Simulation& simulation) {
  // Status lags behind the fault by less than this.
  co_await simulation.sleep(4s);
  for (Simulation* group : simulation.list_groups()) {
    co_await group->deployment.wait_for_status(Site::kRecovery,
                                               [](const Json& status) { return status.at("degraded") == false; });
  }
}

}  // namespace

Task<> fill_disk(Simulation& simulation) {
  Node& node = draw_storage_node(simulation);
  spdlog::info("simulation_disk_full node={}", node.get_name());
  node.get_disk().set_capacity(node.get_disk().get_used_bytes() + simulation.random.draw_below(100 * kKibibyte));
  co_await wait_for_fault_duration(simulation);
  node.get_disk().set_capacity(std::nullopt);
}

Task<> fail_disk_operations(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  Node& node = draw_storage_node(simulation);

  const MemoryFileSystem::Faults faults{.read_error_probability = random.draw_choice({0.0, 0.05}),
                                        .write_error_probability = random.draw_choice({0.0, 0.05, 0.5}),
                                        .sync_error_probability = random.draw_choice({0.0, 0.05, 0.5})};
  spdlog::info("simulation_disk_errors node={} read={} write={} sync={}", node.get_name(),
               faults.read_error_probability, faults.write_error_probability, faults.sync_error_probability);
  // After a failed sync, a production file's cache and medium differ until a reboot, which no replica can track.
  const bool needs_reboot = node.is_host() && faults.sync_error_probability > 0;
  if (needs_reboot) node.require_reboot();
  node.get_disk().set_faults(faults);
  co_await wait_for_fault_duration(simulation);
  node.get_disk().set_faults({});
  if (needs_reboot) node.crash(CrashKind::kPowerLoss).reset();
}

Task<> slow_disk(Simulation& simulation) {
  Node& node = draw_any_node(simulation);
  simulation.may_requests_stall |= node.is_host();
  spdlog::info("simulation_slow_disk node={}", node.get_name());
  node.set_job_delays(
      {.maximum_delay = simulation.random.draw_choice<Duration>({1ms, 20ms}), .stall_probability = 0.05});
  node.get_disk().set_faults({.cache_miss_probability = 0.5});
  co_await simulation.sleep_up_to(5s);
  node.get_disk().set_faults({});
  node.set_job_delays(simulation.deployment.get_normal_job_delays());
}

Task<> replace_disk(Simulation& simulation) {
  Node& node = draw_recovery_appliance(simulation);
  const bool is_empty = simulation.random.draw_boolean();
  const auto snapshot =
      is_empty ? MemoryFileSystem().take_snapshot("/") : node.get_disk().take_snapshot(Node::kDataDirectory);
  co_await simulation.sleep_up_to(3s);
  const auto reservation = co_await reserve_data_loss(simulation);
  if (!reservation) co_return;
  TIDEMARK_PROBE("simulation_disk_replaced");
  undo_damage_of_other_nodes(simulation, node);
  UndoGuard outage = node.crash(CrashKind::kKill);
  spdlog::info("simulation_disk_replaced node={} is_empty={}", node.get_name(), is_empty);
  node.get_disk().restore_snapshot(Node::kDataDirectory, snapshot);
  co_await wait_for_fault_duration(simulation);
  outage.reset();
  co_await wait_for_repair(simulation);
}

Task<> lose_state_sector(Simulation& simulation) {
  constexpr uint64_t kLogOffset = 2 * splitter::StateFile::kSlotBytes;
  constexpr uint64_t kSectorBytes = sizeof(splitter::ExtentSector);
  SeededRandom& random = simulation.random;
  const VolumeLayout& layout = random.draw_element(simulation.settings.volumes);
  Node& host = simulation.deployment.get_node(layout.host);
  const UndoGuard outage = host.crash(random.draw_choice({CrashKind::kKill, CrashKind::kPowerLoss}));
  if (const auto file =
          host.get_disk().open_file(Deployment::get_volume_path(layout) + ".tidemark", OpenMode::kExisting);
      file && (*file)->get_size().value_or(0) > kLogOffset) {
    const Extent sector{kLogOffset + random.draw_below(2) * kSectorBytes, kSectorBytes};
    spdlog::info("simulation_state_sector_lost volume={} offset={}", layout.name, sector.offset);
    TIDEMARK_PROBE("simulation_state_sector_lost");
    // A concurrent disk fault may prevent the damage.
    std::ignore = random.draw_boolean() ? (*file)->write_zeros(sector, false) : (*file)->resize(sector.offset);
  }
  co_await wait_for_fault_duration(simulation);
}

Task<> remove_production_disk(Simulation& simulation) {
  const VolumeLayout& layout = simulation.random.draw_element(simulation.settings.volumes);
  Node& host = simulation.deployment.get_node(layout.host);
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  spdlog::info("simulation_disk_removed volume={}", layout.name);
  // The model knows only a power loss as a cause of lost writes, so a failed sync must not outlast the volume's
  // opening.
  if (host.requires_reboot()) host.crash(CrashKind::kPowerLoss).reset();
  if (simulation.settings.faults.contains("disk_error")) simulation.deployment.write_back_production(layout);
  host.get_disk().detach_file(Deployment::get_volume_path(layout), /*is_unmounted=*/false);
  co_await wait_for_fault_duration(simulation);
  if (simulation.random.draw_boolean(0.3)) host.crash(CrashKind::kPowerLoss).reset();
  spdlog::info("simulation_disk_returned volume={}", layout.name);
  host.get_disk().reattach_files();
}

Task<> mount_volumes_late(Simulation& simulation) {
  SeededRandom& random = simulation.random;
  const VolumeLayout& first = random.draw_element(simulation.settings.volumes);
  Node& host = simulation.deployment.get_node(first.host);
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  UndoGuard outage = random.draw_boolean() ? host.crash(CrashKind::kPowerLoss) : co_await host.stop_cleanly();
  for (const VolumeLayout& layout : simulation.settings.volumes) {
    if (layout.host != first.host || (&layout != &first && random.draw_boolean(0.7))) continue;
    spdlog::info("simulation_volume_unmounted volume={}", layout.name);
    for (const char* suffix : {"", ".tidemark", ".tidemark.writes"})
      host.get_disk().detach_file(Deployment::get_volume_path(layout) + suffix, /*is_unmounted=*/true);
  }
  outage.reset();
  co_await wait_for_fault_duration(simulation);
  spdlog::info("simulation_volumes_mounted node={}", host.get_name());
  host.get_disk().reattach_files();
}

Task<> mount_disks_late(Simulation& simulation) {
  // A stream that is created meanwhile would have its only data below the mount points.
  if (std::ranges::count(simulation.settings.workflows, "add_volume") != 0) co_return;
  const auto reservation = co_await reserve_data_loss(simulation);
  if (!reservation) co_return;
  TIDEMARK_PROBE("simulation_disks_mounted_late");
  simulation.latent_damage.cancel_all();
  const std::vector<Node*> nodes = simulation.deployment.list_appliances(Site::kRecovery);
  const bool are_swapped = simulation.random.draw_boolean();
  spdlog::info("simulation_late_mount are_swapped={}", are_swapped);
  std::vector<UndoGuard> outages = crash_nodes(nodes, CrashKind::kPowerLoss);
  std::vector<MemoryFileSystem::Snapshot> disks;
  disks.reserve(nodes.size());
  for (Node* node : nodes) disks.push_back(node->get_disk().take_snapshot(Node::kDataDirectory));
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->get_disk().restore_snapshot(
        Node::kDataDirectory, are_swapped ? disks[(index + 1) % nodes.size()] : MemoryFileSystem().take_snapshot("/"));
  }
  outages.clear();
  co_await wait_for_fault_duration(simulation);
  outages = crash_nodes(nodes, CrashKind::kKill);
  for (size_t index = 0; index < nodes.size(); ++index)
    nodes[index]->get_disk().restore_snapshot(Node::kDataDirectory, disks[index]);
  outages.clear();
  co_await wait_for_repair(simulation);
}

Task<> flip_bits(Simulation& simulation) {
  const auto reservation = co_await reserve_data_loss(simulation);
  if (!reservation) co_return;
  Node& node = draw_recovery_appliance(simulation);
  MemoryFileSystem& disk = node.get_disk();
  undo_damage_of_other_nodes(simulation, node);
  const std::vector<std::string> paths = disk.list_files(Node::kDataDirectory);
  for (uint64_t count = simulation.random.draw_between(1, 4); count > 0 && !paths.empty(); --count) {
    const std::string& path = simulation.random.draw_element(paths);
    const FileContent content = disk.get_content(path);
    std::vector<Extent> extents;
    for (auto extent = content.find_next_data(0); extent; extent = content.find_next_data(extent->get_end())) {
      extents.push_back(*extent);
    }
    if (extents.empty()) continue;
    const Extent extent = simulation.random.draw_element(extents);
    flip_latent_bit(simulation, node, path, extent.offset + simulation.random.draw_below(extent.length));
  }
  co_await wait_for_repair(simulation);
}

Task<> damage_two_appliances(Simulation& simulation) {
  const auto reservation = co_await reserve_data_loss(simulation);
  if (!reservation) co_return;
  TIDEMARK_PROBE("simulation_two_appliances_damaged");
  simulation.latent_damage.cancel_all();
  simulation.damaged_node = nullptr;
  const std::vector<Node*> nodes = simulation.deployment.list_appliances(Site::kRecovery);
  const uint64_t first_index = simulation.random.draw_below(nodes.size());
  const bool damages_headers = simulation.random.draw_boolean(0.3);
  for (const uint64_t parity : {0, 1}) {
    Node& node = *nodes[(first_index + parity) % nodes.size()];
    std::vector<std::pair<std::string, uint64_t>> locations;
    for (const std::string& path : node.get_disk().list_files(Node::kDataDirectory)) {
      if (!path.contains("/segment-")) continue;
      for (const uint64_t offset : list_log_offsets(node.get_disk().get_content(path), parity, damages_headers))
        locations.emplace_back(path, offset);
    }
    for (uint64_t count = simulation.random.draw_between(1, 8); count > 0 && !locations.empty(); --count) {
      const auto location = locations.begin() + simulation.random.draw_below(locations.size());
      flip_latent_bit(simulation, node, location->first, location->second);
      locations.erase(location);
    }
  }
  co_await wait_for_repair(simulation);
}

}  // namespace tidemark::simulation
