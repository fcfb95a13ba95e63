#include "journal/layers/layer_writer.h"

#include <cmath>

#include "base/checksum.h"
#include "journal/log/delta_codec.h"

namespace tidemark::journal {

LayerRecord LayerRecord::encode_data(const IndexKey& key, ByteSpan data, Codec codec) {
  if (is_all_zeros(data)) return {{.key = key}};
  EncodedRecord encoded;
  encoded.compress_data(data, codec);
  const IndexEntry entry{.key = key,
                         .stored_length = encoded.header.stored_length,
                         .codec = encoded.header.codec,
                         .checksum = compute_crc32c(data)};
  return {entry, entry.stored_length, std::move(encoded.stored_bytes)};
}

void FileIdAllocator::skip_ids_of(const LayerList& layers) {
  for (const auto& layer : layers) {
    const FileKey last_key = layer->files.empty() ? 0 : layer->files.back().descriptor.key;
    const uint64_t last_data_id = last_key - std::min(last_key, kFirstDataFileKey);
    last_id_ = static_cast<uint32_t>(std::max<uint64_t>({last_id_, layer->run.descriptor.id, last_data_id}));
  }
}

uint32_t FileIdAllocator::allocate_id() {
  const uint32_t id = ++last_id_;
  TIDEMARK_CHECK(id != 0, "the file identifiers of a journal are exhausted");
  return id;
}

void LayerWriter::add_existing_file(DataFile file) {
  file.descriptor.live_bytes = file.live_end_offset = file.hidden_bytes = file.entry_count = 0;
  const FileKey key = file.descriptor.key;
  files_.emplace(key, std::move(file));
}

void LayerWriter::add_evacuated_file(const DataFile& file) {
  if (evacuation_target_.key == 0 || evacuation_target_.live_bytes + file.descriptor.live_bytes > data_file_bytes_) {
    evacuation_target_ = {.key = add_data_file()};
    if (defers_evacuation_) written_part_.absent_file_keys.push_back(evacuation_target_.key);
  }
  evacuation_target_.live_bytes += file.descriptor.live_bytes;
  uint32_t& origin = files_.at(evacuation_target_.key).origin_segment_id;
  const double weight =
      static_cast<double>(file.descriptor.live_bytes) / static_cast<double>(evacuation_target_.live_bytes);
  origin = static_cast<uint32_t>(std::round(std::lerp(origin, file.origin_segment_id, weight)));
  evacuator_.add_source(file, evacuation_target_.key);
  if (defers_evacuation_) add_existing_file(file);
  // The parts are written long before a deferred evacuation frees their source.
  if (!defers_evacuation_ || file.needs_splitting()) split_file_keys_.insert(file.descriptor.key);
}

void LayerWriter::add_punched_file(const DataFile& file) {
  add_existing_file(file);
  used_pages_.try_emplace(file.descriptor.key);
}

FileKey LayerWriter::add_data_file() {
  const FileKey key = kFirstDataFileKey + ids_.allocate_id();
  add_existing_file(DataFile::open(directory_, {.key = key}));
  return key;
}

Status LayerWriter::add_record(LayerRecord record) {
  IndexEntry& entry = record.entry;
  TIDEMARK_CHECK(entry.key.gsn > after_gsn_ && entry.key.gsn <= last_gsn_, "gsn={} is outside ({}, {}]", entry.key.gsn,
                 after_gsn_, last_gsn_);
  written_bytes_ += sizeof(entry) + record.stored_bytes.size();
  if (written_bytes_ > maximum_written_bytes_) {
    return make_error(ErrorCode::kNoSpace, "the layer exceeds maximum_written_bytes={}", maximum_written_bytes_);
  }
  if (!record.stored_bytes.empty()) RETURN_IF_ERROR(store_data(entry, record.stored_bytes.get_span()));
  if (entry.is_zeros()) ++zeros_count_;
  extent_bytes_ += entry.key.length;
  if (entry.has_data() && is_evacuated(entry.get_file_key())) {
    if (defers_evacuation_) {
      add_entry(entry, record.live_bytes);
      ++absent_entry_count_;
    }
    RETURN_IF_ERROR(evacuator_.relocate_entry(entry));
  }
  add_entry(entry, record.live_bytes);
  return {};
}

void LayerWriter::add_entry(const IndexEntry& entry, uint64_t live_bytes) {
  window_entries_.push_back(entry);
  if (!entry.has_data()) return;
  TIDEMARK_CHECK(entry.delta_depth == 0 && live_bytes != 0, "gsn={}", entry.key.gsn);
  if (const auto pages = used_pages_.find(entry.get_file_key()); pages != used_pages_.end()) {
    pages->second.add(round_outwards({entry.file_offset, entry.stored_length}, kBlockBytes));
  }
  DataFile& file = files_.at(entry.get_file_key());
  file.descriptor.live_bytes += live_bytes;
  file.hidden_bytes += entry.stored_length - live_bytes;
  ++file.entry_count;
  file.live_end_offset = std::max<uint64_t>(file.live_end_offset, entry.file_offset + entry.stored_length);
}

Status LayerWriter::store_data(IndexEntry& entry, ByteSpan stored_bytes) {
  if (data_writer_ && data_writer_->get_size() >= data_file_bytes_) RETURN_IF_ERROR(close_data_file());
  if (!data_writer_) {
    data_file_key_ = add_data_file();
    created_paths_.push_back(files_.at(data_file_key_).file->get_path());
    ASSIGN_OR_RETURN(data_writer_, SequentialWriter::create(directory_.file_system, created_paths_.back()));
  }
  entry.set_location(data_file_key_, static_cast<uint32_t>(data_writer_->get_size()));
  return data_writer_->append(stored_bytes);
}

Status LayerWriter::close_data_file() {
  files_.at(data_file_key_).descriptor.size_bytes = data_writer_->get_size();
  written_part_.add_file(files_.at(data_file_key_));
  return std::exchange(data_writer_, std::nullopt)->finish();
}

Status LayerWriter::begin_run() {
  const RunDescriptor descriptor{.id = ids_.allocate_id(), .after_gsn = after_gsn_, .last_gsn = last_gsn_};
  created_paths_.push_back(directory_.get_path(format_run_name(descriptor.id, RunKind::kLayer)));
  ASSIGN_OR_RETURN(RunWriter writer, RunWriter::create(directory_, descriptor, RunKind::kLayer));
  run_writer_.emplace(std::move(writer));
  partition_.run = {descriptor};
  partition_entry_count_ = 0;
  return {};
}

Status LayerWriter::end_partition() {
  ASSIGN_OR_RETURN(IndexRun run, run_writer_->finish());
  run_writer_.reset();
  written_part_.add_partition({std::move(run), partition_.first, partition_.end});
  return {};
}

Status LayerWriter::end_window() {
  if (!std::is_sorted(window_entries_.begin(), window_entries_.end())) {
    std::sort(window_entries_.begin(), window_entries_.end());
  }
  for (const IndexEntry& entry : window_entries_) {
    const VolumePosition start{entry.key.volume_id, entry.key.offset};
    if (run_writer_ && partition_entry_count_ * sizeof(entry) >= partition_bytes_ && start >= partition_.end) {
      RETURN_IF_ERROR(end_partition());
    }
    if (!run_writer_) {
      RETURN_IF_ERROR(begin_run());
      partition_.first = start;
    }
    partition_.end = std::max(partition_.end, VolumePosition{start.volume_id, entry.key.get_extent().get_end()});
    ++partition_entry_count_;
    RETURN_IF_ERROR(run_writer_->add_entry(entry));
  }
  window_entries_.clear();
  return {};
}

Result<Layer> LayerWriter::sync_written_part() {
  if (data_writer_) RETURN_IF_ERROR(close_data_file());
  if (run_writer_) RETURN_IF_ERROR(end_partition());
  return written_part_;
}

Result<Layer> LayerWriter::finish_with_metadata(Layer layer) {
  layer.run = partition_.run;
  const Buffer metadata = layer.encode_metadata();
  layer.metadata_bytes = metadata.size();
  ASSIGN_OR_RETURN(layer.run, run_writer_->finish(encode_layer_trailer(metadata).get_span()));
  run_writer_.reset();
  return layer;
}

Result<std::shared_ptr<const Layer>> LayerWriter::store_metadata(Layer layer) {
  RETURN_IF_ERROR(begin_run());
  ASSIGN_OR_RETURN(Layer stored_layer, finish_with_metadata(std::move(layer)));
  return std::make_shared<const Layer>(std::move(stored_layer));
}

Result<std::optional<Evacuation>> LayerWriter::evacuate_next_files() {
  const std::optional<FileKey> key = evacuator_.find_next_destination();
  if (!key) return std::nullopt;
  created_paths_.push_back(files_.at(*key).file->get_path());
  ASSIGN_OR_RETURN(Evacuation evacuation, evacuator_.write_next_file(files_.at(*key)));
  files_.at(*key) = evacuation.destination;
  return evacuation;
}

Status LayerWriter::punch_holes() {
  for (const auto& [key, used_pages] : used_pages_) {
    if (used_pages.is_empty()) continue;
    ASSIGN_OR_RETURN(const auto file, files_.at(key).file->open());
    ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
    if (attributes.link_count > 1) continue;  // The journal that this one was rebuilt from still has it.
    TIDEMARK_PROBE("journal_holes_punched");
    ExtentSet holes({0, attributes.size_bytes});
    holes.remove(used_pages);
    for (const Extent hole : holes.list_extents()) RETURN_IF_ERROR(file->write_zeros(hole, /*may_deallocate=*/true));
  }
  return {};
}

Result<std::shared_ptr<const Layer>> LayerWriter::finish(std::vector<HistorySize> history) {
  RETURN_IF_ERROR(end_window());
  if (!run_writer_ && written_part_.partitions.empty()) return nullptr;
  if (data_writer_) RETURN_IF_ERROR(close_data_file());
  while (!defers_evacuation_ && evacuator_.find_next_destination()) RETURN_IF_ERROR(evacuate_next_files());
  for (const auto& [key, used_pages] : used_pages_) {
    DataFileDescriptor& descriptor = files_.at(key).descriptor;
    descriptor.size_bytes = std::min(descriptor.size_bytes, used_pages.get_total_bytes());
    descriptor.punched_live_bytes = descriptor.live_bytes;
  }
  Layer layer = std::exchange(written_part_, {});
  layer.history = std::move(history);
  layer.extent_bytes = extent_bytes_;
  layer.zeros_count = zeros_count_;
  layer.absent_entry_count = absent_entry_count_;
  std::vector<DataFile> files;
  // Only the files that are still to be written or punched stay, because a reference keeps a deleted file allocated.
  std::erase_if(files_, [&](const auto& item) {
    const auto& [key, file] = item;
    const bool is_absent = std::ranges::binary_search(layer.absent_file_keys, key);
    if (!is_absent && file.descriptor.live_bytes != 0) files.push_back(file);
    return !is_absent && !used_pages_.contains(key);
  });
  layer.set_files(std::move(files));
  if (!run_writer_) return store_metadata(std::move(layer));
  layer.add_partition(partition_);
  ASSIGN_OR_RETURN(Layer stored_layer, finish_with_metadata(std::move(layer)));
  stored_layer.partitions.pop_back();
  stored_layer.add_partition({stored_layer.run, partition_.first, partition_.end});
  return std::make_shared<const Layer>(std::move(stored_layer));
}

Status LayerWriter::discard() {
  run_writer_.reset();
  data_writer_.reset();
  for (const std::string& path : created_paths_) RETURN_IF_ERROR(directory_.file_system.remove_path(path));
  return {};
}

}  // namespace tidemark::journal
