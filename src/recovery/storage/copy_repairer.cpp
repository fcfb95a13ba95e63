#include "recovery/storage/copy_repairer.h"

#include "base/log.h"

namespace tidemark {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

Task<bool> CopyRepairer::repair_if_due() {
  std::optional<std::string> request = store_.get_files().get_journal().get_repair_request();
  if (!request || store_.get_damage()) {
    context_.set_problem(problem_, "");
    co_return false;
  }
  if (context_.get_time() < next_repair_time_) co_return false;
  const Status repaired = co_await repair_damage(std::move(*request));
  context_.set_problem(problem_, repaired ? "" : repaired.error().message);
  if (!repaired) next_repair_time_ = context_.get_time() + kRetryDelay;
  co_return repaired.has_value();
}

Task<Status> CopyRepairer::repair_damage(std::string request) {
  pb::QueryCopy query;
  query.set_stream_id(context_.identity.stream_id);
  query.set_history_id(store_.get_progress().history_id());
  query.set_repair_request(request);
  Status status = make_error(ErrorCode::kUnavailable, "no other copy is in sync");
  const auto copy_set = context_.get_copy_set();
  for (const std::string& member : copy_set->in_sync()) {
    if (member == context_.get_appliance_name()) continue;
    auto reply = co_await context_.get_route(member, ChannelClass::kBulk).call_for_payload(query, kCopyCallTimeout);
    if (!reply) {
      status = std::unexpected(reply.error());
      continue;
    }
    status = co_await store_.run_with_files([request, data = std::move(reply->payload)](CopyFiles& files) {
      return files.get_journal().apply_repair(request, data);
    });
    if (!status) continue;
    TIDEMARK_PROBE("copy_damage_repaired");
    ++repair_count_;
    context_.record_event("copy_repaired", fmt::format("corrupt data was repaired from appliance={}", member));
    context_.report_state.mark_changed();
    co_return Status();
  }
  const Error error{ErrorCode::kCorruption, "corrupt data is not repaired: " + status.error().message};
  const bool is_same_damage = store_.is_ready() && store_.get_files().get_journal().get_repair_request() == request;
  if (is_same_damage && !is_retryable(status.error())) store_.mark_damaged(error);
  co_return std::unexpected(error);
}

// Giving up corrupt data is final, so it waits while a copy that is down might still have it.
bool CopyRepairer::has_no_repair_source() const {
  const std::string& own_name = context_.get_appliance_name();
  if (!std::ranges::equal(context_.get_copy_set()->in_sync(), std::array{own_name})) return false;
  const std::vector<std::string> placement = context_.list_placement();
  const auto is_alive = [this](const std::string& name) { return context_.appliance.membership.is_alive(name); };
  return placement == std::vector{own_name} || (store_.blocks_backup() && std::ranges::all_of(placement, is_alive));
}

bool CopyRepairer::update_loss_policy() {
  const bool accepts_losses = store_.has_repair_request() && has_no_repair_source();
  store_.get_files().get_journal().set_accepts_losses(accepts_losses);
  return accepts_losses;
}

void CopyRepairer::update_loss_problem() {
  if (store_.get_files().get_journal().has_lost_data() == !loss_problem_.empty()) return;
  context_.set_problem(
      loss_problem_,
      loss_problem_.empty()
          ? fmt::format("corrupt blocks had no other copy and are unreadable at some points; `tidemark verify {}` "
                        "sends them again for new points",
                        context_.identity.group)
          : "");
  if (!loss_problem_.empty()) context_.record_event("blocks_lost", loss_problem_);
}

}  // namespace tidemark
