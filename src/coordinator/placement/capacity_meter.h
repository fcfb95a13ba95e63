// What each appliance has shown that it can commit of one group's streams. It does no I/O.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/time.h"

namespace tidemark::coordinator {

// In bytes per second.
struct Throughput {
  double committed = 0;
  double written = 0;  // By the hosts.
};

struct ObservedCapacity {
  bool keeps_up = false;              // It has committed more than was written in one of the last two measurements.
  double spare_bytes_per_second = 0;  // A lower bound, since only a backlog shows an appliance's limit.
};

class CapacityMeter {
 public:
  // `throughputs` has the sum over the streams of each appliance. One that it lacks is forgotten.
  void add_sample(const std::map<std::string, Throughput>& throughputs, MonotonicTime time);
  std::optional<ObservedCapacity> find_capacity(const std::string& appliance) const;

 private:
  struct History {
    Throughput previous;
    Throughput last;
    double peak_bytes_per_second = 0;
    MonotonicTime peak_time;
  };

  std::map<std::string, History> histories_;
};

}  // namespace tidemark::coordinator
