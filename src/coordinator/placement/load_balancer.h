// Publishes the write rates of a group's streams, and commits the moves of their copies.
#pragma once

#include <map>

#include "coordinator/group/replicated_group.h"
#include "coordinator/placement/backlog_detector.h"
#include "coordinator/placement/rate_estimator.h"
#include "coordinator/placement/site_balancer.h"

namespace tidemark::coordinator {

class LoadBalancer {
 public:
  LoadBalancer(ReplicatedGroup& group, SiteBalancer& site_balancer);
  ~LoadBalancer();

  bool has_backlog() const;

 private:
  struct StreamMeters {
    RateEstimator rate;
    BacklogDetector backlog;
    uint64_t resync_bytes_total = 0;
  };

  Task<> measure_periodically();
  pb::GroupLoad measure_load(const pb::GroupLoad& published_load);
  Task<Status> publish_load();
  void measure_throughput();
  void count_bottlenecks();
  Task<Status> relieve_backlog();
  Task<> commit_plan(PlacementPlan plan);
  Versioned<pb::GroupLoad> get_published_load() const;
  void record_change(const PlacementChange& change, std::string_view reason) const;

  ReplicatedGroup& group_;
  SiteBalancer& site_balancer_;
  std::map<StreamId, StreamMeters> meters_;
  CapacityMeter capacity_meter_;
  bool had_recent_report_ = true;
  // By appliance: the consecutive measurements, up to the last one, after which it could have been relieved.
  std::map<std::string, int> bottleneck_counts_;
  TaskScope commits_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
