#include "journal/layer.h"

#include "journal/journal.pb.h"
#include "journal/segment.h"

namespace tidemark::journal {

std::string format_file_name(FileKey key) {
  return format_numbered_name(key >= kFirstDataFileKey ? kDataFilePrefix : kSegmentPrefix, key % kFirstDataFileKey);
}

DataFile DataFile::open(const Directory& directory, const DataFileDescriptor& descriptor) {
  return {descriptor, std::make_shared<CachedFile>(directory, format_file_name(descriptor.key))};
}

Result<std::shared_ptr<const Layer>> Layer::open(const Directory& directory, const LayerDescriptor& descriptor) {
  Layer layer{IndexRun::open(directory, descriptor.run, RunKind::kLayer), descriptor.metadata_bytes};
  const Buffer bytes = Buffer::allocate(descriptor.metadata_bytes);
  RETURN_IF_ERROR(layer.run.file->read(layer.run.get_file_bytes(), bytes.get_span()));
  pb::LayerMetadata metadata;
  RETURN_IF_ERROR(decode_message(bytes.get_span(), "the metadata of path=" + layer.run.file->get_path(), metadata));
  for (const DataFileDescriptor& file : decode_array<DataFileDescriptor>(metadata.files())) {
    layer.add_file(DataFile::open(directory, file));
  }
  for (size_t index = 0; const uint64_t end_offset : metadata.live_end_offsets()) {
    layer.files.at(index++).live_end_offset = end_offset;
  }
  for (size_t index = 0; const uint32_t segment_id : metadata.origin_segment_ids()) {
    layer.files.at(index++).origin_segment_id = segment_id;
  }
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
  return encode_message(metadata);
}

Status Layer::scrub_metadata() const {
  const Buffer expected = encode_metadata();
  const Buffer stored = Buffer::allocate(expected.size());
  ASSIGN_OR_RETURN(const auto file, run.file->open());
  RETURN_IF_ERROR(run.file->read(run.get_file_bytes(), stored.get_span()));
  if (std::ranges::equal(stored.get_span(), expected.get_span())) return {};
  RETURN_IF_ERROR(file->write(run.get_file_bytes(), expected.get_span()));
  return file->sync();
}

void Layer::add_file(DataFile file) {
  file_bytes += file.descriptor.size_bytes;
  garbage_bytes += file.descriptor.get_garbage_bytes();
  files.push_back(std::move(file));
}

const DataFile* Layer::find_file(FileKey key) const {
  const auto file = std::ranges::lower_bound(files, key, {}, [](const DataFile& each) { return each.descriptor.key; });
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

std::set<std::string> list_layer_paths(const LayerList& layers) {
  std::set<std::string> paths;
  for (const auto& layer : layers) {
    paths.insert(layer->run.file->get_path());
    for (const DataFile& file : layer->files) paths.insert(file.file->get_path());
  }
  return paths;
}

}  // namespace tidemark::journal
