// Linked only into tidemark-broken-ordering, which proves that the history checker detects an ordering bug. The linker
// redirects every call of Sequencer::grant here (--wrap), so the product contains no switch for it.
//
// The bug: GSNs are no longer granted in real-time order. One request gets fresh GSNs, and the next one gets GSNs that
// were set aside before those.
#include <mutex>
#include <optional>

#include "sequencer/sequencer.h"

namespace tidemark {

using GrantResult = Result<pb::RequestGrant::Reply>;

GrantResult grant_in_order(Sequencer& sequencer, uint32_t count, bool is_activity) asm("__real_" GRANT_SYMBOL);
GrantResult grant_out_of_order(Sequencer& sequencer, uint32_t count, bool is_activity) asm("__wrap_" GRANT_SYMBOL);

GrantResult grant_out_of_order(Sequencer& sequencer, uint32_t count, bool is_activity) {
  constexpr uint32_t kSetAsideCount = 4;
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  static std::optional<GrantResult> set_aside;
  if (auto older = std::exchange(set_aside, std::nullopt); older && count <= kSetAsideCount) return *std::move(older);
  set_aside = grant_in_order(sequencer, kSetAsideCount, is_activity);
  return grant_in_order(sequencer, count, is_activity);
}

}  // namespace tidemark
