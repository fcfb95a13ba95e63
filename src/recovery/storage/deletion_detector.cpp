#include "recovery/storage/deletion_detector.h"

#include "io/ticks.h"
#include "journal/journal_state.h"
#include "recovery/storage/copy_state_file.h"

namespace tidemark {
namespace {

constexpr Duration kPollInterval = 2s;

Status check_files_exist(FileSystem& file_system, const std::string& directory) {
  RETURN_IF_ERROR(file_system.open_file(get_state_path(directory), OpenMode::kExisting));
  const std::string journal_directory = CopyFiles::get_journal_directory(directory);
  RETURN_IF_ERROR(
      file_system.open_file(fmt::format("{}/{}", journal_directory, journal::kManifestName), OpenMode::kExisting));
  return {};
}

}  // namespace

Task<> detect_deleted_files(CopyContext& context, CopyStore& store) {
  while (true) {
    co_await sleep_for(context.runtime, get_time_until_tick(context.runtime, kPollInterval));
    if (!store.is_ready() || store.get_damage()) continue;
    // The access is held until the result is applied, so that no rebuild replaces the files in between.
    const auto access = co_await store.acquire_shared_access();
    const Status status = co_await store.run_with_access(
        [&file_system = context.runtime.get_file_system(), directory = store.get_directory()](CopyFiles&) {
          return check_files_exist(file_system, directory);
        });
    if (!has_error_code(status, ErrorCode::kNotFound)) continue;
    store.mark_damaged({ErrorCode::kCorruption, "its files were deleted: " + status.error().message});
  }
}

}  // namespace tidemark
