#include "journal/staged_writer.h"

#include "base/units.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kMaximumStagedBytes = 16 * kMebibyte;

}  // namespace

StagedWriter::StagedWriter(const Directory& directory, const Layout& layout, BlockStore& replica)
    : file_system_(directory.file_system), path_(directory.get_path("staged")), replica_(replica) {
  pending_.set_last_segment_id(layout.segments.at(layout.applying_segment_count - 1)->descriptor.id);
  pending_.set_patch_count(layout.patches.size());
}

Status StagedWriter::write(VolumeId volume_id, uint64_t offset, ByteSpan blocks) {
  pb::StagedBlocks::Write& write = *pending_.add_writes();
  write.set_volume_id(volume_id);
  write.set_offset(offset);
  write.set_data(blocks.data(), blocks.size());
  pending_bytes_ += blocks.size();
  return pending_bytes_ < kMaximumStagedBytes ? Status() : flush();
}

Status StagedWriter::flush() {
  if (pending_.writes().empty()) return replica_.flush();
  RETURN_IF_ERROR(write_metadata_file(file_system_, path_, pending_));
  RETURN_IF_ERROR(write_in_place(pending_));
  pending_.clear_writes();
  pending_bytes_ = 0;
  return file_system_.remove_path(path_);
}

// A damaged table sector does not stop the other writes, so that none is left unsynced when the file is replaced.
Status StagedWriter::write_in_place(const pb::StagedBlocks& staged) {
  Status damage;
  for (const pb::StagedBlocks::Write& write : staged.writes()) {
    Status status = replica_.write(write.volume_id(), write.offset(), to_bytes(write.data()), WriteMode::kInPlace);
    if (!has_error_code(status, ErrorCode::kCorruption)) RETURN_IF_ERROR(status);
    if (!status) damage = std::move(status);
  }
  RETURN_IF_ERROR(replica_.flush());
  return damage;
}

// If the file is missing or damaged, any torn block fails its checksum later and is repaired from another copy.
Status StagedWriter::recover() {
  pb::StagedBlocks staged;
  Status status = read_metadata_file(file_system_, path_, staged);
  // A repair adds its patch after it has flushed the replica, and its blocks are newer than the staged ones.
  if (status && staged.last_segment_id() == pending_.last_segment_id() &&
      staged.patch_count() == pending_.patch_count()) {
    TIDEMARK_PROBE("journal_staged_blocks_recovered");
    status = write_in_place(staged);
  }
  return has_error_code(status, ErrorCode::kCorruption) ? Status() : status;
}

}  // namespace tidemark::journal
