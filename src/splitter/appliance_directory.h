// Publishes a host's inventory, and follows the relays and the host's groups through any source appliance.
#pragma once

#include <functional>

#include "protocol/host.pb.h"
#include "rpc/client.h"

namespace tidemark::splitter {

class ApplianceDirectory {
 public:
  using Listing = pb::RegisterHost::Reply;

  // `on_listing` is called with the first listing and each changed one. The listed appliances are stored in
  // `data_directory`, because all of `seed_addresses` may be retired before the next start.
  ApplianceDirectory(Runtime& runtime, RpcClientPool& clients, std::vector<std::string> seed_addresses,
                     std::string data_directory, std::function<void(const Listing&)> on_listing);

  // The first call starts the registration. The next listing counts as changed.
  void set_inventory(pb::HostInventory inventory);
  const pb::HostInventory& get_inventory() const { return inventory_; }
  // For the next requests; see pb::RegisterHost.
  void set_unlisted_groups(std::vector<Listing::Group> groups) { unlisted_groups_ = std::move(groups); }
  bool has_listing() const { return listing_.has_value(); }
  bool has_complete_listing() const { return listing_ && !listing_->may_lack_groups(); }
  bool has_stored_remote_run(uint64_t run_id) const;

  // The coordinator at `address` does not answer, so the listing may be outdated, or its source may be the appliance
  // that failed. Asks another appliance. With `is_group_large` it does so only in the second case, because the TLS
  // handshakes of all those hosts would overload a site that is merely slow.
  void report_failure(const std::string& address, bool is_group_large);

 private:
  void restart_polling();
  void select_next_address();
  Task<> poll_listing();
  Task<> maintain_stored_addresses(std::string data_directory);

  Runtime& runtime_;
  RpcClientPool& clients_;
  std::vector<std::string> seed_addresses_;
  std::function<void(const Listing&)> on_listing_;
  pb::HostInventory inventory_;
  std::optional<Listing> listing_;
  std::vector<Listing::Group> unlisted_groups_;
  std::string address_;
  std::string failed_address_;  // Of the last request, if it failed.
  MonotonicTime last_switch_time_;
  Signal listing_changed_;
  TaskScope tasks_;
  TaskScope storage_tasks_;
};

}  // namespace tidemark::splitter
