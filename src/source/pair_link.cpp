#include "source/pair_link.h"

#include <ranges>

#include "base/log.h"
#include "control/archive_state.pb.h"
#include "control/monitoring/group_status.h"
#include "control/pairing/paired_request.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"
#include "protocol/sync_mode.h"
#include "source/activation.h"
#include "source/takeover.h"

namespace tidemark {
namespace {

constexpr Duration kMaximumOrderHold = 1s;
// An order with a lower revision is from a replaced coordinator or, after this time, from a restored etcd.
constexpr Duration kOrderLifetime = 3s;
constexpr Duration kSummaryTimeout = 5s;
constexpr Duration kRemoteSilenceLimit = 2s;
constexpr Duration kEmptySiteCheckInterval = 2s;
constexpr Duration kWithdrawalRetryDelay = 200ms;

bool has_volume(const pb::GroupSpec& spec, const std::string& host, const std::string& name) {
  return std::ranges::any_of(spec.streams(), [&](const pb::StreamSpec& stream) {
    return stream.host() == host && std::ranges::any_of(stream.volumes(), [&](const pb::VolumeSpec& volume) {
             return is_active(volume) && volume.name() == name;
           });
  });
}

// The serialization of a map field is not deterministic.
uint64_t hash_order(pb::FollowOrder order) {
  const std::map<StreamId, std::string> addresses(order.primary_addresses().begin(), order.primary_addresses().end());
  order.clear_primary_addresses();
  std::string text = order.SerializeAsString();
  for (const auto& [stream_id, address] : addresses) text += fmt::format("{}={},", stream_id, address);
  return std::hash<std::string>()(text);
}

template <typename Request>
Task<ReplyResult<Request>> forward_to_recovery_site(ApplianceContext& context, Request request, CallContext& /*call*/) {
  co_return co_await context.router.get_site_route(Site::kRecovery).call(request, kPairCommandTimeout);
}

}  // namespace

PairLink::PairLink(SourceGroupState& state) : state_(state) {
  tasks_.spawn(restore_group_at_empty_site());
  tasks_.spawn(withdraw_abandoned_proposals());
}

void PairLink::accept_order(const pb::ExchangePairState& request) {
  const MonotonicTime now = state_.context.runtime.get_monotonic_time();
  if (request.order_revision() < order_revision_ && now < order_time_ + kOrderLifetime) return;
  order_ = request.order();
  order_revision_ = request.order_revision();
  summary_ = request.summary();
  order_time_ = now;
  order_received_.notify_all();
}

// A host that has restarted since its activation reports no time, and may have been the first.
std::optional<MonotonicTime> PairLink::find_first_activation_time() const {
  const auto times = activation_times_.find(get_pair_epoch(*state_.get_spec()));
  const auto has_time = [&](const std::string& host) { return times->second.contains(host); };
  if (times == activation_times_.end() || !std::ranges::all_of(state_.get_host_streams().get_active_hosts(), has_time))
    return std::nullopt;
  return std::ranges::min(std::views::values(times->second));
}

pb::ExchangePairState::Reply PairLink::build_reply() const {
  const auto spec = state_.get_spec();
  const auto ordering = state_.get_ordering();
  pb::ExchangePairState::Reply reply;
  reply.set_is_active(!is_standby(*spec, ordering->activation()));
  if (const std::optional<MonotonicTime> time = find_first_activation_time())
    reply.set_activation_age_us((state_.context.runtime.get_monotonic_time() - *time).count());
  reply.set_proposed_takeover_id(ordering->proposed_takeover_id());
  *reply.mutable_report() = state_.build_report();
  for (const auto& [host, progress] : progress_) {
    if (state_.get_presence(host) == pb::SourceReport::PRESENCE_ATTACHED &&
        state_.get_attachment(host)->process_id() == progress.process_id)
      reply.mutable_volumes()->MergeFrom(progress.volumes);
  }
  if (!state_.recovery_report) return reply;
  const pb::RecoveryReport& recovery = *state_.recovery_report;
  reply.set_has_remote_contact(state_.context.runtime.get_monotonic_time() <
                               state_.recovery_report_time + kRemoteSilenceLimit);
  reply.set_has_point(recovery.has_latest_point() &&
                      is_in_pair_epoch(from_proto(recovery.latest_point().gsn()), *spec));
  const bool is_mode_in_force = ordering->mode() == pb::MODE_ASYNC ||
                                (!ordering->awaits_sessions() &&
                                 list_hosts_without_sync(*spec, recovery, get_session_revision(*ordering)).empty());
  reply.set_is_protected(reply.has_point() && !spec->pairing().is_standby() && is_mode_in_force);
  reply.set_has_site_conflict(reply.has_remote_contact() && recovery.has_site_conflict());
  reply.set_standby_problem(recovery.standby_problem());
  *reply.mutable_history_reasons() = recovery.history_reasons();
  if (reply.has_remote_contact()) reply.set_window_start_time_us(recovery.window_start_time_us());
  if (recovery.has_archive_locked_until_us()) reply.set_archive_locked_until_us(recovery.archive_locked_until_us());
  // An idle host does not notice that its stream has lost every copy.
  if (recovery.is_latest_point_unknown()) {
    for (pb::FollowPairedJournal::Volume& volume : *reply.mutable_volumes()) volume.clear_seeded_gsn();
  }
  return reply;
}

Task<ReplyResult<pb::ExchangePairState>> PairLink::exchange_state(pb::ExchangePairState request) {
  if (!state_.get_ordering().exists() || state_.get_spec()->pairing().id() != request.pair_id()) {
    co_return make_error(ErrorCode::kNotFound, "group={} of the other direction does not have pair_id={:x}",
                         request.group(), request.pair_id());
  }
  accept_order(request);
  if (request.has_activation()) CO_RETURN_IF_ERROR(co_await commit_activation(state_, request.activation()));
  pb::ExchangePairState::Reply reply = build_reply();
  // The journal releases its vote if the reply lacks that takeover, so a deposed coordinator must not send one.
  if (const uint64_t vote_id = request.summary().paired_takeover_id();
      vote_id != 0 && vote_id != reply.proposed_takeover_id() && vote_id != reply.report().takeover_id()) {
    CO_RETURN_IF_ERROR(co_await state_.commit({}));
    reply = build_reply();
  }
  const auto spec = state_.get_spec();
  if (spec->id() != request.known_group_id() || spec->revision() != request.known_spec_revision())
    *reply.mutable_spec() = *spec;
  co_return reply;
}

pb::FollowPairedJournal::Reply PairLink::build_host_reply(const std::string& host) const {
  const auto spec = state_.get_spec();
  pb::FollowPairedJournal::Reply reply;
  pb::FollowOrder& order = *reply.mutable_order();
  *order.mutable_primary_addresses() = order_.primary_addresses();
  if (order_.epoch() == get_pair_epoch(*spec) && state_.is_source_serving() &&
      !is_takeover_pending(*spec, state_.get_ordering()->takeover_id())) {
    order.set_epoch(order_.epoch());
    order.set_follow_id(order_.follow_id());
    *order.mutable_discarded_disk_ids() = order_.discarded_disk_ids();
    for (const pb::PairedVolume& volume : order_.volumes()) {
      if (has_volume(*spec, host, volume.name())) *order.add_volumes() = volume;
    }
  }
  reply.set_version(hash_order(order));
  reply.set_has_checked_late_writes(order_.epoch() == get_pair_epoch(*spec) && summary_.has_checked_late_writes());
  return reply;
}

Task<ReplyResult<pb::FollowPairedJournal>> PairLink::serve_standby_host(std::string host,
                                                                        pb::FollowPairedJournal request) {
  const auto spec = state_.get_spec();
  if (!list_active_hosts(*spec).contains(host))
    co_return make_error(ErrorCode::kUnavailable, "group={} has no volumes of host={}", request.group(), host);
  if (request.activated_epoch() == get_pair_epoch(*spec) && request.activation_age_us() > 0) {
    const MonotonicTime time = state_.context.runtime.get_monotonic_time() - Duration(request.activation_age_us());
    MonotonicTime& earliest_time = activation_times_[request.activated_epoch()].try_emplace(host, time).first->second;
    earliest_time = std::min(earliest_time, time);
  }
  HostProgress& progress = progress_[host] = {.process_id = state_.get_attachment(host)->process_id()};
  for (const pb::FollowPairedJournal::Volume& volume : request.volumes()) {
    if (has_volume(*spec, host, volume.name())) *progress.volumes.Add() = volume;
  }
  co_await wait_until(state_.context.runtime, order_received_, std::min(Duration(request.hold_us()), kMaximumOrderHold),
                      [&] { return build_host_reply(host).version() != request.known_version(); });
  co_return build_host_reply(host);
}

Task<Result<pb::ExchangePairState::Summary>> PairLink::fetch_summary(uint64_t proposed_takeover_id) {
  Runtime& runtime = state_.context.runtime;
  const MonotonicTime start_time = runtime.get_monotonic_time();
  // A journal of version 0.6.0 does not vote.
  const auto has_voted = [&] {
    return proposed_takeover_id == 0 || !summary_.has_paired_takeover_id() || summary_.is_failed_over() ||
           summary_.paired_takeover_id() == proposed_takeover_id;
  };
  if (co_await wait_until(runtime, order_received_, kSummaryTimeout,
                          [&] { return order_time_ > start_time && has_voted(); }))
    co_return summary_;
  co_return make_error(ErrorCode::kUnavailable, "this site's journal of group={} has not reported within timeout={}",
                       state_.leadership.group, format_duration(kSummaryTimeout));
}

// The command that has proposed a takeover may have failed or been cancelled, or its coordinator may have ended.
Task<> PairLink::withdraw_abandoned_proposals() {
  while (true) {
    while (state_.get_ordering()->proposed_takeover_id() == 0) co_await state_.get_key_change_signal().wait();
    const auto lock = co_await takeover_mutex_.acquire();
    if (!co_await withdraw_takeover_proposal(state_)) co_await sleep_for(state_.context.runtime, kWithdrawalRetryDelay);
  }
}

Task<> PairLink::restore_group_at_empty_site() {
  Router& router = state_.context.router;
  while (true) {
    while (!state_.get_spec()->has_pairing()) co_await state_.get_key_change_signal().wait();
    co_await sleep_for(state_.context.runtime, kEmptySiteCheckInterval);
    const auto spec = state_.get_spec();
    const pb::GetSiteDirectory::Reply& directory = router.get_remote_directory();
    const bool is_missing =
        directory.version() != 0 && std::ranges::count(directory.deleted_group_ids(), spec->id()) == 0 &&
        std::ranges::count(directory.groups(), spec->name(), &pb::GetSiteDirectory::Reply::Group::name) == 0;
    if (!is_missing) {
      state_.group_restore_problem.reset();
      continue;
    }
    pb::RestorePairedGroup request;
    *request.mutable_spec() = *spec;
    const auto reply = co_await router.get_site_route(Site::kRecovery).call(request, kPairCommandTimeout);
    state_.group_restore_problem.reset();
    if (reply) continue;
    spdlog::warn("group_not_restored group={} error=\"{}\"", spec->name(), reply.error().message);
    if (!is_retryable(reply.error()))
      state_.group_restore_problem = fmt::format("{}: {}", kUnrestoredGroupReason, reply.error().message);
  }
}

void add_standby_group_forwarding(ApplianceContext& context) {
  context.dispatcher.add_handler<pb::CreateStandbyGroup>(
      Access::kPairedAppliances, std::bind_front(forward_to_recovery_site<pb::CreateStandbyGroup>, std::ref(context)));
  context.dispatcher.add_handler<pb::AddArchiveKey>(
      Access::kPairedAppliances, std::bind_front(forward_to_recovery_site<pb::AddArchiveKey>, std::ref(context)));
  context.dispatcher.add_handler<pb::ReloadArchiveKeys>(
      Access::kPairedAppliances, std::bind_front(forward_to_recovery_site<pb::ReloadArchiveKeys>, std::ref(context)));
  context.dispatcher.add_handler<pb::CheckPairedSettings>(
      Access::kPairedAppliances, std::bind_front(forward_to_recovery_site<pb::CheckPairedSettings>, std::ref(context)));
  context.dispatcher.add_handler<pb::ResolvePairedPoint>(
      Access::kPairedAppliances, std::bind_front(forward_to_recovery_site<pb::ResolvePairedPoint>, std::ref(context)));
  context.dispatcher.add_handler<pb::DeleteStandbyGroup>(
      Access::kPairedAppliances, std::bind_front(forward_to_recovery_site<pb::DeleteStandbyGroup>, std::ref(context)));
}

}  // namespace tidemark
