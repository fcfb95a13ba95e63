#include "control/pairing/paired_operations.h"

#include "control/admin/operation_call.h"
#include "control/paired_operation.pb.h"

namespace tidemark {
namespace {

Task<ReplyResult<pb::RunPairedOperation>> serve_paired_operation(ApplianceContext& context,
                                                                 pb::RunPairedOperation message, CallContext& call) {
  if (call.peer.direction == context.config.direction) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "paired_appliances of appliance={} names appliance={}, which also has direction={}",
                         call.peer.name, context.config.name, get_direction_name(call.peer.direction));
  }
  AdminRequest request{.operation = message.operation(),
                       .principal = message.principal(),
                       .base_revision = message.base_revision(),
                       .is_operator = message.is_operator()};
  CO_ASSIGN_OR_RETURN(request.arguments, parse_json_object(message.arguments_json()));
  CO_ASSIGN_OR_RETURN(const Json result, co_await context.admin.execute(std::move(request)));
  pb::RunPairedOperation::Reply reply;
  reply.set_result_json(serialize_json(result));
  co_return reply;
}

}  // namespace

Task<Result<Json>> execute_in_paired_direction(ApplianceContext& context, AdminRequest request) {
  const std::string_view direction = get_direction_name(get_opposite(context.config.direction));
  if (context.config.paired_appliances.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the {} direction is not deployed: appliance={} has no paired_appliances", direction,
                         context.config.name);
  }
  pb::RunPairedOperation message;
  message.set_operation(request.operation);
  message.set_arguments_json(serialize_json(request.arguments));
  message.set_principal(request.principal);
  message.set_base_revision(request.base_revision);
  message.set_is_operator(request.is_operator);
  Status status;
  for (size_t attempt = 0; attempt < context.config.paired_appliances.size(); ++attempt) {
    RpcCaller& route = context.paired.get_current_client();
    status = co_await check_reachability(context.paired, kOperationPingInterval);
    if (status)
      co_return report_unknown_outcome(request, co_await call_operation(context.runtime, route, std::move(message)));
  }
  co_return make_error(ErrorCode::kWrongNode, "appliance={} reaches no appliance of the {} direction: {}",
                       context.config.name, direction, status.error().message);
}

void add_paired_operation_handler(ApplianceContext& context) {
  context.dispatcher.add_handler<pb::RunPairedOperation>(Access::kPairedAppliances,
                                                         std::bind_front(serve_paired_operation, std::ref(context)));
}

}  // namespace tidemark
