// Bookmarks whose points are fixed in advance, and test images that expire.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Fixes a point while the clients are frozen, perhaps during a link cut. A bookmark that either site has stored must
// appear at exactly that point, with no later write, or fail because the point is not offered.
Task<> check_application_bookmark(Simulation& simulation);
// The reserved points of all groups must be one consistent cut.
Task<> check_group_bookmark(Simulation& simulation);
// An image must be closed after its lifetime, and not before.
Task<> check_image_expiry(Simulation& simulation);

}  // namespace tidemark::simulation
