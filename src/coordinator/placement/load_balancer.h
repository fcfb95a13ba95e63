// Publishes the write rates of a group's streams, and moves their copies to even out the site's appliances.
#pragma once

#include <map>

#include "coordinator/group_context.h"
#include "coordinator/placement/backlog_detector.h"
#include "coordinator/placement/load_model.h"
#include "coordinator/placement/rate_estimator.h"

namespace tidemark::coordinator {

// Shared by an appliance's coordinators, because finding the site's next change takes time in proportion to all groups.
class SiteChangeCache {
 public:
  // Returns the stream of a recently found change, which may be outdated.
  std::optional<StreamId> find_changed_stream(const ApplianceContext& appliance);

 private:
  std::optional<StreamId> stream_id_;
  MonotonicTime expiry_time_ = MonotonicTime::min();
};

// Every coordinator derives the same change from the same etcd revision, and the one whose group it concerns makes it.
// So one copy of the site moves at a time.
class LoadBalancer {
 public:
  LoadBalancer(GroupContext& group, SiteChangeCache& site_changes);

 private:
  struct StreamMeters {
    RateEstimator rate;
    BacklogDetector backlog;
    uint64_t resync_bytes_total = 0;
  };

  Task<> balance_periodically();
  pb::GroupLoad measure_load(const pb::GroupLoad& published_load);
  Task<Status> publish_load();
  Task<Status> relieve_backlog();
  Task<Status> change_placement();
  Versioned<pb::GroupLoad> get_published_load() const;
  void record_change(const PlacementChange& change, std::string_view reason) const;

  GroupContext& group_;
  SiteChangeCache& site_changes_;
  std::map<StreamId, StreamMeters> meters_;
  MonotonicTime fast_interval_end_time_;
  int backlog_count_ = 0;  // Of consecutive measurements with a backlogged stream.
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
