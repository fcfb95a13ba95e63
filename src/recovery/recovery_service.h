// The recovery role of an appliance: its stream copies, and the NBD exports of images and failed-over volumes.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/appliance_context.h"
#include "nbd/block_device.h"
#include "recovery/exports/export_device.h"

namespace tidemark {

// Use it on the runtime's thread only. Its devices must be destroyed before it.
class RecoveryService : public ExportCatalog {
 public:
  // Registers the RPC handlers and starts the copies. It does not wait for etcd or the disk.
  explicit RecoveryService(ApplianceContext& context);

  // Every recovery appliance serves every export, whether or not it has a copy.
  std::vector<std::string> list_exports() override;
  Task<Result<std::unique_ptr<BlockDevice>>> open_export(std::string name) override;
  std::optional<ExportOwner> find_export_owner(const std::string& name) override;

  const CopyResources& get_resources() { return copies_.get_resources(); }

 private:
  // Returns the exports of the image or failed-over group whose export names start like `name`; all if it is empty.
  std::vector<ExportTarget> list_targets(const std::string& name) const;
  std::optional<ExportTarget> find_target(const std::string& name) const;
  Task<ReplyResult<pb::DrainConnections>> drain_connections(pb::DrainConnections request);

  ApplianceContext& context_;
  CopyManager copies_;
  ConnectionRegistry connections_;
  UnversionedClients unversioned_clients_{context_.runtime, context_.mirror, copies_.get_catalogs()};
};

}  // namespace tidemark
