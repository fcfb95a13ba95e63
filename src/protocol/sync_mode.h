// The revision that identifies sync sessions.
#pragma once

#include <cstdint>

namespace tidemark {

// Returns the revision at which the group entered synchronous mode. A cancelled attempt to leave the mode does not
// change it: a host that missed the attempt is still in its session, and the final point must cut every stream in
// sessions of one revision. `message` has the fields mode_revision and session_revision; 0 in the latter means the
// former.
template <typename Message>
uint32_t get_session_revision(const Message& message) {
  return message.session_revision() != 0 ? message.session_revision() : message.mode_revision();
}

}  // namespace tidemark
