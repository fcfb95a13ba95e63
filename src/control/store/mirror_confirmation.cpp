#include "control/store/mirror_confirmation.h"

#include <algorithm>

#include "control/store/keys.h"

namespace tidemark {
namespace {

constexpr Duration kConfirmationTimeout = 1s;

}  // namespace

Task<MirrorConfirmation> confirm_mirror(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror,
                                        Router& router) {
  if (mirror.is_current() && co_await run_with_timeout(runtime, kConfirmationTimeout, mirror.synchronize()))
    co_return MirrorConfirmation::kByEtcd;
  std::vector<Task<ReplyResult<pb::Ping>>> pings;
  for (const auto& record : mirror.list_values<pb::ApplianceRecord>(kAppliancePrefix)) {
    if (record->name() == config.name) continue;
    pings.push_back(router.get_any_route(config.site, record->name()).call(pb::Ping(), kConfirmationTimeout));
  }
  const std::vector<ReplyResult<pb::Ping>> replies = co_await wait_for_all(std::move(pings));
  const bool is_confirmed = std::ranges::all_of(replies, [&](const ReplyResult<pb::Ping>& reply) {
    return reply && reply->coordination_revision() <= mirror.get_revision();
  });
  co_return is_confirmed ? MirrorConfirmation::kByAppliances : MirrorConfirmation::kNone;
}

int64_t get_coordination_revision(const ControlMirror& mirror) {
  if (!mirror.is_loaded()) return INT64_MAX;
  return std::max({mirror.get_prefix_revision(kGroupPrefix), mirror.get_prefix_revision(kLeaderPrefix),
                   mirror.get_prefix_revision(kImagePrefix)});
}

}  // namespace tidemark
