// The host daemon: serves a host's volumes and replicates their writes.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "config/node_config.h"
#include "io/execution/runtime.h"
#include "nbd/block_device.h"

namespace tidemark {

// Use it on the runtime's thread only. An export's name is its volume's name. Destroy every BlockDevice, and cancel or
// finish every call, before the splitter. Destruction without `stop` is equivalent to a crash.
class Splitter : public ExportCatalog {
 public:
  // Opens the volumes and their state files. It does not wait for an appliance.
  static Task<Result<std::unique_ptr<Splitter>>> start(Runtime& runtime, SplitterConfig config);

  // Opens those of `volumes` whose names are not served yet; the others are ignored.
  virtual Task<Status> add_volumes(std::vector<VolumeConfig> volumes) = 0;

  // Fails the writes that can no longer complete, flushes, drains, detaches and records a clean stop. Its time is
  // bounded while the recovery site is unreachable or storage hangs. Later requests are refused.
  virtual Task<Status> stop() = 0;
};

}  // namespace tidemark
