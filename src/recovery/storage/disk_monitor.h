// Follows the free space of the disk that holds an appliance's copies.
#pragma once

#include <functional>
#include <string>

#include "recovery/copy/copy_resources.h"
#include "recovery/storage/reserve_file.h"

namespace tidemark {

// Keeps the disk fields of CopyResources current, and fills and frees the ReserveFile.
class DiskMonitor {
 public:
  // Calls `on_change` when the disk becomes full, or no longer is.
  DiskMonitor(CopyResources& resources, std::string directory, std::function<void()> on_change,
              std::function<uint64_t()> measure_test_image_bytes);

  // The directory must exist. Returns after the first measurement.
  Task<> start();

 private:
  Task<> measure_periodically();
  Task<> report_periodically();
  Task<> measure_space();
  void update_test_image_bytes();
  void update_space_classes();
  Task<> update_reserve_file();

  CopyResources& resources_;
  Runtime& runtime_;
  const std::string directory_;
  const std::function<void()> on_change_;
  const std::function<uint64_t()> measure_test_image_bytes_;
  MonotonicTime test_image_peak_time_;
  ReserveFile reserve_file_{runtime_, directory_};
  TaskScope tasks_;
};

// Returns the share of the disk's available space that the copy of `stream_id` may fill with garbage and unfinished
// merges. The shares of all copies leave the reserve for pins, and the space for the growth of the logs.
uint64_t compute_spare_bytes(const CopyResources& resources, StreamId stream_id);
// Returns by how much the backlogs of trimming may grow until they have half of that space of all copies.
uint64_t compute_backlog_room_bytes(const CopyResources& resources);

}  // namespace tidemark
