#include "recovery/storage/overlay_collector.h"

#include "base/log.h"
#include "io/ticks.h"

namespace tidemark {
namespace {

constexpr Duration kPollInterval = 500ms;

}  // namespace

Task<> remove_closed_overlays(CopyContext& context, CopyStore& store) {
  // An etcd that lacks the group, or is older than the copy, proves nothing about its images.
  const auto is_needed = [&](const pb::OverlayState& state) {
    return context.find_overlay_id(state.id().image_id(), 0) || !context.get_group_spec().exists() ||
           !store.check_mirror_is_recent();
  };
  while (true) {
    co_await sleep_for(context.runtime, get_time_until_tick(context.runtime, kPollInterval));
    if (!store.is_ready()) continue;
    std::vector<pb::OverlayState> states = store.get_files().get_overlays().list_states();
    std::erase_if(states, is_needed);
    // A backup can receive an image's writes before its mirror has the image.
    if (states.empty() || !co_await context.appliance.mirror.synchronize()) continue;
    std::erase_if(states, is_needed);
    for (const pb::OverlayState& state : states) {
      const Status removed = co_await store.run_with_files(
          [overlay_id = state.id()](CopyFiles& files) { return files.get_overlays().remove_overlay(overlay_id); });
      if (!removed) spdlog::warn("overlay_removal_failed error={}", removed.error().message);
    }
    context.report_state.mark_changed();
  }
}

}  // namespace tidemark
