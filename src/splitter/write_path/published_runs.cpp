#include "splitter/write_path/published_runs.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kPublicationTimeout = 1s;

}  // namespace

Task<> publish_remote_run(HostContext& host, LocalVolume& volume) {
  const uint64_t run_id = volume.get_clients().get_remote_run_id();
  if (run_id == 0 || std::exchange(volume.get_clients().published_run_id, run_id) == run_id) co_return;
  pb::HostInventory inventory = host.directory.get_inventory();
  for (pb::HostInventory::Volume& listed : *inventory.mutable_volumes()) {
    if (listed.name() == volume.get_name()) listed.set_remote_run_id(run_id);
  }
  host.directory.set_inventory(std::move(inventory));
  co_await wait_until(host.runtime, host.changed, kPublicationTimeout,
                      [&host, run_id] { return host.directory.has_stored_remote_run(run_id); });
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
