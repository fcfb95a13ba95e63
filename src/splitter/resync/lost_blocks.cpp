#include "splitter/resync/lost_blocks.h"

#include "base/log.h"
#include "io/execution/ticks.h"
#include "splitter/resync/verification_pass.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kLostBlocksPollInterval = 1s;

bool is_trusted(const StreamVolume& member) {
  return member.volume.get_trust().get_state() == TrustState::kKnown &&
         !member.volume.get_state().has_foreign_writer() && member.volume.describe_storage_problem().empty();
}

Task<Status> search_lost_blocks(HostContext& host, StreamWriter& writer, std::vector<StreamVolume*> members) {
  VerificationPass pass(host, writer, std::move(members), PassScope::kSlicesWithLostBlocks);
  co_return co_await pass.compare_volumes();
}

}  // namespace

Task<> resend_lost_blocks(HostContext& host, StreamWriter& writer) {
  const auto may_have_lost_blocks = [](const StreamVolume* member) { return member->writer.has_lost_data(); };
  TaskScope search;
  search.spawn(verify_repeatedly(host, writer, may_have_lost_blocks,
                                 std::bind_front(search_lost_blocks, std::ref(host), std::ref(writer)),
                                 "lost_block_search_finished"));
  while (true) {
    co_await sleep_until_tick(host.runtime, kLostBlocksPollInterval);
    if (!is_verifiable(writer)) continue;
    for (StreamVolume* member : writer.list_volumes()) {
      if (member->lost.is_empty() || !is_trusted(*member)) continue;
      TIDEMARK_PROBE("splitter_lost_blocks_resent");
      spdlog::warn("lost_blocks_resent volume={} total_bytes={}", member->volume.get_name(),
                   member->lost.get_total_bytes());
      for (const Extent extent : std::exchange(member->lost, {}).list_extents()) {
        writer.mark_dirty(*member, extent, pb::GAP_REASON_LOST_BLOCKS);
      }
    }
  }
}

}  // namespace tidemark::splitter
