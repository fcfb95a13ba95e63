// Chooses each stream's standby appliance, so that all others share the copies of a lost one. It does no I/O.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/group.pb.h"

namespace tidemark::coordinator {

using StandbyOverrides = google::protobuf::RepeatedPtrField<pb::StreamSpec::StandbyOverride>;

class StandbyPlanner {
 public:
  using AppliancePredicate = std::function<bool(const std::string&)>;

  // `appliances` may become standbys.
  explicit StandbyPlanner(const std::set<std::string>& appliances);

  void count_stream(const pb::StreamSpec& stream, double weight);

  // Returns the standby that the counted `stream` should have, or an empty string, and counts that one instead. The
  // present one stays unless another is much better. Those that are not suitable come last.
  std::string choose_standby(const pb::StreamSpec& stream, double weight, const AppliancePredicate& is_suitable);

  // These do the same for the loss of each single member. A planner uses either them or the two above.
  void count_overrides(const pb::StreamSpec& stream, double weight);
  StandbyOverrides choose_overrides(const pb::StreamSpec& stream, double weight, const AppliancePredicate& is_suitable);

 private:
  struct Takeovers {
    std::map<std::string, double> weights;  // What it would take, by the lost appliance.
    double total_weight = 0;
  };

  // In these two, `members` are those whose loss the standby covers.
  void count_standby(const std::vector<std::string>& members, const std::string& standby, double weight);
  std::string replace_standby(const pb::StreamSpec& stream, const std::vector<std::string>& members,
                              const std::string& present_standby, double weight, const AppliancePredicate& is_suitable);

  std::map<std::string, Takeovers> takeovers_;  // By standby.
};

}  // namespace tidemark::coordinator
