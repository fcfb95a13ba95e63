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

}  // namespace tidemark
