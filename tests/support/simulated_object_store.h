// A versioned bucket with object lock in memory, and a faulty connection to it.
#pragma once

#include <map>

#include "io/execution/runtime.h"
#include "object_store/object_store.h"

namespace tidemark {

// Tests may change it between events, as a holder of the credentials or a failing disk would.
struct SimulatedBucket {
  struct Version {
    Buffer content;
    WallTime creation_time;
    WallTime lock_end_time;
  };
  struct Faults {
    Duration minimum_latency = 1ms;
    Duration maximum_latency = 2ms;
    double request_loss_probability = 0;
    double reply_loss_probability = 0;  // The request takes effect, and fails.
  };

  // Adds a version even if the key has one.
  std::string add_version(const std::string& key, Version version);
  uint64_t measure_bytes() const;

  std::map<ObjectId, Version> versions;  // A newer version has a lower identifier.
  Faults faults;
  uint64_t request_count = 0;
  uint64_t read_bytes = 0;
  uint64_t version_count = 0;
};

// `bucket` must outlive the result.
std::unique_ptr<ObjectStore> connect_to_bucket(Runtime& runtime, SimulatedBucket& bucket);

}  // namespace tidemark
