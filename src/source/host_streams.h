// A group's specification, indexed by host, so that one host's request does not cost time for every other. It does no
// I/O.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "protocol/group.pb.h"

namespace tidemark {

class HostStreams {
 public:
  explicit HostStreams(std::shared_ptr<const pb::GroupSpec> spec);

  bool is_for(const pb::GroupSpec& spec) const { return spec_.get() == &spec; }
  const std::set<std::string>& get_active_hosts() const { return active_hosts_; }
  int64_t get_active_stream_count() const { return active_stream_count_; }
  std::vector<uint64_t> list_joining_stream_ids(const std::string& host) const;
  // Returns the specification without the streams of other hosts.
  pb::GroupSpec build_host_spec(const std::string& host) const;

 private:
  std::shared_ptr<const pb::GroupSpec> spec_;
  pb::GroupSpec spec_without_streams_;
  std::multimap<std::string_view, const pb::StreamSpec*> streams_;  // By host; they refer to `spec_`.
  std::set<std::string> active_hosts_;
  int64_t active_stream_count_ = 0;
};

}  // namespace tidemark
