// A client's connection to one export, in terms of cells.
#pragma once

#include "simulation/node.h"
#include "simulation/volume_layout.h"

namespace tidemark::simulation {

// Destruction disconnects. Reads abort on a byte that no client wrote.
class VolumeConnection {
 public:
  // `node` and `layout` must outlive the connection.
  static Task<Result<std::shared_ptr<VolumeConnection>>> open(Node& node, std::string export_name,
                                                              const VolumeLayout& layout);
  VolumeConnection(Node& node, std::string export_name, const VolumeLayout& layout, Node::OpenDevice device);

  bool is_open() const { return device_.closer && node_.is_running() && !device_.handle.expired(); }
  const std::string& get_description() const { return description_; }
  // Disconnects at once. The calls in flight fail, although the daemon has received them.
  void close();
  // The regions within the export's size.
  size_t get_region_count() const { return layout_.count_regions(size_bytes_); }

  // kZerosId writes zeros, and only then may `cells` span regions.
  Task<Status> write_cells(CellRange cells, WriteId id, bool force_unit_access);
  Task<Status> flush();
  Task<Result<VolumeImage>> read_cells(CellRange cells);
  // Regions past the export's size are returned as zeros. Also checks the list of data extents, and samples the space
  // between the regions. The volume must not change during the call.
  Task<Result<VolumeImage>> read_volume();

 private:
  template <typename T>
  Task<Result<T>> call_device(std::function<Task<Result<T>>(BlockDevice&)> function) {
    return wait_for_first(wait_for_close<T>(), node_.call_device<T>(device_.handle, std::move(function)));
  }
  template <typename T>
  Task<Result<T>> wait_for_close() {
    while (device_.closer) co_await closed_.wait();
    co_return make_error(ErrorCode::kUnavailable, "the client has disconnected from {}", description_);
  }

  Task<Result<Buffer>> read_extent(Extent extent);
  Task<Status> check_padding(Extent region);
  Task<Status> check_data_extents(size_t region_index, const VolumeImage& content);

  Node& node_;
  std::string description_;
  const VolumeLayout& layout_;
  Node::OpenDevice device_;
  uint64_t size_bytes_;
  Signal closed_;
};

}  // namespace tidemark::simulation
