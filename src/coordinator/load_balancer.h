// Publishes the write rates of a group's streams, and moves their copies to even out the site's appliances.
#pragma once

#include <map>

#include "coordinator/group_context.h"
#include "coordinator/rate_estimator.h"

namespace tidemark::coordinator {

// Every coordinator derives the same change from the same etcd revision, and the one whose group it concerns makes it.
// So one copy of the site moves at a time.
class LoadBalancer {
 public:
  explicit LoadBalancer(GroupContext& group);

 private:
  Task<> balance_periodically();
  pb::GroupLoad measure_load(const pb::GroupLoad& published_load);
  Task<Status> publish_load();
  Task<Status> change_placement();

  GroupContext& group_;
  std::map<StreamId, RateEstimator> estimators_;
  MonotonicTime fast_interval_end_time_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
