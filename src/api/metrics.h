// Prometheus metrics, derived from the results of admin operations. docs/monitoring.md lists them.
#pragma once

#include "api/status_warnings.h"
#include "control/admin/admin_request.h"

namespace tidemark {

struct MetricsInput {
  std::string appliance_name;
  Site site = Site::kSource;
  ExpiryTimes appliance_expiry_times;
  Result<Json> group_list;
  Result<Json> appliance_list;
  // These two are set only in a deployment with both directions.
  std::optional<Direction> direction;
  Result<Json> direction_list = Json::object();
};

// Returns the text exposition format. A value that is unknown has no sample.
std::string format_metrics(const MetricsInput& input);

}  // namespace tidemark
