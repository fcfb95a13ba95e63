#include "control/store/tombstones.h"

#include <algorithm>

namespace tidemark {
namespace {

// More than one, so that a site that is above the limit returns to it.
constexpr size_t kMaximumRemovalCount = 8;

}  // namespace

std::vector<Transaction::Write> build_tombstone_writes(const ControlMirror& mirror, const pb::GroupSpec& spec) {
  pb::GroupSpec tombstone;
  tombstone.set_name(spec.name());
  tombstone.set_id(spec.id());
  std::vector<Transaction::Write> writes{make_put(kDeletedGroupPrefix + format_id(spec.id()), tombstone)};
  auto tombstones = mirror.list_values<pb::GroupSpec>(kDeletedGroupPrefix);
  std::erase_if(tombstones, [&](const auto& entry) { return entry->id() == spec.id(); });
  std::ranges::sort(tombstones, {}, &Versioned<pb::GroupSpec>::revision);
  for (size_t index = 0; index < kMaximumRemovalCount && tombstones.size() - index >= kMaximumTombstoneCount; ++index) {
    writes.push_back(make_delete(tombstones[index].key));
  }
  return writes;
}

}  // namespace tidemark
