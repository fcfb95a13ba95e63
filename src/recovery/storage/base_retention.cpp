#include "recovery/storage/base_retention.h"

#include "control/copy_sets.h"

namespace tidemark {

BaseRetention compute_base_retention(const HostedCopy& copy, const CopyStore& base, const CopyStore& suffix) {
  const auto copy_set = copy.get_copy_set();
  const std::string& own_name = copy.get_appliance_name();
  if (!base.is_ready() || contains_name(copy_set->in_sync(), own_name)) return {};
  BaseRetention retention;
  if (suffix.is_ready()) {
    StreamJournal& journal = suffix.get_files().get_journal();
    retention.pins = journal.list_implicit_pins();
    // The two stores then have every revert, and the base may have to be trimmed before it can be attached.
    const std::optional<pb::StreamSummary> start = journal.get_suffix_start();
    if (!start || base.get_tail_position() >= from_proto(start->position())) return retention;
  }
  // Another appliance's suffix can revert to any image that this copy still has. On a full disk, only trimming lets
  // this copy return to the in-sync set.
  retention.suspends_trimming =
      copy.check_space_for_batch(SpaceClass::kWrites) &&
      std::ranges::any_of(copy_set->partial_members(), [&](const std::string& name) { return name != own_name; });
  if (retention.suspends_trimming) retention.pins.merge(base.get_files().get_journal().list_retained_pins());
  return retention;
}

}  // namespace tidemark
