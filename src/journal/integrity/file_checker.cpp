#include "journal/integrity/file_checker.h"

namespace tidemark::journal {
namespace {

constexpr size_t kFilesPerCall = 2048;

struct ExpectedFile {
  const CachedFile& file;
  uint64_t minimum_bytes = 0;
};

// Returns nullopt if `file_index` is past the last file.
std::optional<ExpectedFile> find_expected_file(const Layout& layout, size_t file_index) {
  if (file_index < layout.segments.size()) {
    const Segment& segment = layout.segments[file_index];
    return ExpectedFile{*segment.file, segment.descriptor.total.end_offset};
  }
  file_index -= layout.segments.size();
  for (const auto& layer : layout.layers) {
    if (file_index < layer->files.size()) {
      return ExpectedFile{*layer->files[file_index].file, layer->files[file_index].live_end_offset};
    }
    file_index -= layer->files.size();
    if (file_index < layer->partitions.size()) {
      const IndexRun& run = layer->partitions[file_index].run;
      return ExpectedFile{*run.file, run.get_file_bytes()};
    }
    file_index -= layer->partitions.size();
  }
  return std::nullopt;
}

}  // namespace

Status check_file_size(FileSystem& file_system, const std::string& path, uint64_t minimum_bytes) {
  const auto file = file_system.open_file(path, OpenMode::kExisting);
  if (has_error_code(file, ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kCorruption, "its files were deleted: path={} is missing", path);
  }
  RETURN_IF_ERROR(file);
  ASSIGN_OR_RETURN(const FileAttributes attributes, (*file)->get_attributes());
  if (attributes.size_bytes >= minimum_bytes) return {};
  return make_error(ErrorCode::kCorruption, "path={} was truncated to size_bytes={} of at least minimum_bytes={}", path,
                    attributes.size_bytes, minimum_bytes);
}

Status FileChecker::check_next_files() {
  const std::shared_ptr<const View> view = state_.get_view();
  FileSystem& file_system = state_.get_directory().file_system;
  std::vector<ExpectedFile> files;
  for (const auto& segment : view->tail) files.push_back({*segment->file, segment->descriptor.total.end_offset});
  for (const auto& layer : view->layout->layers) {
    files.push_back({*layer->run.file, layer->run.get_file_bytes() + layer->metadata_bytes});
  }
  const size_t first_file_index = next_file_index_;
  for (; next_file_index_ < first_file_index + kFilesPerCall; ++next_file_index_) {
    const std::optional<ExpectedFile> file = find_expected_file(*view->layout, next_file_index_);
    if (!file) {
      next_file_index_ = 0;
      break;
    }
    files.push_back(*file);
  }
  for (const auto& [file, minimum_bytes] : files) {
    const Status status = check_file_size(file_system, file.get_path(), minimum_bytes);
    if (has_error_code(status, ErrorCode::kCorruption)) {
      view->damage_log->record_unrepairable_damage(status.error().message);
    }
    RETURN_IF_ERROR(status);
  }
  for (const IndexRun& run : view->layout->runs) {
    const Status status = check_file_size(file_system, run.file->get_path(), run.get_file_bytes());
    if (!has_error_code(status, ErrorCode::kCorruption)) RETURN_IF_ERROR(status);
    if (!status) view->damage_log->record_run_damage(run.descriptor.id);
  }
  return state_.scrub_manifest(/*includes_pages=*/first_file_index == 0);
}

}  // namespace tidemark::journal
