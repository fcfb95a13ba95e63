// Asks an appliance that does not answer pings, through etcd, whether it runs and what it reaches.
#pragma once

#include <map>
#include <string>

#include "control/appliance_context.h"

namespace tidemark {

class EtcdProbes {
 public:
  // Answers the probes of other appliances.
  explicit EtcdProbes(ApplianceContext& context);

  // Whether `name` has left several probes unanswered, or has answered that it is a worse leader than this appliance.
  // The probes start with the first call, and continue for as long as it is repeated.
  bool should_replace(const std::string& name);

 private:
  struct Target {
    MonotonicTime last_query_time;
    int64_t reply_revision = 0;
    int unanswered_count = 0;
    std::optional<pb::ProbeReply> reply;  // The last one since the probes started.
  };

  pb::ProbeReply build_reply() const;
  Task<> answer_probes();
  Task<> send_probes(std::string name);

  ApplianceContext& context_;
  std::map<std::string, Target> targets_;
  TaskScope tasks_;
};

}  // namespace tidemark
