#include "splitter/write_path/published_runs.h"

#include "base/log.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kPublicationTimeout = 1s;

// A failed-over volume accepts no writes, and its source site may be gone.
bool must_wait_for_appliance(const HostContext& host, const LocalVolume& volume) {
  return volume.awaits_run_publication && volume.is_protected() && !volume.get_state().group().is_fenced() &&
         !volume.is_closed() && !host.is_stopping;
}

Task<> wait_for_appliance(HostContext& host, const LocalVolume& volume, std::function<bool()> has_answered) {
  const auto is_ready = [&] { return has_answered() || !must_wait_for_appliance(host, volume); };
  if (is_ready()) co_return;
  spdlog::warn(
      "remote_client_delayed volume={}: its first remote client since the boot waits for a source appliance with "
      "etcd; to serve it without one, restart the splitter",
      volume.get_name());
  while (!is_ready()) co_await wait_for_signal(host.runtime, host.changed, kPublicationTimeout);
}

void add_run_to_inventory(HostContext& host, const LocalVolume& volume, uint64_t run_id) {
  pb::HostInventory inventory = host.directory.get_inventory();
  for (pb::HostInventory::Volume& listed : *inventory.mutable_volumes()) {
    if (listed.name() == volume.get_name()) listed.set_remote_run_id(run_id);
  }
  host.directory.set_inventory(std::move(inventory));
}

}  // namespace

Task<> wait_for_published_runs(HostContext& host, const LocalVolume& volume) {
  return wait_for_appliance(host, volume, [&host] { return host.directory.has_listing(); });
}

Task<> publish_remote_run(HostContext& host, LocalVolume& volume) {
  const uint64_t run_id = volume.get_clients().get_remote_run_id();
  if (run_id == 0) co_return;
  const auto is_published = [&host, run_id] { return host.directory.has_stored_remote_run(run_id); };
  if (std::exchange(volume.get_clients().published_run_id, run_id) != run_id) {
    add_run_to_inventory(host, volume, run_id);
    co_await wait_until(host.runtime, host.changed, kPublicationTimeout, is_published);
  }
  co_await wait_for_appliance(host, volume, is_published);
  if (is_published()) volume.awaits_run_publication = false;
}

void check_published_runs(HostContext& host, const ApplianceDirectory::Listing& listing) {
  for (const pb::HostInventory::Volume& listed : listing.remotely_served_volumes()) {
    LocalVolume* volume = host.find_volume(listed.name());
    if (volume == nullptr) continue;
    const bool is_served = !volume->is_refused() && volume->get_state().group().restore_id() == 0;
    volume->get_clients().check_published_run(listed.remote_run_id(), is_served, host.runtime.generate_random());
  }
}

}  // namespace tidemark::splitter
