// Remembers that `group update` has deleted history. Once a limit is raised again, the settings promise points that the
// group no longer has, so the status warns until new history has replaced them.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "coordinator/coordinator.pb.h"
#include "protocol/group.pb.h"

namespace tidemark::coordinator {

struct SettingsChange {
  pb::GroupSettings previous;
  pb::GroupSettings current;
  bool deletes_history = false;  // At once. A lowered retention may also delete it later.
  WallTime time;
  Duration elapsed_time{};  // See pb::CoordinatorState::elapsed_us.
};

void record_settings_change(pb::CoordinatorState& state, const SettingsChange& change);

std::optional<std::string> find_history_deletion_warning(const pb::CoordinatorState& state,
                                                         const pb::GroupSettings& settings, Duration elapsed_time);

}  // namespace tidemark::coordinator
