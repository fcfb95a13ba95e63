#include "source/machine_binding.h"

#include "control/admin/command_order.h"
#include "io/system/machine_id.h"
#include "protocol/repeated_field.h"
#include "source/source_keys.h"

namespace tidemark {
namespace {

constexpr int kMaximumWaitingMachineCount = 8;

bool may_attach(const pb::MachineBinding& binding, const pb::AttachHost& request) {
  // After a loss of etcd, a clone can ask before the host does. It has been told to wait, or its state files name
  // another machine.
  if (binding.machine_id().empty()) return !request.awaits_acceptance();
  // A restored etcd can lack the acceptance under which the process has been running.
  if (request.acceptance_count() > binding.acceptance_count() && !request.awaits_acceptance()) return true;
  return may_be_same_machine(binding.machine_id(), request.machine_id());
}

pb::MachineBinding apply_request(pb::MachineBinding binding, const pb::AttachHost& request) {
  if (may_attach(binding, request)) {
    binding.set_machine_id(request.machine_id());
    binding.set_acceptance_count(std::max(binding.acceptance_count(), request.acceptance_count()));
    return binding;
  }
  auto& waiting_ids = *binding.mutable_waiting_machine_ids();
  add_unique_element(waiting_ids, request.machine_id());
  if (waiting_ids.size() > kMaximumWaitingMachineCount) waiting_ids.DeleteSubrange(0, 1);
  return binding;
}

}  // namespace

Task<Result<std::optional<uint64_t>>> admit_machine(SourceGroupState& state, const PeerIdentity& peer,
                                                    const pb::AttachHost& request) {
  const auto stored = state.context.mirror.get_value<pb::MachineBinding>(kMachinePrefix + peer.name);
  const pb::MachineBinding binding = apply_request(*stored, request);
  if (binding.SerializeAsString() != stored->SerializeAsString())
    CO_RETURN_IF_ERROR(co_await state.commit({{stored.get_condition()}, {make_put(stored.key, binding)}}));
  if (may_attach(*stored, request)) co_return binding.acceptance_count();
  TIDEMARK_PROBE("other_machine_refused");
  state.refused_processes[peer.name] = {
      fmt::format(
          "the splitter at address={0} runs on another machine (machine_id={1}) than before, so its writes wait. If it "
          "is a clone, stop it. If the host has moved, run `tidemark host accept {2} {1}`",
          peer.address, request.machine_id(), peer.name),
      state.context.runtime.get_monotonic_time()};
  co_return std::nullopt;
}

Task<Result<Json>> accept_machine(ApplianceContext& context, AdminRequest request) {
  const std::string host = request.get_argument("host");
  const std::string machine_id = request.get_argument("machine_id");
  CO_RETURN_IF_ERROR(validate_name("host", host));
  CO_RETURN_IF_ERROR(co_await context.mirror.synchronize());
  const auto stored = context.mirror.get_value<pb::MachineBinding>(kMachinePrefix + host);
  const Json result{{"host", host}, {"machine_id", machine_id}};
  if (stored.exists() && stored->machine_id() == machine_id) co_return result;
  CO_RETURN_IF_ERROR(check_base_revision(request, stored.revision));
  if (std::ranges::count(stored->waiting_machine_ids(), machine_id) == 0) {
    co_return make_error(ErrorCode::kNotFound, "machine_id={:?} has not asked to attach as host={}; see `group status`",
                         machine_id, host);
  }
  pb::MachineBinding binding;
  binding.set_machine_id(machine_id);
  binding.set_acceptance_count(stored->acceptance_count() + 1);
  CO_RETURN_IF_ERROR(co_await context.mirror.commit({{stored.get_condition()}, {make_put(stored.key, binding)}}));
  co_return result;
}

}  // namespace tidemark
