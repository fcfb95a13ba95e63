#include "coordinator/workflows/failover_sequencer.h"

#include <algorithm>

#include "control/catalog/site_epoch.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kStartTimeout = 2s;
constexpr Duration kMaximumHold = 5s;

}  // namespace

FailoverSequencer::FailoverSequencer(StoredGroup& group) : group_(group) {}

bool FailoverSequencer::has_current_sequencer(const pb::RequestGrant& request) const {
  const auto spec = group_.store.get_spec();
  return sequencer_ && spec->serving_site() == pb::SERVING_SITE_RECOVERY &&
         get_generation(sequencer_->get_term()) == spec->generation() &&
         (request.highest_term() < sequencer_->get_term() || request.highest_term_id() == term_id_ ||
          get_generation(request.highest_term()) != spec->generation());
}

Task<Status> FailoverSequencer::start_sequencer(pb::RequestGrant request) {
  const Semaphore::Reservation lock = co_await start_mutex_.acquire();
  if (has_current_sequencer(request)) co_return Status{};
  uint64_t term = 0;
  CO_RETURN_IF_ERROR(co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    if (draft.spec->serving_site() != pb::SERVING_SITE_RECOVERY) {
      return make_error(ErrorCode::kUnavailable, "the recovery site does not serve group={}", group_.get_name());
    }
    const uint64_t term_offset = get_term_offset(get_site_epoch(group_.appliance.mirror));
    term = std::max(draft.state->term(), get_generation_base(draft.spec->generation()) + term_offset) + 1;
    if (get_generation(request.highest_term()) == draft.spec->generation())
      term = std::max(term, request.highest_term() + 1);
    draft.state.edit_value().set_term(term);
    return {};
  }));
  term_id_ = group_.runtime.generate_random();
  sequencer_.emplace(group_.runtime, term, term_id_);
  co_return Status{};
}

Task<ReplyResult<pb::RequestGrant>> FailoverSequencer::request_grant(pb::RequestGrant request) {
  if (!has_current_sequencer(request))
    CO_RETURN_IF_ERROR(co_await run_with_timeout(group_.runtime, kStartTimeout, start_sequencer(request)));
  co_return sequencer_->grant(request.count(), request.is_activity());
}

Task<ReplyResult<pb::WaitForActivity>> FailoverSequencer::wait_for_activity(pb::WaitForActivity request) {
  if (!has_current_sequencer())
    CO_RETURN_IF_ERROR(co_await run_with_timeout(group_.runtime, kStartTimeout, start_sequencer()));
  co_await sequencer_->wait_for_activity(from_proto(request.after()),
                                         std::min(Duration(request.hold_us()), kMaximumHold));
  co_return pb::WaitForActivity::Reply{};
}

}  // namespace tidemark::coordinator
