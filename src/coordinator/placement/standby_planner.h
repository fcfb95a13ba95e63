// Chooses each stream's standby appliance, so that all others share the copies of a lost one. It does no I/O.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "protocol/group.pb.h"

namespace tidemark::coordinator {

class StandbyPlanner {
 public:
  using AppliancePredicate = std::function<bool(const std::string&)>;

  // `appliances` may become standbys.
  explicit StandbyPlanner(const std::set<std::string>& appliances);

  void count_stream(const pb::StreamSpec& stream, double weight) { count_standby(stream, stream.standby(), weight); }

  // Returns the standby that the counted `stream` should have, or an empty string, and counts that one instead. The
  // present one stays unless another is much better. Those that are not suitable come last.
  std::string choose_standby(const pb::StreamSpec& stream, double weight, const AppliancePredicate& is_suitable);

 private:
  struct Takeovers {
    std::map<std::string, double> weights;  // What it would take, by the lost appliance.
    double total_weight = 0;
  };

  void count_standby(const pb::StreamSpec& stream, const std::string& standby, double weight);

  std::map<std::string, Takeovers> takeovers_;  // By standby.
};

}  // namespace tidemark::coordinator
