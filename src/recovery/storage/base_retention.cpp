#include "recovery/storage/base_retention.h"

#include "control/copy_sets.h"

namespace tidemark {

bool is_base_trimming_suspended(const HostedCopy& copy, const CopyStore& base, const CopyStore& suffix) {
  const auto copy_set = copy.get_copy_set();
  const std::string& own_name = copy.get_appliance_name();
  if (!base.is_ready() || contains_name(copy_set->in_sync(), own_name)) return false;
  if (suffix.is_ready()) {
    // The two stores then have every revert, and the base may have to be trimmed before it can be attached.
    const std::optional<pb::StreamSummary> start = suffix.get_files().get_journal().get_suffix_start();
    if (!start || base.get_tail_position() >= from_proto(start->position())) return false;
  }
  // Another appliance's suffix can revert to any image that this copy still has. On a full disk, only trimming lets
  // this copy return to the in-sync set.
  return copy.check_space_for_batch(SpaceClass::kWrites) &&
         std::ranges::any_of(copy_set->partial_members(), [&](const std::string& name) { return name != own_name; });
}

std::set<Gsn> list_base_pins(const HostedCopy& copy, const CopyStore& base, const CopyStore& suffix) {
  if (!base.is_ready() || contains_name(copy.get_copy_set()->in_sync(), copy.get_appliance_name())) return {};
  std::set<Gsn> pins;
  if (suffix.is_ready()) pins = suffix.get_files().get_journal().list_implicit_pins();
  if (is_base_trimming_suspended(copy, base, suffix)) pins.merge(base.get_files().get_journal().list_retained_pins());
  return pins;
}

}  // namespace tidemark
