#include "simulation/lost_block_scenario.h"

namespace tidemark::simulation {
namespace {

constexpr size_t kLostBlockSampleCount = 12;
constexpr size_t kSampleBytes = 24;

// Flips a bit in each file of `disk` that holds `sample` uncompressed, and so in no header.
void corrupt_sample(MemoryFileSystem& disk, ByteSpan sample) {
  for (const std::string& path : disk.list_files(Node::kDataDirectory)) {
    const FileContent content = disk.get_content(path);
    for (auto extent = content.find_next_data(0); extent; extent = content.find_next_data(extent->get_end())) {
      std::vector<uint8_t> bytes(extent->length);
      content.read(extent->offset, bytes);
      const auto match = std::ranges::search(bytes, sample);
      if (!match.empty()) std::ignore = disk.flip_bit(path, extent->offset + (match.begin() - bytes.begin()));
    }
  }
}

void corrupt_production_samples(Simulation& simulation) {
  const VolumeLayout& layout = simulation.settings.volumes.front();
  const FileContent volume =
      simulation.deployment.get_node(layout.host).get_disk().get_content(Deployment::get_volume_path(layout));
  std::array<uint8_t, kSampleBytes> sample{};
  for (size_t count = 0; count < kLostBlockSampleCount; ++count) {
    volume.read(simulation.random.draw_below(layout.initial_size_bytes - kSampleBytes), sample);
    if (std::ranges::count(sample, 0) > 2) continue;
    for (Node* node : simulation.deployment.list_appliances(Site::kRecovery)) corrupt_sample(node->get_disk(), sample);
  }
}

}  // namespace

void configure_lost_blocks(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, settings.host_count);
  settings.recovery_appliance_count = 2;
  settings.journal_copies = 1;
  settings.journal_size_bytes = 100 * kGibibyte;
  settings.retention = 24h;
  settings.has_initial_data = true;
  settings.uses_zstd = false;
}

Task<> corrupt_only_copy(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  co_await simulation.sleep(5s);
  co_await simulation.workload->pause();
  co_await simulation.create_bookmark();
  corrupt_production_samples(simulation);
  for (const Node* node : deployment.list_appliances(Site::kRecovery)) {
    Json arguments = {{"appliance", node->get_name()}, {"site", "recovery"}};
    co_await deployment.execute_until_success("appliance.drain", arguments);
    co_await deployment.wait_for_status(Site::kRecovery, [node](const Json& status) {
      return std::ranges::none_of(status.at("copies"), [node](const Json& copies) {
        return copies.at("appliance") == node->get_name() && copies.at("stream_count") != 0;
      });
    });
    arguments["undo"] = "true";
    co_await deployment.execute_until_success("appliance.drain", arguments);
  }
  while (!co_await simulation.run_verify()) co_await simulation.create_bookmark();
  // The points that hold a lost block cannot be read, so they must be trimmed before the final checks.
  const Gsn repaired_point = co_await simulation.create_bookmark();
  co_await deployment.execute_until_success("group.update", {{"retention", "1s"}});
  while (deployment.get_trim_point() < repaired_point) co_await simulation.sleep(1s);
}

}  // namespace tidemark::simulation
