#include "recovery/backfill/snapshot_receiver.h"

#include "base/check.h"
#include "base/log.h"
#include "journal/frames/format.h"
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/copy_files.h"

namespace tidemark {
namespace {

std::string get_source_path(const std::string& copy_directory) { return copy_directory + "/source"; }

}  // namespace

std::string_view get_snapshot_base_name(SnapshotBase base) {
  constexpr std::array kNames{"none", "own_layers", "unfinished_snapshot"};
  return kNames.at(std::to_underlying(base));
}

pb::SnapshotSource SnapshotReceiver::read_source(FileSystem& file_system, const std::string& copy_directory) {
  pb::SnapshotSource source;
  if (!journal::read_metadata_file(file_system, get_source_path(copy_directory), source)) source.Clear();
  return source;
}

SnapshotReceiver::SnapshotReceiver(FileSystem& file_system, std::string copy_directory)
    : file_system_(file_system), directory_(std::move(copy_directory)) {}

Result<std::string> SnapshotReceiver::detach_journal() {
  const std::string journal_directory = CopyFiles::get_journal_directory(directory_);
  RETURN_IF_ERROR(invalidate_copy_directory(file_system_, directory_));
  ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    const std::string path = fmt::format("{}/{}", directory_, name);
    if (path != journal_directory) RETURN_IF_ERROR(file_system_.remove_path(path));
  }
  std::string base_directory = directory_ + "/base";
  RETURN_IF_ERROR(file_system_.rename_path(journal_directory, base_directory));
  RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return base_directory;
}

Status SnapshotReceiver::begin(SnapshotBase base, bool keeps_previous) {
  const std::string journal_directory = CopyFiles::get_journal_directory(directory_);
  if (keeps_previous) RETURN_IF_ERROR(rename_to_previous(file_system_, directory_));
  Result<std::unique_ptr<SnapshotWriter>> writer = nullptr;
  if (base == SnapshotBase::kUnfinishedSnapshot) {
    writer = SnapshotWriter::resume(file_system_, journal_directory);
    if (writer) TIDEMARK_PROBE("copy_rebuild_resumed");
  } else if (base == SnapshotBase::kOwnLayers) {
    std::string base_directory = CopyFiles::get_journal_directory(directory_ + kPreviousCopySuffix);
    if (!keeps_previous) {
      ASSIGN_OR_RETURN(base_directory, detach_journal());
    }
    writer = SnapshotWriter::create_from_base(file_system_, journal_directory, base_directory);
    if (!keeps_previous) RETURN_IF_ERROR(file_system_.remove_path(base_directory));
    if (writer) TIDEMARK_PROBE("copy_rebuilt_incrementally");
  }
  if (!writer) spdlog::info("rebuild_base_unusable directory={} error={}", directory_, writer.error().message);
  writer_ = std::move(writer).value_or(nullptr);
  if (writer_) {
    resume_token_ = writer_->get_resume_token();
  } else {
    RETURN_IF_ERROR(remove_copy_directory(file_system_, directory_));
    ASSIGN_OR_RETURN(writer_, SnapshotWriter::create(file_system_, journal_directory));
  }
  return {};
}

Status SnapshotReceiver::write_chunk(const std::optional<pb::SnapshotSource>& source, const Buffer& chunk) {
  if (source) RETURN_IF_ERROR(journal::write_metadata_file(file_system_, get_source_path(directory_), *source));
  RETURN_IF_ERROR(writer_->write_chunk(chunk));
  may_have_garbage_ = writer_->may_have_garbage();
  return {};
}

Status SnapshotReceiver::finish() {
  RETURN_IF_ERROR(writer_->finish());
  return file_system_.remove_path(get_source_path(directory_));
}

}  // namespace tidemark
