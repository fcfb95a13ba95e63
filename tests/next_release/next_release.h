// In an executable that links tidemark_next_release, get_release() returns a successor of the shipped release. It
// supports one more cluster version, from which it writes batches in a version that the shipped release refuses.
#pragma once

#include "base/release.h"

namespace tidemark {

const Release& get_shipped_release();

}  // namespace tidemark
