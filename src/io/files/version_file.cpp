#include "io/files/version_file.h"

#include "base/log.h"
#include "base/units.h"
#include "io/network/cluster_version.h"

namespace tidemark {
namespace {

constexpr Duration kVersionFileRetryDelay = 1s;

std::string get_version_file_path(const std::string& directory) { return directory + "/cluster-version"; }

Task<Status> write_version_file(Runtime& runtime, std::string directory, uint16_t version) {
  return run_job(runtime, [&file_system = runtime.get_file_system(), directory = std::move(directory), version] {
    const Status status = file_system.create_directories(directory);
    if (!status) return status;
    return write_checksummed_file(file_system, get_version_file_path(directory), to_bytes(std::to_string(version)));
  });
}

}  // namespace

Result<uint16_t> load_version_file(Runtime& runtime, const std::string& directory) {
  const Result<Buffer> content = read_checksummed_file(runtime.get_file_system(), get_version_file_path(directory));
  const uint64_t stored_version = content ? parse_count(to_text(content->get_span())).value_or(0) : 0;
  if (stored_version == 0) return 0;
  ClusterVersion& version = runtime.get_cluster_version();
  const Status status = check_version_support(version.get_release(), stored_version, "data_directory=" + directory);
  if (!status) return std::unexpected(Error{ErrorCode::kInvalidArgument, status.error().message});
  version.raise_storage_version(static_cast<uint16_t>(stored_version));
  return static_cast<uint16_t>(stored_version);
}

Task<> maintain_version_file(Runtime& runtime, std::string directory, uint16_t loaded_version) {
  ClusterVersion& version = runtime.get_cluster_version();
  bool has_failed = false;
  for (uint16_t stored_version = loaded_version;;) {
    while (version.get_message_version() == stored_version) co_await version.get_change_signal().wait();
    const uint16_t next_version = version.get_message_version();
    const Status status = co_await write_version_file(runtime, directory, next_version);
    if (status) {
      stored_version = next_version;
      version.raise_storage_version(next_version);
    } else {
      if (!has_failed) spdlog::warn("cluster_version_not_stored error={}", status.error().message);
      co_await sleep_for(runtime, kVersionFileRetryDelay);
    }
    has_failed = !status;
  }
}

}  // namespace tidemark
