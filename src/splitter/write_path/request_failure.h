// The last client request that a volume's disk or state file has failed, for the group's status.
#pragma once

#include <optional>
#include <string>

#include "base/extent.h"
#include "base/units.h"

namespace tidemark::splitter {

// A client often stops at its first error, and a full disk still accepts overwrites. So a failure is reported until a
// write to the same extent succeeds, or for kReportPeriod, which exceeds the interval of a monitoring system.
class RequestFailure {
 public:
  static constexpr Duration kReportPeriod = 15min;

  void record_failure(Extent extent, const Error& error, MonotonicTime now) { failure_ = {extent, error.message, now}; }
  void record_successful_write(Extent extent) {
    if (failure_ && extent.offset <= failure_->extent.offset && extent.get_end() >= failure_->extent.get_end()) {
      failure_.reset();
    }
  }

  // Returns an empty string if there is no failure to report.
  std::string describe_failure(const std::string& volume, MonotonicTime now) const {
    if (!failure_ || now - failure_->time > kReportPeriod) return "";
    return fmt::format("a client's request to volume={} failed {} ago: {}", volume,
                       format_duration(std::chrono::floor<std::chrono::seconds>(now - failure_->time)),
                       failure_->message);
  }

 private:
  struct Failure {
    Extent extent;
    std::string message;
    MonotonicTime time;
  };

  std::optional<Failure> failure_;
};

}  // namespace tidemark::splitter
