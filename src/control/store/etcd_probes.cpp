#include "control/store/etcd_probes.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr Duration kMemberProbeInterval = 500ms;
// Only committed probes count, so neither an outage of etcd nor a pause of this process counts against the target.
constexpr int kMaximumUnansweredCount = 4;
constexpr Duration kQueryLifetime = 1s;
constexpr Duration kEtcdProbesRetryDelay = 100ms;

// The first two elements agree with the reasons for which GroupElection replaces a leader that answers pings.
auto get_leader_rank(const pb::ProbeReply& reply, Site site) {
  return std::tuple(site == Site::kSource || reply.has_remote_contact(), !reply.is_draining(),
                    reply.reachable_appliance_count(), reply.has_host_contact(), reply.has_remote_contact());
}

}  // namespace

EtcdProbes::EtcdProbes(ApplianceContext& context) : context_(context) { tasks_.spawn(answer_probes()); }

bool EtcdProbes::should_replace(const std::string& name) {
  const auto [entry, is_new] = targets_.try_emplace(name);
  Target& target = entry->second;
  target.last_query_time = context_.runtime.get_monotonic_time();
  if (is_new) tasks_.spawn(send_probes(name));
  const Site site = context_.config.site;
  return target.unanswered_count >= kMaximumUnansweredCount ||
         (target.reply && get_leader_rank(*target.reply, site) < get_leader_rank(build_reply(), site));
}

pb::ProbeReply EtcdProbes::build_reply() const {
  const Membership& membership = context_.membership;
  const std::string& name = context_.config.name;
  pb::ProbeReply reply;
  reply.set_has_remote_contact(membership.has_remote_contact(name));
  reply.set_is_draining(context_.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + name)->is_draining());
  reply.set_reachable_appliance_count(static_cast<uint32_t>(std::ranges::count_if(
      membership.list_appliances(), [&](const auto& record) { return membership.is_alive(record.name()); })));
  reply.set_has_host_contact(membership.has_host_contact());
  return reply;
}

Task<> EtcdProbes::answer_probes() {
  ControlMirror& mirror = context_.mirror;
  const std::string probe_key = kProbePrefix + context_.config.name;
  const std::string reply_key = kProbeReplyPrefix + context_.config.name;
  while (true) {
    while (mirror.get_key_revision(probe_key) <= mirror.get_key_revision(reply_key)) {
      co_await mirror.get_change_signal().wait();
    }
    TIDEMARK_PROBE("etcd_probe_answered");
    if (!co_await mirror.commit({.writes = {make_put(reply_key, build_reply())}})) {
      co_await sleep_for(context_.runtime, kEtcdProbesRetryDelay);
    }
  }
}

Task<> EtcdProbes::send_probes(std::string name) {
  ControlMirror& mirror = context_.mirror;
  Target& target = targets_.at(name);
  const std::string reply_key = kProbeReplyPrefix + name;
  target.reply_revision = mirror.get_key_revision(reply_key);
  while (context_.runtime.get_monotonic_time() < target.last_query_time + kQueryLifetime) {
    const Status sent = co_await mirror.commit({.writes = {{kProbePrefix + name, ""}}});
    co_await sleep_for(context_.runtime, kMemberProbeInterval);
    const auto reply = mirror.get_value<pb::ProbeReply>(reply_key);
    if (std::exchange(target.reply_revision, reply.revision) != reply.revision) {
      target.reply = *reply;
      target.unanswered_count = 0;
    } else if (sent) {
      ++target.unanswered_count;
    }
  }
  targets_.erase(name);
}

}  // namespace tidemark
