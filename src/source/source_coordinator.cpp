#include "source/source_coordinator.h"

#include "base/log.h"
#include "protocol/group_spec.h"
#include "source/bookmark_queue.h"
#include "source/mode_change.h"
#include "source/sequencer_handover.h"
#include "source/write_stop.h"

namespace tidemark {
namespace {

constexpr Duration kSourceCoordinatorRetryDelay = 50ms;
constexpr Duration kTermCheckInterval = 1s;
constexpr Duration kHostGrantTimeout = 1s;

}  // namespace

SourceCoordinator::SourceCoordinator(ApplianceContext& context, Leadership leadership, GrantTable& grant_table,
                                     WatermarkBudget& watermark_budget, SequencerTransfers& transfers)
    : grant_table_(grant_table),
      watermark_budget_(watermark_budget),
      transfers_(transfers),
      state_(context, std::move(leadership), watermark_budget) {
  tasks_.spawn(maintain_pacing());
  tasks_.spawn(maintain_grant_table());
  tasks_.spawn(maintain_term());
  tasks_.spawn(maintain_proxies());
  tasks_.spawn(complete_mode_changes(state_));
  tasks_.spawn(restore_sync_mode(state_));
  tasks_.spawn(maintain_write_stop(state_));
  tasks_.spawn(deliver_queued_bookmarks(state_));
}

SourceCoordinator::~SourceCoordinator() {
  offer_sequencer();
  watermark_budget_.add_streams(-budgeted_stream_count_);
}

bool SourceCoordinator::has_host(const std::string& host) const {
  return state_.sessions.contains(host) || state_.get_attachment(host).exists();
}

Task<ReplyResult<pb::RequestGrant>> SourceCoordinator::grant_to_host(pb::RequestGrant request, std::string host) {
  co_await wait_for_transfer();
  if (Sequencer* sequencer = state_.find_sequencer()) grant_table_.add_host(state_.leadership.group, host, *sequencer);
  co_return grant_locally(request);
}

std::unique_ptr<Sequencer> SourceCoordinator::replace_sequencer(std::unique_ptr<Sequencer> sequencer) {
  grant_table_.remove_group(state_.leadership.group);
  return std::exchange(state_.sequencer, std::move(sequencer));
}

Task<> SourceCoordinator::wait_for_transfer() {
  while (is_awaiting_transfer_) co_await transfer_ended_.wait();
}

Task<> SourceCoordinator::continue_term() {
  transfers_.end_transfer(state_.leadership.group);
  if (!state_.is_source_serving() || !state_.get_ordering()->sequencer_host().empty()) co_return;
  std::unique_ptr<Sequencer> sequencer = co_await transfers_.acquire_sequencer(state_.leadership);
  const auto ordering = state_.get_ordering();
  if (!sequencer || sequencer->get_term() != ordering->term() || sequencer->get_term_id() != ordering->term_id())
    co_return;
  TIDEMARK_PROBE("source_term_continued");
  replace_sequencer(std::move(sequencer));
  state_.context.events.record_event(
      state_.leadership.group, "sequencer_started",
      fmt::format("appliance {} continues term {}", state_.context.config.name, ordering->term()));
}

Task<> SourceCoordinator::maintain_grant_table() {
  while (true) {
    co_await state_.get_key_change_signal().wait();
    if (state_.find_sequencer() == nullptr) grant_table_.remove_group(state_.leadership.group);
    grant_table_.remove_hosts(state_.leadership.group, [this](const std::string& host) { return !has_host(host); });
  }
}

Task<> SourceCoordinator::maintain_pacing() {
  while (true) {
    const int64_t stream_count = state_.get_host_streams().get_active_stream_count();
    watermark_budget_.add_streams(stream_count - std::exchange(budgeted_stream_count_, stream_count));
    co_await state_.get_key_change_signal().wait();
  }
}

Task<ReplyResult<pb::WaitForActivity>> SourceCoordinator::wait_for_activity(pb::WaitForActivity request) {
  Sequencer* sequencer = state_.find_sequencer();
  if (sequencer == nullptr)
    co_return make_error(ErrorCode::kUnavailable, "group={} has no sequencer here", request.group());
  sequencer->set_round_interval(state_.get_pacing().round_interval);
  const auto activity = co_await sequencer->wait_for_activity(from_proto(request.after()), Duration(request.hold_us()));
  pb::WaitForActivity::Reply reply;
  if (activity) *reply.mutable_last_activity() = to_proto(*activity);
  if (sequencer = state_.find_sequencer(); sequencer != nullptr) {
    CO_ASSIGN_OR_RETURN(*reply.mutable_grant(), sequencer->grant(1, /*is_activity=*/false));
  }
  co_return reply;
}

ReplyResult<pb::RequestGrant> SourceCoordinator::grant_locally(const pb::RequestGrant& request) {
  Sequencer* sequencer = state_.find_sequencer();
  if (sequencer == nullptr) {
    return make_error(ErrorCode::kUnavailable, "appliance={} is not sequencing group={}", state_.context.config.name,
                      request.group());
  }
  return sequencer->grant(request.count(), request.is_activity());
}

Task<ReplyResult<pb::RequestGrant>> SourceCoordinator::request_grant(pb::RequestGrant request) {
  co_await wait_for_transfer();
  const std::string host = state_.get_ordering()->sequencer_host();
  if (host.empty()) co_return grant_locally(request);
  CO_ASSIGN_OR_RETURN(const auto connection, state_.find_connection(host));
  co_return co_await connection->call(request, kHostGrantTimeout);
}

Task<Result<Json>> SourceCoordinator::set_mode(AdminRequest request) {
  CO_RETURN_IF_ERROR(co_await change_mode(state_, std::move(request)));
  co_return co_await get_status();
}

Task<Status> SourceCoordinator::check_successor(std::string address) {
  return run_in_scope(tasks_, check_hosts_reach_appliance(state_, std::move(address)));
}

bool SourceCoordinator::is_steady() { return is_source_group_steady(state_); }

bool SourceCoordinator::needs_new_term() const {
  const auto spec = state_.get_spec();
  const auto ordering = state_.get_ordering();
  if (!ordering.exists() || !state_.is_source_serving()) return false;
  if (get_generation(ordering->term()) != spec->generation()) return true;
  // The recovery site has seen this term or a higher one from another sequencer: this site's etcd was replaced.
  if (const auto& report = state_.recovery_report;
      report && get_generation(report->highest_term()) == spec->generation()) {
    if (report->highest_term() > ordering->term()) return true;
    if (report->highest_term() == ordering->term() && report->highest_term_id() != ordering->term_id()) return true;
  }
  const std::string& host = ordering->sequencer_host();
  if (host.empty()) return state_.find_sequencer() == nullptr || ordering->term() < state_.get_term_base();
  return state_.get_host_streams().get_active_hosts() != std::set{host} || state_.get_attachment(host)->is_detached();
}

Task<Status> SourceCoordinator::commit_new_term() {
  const auto lock = co_await state_.ordering_mutex.acquire();
  if (!needs_new_term()) co_return Status();
  const auto stored = state_.get_ordering();
  pb::OrderingRecord ordering = *stored;
  state_.advance_term(ordering);
  CO_RETURN_IF_ERROR(co_await state_.commit(
      {{stored.get_condition(), state_.get_spec().get_condition()}, {make_put(stored.key, ordering)}}));
  transfers_.end_transfer(state_.leadership.group);
  replace_sequencer(std::make_unique<Sequencer>(state_.context.runtime, ordering.term(), ordering.term_id()));
  state_.context.events.record_event(
      state_.leadership.group, "sequencer_started",
      fmt::format("appliance {} sequences term {}", state_.context.config.name, ordering.term()));
  co_return Status();
}

Task<> SourceCoordinator::maintain_term() {
  Runtime& runtime = state_.context.runtime;
  co_await continue_term();
  is_awaiting_transfer_ = false;
  transfer_ended_.notify_all();
  while (true) {
    if (!state_.is_source_serving()) replace_sequencer(nullptr);
    if (!needs_new_term()) {
      co_await wait_for_signal(runtime, state_.get_key_change_signal(), kTermCheckInterval);
    } else if (!co_await commit_new_term()) {
      co_await sleep_for(runtime, kSourceCoordinatorRetryDelay);
    }
  }
}

Task<> SourceCoordinator::maintain_proxies() {
  while (true) {
    const std::set<std::string>& hosts = state_.get_host_streams().get_active_hosts();
    std::erase_if(proxies_, [&](const auto& entry) {
      return !hosts.contains(entry.first) || !CoverageProxy::is_needed(state_, entry.first);
    });
    for (const std::string& host : hosts) {
      if (CoverageProxy::is_needed(state_, host)) proxies_.try_emplace(host, state_, host);
    }
    co_await state_.get_key_change_signal().wait();
  }
}

}  // namespace tidemark
