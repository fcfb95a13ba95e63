#include "recovery/storage/overlay_collector.h"

#include "base/log.h"
#include "io/ticks.h"

namespace tidemark {
namespace {

constexpr Duration kPollInterval = 500ms;

}  // namespace

Task<> remove_closed_overlays(CopyContext& context, CopyStore& store) {
  const auto is_open = [&context](const pb::OverlayId& overlay_id) {
    return context.find_overlay_id(overlay_id.image_id(), overlay_id.volume_id()).has_value();
  };
  while (true) {
    co_await sleep_for(context.runtime, get_time_until_tick(context.runtime, kPollInterval));
    if (!store.is_ready()) continue;
    std::vector<pb::OverlayId> overlay_ids = store.get_files().list_overlays();
    std::erase_if(overlay_ids, is_open);
    // A backup can receive an image's writes before its mirror has the image.
    if (overlay_ids.empty() || !co_await context.appliance.mirror.synchronize()) continue;
    std::erase_if(overlay_ids, is_open);
    for (const pb::OverlayId& overlay_id : overlay_ids) {
      const Status removed =
          co_await store.run_with_files([overlay_id](CopyFiles& files) { return files.remove_overlay(overlay_id); });
      if (!removed) spdlog::warn("overlay_removal_failed error={}", removed.error().message);
    }
    context.report_state.mark_changed();
  }
}

}  // namespace tidemark
