#include "archive/archive_pool.h"

#include "archive/key_file.h"

namespace tidemark::archive {
namespace {

Task<Status> wait_for_rotation(Signal& rotation) {
  co_await rotation.wait();
  co_return make_error(ErrorCode::kStaleEpoch, "the archive's key was rotated");
}

}  // namespace

StoreFactory make_store_factory(Runtime& runtime, S3SettingsLoader load_settings) {
  return [&runtime, jobs_by_device = std::map<std::string, DeviceJobQueue>(),
          load_settings = std::move(load_settings)](const StoreUrl& url) mutable {
    const DeviceJobQueue& jobs = jobs_by_device.try_emplace(get_store_device(url), runtime).first->second;
    return open_object_store(runtime, jobs, url, load_settings);
  };
}

void StreamReserves::set_reserve(uint64_t stream_id, uint64_t reserved_bytes, MonotonicTime now) {
  constexpr Duration kReserveDuration = 30s;
  reserves_[stream_id] = {reserved_bytes, now + kReserveDuration};
}

uint64_t StreamReserves::sum_other_reserved_bytes(uint64_t stream_id, MonotonicTime now) {
  std::erase_if(reserves_, [now](const auto& entry) { return entry.second.expiry_time < now; });
  uint64_t total_bytes = 0;
  for (const auto& [other_id, reserve] : reserves_) total_bytes += other_id == stream_id ? 0 : reserve.bytes;
  return total_bytes;
}

Status ArchivePool::check_key_path() const {
  if (!key_path_.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "the appliance's configuration has no archive_key_file");
}

Task<Status> ArchivePool::add_key(Key key, bool is_imported) {
  CO_RETURN_IF_ERROR(check_key_path());
  co_return co_await run_job(
      runtime_, std::bind_front(append_key, std::ref(runtime_.get_file_system()), key_path_, key, is_imported));
}

Task<Status> ArchivePool::run_until_rotation(std::string url, Task<Status> writer) {
  return wait_for_first(wait_for_rotation(rotations_[std::move(url)]), std::move(writer));
}

Task<Result<Archive>> ArchivePool::locate_archive(std::string url) {
  CO_ASSIGN_OR_RETURN(const StoreUrl store_url, parse_store_url(url));
  CO_RETURN_IF_ERROR(check_key_path());
  CO_ASSIGN_OR_RETURN(
      std::vector<Key> keys,
      co_await run_job(runtime_, std::bind_front(read_key_file, std::ref(runtime_.get_file_system()), key_path_)));
  std::erase_if(stores_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<ObjectStore> store = stores_[url].lock();
  if (!store) stores_[url] = store = open_store_(store_url);
  co_return Archive{runtime_, std::move(store), std::make_shared<Keyring>(std::move(keys)), cache_};
}

}  // namespace tidemark::archive
