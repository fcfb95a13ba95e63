#include "source/activation.h"

#include "protocol/pair_epoch.h"
#include "source/ordering_repair.h"

namespace tidemark {

Task<Status> commit_activation(SourceGroupState& state, pb::Activation activation) {
  const auto is_needed = [&] {
    const auto spec = state.get_spec();
    const auto ordering = state.get_ordering();
    const bool adds_cut = activation.has_cut() && !ordering->activation().has_cut();
    return activation.epoch() == get_pair_epoch(*spec) && spec->pairing().is_standby() &&
           (is_standby(*spec, ordering->activation()) || adds_cut);
  };
  if (!is_needed()) co_return Status();
  const auto lock = co_await state.ordering_mutex.acquire();
  if (!is_needed()) co_return Status();
  const auto stored = state.get_ordering();
  pb::OrderingRecord ordering = *stored;
  // A standby has no sync session, so its mode changes in one phase. An activated host's attachment restores the mode.
  if (activation.has_cut() && is_standby(*state.get_spec(), ordering.activation()))
    restart_mode(ordering, activation.mode(), activation.is_protected());
  *ordering.mutable_activation() = activation;
  CO_RETURN_IF_ERROR(co_await state.commit(
      {{stored.get_condition(), state.get_spec().get_condition()}, {make_put(stored.key, ordering)}}));
  state.request_exchange();
  co_return Status();
}

Task<Status> restore_lost_activation(SourceGroupState& state, std::optional<uint32_t> host_active_epoch) {
  const uint32_t epoch = get_pair_epoch(*state.get_spec());
  if (host_active_epoch < epoch) co_return Status();
  pb::Activation activation;
  activation.set_epoch(epoch);
  co_return co_await commit_activation(state, std::move(activation));
}

}  // namespace tidemark
