#include "cli/archive_export.h"

#include <ranges>

#include "archive/archive_location.h"
#include "archive/image_export.h"
#include "base/checksum.h"
#include "base/run_all.h"

namespace tidemark::cli {
namespace {

// One stream's index is read while another one's data is.
constexpr uint64_t kConcurrentStreamCount = 4;

struct OutputFile {
  std::shared_ptr<File> file;
  uint64_t size_bytes = 0;
};
using StreamFiles = std::map<VolumeId, OutputFile>;

Status write_volume_bytes(const std::shared_ptr<const StreamFiles>& files, VolumeId volume_id, uint64_t offset,
                          ByteSpan data) {
  const auto& [file, size_bytes] = files->at(volume_id);
  data = data.first(std::min(data.size(), size_bytes - std::min(size_bytes, offset)));
  return is_all_zeros(data) ? Status() : file->write(offset, data);
}

Task<Status> export_stream(archive::Archive opened, std::string directory,
                           std::shared_ptr<const archive::StreamView> view, Gsn gsn,
                           std::shared_ptr<const StreamFiles> files, Semaphore& slots) {
  const auto slot = co_await slots.acquire();
  const auto volume_ids = std::views::keys(*files);
  CO_RETURN_IF_ERROR(co_await export_replaceable_image(opened, std::move(directory), std::move(view), gsn,
                                                       {volume_ids.begin(), volume_ids.end()},
                                                       std::bind_front(write_volume_bytes, files)));
  for (const OutputFile& output : std::views::values(*files)) {
    CO_RETURN_IF_ERROR(co_await run_job(opened.runtime, [file = output.file] { return file->sync(); }));
  }
  co_return Status();
}

}  // namespace

Task<Result<Json>> export_point(archive::Archive opened, const coordinator::ArchivedPoints& points, Gsn gsn,
                                Path output_directory) {
  FileSystem& file_system = opened.runtime.get_file_system();
  const std::vector<pb::ArchivedGroup::Volume> volumes = points.list_volumes(gsn);
  const pb::Cut cut = points.get_cut(gsn);
  const auto get_file_name = [](const pb::ArchivedGroup::Volume& volume) { return volume.name() + ".raw"; };
  Json result = Json::array();
  for (const pb::ArchivedGroup::Volume& volume : volumes) {
    CO_RETURN_IF_ERROR(validate_name("volume", volume.name()));
    const Path path = output_directory / get_file_name(volume);
    if (is_existing_path(path)) co_return make_error(ErrorCode::kAlreadyExists, "path={} exists", path.native());
    result.push_back({{"name", volume.name()}, {"path", path}, {"size_bytes", volume.size_bytes()}});
  }

  const Path partial_directory = output_directory / fmt::format("partial-{:016x}", opened.runtime.generate_random());
  CO_RETURN_IF_ERROR(file_system.create_directories(partial_directory));
  const ScopeExit remove_partial_files([&] { std::ignore = file_system.remove_path(partial_directory); });
  std::map<StreamId, StreamFiles> files_by_stream;
  for (const pb::ArchivedGroup::Volume& volume : volumes) {
    CO_ASSIGN_OR_RETURN(auto file,
                        file_system.open_file(partial_directory / get_file_name(volume), OpenMode::kCreateNew));
    CO_RETURN_IF_ERROR(file->resize(volume.size_bytes()));
    files_by_stream[volume.stream_id()][volume.id()] = {std::move(file), volume.size_bytes()};
  }
  Semaphore slots(kConcurrentStreamCount);
  std::vector<Task<Status>> tasks;
  tasks.reserve(files_by_stream.size());
  for (const auto& [stream_id, files] : files_by_stream) {
    const std::string directory =
        archive::get_stream_directory(archive::get_directory_id(points.get_definition()), stream_id);
    tasks.push_back(export_stream(opened, directory, points.get_view(stream_id), get_stream_gsn(cut, stream_id),
                                  std::make_shared<StreamFiles>(files), slots));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
  for (const pb::ArchivedGroup::Volume& volume : volumes) {
    CO_RETURN_IF_ERROR(
        file_system.rename_path(partial_directory / get_file_name(volume), output_directory / get_file_name(volume)));
  }
  CO_RETURN_IF_ERROR(file_system.sync_directory(output_directory));
  co_return result;
}

}  // namespace tidemark::cli
