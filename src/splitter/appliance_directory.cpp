#include "splitter/appliance_directory.h"

#include <set>

#include "base/log.h"
#include "rpc/node_version.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kHold = 2s;
constexpr Duration kReplyTimeout = 1s;
constexpr Duration kApplianceDirectoryRetryDelay = 100ms;
constexpr Duration kMinimumSwitchInterval = 1s;

}  // namespace

ApplianceDirectory::ApplianceDirectory(Runtime& runtime, RpcClientPool& clients,
                                       std::vector<std::string> seed_addresses, std::string data_directory,
                                       std::function<void(const Listing&)> on_listing)
    : runtime_(runtime),
      clients_(clients),
      seed_addresses_(std::move(seed_addresses)),
      on_listing_(std::move(on_listing)),
      address_(seed_addresses_[runtime.generate_random() % seed_addresses_.size()]),
      last_switch_time_(runtime.get_monotonic_time()) {
  storage_tasks_.spawn(maintain_stored_addresses(std::move(data_directory)));
}

Task<> ApplianceDirectory::maintain_stored_addresses(std::string data_directory) {
  FileSystem* file_system = &runtime_.get_file_system();
  const std::string path = data_directory + "/appliances";
  const Result<Buffer> content =
      co_await run_job(runtime_, [file_system, path] { return read_checksummed_file(*file_system, path); });
  Listing stored;
  if (content && stored.ParseFromArray(content->data(), static_cast<int>(content->size()))) {
    std::ranges::copy(stored.relay_addresses(), std::back_inserter(seed_addresses_));
  }
  while (true) {
    while (!listing_ || std::ranges::equal(listing_->relay_addresses(), stored.relay_addresses())) {
      co_await listing_changed_.wait();
    }
    *stored.mutable_relay_addresses() = listing_->relay_addresses();
    const Status status =
        co_await run_job(runtime_, [file_system, data_directory, path, bytes = stored.SerializeAsString()]() -> Status {
          RETURN_IF_ERROR(file_system->create_directories(data_directory));
          return write_checksummed_file(*file_system, path, to_bytes(bytes));
        });
    if (!status) spdlog::warn("appliance_addresses_not_stored error={}", status.error().message);
  }
}

void ApplianceDirectory::set_inventory(pb::HostInventory inventory) {
  inventory_ = std::move(inventory);
  if (listing_) listing_->clear_version();
  restart_polling();
}

bool ApplianceDirectory::has_stored_remote_run(uint64_t run_id) const {
  return listing_ && std::ranges::count(listing_->remotely_served_volumes(), run_id,
                                        &pb::HostInventory::Volume::remote_run_id) != 0;
}

void ApplianceDirectory::report_failure(const std::string& address, bool is_group_large) {
  if (address != address_ && is_group_large) return;
  if (address != address_ && runtime_.get_monotonic_time() < last_switch_time_ + kMinimumSwitchInterval) return;
  const std::string previous_address = address_;
  select_next_address();
  if (address_ == address) select_next_address();
  // A deposed coordinator can name its successor, which an appliance that has just failed to answer cannot.
  if (address_ == failed_address_) address_ = previous_address;
  if (address_ != previous_address) restart_polling();
}

void ApplianceDirectory::restart_polling() {
  tasks_.cancel_all();
  tasks_.spawn(poll_listing());
}

void ApplianceDirectory::select_next_address() {
  std::set<std::string> addresses(seed_addresses_.begin(), seed_addresses_.end());
  if (listing_) addresses.insert(listing_->relay_addresses().begin(), listing_->relay_addresses().end());
  const auto next = addresses.upper_bound(address_);
  address_ = next == addresses.end() ? *addresses.begin() : *next;
  last_switch_time_ = runtime_.get_monotonic_time();
}

Task<> ApplianceDirectory::poll_listing() {
  // The first request to an appliance is not held, so that a silent one is left early.
  Duration hold{};
  std::string logged_error;
  while (true) {
    pb::RegisterHost request;
    *request.mutable_inventory() = inventory_;
    *request.mutable_inventory()->mutable_version() = make_version_record(runtime_.get_cluster_version());
    request.set_known_version(listing_ ? listing_->version() : 0);
    request.set_hold_us(hold.count());
    request.mutable_unlisted_groups()->Assign(unlisted_groups_.begin(), unlisted_groups_.end());
    auto reply = co_await clients_.get_client(address_, ChannelClass::kControl).call(request, hold + kReplyTimeout);
    if (!reply) {
      if (logged_error.empty() || (!is_retryable(reply.error()) && reply.error().message != logged_error)) {
        logged_error = reply.error().message;
        spdlog::warn("registration_failed address={} error={}", address_, logged_error);
      }
      hold = 0us;
      failed_address_ = address_;
      select_next_address();
      co_await sleep_for(runtime_, kApplianceDirectoryRetryDelay);
      continue;
    }
    hold = kHold;
    logged_error.clear();
    failed_address_.clear();
    if (listing_ && listing_->version() == reply->version()) continue;
    listing_ = std::move(*reply);
    listing_changed_.notify_all();
    on_listing_(*listing_);
  }
}

}  // namespace tidemark::splitter
