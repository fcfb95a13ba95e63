#include "source/process_admission.h"

#include "base/log.h"
#include "protocol/gsn.h"

namespace tidemark {
namespace {

constexpr Duration kProcessAdmissionCheckInterval = 20ms;

std::unexpected<Error> refuse_process(SourceGroupState& state, const PeerIdentity& peer) {
  TIDEMARK_PROBE("duplicate_splitter_refused");
  const HostProcess& attached = state.get_process(peer.name);
  const std::string problem = fmt::format(
      "two splitters have run with name={}, and the one at address={} is refused and accepts no writes{}. Stop the "
      "wrong one; if the refused one is the right one, restart it afterwards",
      peer.name, peer.address,
      attached.connection ? fmt::format("; the other attached from address={}", attached.connection->get_peer().address)
                          : "");
  state.refused_processes[peer.name] = {problem, state.context.runtime.get_monotonic_time()};
  return std::unexpected(Error{ErrorCode::kAlreadyExists, problem});
}

// The stream is still the caller's if the other machine has replicated nothing in a later epoch, as when its volumes
// are old.
bool may_reclaim_attachment(const SourceGroupState& state, const HostProcess& attached, const pb::AttachHost& request) {
  return request.recorded_epoch() != 0 && attached.recorded_epoch <= request.recorded_epoch() &&
         state.is_source_serving() && get_generation(request.recorded_epoch()) == state.get_spec()->generation() &&
         !state.get_spec()->has_restore();
}

}  // namespace

Task<Status> admit_process(SourceGroupState& state, const PeerIdentity& peer, const pb::AttachHost& request) {
  if (request.is_duplicate()) co_return refuse_process(state, peer);
  Runtime& runtime = state.context.runtime;
  const MonotonicTime request_time = runtime.get_monotonic_time();
  while (true) {
    const auto attachment = state.get_attachment(peer.name);
    if (attachment->is_detached() || attachment->process_id() == 0 || attachment->process_id() == request.process_id())
      co_return Status();
    const HostProcess& attached = state.get_process(peer.name);
    if (attached.connection && !attached.connection->is_open()) co_return Status();
    if (attached.running_time > request_time) {
      co_return may_reclaim_attachment(state, attached, request) ? Status() : refuse_process(state, peer);
    }
    if (runtime.get_monotonic_time() > attached.contact_time + kHostSilenceLimit) co_return Status();
    co_await sleep_for(runtime, kProcessAdmissionCheckInterval);
  }
}

}  // namespace tidemark
