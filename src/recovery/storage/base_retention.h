// What a copy keeps beyond the group's pins, so that it can become the base of a suffix. A revert in a suffix needs the
// base's image at its target, and the group pins that target only until the revert is committed.
#pragma once

#include <set>

#include "recovery/storage/copy_store.h"

namespace tidemark {

// `base` and `suffix` are the two stores of `copy`. Either may be absent.
bool is_base_trimming_suspended(const HostedCopy& copy, const CopyStore& base, const CopyStore& suffix);
std::set<Gsn> list_base_pins(const HostedCopy& copy, const CopyStore& base, const CopyStore& suffix);

}  // namespace tidemark
