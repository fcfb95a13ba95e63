#include "appliance/appliance.h"

#include "control/site_operations.h"
#include "control/spec_query.pb.h"
#include "control/store_site.h"
#include "coordinator/coordinator_service.h"
#include "recovery/recovery_service.h"
#include "rpc/server.h"
#include "source/source_service.h"

namespace tidemark {
namespace {

Task<Status> check_source_store(const ApplianceConfig& config, const StoreSnapshot& snapshot) {
  co_return check_store_site(config, snapshot);
}

Task<ReplyResult<pb::GetGroupSpec>> get_group_spec(const ControlMirror& mirror, pb::GetGroupSpec request) {
  pb::GetGroupSpec::Reply reply;
  *reply.mutable_spec() = *mirror.get_value<pb::GroupSpec>(kGroupPrefix + request.group());
  co_return reply;
}

}  // namespace

Result<std::unique_ptr<Appliance>> Appliance::start(Runtime& runtime, ApplianceConfig config, ControlStore& store) {
  std::unique_ptr<Appliance> appliance(new Appliance(runtime, std::move(config), store));
  RETURN_IF_ERROR(appliance->server_->listen(appliance->context_.config.listen_address));
  return appliance;
}

Appliance::Appliance(Runtime& runtime, ApplianceConfig config, ControlStore& store)
    : context_(runtime, std::move(config), store), server_(std::make_unique<RpcServer>(runtime, context_.dispatcher)) {
  add_site_operations(context_);
  if (context_.config.site == Site::kSource) {
    context_.mirror.set_store_check(std::bind_front(check_source_store, std::cref(context_.config)));
    context_.dispatcher.add_handler<pb::GetGroupSpec>(
        Access::kAppliances,
        [this](pb::GetGroupSpec request, CallContext&) { return get_group_spec(context_.mirror, std::move(request)); });
    source_ = std::make_unique<SourceService>(context_);
  } else {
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
