// Writes the chunks of a snapshot to the directory of a copy that is being rebuilt.
#include <google/protobuf/util/message_differencer.h>

#include "base/units.h"
#include "journal/frames/duplicated_file.h"
#include "journal/journal_state.h"
#include "journal/stream_journal.h"

namespace tidemark {
namespace journal {
namespace {

constexpr std::string_view kCheckpointName = "snapshot";
// A layer ends, and a checkpoint is stored, at this size or at this fraction of the earlier layers if that is larger.
constexpr uint64_t kSnapshotWriterMinimumLayerBytes = 16 * kMebibyte;
constexpr uint64_t kSnapshotWriterLayerGrowthDivisor = 8;

class LayerSnapshotWriter final : public SnapshotWriter {
 public:
  explicit LayerSnapshotWriter(Directory directory) : directory_(std::move(directory)) {}

  // Continues from the stored checkpoint, and removes what was written after it.
  Status load_checkpoint() {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, directory_.file_system.list_directory(directory_.path));
    if (!std::ranges::binary_search(names, kIncompleteMarkerName) ||
        !std::ranges::binary_search(names, kCheckpointName)) {
      return make_error(ErrorCode::kNotFound, "directory={} has no unfinished snapshot", directory_.path);
    }
    pb::SnapshotCheckpoint checkpoint;
    RETURN_IF_ERROR(read_metadata_file(directory_.file_system, directory_.get_path(kCheckpointName), checkpoint));
    cursor_ = checkpoint.cursor();
    for (const LayerDescriptor& descriptor : decode_array<LayerDescriptor>(checkpoint.layers())) {
      ASSIGN_OR_RETURN(layers_.emplace_back(), Layer::open(directory_, descriptor));
    }
    file_ids_.skip_ids_of(layers_);
    finished_bytes_ = measure_layers(layers_, {}).total_bytes;
    std::set<std::string> needed_paths = list_layer_paths(layers_);
    for (const std::string& name : names) {
      const std::string path = directory_.get_path(name);
      if (needed_paths.erase(path) != 0 || name == kIncompleteMarkerName || name == kCheckpointName) continue;
      RETURN_IF_ERROR(directory_.file_system.remove_path(path));
    }
    if (needed_paths.empty()) return {};
    return make_error(ErrorCode::kCorruption, "path={} is missing", *needed_paths.begin());
  }

  Status link_layers(const Directory& base) {
    pb::JournalManifest manifest;
    RETURN_IF_ERROR(read_duplicated_file(base.file_system, base.get_path(kManifestName), manifest));
    if (!manifest.has_layers() || manifest.has_legacy() || !manifest.repairs().empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "the layers in directory={} are not complete", base.path);
    }
    const auto link_file = [&](const std::string& name) {
      return base.file_system.link_file(base.get_path(name), directory_.get_path(name));
    };
    for (const LayerDescriptor& descriptor : decode_array<LayerDescriptor>(manifest.layers())) {
      RETURN_IF_ERROR(link_file(format_run_name(descriptor.run.id, RunKind::kLayer)));
      ASSIGN_OR_RETURN(layers_.emplace_back(), Layer::open(directory_, descriptor));
      for (const std::string& path : list_layer_paths({layers_.back()})) {
        if (path != layers_.back()->run.file->get_path()) RETURN_IF_ERROR(link_file(directory_.get_name(path)));
      }
    }
    file_ids_.skip_ids_of(layers_);
    cursor_.set_round_count(1);
    *cursor_.mutable_last_gsn() = *cursor_.mutable_base_gsn() = manifest.applied_gsn();
    cursor_.set_base_pins(manifest.pins());
    cursor_.set_trimmed_revert_count(manifest.trimmed_reverts().size() / sizeof(Revert));
    RETURN_IF_ERROR(directory_.sync());
    return store_checkpoint();
  }

  std::string get_resume_token() const override { return std::string(to_text(encode_message(cursor_).get_span())); }

  bool may_have_garbage() const override { return cursor_.round_count() > 1; }

  Status write_chunk(const Buffer& bytes) override {
    pb::SnapshotChunk chunk;
    RETURN_IF_ERROR(decode_message(bytes.get_span(), "a snapshot chunk", chunk));
    RETURN_IF_ERROR(write_status_);
    if (!google::protobuf::util::MessageDifferencer::Equivalent(chunk.previous_cursor(), cursor_)) {
      return make_error(ErrorCode::kInvalidArgument, "snapshot chunk_index={} does not follow chunk_count={}",
                        chunk.previous_cursor().chunk_count(), cursor_.chunk_count());
    }
    write_status_ = store_chunk(chunk);
    return write_status_;
  }

