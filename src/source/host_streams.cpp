#include "source/host_streams.h"

#include "protocol/group_spec.h"

namespace tidemark {

HostStreams::HostStreams(std::shared_ptr<const pb::GroupSpec> spec)
    : spec_(std::move(spec)), spec_without_streams_(*spec_), active_hosts_(list_active_hosts(*spec_)) {
  spec_without_streams_.mutable_streams()->DeleteSubrange(0, spec_->streams_size());
  for (const pb::StreamSpec& stream : spec_->streams()) {
    streams_.emplace(stream.host(), &stream);
    if (is_active(stream)) ++active_stream_count_;
  }
}

std::vector<uint64_t> HostStreams::list_joining_stream_ids(const std::string& host) const {
  std::vector<uint64_t> stream_ids;
  for (auto [entry, end] = streams_.equal_range(host); entry != end; ++entry) {
    if (entry->second->is_joining() && is_active(*entry->second)) stream_ids.push_back(entry->second->id());
  }
  return stream_ids;
}

pb::GroupSpec HostStreams::build_host_spec(const std::string& host) const {
  pb::GroupSpec spec = spec_without_streams_;
  for (auto [entry, end] = streams_.equal_range(host); entry != end; ++entry) *spec.add_streams() = *entry->second;
  return spec;
}

}  // namespace tidemark
