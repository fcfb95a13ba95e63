// Decides whether an image is a consistent cut of the recorded writes.
//
// A write is *visible* if one of its sectors holds it. It is *missing* if one of its sectors holds the initial content
// or a write that must precede it. The image is a cut at instant T exactly when every visible write was issued before T
// and every missing write was acknowledged after T, so such a T exists when
//
//   latest issue time of a visible write  <=  earliest acknowledgement time of a missing write.
//
// Two things can explain an absent write in later cuts only: a trim or write-zeroes request for the sectors that are
// zero, and a volatile cache that lost it. Such a write excludes the instants from its acknowledgement until that
// explanation, and it is missing if the latest instant that no write excludes precedes the explanation.
#pragma once

#include <mutex>
#include <vector>

#include "check/volume_scan.h"
#include "check/zero_index.h"

namespace tools {

struct CutRequirements {
  // No write acknowledged before this time may be missing.
  std::optional<int64_t> acknowledged_before_ns;
  // The cut's instant must lie in this closed interval.
  std::optional<std::pair<int64_t, int64_t>> instant_bounds_ns;
};

class CutCheck {
 public:
  CutCheck(const WriteIndex& index, ViolationLog& violations);

  // Thread-safe for different volumes.
  void add_volume(const std::string& name, const SectorMap& sectors);

  // Checks what spans volumes, after all were added. Returns the counts and the bounds of the instant.
  nlohmann::json finish_check(const CutRequirements& requirements);

 private:
  struct WriteState {
    bool is_checked : 1;
    bool is_visible : 1;
    bool is_missing : 1;
  };
  // A visible write, and a write that replaced part of it.
  using Overwrite = std::pair<WriteNumber, WriteNumber>;

  // A write that is missing from cuts before `explained_ns`.
  struct Absence {
    int64_t acknowledge_ns;
    int64_t explained_ns;
    WriteNumber number;
    bool needs_cache_loss;
  };

  void classify_write(WriteNumber number, const SectorMap& sectors, const ZeroIndex& zeros,
                      std::vector<Overwrite>& overwrites);
  void record_absence(WriteNumber number, const Write& write, int64_t explained_ns);
  void resolve_absences();
  void check_atomicity(WriteNumber number, const Write& write);
  void check_overwrite_order(const std::vector<Overwrite>& overwrites);
  void check_dependency(WriteNumber number, const Write& write);

  const WriteIndex& index_;
  ViolationLog& violations_;
  std::vector<WriteState> states_;
  std::mutex absences_mutex_;
  std::vector<Absence> absences_;
  uint64_t lost_unflushed_count_ = 0;
  uint64_t dependency_count_ = 0;
};

}  // namespace tools
