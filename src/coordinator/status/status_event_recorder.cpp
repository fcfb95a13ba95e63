#include "coordinator/status/status_event_recorder.h"

#include "base/wait_for_either.h"
#include "control/monitoring/condition_tracker.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kObservationInterval = 1s;
constexpr Duration kLinkTimeout = 2s;

std::string join_texts(const Json& texts) {
  return fmt::to_string(fmt::join(texts.get<std::vector<std::string>>(), "; "));
}

std::vector<Condition> list_conditions(const Json& status, bool is_link_lost) {
  std::vector<Condition> conditions;
  const std::string reasons = join_texts(status.at("reasons"));
  if (is_link_lost) {
    conditions.push_back({{"link_lost", "the source site sends no reports: the link or that site is down"},
                          {"link_restored", "the source site reports again"}});
  }
  for (const Json& host : status.at("hosts")) {
    if (host.at("presence") != "silent") continue;
    const std::string name = host.at("name");
    conditions.push_back({{"host_silent", fmt::format("host {} sends no reports", name)},
                          {"host_silence_ended", fmt::format("host {} is no longer silent", name)}});
  }
  const bool is_initializing = status.at("state") == "initializing";
  if (status.at("state") == "tracking" || status.at("state") == "resyncing") {
    conditions.push_back(
        {{"resync_started", reasons}, {"resync_ended", "the group is no longer tracking or resyncing"}});
  }
  if (status.at("lagging") == true) {
    conditions.push_back(
        {{"lagging_started", reasons}, {"lagging_ended", "the lag is below its limit"}, is_initializing});
  }
  if (status.at("degraded") == true) {
    conditions.push_back({{"copies_degraded", reasons}, {"copies_restored", "every copy is in sync"}, is_initializing});
  }
  if (status.at("failover_ready") == false) {
    conditions.push_back({{"failover_impossible", join_texts(status.at("failover_errors"))},
                          {"failover_possible", "a failover would work again"},
                          is_initializing});
  }
  return conditions;
}

Duration get_time_until_link_loss(const ReplicatedGroup& group) {
  return group.source.report_time + kLinkTimeout + group.source.extra_report_interval -
         group.runtime.get_monotonic_time();
}

bool is_link_lost(const ReplicatedGroup& group) { return get_time_until_link_loss(group) <= 0us; }

Task<> wait_for_link_change(ReplicatedGroup& group) {
  if (is_link_lost(group)) {
    while (is_link_lost(group)) co_await group.changed.wait();
  } else {
    while (!is_link_lost(group)) co_await sleep_for(group.runtime, get_time_until_link_loss(group));
  }
}

}  // namespace

StatusEventRecorder::StatusEventRecorder(ReplicatedGroup& group, ActivityTracker& activity, StatusGetter get_status)
    : group_(group), activity_(activity), get_status_(std::move(get_status)) {
  tasks_.spawn(record_changes());
}

Task<> StatusEventRecorder::record_changes() {
  ConditionTracker tracker;
  uint64_t recorded_resync_bytes = group_.store.get_state()->resync_bytes_total();
  while (true) {
    co_await (tracker.has_unconfirmed_change() || !activity_.is_idle()
                  ? sleep_for(group_.runtime, kObservationInterval)
                  : wait_for_either(activity_.wait_for_poll(kObservationInterval), wait_for_link_change(group_)));
    // A standby direction always lags, and resyncs all that its hosts copy.
    if (group_.store.get_spec()->pairing().is_standby()) {
      recorded_resync_bytes = group_.store.get_state()->resync_bytes_total();
      continue;
    }
    const Result<Json> status = co_await get_status_();
    // Another appliance replaces this coordinator then, and the source site reports to that one.
    if (!status || group_.appliance.membership.is_disconnected_from_etcd(group_.appliance.config.name)) continue;
    for (ConditionEvent& event : tracker.add_observation(list_conditions(*status, is_link_lost(group_)))) {
      // A coordinator that is cut off from etcd and its peers cannot know that it has been replaced.
      group_.appliance.events.record_guarded_event(group_.store.get_leadership_guard(), group_.get_name(),
                                                   std::move(event.kind), std::move(event.message));
    }
    // The counter also reveals a resync that began and ended between two observations.
    const uint64_t resync_bytes = status->at("resync_bytes_total");
    if (resync_bytes > recorded_resync_bytes && status->at("state") == "replicating") {
      group_.record_event("resync_copied", fmt::format("a resync or an initial copy sent {}",
                                                       format_size(resync_bytes - recorded_resync_bytes)));
      recorded_resync_bytes = resync_bytes;
    }
  }
}

}  // namespace tidemark::coordinator
