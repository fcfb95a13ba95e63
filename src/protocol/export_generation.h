// The restore generation of a stream's failed-over exports, which names one history of their content.
//
// It is random, so no other group or restored etcd repeats it. A failover assigns it when it serves the stream, and a
// later one keeps it unless the content changes; see coordinator/commands/export_generations.h.
#pragma once

#include "protocol/group_spec.h"

namespace tidemark {

// Returns 0 if the exports have ended. Otherwise they are served, or a failover in progress may serve them unchanged.
inline uint64_t get_export_generation(const pb::GroupSpec& spec, const pb::StreamSpec& stream) {
  if (!is_active(stream) || stream.is_excluded() || stream.is_joining()) return 0;
  if (spec.serving_site() == pb::SERVING_SITE_SOURCE) return 0;
  if (spec.serving_site() == pb::SERVING_SITE_NONE) return spec.has_restore() ? 0 : stream.export_generation();
  // A failover by 0.4.0 or earlier has assigned none, and its clients know the group's generation.
  return stream.export_generation() != 0 ? stream.export_generation() : spec.generation();
}

}  // namespace tidemark
