#include "simulation/volume_connection.h"

#include "base/checksum.h"

namespace tidemark::simulation {

Task<Result<std::shared_ptr<VolumeConnection>>> VolumeConnection::open(Node& node, std::string export_name,
                                                                       const VolumeLayout& layout) {
  CO_ASSIGN_OR_RETURN(Node::OpenDevice device, co_await node.open_device(export_name));
  if (device.handle.expired()) co_return make_error(ErrorCode::kUnavailable, "node={} has ended", node.get_name());
  co_return std::make_shared<VolumeConnection>(node, std::move(export_name), layout, std::move(device));
}

VolumeConnection::VolumeConnection(Node& node, std::string export_name, const VolumeLayout& layout,
                                   Node::OpenDevice device)
    : node_(node),
      description_(fmt::format("export={} on node={}", export_name, node.get_name())),
      layout_(layout),
      device_(std::move(device)),
      size_bytes_(device_.handle.lock()->get_size()) {
  const uint64_t step_bytes =
      layout.size_step_bytes != 0 ? layout.size_step_bytes : layout.grown_size_bytes - layout.initial_size_bytes;
  TIDEMARK_CHECK(size_bytes_ >= layout.initial_size_bytes && size_bytes_ <= layout.grown_size_bytes &&
                     (size_bytes_ - layout.initial_size_bytes) % step_bytes == 0,
                 "{} has size_bytes={}", description_, size_bytes_);
}

void VolumeConnection::close() {
  device_.closer.reset();
  closed_.notify_all();
}

Task<Status> VolumeConnection::write_cells(CellRange cells, WriteId id, bool force_unit_access) {
  const Extent extent = layout_.get_extent(cells);
  const bool may_deallocate = cells.first % 3 != 0;
  const Buffer content = id == kZerosId ? Buffer() : layout_.generate_content(cells, id);
  return call_device<void>([=](BlockDevice& device) {
    return content.empty() ? device.write_zeros(extent, may_deallocate, force_unit_access)
                           : device.write(extent.offset, content, force_unit_access);
  });
}

Task<Status> VolumeConnection::flush() { return call_device<void>(&BlockDevice::flush); }

Task<Result<VolumeImage>> VolumeConnection::read_cells(CellRange cells) {
  CO_ASSIGN_OR_RETURN(const Buffer content, co_await read_extent(layout_.get_extent(cells)));
  co_return layout_.decode_content(cells, content.get_span(), description_);
}

Task<Result<VolumeImage>> VolumeConnection::read_volume() {
  VolumeImage image;
  for (size_t index = 0; index < get_region_count(); ++index) {
    const CellRange cells = layout_.get_region_cells(index);
    CO_ASSIGN_OR_RETURN(const VolumeImage content, co_await read_cells(cells));
    CO_RETURN_IF_ERROR(co_await check_data_extents(index, content));
    CO_RETURN_IF_ERROR(co_await check_padding(layout_.get_extent(cells)));
    image.insert(image.end(), content.begin(), content.end());
  }
  image.resize(layout_.get_cell_count(), kZerosId);
  co_return image;
}

Task<Result<Buffer>> VolumeConnection::read_extent(Extent extent) {
  return call_device<Buffer>([extent](BlockDevice& device) { return device.read(extent); });
}

Task<Status> VolumeConnection::check_padding(Extent region) {
  const auto next_region = std::ranges::lower_bound(layout_.region_offsets, region.get_end());
  const uint64_t end = next_region == layout_.region_offsets.end() ? size_bytes_ : std::min(size_bytes_, *next_region);
  const Extent padding{region.get_end(), std::min(end - region.get_end(), 8 * kKibibyte)};
  if (padding.length == 0) co_return Status();
  CO_ASSIGN_OR_RETURN(const Buffer content, co_await read_extent(padding));
  TIDEMARK_CHECK(is_all_zeros(content.get_span()), "{} has data at offset={}, where no client wrote", description_,
                 padding.offset);
  co_return Status();
}

Task<Status> VolumeConnection::check_data_extents(size_t region_index, const VolumeImage& content) {
  const CellRange cells = layout_.get_region_cells(region_index);
  const auto list_extents = [region = layout_.get_extent(cells)](BlockDevice& device) {
    return device.list_data_extents(region);
  };
  CO_ASSIGN_OR_RETURN(const auto extents, co_await call_device<std::vector<Extent>>(list_extents));
  for (size_t index = 0; index < cells.count; ++index) {
    const Extent cell = layout_.get_extent({cells.first + index, 1});
    TIDEMARK_CHECK(content[index] == kZerosId ||
                       std::ranges::any_of(extents, [cell](Extent extent) { return extent.overlaps(cell); }),
                   "{} reports a hole at offset={}, which holds write={}", description_, cell.offset, content[index]);
  }
  co_return Status();
}

}  // namespace tidemark::simulation
