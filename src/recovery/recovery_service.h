// The recovery role of an appliance: its stream copies, and the NBD exports of images and failed-over volumes.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/appliance_context.h"
#include "nbd/block_device.h"

namespace tidemark {

class CopyManager;
class CopyReporter;

// Use it on the runtime's thread only. Its devices must be destroyed before it.
class RecoveryService : public ExportCatalog {
 public:
  // Registers the RPC handlers and starts the copies. It does not wait for etcd or the disk.
  explicit RecoveryService(ApplianceContext& context);
  ~RecoveryService() override;

  std::vector<std::string> list_exports() override;
  Task<Result<std::unique_ptr<BlockDevice>>> open_export(std::string name) override;

 private:
  ApplianceContext& context_;
  std::unique_ptr<CopyManager> copies_;
  std::unique_ptr<CopyReporter> reporter_;
};

}  // namespace tidemark
