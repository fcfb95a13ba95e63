// What the balancing of leaders and that of copies share.
#pragma once

#include <string>

#include "protocol/group.pb.h"

namespace tidemark {

// Source site. Followed by a group's name: a pb::SequencerLoad.
inline const std::string kSequencerLoadPrefix = "sequencer_loads/";

// A move would delay the writes of failed-over volumes, or a workflow.
inline bool may_rebalance(const pb::GroupSpec& spec) {
  return spec.serving_site() == pb::SERVING_SITE_SOURCE && !spec.has_restore() && !spec.is_quiesced();
}

}  // namespace tidemark