  Status finish() override {
    RETURN_IF_ERROR(write_status_);
    if (!trailer_) {
      return make_error(ErrorCode::kFailedPrecondition, "the snapshot is incomplete after chunk_count={}",
                        cursor_.chunk_count());
    }
    RETURN_IF_ERROR(directory_.file_system.remove_path(directory_.get_path(kCheckpointName)));
    pb::JournalManifest& manifest = *trailer_->mutable_manifest();
    manifest.set_layers(encode_layers(layers_));
    // Linked layers have segments of their own.
    manifest.set_first_tail_segment_id(std::max(manifest.first_tail_segment_id(), find_last_segment_id(layers_) + 1));
    return finish_initialization(directory_, manifest, trailer_->summary());
  }

 private:
  Status store_chunk(const pb::SnapshotChunk& chunk) {
    cursor_ = chunk.cursor();
    trailer_ = chunk.has_trailer() ? std::optional(chunk.trailer()) : std::nullopt;
    if (!writer_) {
      writer_.emplace(directory_, file_ids_, from_proto(cursor_.after_gsn()), from_proto(cursor_.last_gsn()));
    }
    Buffer stored_bytes = Buffer::copy_from(to_bytes(chunk.stored_bytes()));
    for (const IndexEntry& entry : decode_array<IndexEntry>(chunk.entries())) {
      if (entry.stored_length > stored_bytes.size() || entry.delta_depth != 0 ||
          entry.key.gsn <= from_proto(cursor_.after_gsn()) || entry.key.gsn > from_proto(cursor_.last_gsn())) {
        return make_error(ErrorCode::kInvalidArgument, "invalid snapshot record gsn={} at offset={}", entry.key.gsn,
                          entry.key.offset);
      }
      RETURN_IF_ERROR(
          writer_->add_record({entry, entry.stored_length, stored_bytes.get_slice(0, entry.stored_length)}));
      stored_bytes = stored_bytes.get_suffix(entry.stored_length);
    }
    RETURN_IF_ERROR(writer_->end_window());
    const uint64_t layer_bytes =
        std::max(kSnapshotWriterMinimumLayerBytes, finished_bytes_ / kSnapshotWriterLayerGrowthDivisor);
    return cursor_.is_in_round() && writer_->get_written_bytes() < layer_bytes ? Status() : finish_layer();
  }

  Status finish_layer() {
    ASSIGN_OR_RETURN(const auto layer, writer_->finish());
    finished_bytes_ += writer_->get_written_bytes();
    writer_.reset();
    if (!layer) return {};
    layers_.push_back(layer);
    return store_checkpoint();
  }

  Status store_checkpoint() {
    pb::SnapshotCheckpoint checkpoint;
    *checkpoint.mutable_cursor() = cursor_;
    checkpoint.set_layers(encode_layers(layers_));
    return write_metadata_file(directory_.file_system, directory_.get_path(kCheckpointName), checkpoint);
  }

  const Directory directory_;
  FileIdAllocator file_ids_;
  LayerList layers_;
  uint64_t finished_bytes_ = 0;  // Of `layers_`.
  std::optional<LayerWriter> writer_;
  pb::SnapshotCursor cursor_;
  std::optional<pb::SnapshotChunk::Trailer> trailer_;
  Status write_status_;
};

}  // namespace
}  // namespace journal

Result<std::unique_ptr<SnapshotWriter>> SnapshotWriter::create(FileSystem& file_system, const std::string& directory) {
  journal::Directory target{file_system, make_journal_cache(0), directory};
  RETURN_IF_ERROR(journal::begin_initialization(target));
  return std::make_unique<journal::LayerSnapshotWriter>(std::move(target));
}

Result<std::unique_ptr<SnapshotWriter>> SnapshotWriter::create_from_base(FileSystem& file_system,
                                                                         const std::string& directory,
                                                                         const std::string& base_directory) {
  const journal::Directory target{file_system, make_journal_cache(0), directory};
  RETURN_IF_ERROR(journal::begin_initialization(target));
  auto writer = std::make_unique<journal::LayerSnapshotWriter>(target);
  RETURN_IF_ERROR(writer->link_layers({file_system, target.cache, base_directory}));
  return writer;
}

Result<std::unique_ptr<SnapshotWriter>> SnapshotWriter::resume(FileSystem& file_system, const std::string& directory) {
  auto writer =
      std::make_unique<journal::LayerSnapshotWriter>(journal::Directory{file_system, make_journal_cache(0), directory});
  RETURN_IF_ERROR(writer->load_checkpoint());
  return writer;
}

}  // namespace tidemark
