// The group's own mode in a record whose host is asynchronous regardless of it; see host_role.h.
#pragma once

#include <optional>

#include "splitter/volume_state.pb.h"

namespace tidemark::splitter {

// Returns the mode at the record's `mode_revision`, or nullopt if release 0.6.0 has overridden it.
inline std::optional<pb::Mode> find_group_mode(const pb::GroupRecord& record) {
  if (!record.overrides_mode()) return record.mode();
  if (!record.has_overridden_mode_revision() || record.overridden_mode_revision() != record.mode_revision())
    return std::nullopt;
  return record.overridden_mode();
}

// Call it after each change of `mode_revision` or `overrides_mode`.
inline void set_group_mode(pb::GroupRecord& record, pb::Mode mode) {
  record.set_mode(record.overrides_mode() ? pb::MODE_ASYNC : mode);
  record.clear_overridden_mode();
  record.clear_overridden_mode_revision();
  if (!record.overrides_mode()) return;
  record.set_overridden_mode(mode);
  record.set_overridden_mode_revision(record.mode_revision());
}

}  // namespace tidemark::splitter
