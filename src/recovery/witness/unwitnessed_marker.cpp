#include "recovery/witness/unwitnessed_marker.h"

#include <cstring>

#include "base/log.h"
#include "base/object_bytes.h"

namespace tidemark {

Task<> UnwitnessedMarker::open(std::string copy_directory, uint64_t commit_marker_view) {
  path_ = copy_directory + "/unwitnessed";
  const Result<Buffer> content = co_await run_job(runtime_, [&file_system = runtime_.get_file_system(), path = path_] {
    return read_checksummed_file(file_system, path);
  });
  if (!content || content->size() != sizeof(stored_view_)) co_return;
  std::memcpy(&stored_view_, content->data(), sizeof(stored_view_));
  has_rebooted_ = commit_marker_view != stored_view_;
  last_acknowledgement_ = {stored_view_ + 1, {}};
}

Task<> UnwitnessedMarker::record_acknowledgement(pb::CopyProgress progress) {
  const uint64_t view = progress.view();
  last_acknowledgement_ = {view, from_proto(progress.position())};
  const auto lock = co_await file_mutex_.acquire();
  if (stored_view_ == view || has_rebooted_) co_return;
  TIDEMARK_PROBE("copy_unwitnessed_marker_written");
  co_await write_file(view);
}

Task<> UnwitnessedMarker::record_empty_witness(uint64_t view) {
  TIDEMARK_PROBE("copy_witness_empty");
  const auto lock = co_await file_mutex_.acquire();
  if (std::exchange(has_rebooted_, true)) co_return;
  last_acknowledgement_ = {view + 1, {}};
  co_await write_file(view);
}

Task<> UnwitnessedMarker::write_file(uint64_t view) {
  const Status status = co_await run_job(runtime_, [&file_system = runtime_.get_file_system(), path = path_, view] {
    return write_checksummed_file(file_system, path, get_object_bytes(view));
  });
  if (!status) spdlog::warn("unwitnessed_marker_failed path={} error={}", path_, status.error().message);
  stored_view_ = view;
}

Task<> UnwitnessedMarker::remove_if_witnessed(pb::CopyProgress checkpoint) {
  if (stored_view_ == 0 || has_rebooted_) co_return;
  const auto lock = co_await file_mutex_.acquire();
  if (std::pair(checkpoint.view(), from_proto(checkpoint.position())) < last_acknowledgement_) co_return;
  stored_view_ = 0;
  const Status status = co_await run_job(runtime_, [&file_system = runtime_.get_file_system(), path = path_] -> Status {
    RETURN_IF_ERROR(file_system.remove_path(path));
    return file_system.sync_directory(path.substr(0, path.rfind('/')));
  });
  if (!status) spdlog::warn("unwitnessed_marker_failed path={} error={}", path_, status.error().message);
}

}  // namespace tidemark
