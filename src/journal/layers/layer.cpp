#include "journal/layers/layer.h"

#include "base/units.h"
#include "journal/journal.pb.h"
#include "journal/log/segment.h"

namespace tidemark::journal {
namespace {

struct PartitionDescriptor {
  RunDescriptor run;  // Only the id, if it is the layer's own run.
  VolumeId first_volume_id = 0;
  VolumeId end_volume_id = 0;
  uint64_t first_offset = 0;
  uint64_t end_offset = 0;
};

constexpr auto kGetFileKey = [](const DataFile& file) { return file.descriptor.key; };

// From the start of the metadata. The two share no sector.
uint64_t get_duplicate_offset(uint64_t metadata_bytes) { return round_up(metadata_bytes, kBlockBytes); }

Result<pb::LayerMetadata> read_metadata(const Layer& layer, uint64_t offset) {
  const Buffer bytes = Buffer::allocate(layer.metadata_bytes);
  RETURN_IF_ERROR(layer.run.file->read(layer.run.get_file_bytes() + offset, bytes.get_span()));
  pb::LayerMetadata metadata;
  RETURN_IF_ERROR(decode_message(bytes.get_span(), "the metadata of path=" + layer.run.file->get_path(), metadata));
  return metadata;
}

}  // namespace

std::string format_file_name(FileKey key) {
  return format_numbered_name(key >= kFirstDataFileKey ? kDataFilePrefix : kSegmentPrefix, key % kFirstDataFileKey);
}

DataFile DataFile::open(const Directory& directory, const DataFileDescriptor& descriptor) {
  return {descriptor, std::make_shared<CachedFile>(directory, format_file_name(descriptor.key))};
}

Result<std::shared_ptr<const Layer>> Layer::open(const Directory& directory, const LayerDescriptor& descriptor) {
  Layer layer{IndexRun::open(directory, descriptor.run, RunKind::kLayer), descriptor.metadata_bytes};
  Result<pb::LayerMetadata> stored = read_metadata(layer, 0);
  if (has_error_code(stored, ErrorCode::kCorruption))
    stored = read_metadata(layer, get_duplicate_offset(layer.metadata_bytes));
  ASSIGN_OR_RETURN(const pb::LayerMetadata metadata, std::move(stored));
  for (const DataFileDescriptor& file : decode_array<DataFileDescriptor>(metadata.files())) {
    layer.add_file(DataFile::open(directory, file));
  }
  for (size_t index = 0; const uint64_t end_offset : metadata.live_end_offsets()) {
    layer.files.at(index++).live_end_offset = end_offset;
  }
  for (size_t index = 0; const uint32_t segment_id : metadata.origin_segment_ids()) {
    layer.files.at(index++).origin_segment_id = segment_id;
  }
  for (size_t index = 0; const uint32_t count : metadata.entry_counts()) layer.files.at(index++).entry_count = count;
  for (size_t index = 0; const uint64_t bytes : metadata.hidden_bytes()) layer.files.at(index++).hidden_bytes = bytes;
  for (const PartitionDescriptor& partition : decode_array<PartitionDescriptor>(metadata.partitions())) {
    const bool is_own_run = partition.run.id == descriptor.run.id;
    layer.add_partition({is_own_run ? layer.run : IndexRun::open(directory, partition.run, RunKind::kLayer),
                         {partition.first_volume_id, partition.first_offset},
                         {partition.end_volume_id, partition.end_offset}});
  }
  if (layer.partitions.empty()) {
    layer.metadata_version = kFormatVersion;
    layer.add_partition({layer.run});
  }
  layer.absent_file_keys.assign(metadata.absent_file_keys().begin(), metadata.absent_file_keys().end());
  layer.absent_entry_count = metadata.absent_entry_count();
  layer.referenced_layer_count = metadata.referenced_layer_count();
  layer.history = decode_array<HistorySize>(metadata.history());
  layer.zeros_count = metadata.zeros_count();
  layer.extent_bytes = metadata.extent_bytes();
  return std::make_shared<const Layer>(std::move(layer));
}

Buffer Layer::encode_metadata() const {
  std::vector<DataFileDescriptor> descriptors;
  descriptors.reserve(files.size());
  for (const DataFile& file : files) descriptors.push_back(file.descriptor);
  pb::LayerMetadata metadata;
  metadata.set_files(encode_array(descriptors));
  for (const DataFile& file : files) {
    if (file.live_end_offset == 0) break;
    metadata.add_live_end_offsets(file.live_end_offset);
    metadata.add_origin_segment_ids(file.origin_segment_id);
  }
  metadata.set_history(encode_array(history));
  metadata.set_zeros_count(zeros_count);
  metadata.set_extent_bytes(extent_bytes);
  if (metadata_version == kFormatVersion) return encode_message(metadata);

  std::vector<PartitionDescriptor> partition_descriptors;
  partition_descriptors.reserve(partitions.size());
  for (const auto& [partition_run, first, end] : partitions) {
    const RunDescriptor& descriptor = partition_run.descriptor;
    partition_descriptors.push_back({descriptor.id == run.descriptor.id ? RunDescriptor{descriptor.id} : descriptor,
                                     first.volume_id, end.volume_id, first.offset, end.offset});
  }
  metadata.set_partitions(encode_array(partition_descriptors));
  for (const DataFile& file : files) {
    metadata.add_entry_counts(file.entry_count);
    metadata.add_hidden_bytes(file.hidden_bytes);
  }
  metadata.mutable_absent_file_keys()->Assign(absent_file_keys.begin(), absent_file_keys.end());
  metadata.set_absent_entry_count(absent_entry_count);
  metadata.set_referenced_layer_count(referenced_layer_count);
  return encode_message(metadata, metadata_version);
}

Buffer encode_layer_trailer(const Buffer& metadata) {
  const Buffer padding = Buffer::allocate(get_duplicate_offset(metadata.size()) - metadata.size());
  std::ranges::fill(padding.get_span(), 0);
  return concatenate_buffers({metadata, padding, metadata});
}

Status Layer::scrub_metadata() const {
  const Buffer expected = encode_layer_trailer(encode_metadata());
  const Buffer stored = Buffer::allocate(expected.size());
  ASSIGN_OR_RETURN(const auto file, run.file->open());
  RETURN_IF_ERROR(run.file->read(run.get_file_bytes(), stored.get_span()));
  if (std::ranges::equal(stored.get_span(), expected.get_span())) return {};
  RETURN_IF_ERROR(file->write(run.get_file_bytes(), expected.get_span()));
  return file->sync();
}

void Layer::add_partition(IndexPartition partition) {
  TIDEMARK_CHECK(partitions.empty() || partitions.back().end <= partition.first, "run_id={} overlaps its predecessor",
                 partition.run.descriptor.id);
  partition_bytes += partition.run.get_file_bytes();
  largest_partition_bytes = std::max(largest_partition_bytes, partition.run.get_file_bytes());
  partitions.push_back(std::move(partition));
}

std::span<const IndexPartition> Layer::find_partitions_from(VolumePosition position) const {
  return {std::ranges::upper_bound(partitions, position, {}, &IndexPartition::end), partitions.end()};
}

Status Layer::scan(IndexScan& scan) const {
  scan.skipped_file_keys = absent_file_keys;
  const std::pair gsn_bounds(scan.after, scan.at);
  for (const IndexPartition& partition : find_partitions_from({scan.volume_id, scan.range.offset})) {
    if (partition.first >= VolumePosition{scan.volume_id, scan.range.get_end()}) break;
    std::tie(scan.after, scan.at) = gsn_bounds;  // Each run narrows them to its own.
    RETURN_IF_ERROR(partition.run.scan(scan));
  }
  return {};
}

void Layer::add_file(DataFile file) {
  file_bytes += file.descriptor.size_bytes;
  garbage_bytes += file.descriptor.get_garbage_bytes();
  files.push_back(std::move(file));
}

void Layer::set_files(std::vector<DataFile> new_files) {
  std::ranges::sort(new_files, {}, kGetFileKey);
  files.clear();
  file_bytes = garbage_bytes = 0;
  for (DataFile& file : new_files) {
    if (files.empty() || files.back().descriptor.key != file.descriptor.key) add_file(std::move(file));
  }
}

void Layer::add_absent_files(std::span<const FileKey> keys) {
  absent_file_keys.insert(absent_file_keys.end(), keys.begin(), keys.end());
  std::ranges::sort(absent_file_keys);
  absent_file_keys.erase(std::ranges::unique(absent_file_keys).begin(), absent_file_keys.end());
}

void Layer::apply_evacuations(const std::vector<Evacuation>& evacuations) {
  std::vector<DataFile> new_files = std::move(files);
  std::vector<FileKey> source_keys;
  for (const Evacuation& evacuation : evacuations) {
    new_files.push_back(evacuation.destination);
    std::erase(absent_file_keys, evacuation.destination.descriptor.key);
    source_keys.insert(source_keys.end(), evacuation.source_keys.begin(), evacuation.source_keys.end());
  }
  std::ranges::sort(source_keys);
  std::erase_if(new_files,
                [&](const DataFile& file) { return std::ranges::binary_search(source_keys, file.descriptor.key); });
  add_absent_files(source_keys);
  set_files(std::move(new_files));
}

const DataFile* Layer::find_file(FileKey key) const {
  const auto file = std::ranges::lower_bound(files, key, {}, kGetFileKey);
  return file != files.end() && file->descriptor.key == key ? &*file : nullptr;
}

LayerUsage measure_layers(const LayerList& layers, const std::set<Gsn>& pins) {
  LayerUsage usage;
  for (const Gsn pin : pins) usage.pins.push_back({.pin = pin});
  for (const auto& layer : layers) {
    usage.index_bytes += layer->get_index_bytes();
    usage.total_bytes += layer->file_bytes;
    usage.garbage_bytes += layer->garbage_bytes;
    for (const HistorySize& size : layer->history) {
      const auto first = std::ranges::lower_bound(usage.pins, size.first_pin, {}, &PinUsage::pin);
      const auto end = std::ranges::upper_bound(usage.pins, size.last_pin, {}, &PinUsage::pin);
      (first == end ? usage.unpinned_bytes : usage.pinned_bytes) += size.bytes;
      if (end - first == 1) first->exclusive_bytes += size.bytes;
    }
  }
  usage.total_bytes += usage.index_bytes;
  return usage;
}

uint64_t find_last_segment_id(const LayerList& layers) {
  uint64_t last_id = 0;
  const auto include_key = [&](FileKey key) { last_id = std::max(last_id, key < kFirstDataFileKey ? key : 0); };
  for (const auto& layer : layers) {
    std::ranges::for_each(layer->files, include_key, kGetFileKey);
    std::ranges::for_each(layer->absent_file_keys, include_key);
  }
  return last_id;
}

std::set<std::string> list_layer_paths(const LayerList& layers) {
  std::set<std::string> paths;
  for (const auto& layer : layers) {
    paths.insert(layer->run.file->get_path());
    for (const IndexPartition& partition : layer->partitions) paths.insert(partition.run.file->get_path());
    for (const DataFile& file : layer->files) paths.insert(file.file->get_path());
  }
  return paths;
}

}  // namespace tidemark::journal
