#include "splitter/write_path/remote_client_record.h"

#include <filesystem>

#include "base/log.h"
#include "base/object_bytes.h"
#include "io/files/file_system.h"

namespace tidemark::splitter {

Task<uint64_t> RemoteClientRecord::load_run_id() {
  const Result<Buffer> content = co_await run_job(runtime_, [file_system = &runtime_.get_file_system(), path = path_] {
    return read_checksummed_file(*file_system, path);
  });
  uint64_t run_id = 0;
  if (content && content->size() == sizeof(run_id))
    std::ranges::copy(content->get_span(), get_mutable_object_bytes(run_id).begin());
  stored_run_id_ = run_id;
  co_return run_id;
}

Task<> RemoteClientRecord::store_run_id(uint64_t run_id) {
  const Semaphore::Reservation lock = co_await mutex_.acquire();
  if (stored_run_id_ == run_id) co_return;
  stored_run_id_.reset();
  const Status status =
      co_await run_job(runtime_, [file_system = &runtime_.get_file_system(), path = path_, run_id]() -> Status {
        RETURN_IF_ERROR(file_system->create_directories(std::filesystem::path(path).parent_path()));
        return write_checksummed_file(*file_system, path, get_object_bytes(run_id));
      });
  if (status) stored_run_id_ = run_id;
  if (!status) spdlog::warn("remote_clients_not_recorded error={:?}", status.error().message);
}

}  // namespace tidemark::splitter
