#include "appliance/appliance.h"

#include "control/admin/site_operations.h"
#include "control/pairing/paired_operations.h"
#include "control/spec_query.pb.h"
#include "control/store/store_site.h"
#include "control/upgrade/upgrade_operations.h"
#include "coordinator/coordinator_service.h"
#include "io/files/version_file.h"
#include "recovery/recovery_service.h"
#include "rpc/server.h"
#include "source/source_service.h"

namespace tidemark {
namespace {

Task<Status> check_source_store(const ApplianceConfig& config, const StoreSnapshot& snapshot) {
  co_return check_store_site(config, snapshot);
}

Task<ReplyResult<pb::GetGroupSpec>> get_group_spec(ApplianceContext& context, pb::GetGroupSpec request) {
  ControlMirror& mirror = context.mirror;
  // The recovery site owns the specification, so its reply must be current.
  if (context.config.site == Site::kRecovery) CO_RETURN_IF_ERROR(co_await mirror.synchronize());
  pb::GetGroupSpec::Reply reply;
  *reply.mutable_spec() = *mirror.get_value<pb::GroupSpec>(kGroupPrefix + request.group());
  co_return reply;
}

// An appliance that its etcd refuses records nothing.
Task<> record_cluster_version(ApplianceContext& context, uint16_t loaded_version) {
  while (!context.mirror.is_loaded()) co_await context.mirror.get_change_signal().wait();
  TaskScope tasks;
  tasks.spawn(maintain_version_file(context.runtime, context.config.data_directory, loaded_version));
  co_await maintain_version_key(context.runtime, context.mirror);
}

}  // namespace

Result<std::unique_ptr<Appliance>> Appliance::start(Runtime& runtime, ApplianceConfig config, ControlStore& store,
                                                    archive::StoreFactory open_object_store) {
  ASSIGN_OR_RETURN(const uint16_t loaded_version, load_version_file(runtime, config.data_directory));
  runtime.get_cluster_version().raise_message_version(static_cast<uint16_t>(config.initial_cluster_version));
  std::unique_ptr<Appliance> appliance(
      new Appliance(runtime, std::move(config), store, std::move(open_object_store), loaded_version));
  RETURN_IF_ERROR(appliance->server_->listen(appliance->context_.config.listen_address));
  return appliance;
}

Appliance::Appliance(Runtime& runtime, ApplianceConfig config, ControlStore& store,
                     archive::StoreFactory open_object_store, uint16_t loaded_version)
    : direction_store_(store, config.direction),
      versioned_store_(direction_store_, runtime.get_cluster_version(), loaded_version != 0),
      context_(runtime, std::move(config), store_),
      server_(std::make_unique<RpcServer>(runtime, context_.dispatcher)) {
  tasks_.spawn(record_cluster_version(context_, loaded_version));
  add_site_operations(context_);
  add_upgrade_operations(context_);
  add_paired_operation_handler(context_);
  context_.dispatcher.add_handler<pb::GetGroupSpec>(
      Access::kAppliances,
      [this](pb::GetGroupSpec request, CallContext&) { return get_group_spec(context_, std::move(request)); });
  if (context_.config.site == Site::kSource) {
    context_.mirror.set_store_check(std::bind_front(check_source_store, std::cref(context_.config)));
    source_ = std::make_unique<SourceService>(context_);
  } else {
    context_.archives =
        std::make_shared<archive::ArchivePool>(runtime, context_.config.archive_key_path, std::move(open_object_store));
    recovery_ = std::make_unique<RecoveryService>(context_);
    coordinator_ = std::make_unique<CoordinatorService>(context_);
  }
}

Appliance::~Appliance() {
  context_.dispatcher.cancel_handlers();
  context_.admin.cancel_operations();
}

ExportCatalog* Appliance::get_export_catalog() { return recovery_.get(); }

}  // namespace tidemark
