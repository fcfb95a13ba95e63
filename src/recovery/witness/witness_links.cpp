#include "recovery/witness/witness_links.h"

#include "base/log.h"
#include "io/execution/ticks.h"

namespace tidemark {
namespace {

// The second one replaces a slow or failed one without etcd.
constexpr size_t kWitnessCount = 2;
constexpr size_t kMaximumPendingCalls = 2;
constexpr Duration kWitnessCallTimeout = 1s;
constexpr Duration kWitnessProbeInterval = 900ms;  // Below the caller's interval.
constexpr Duration kHedgeInterval = 4ms;
constexpr int kLatencySampleWeight = 4;

}  // namespace

WitnessLinks::WitnessLinks(const RecordedStream& stream, Signal& answered, Signal& plan_changed)
    : stream_(stream), answered_(answered), plan_changed_(plan_changed) {
  tasks_.spawn(hedge_late_requests());
}

const WitnessLinks::Link& WitnessLinks::get_link(const std::string& name) const {
  static const Link untested_link;
  const auto entry = links_.find(name);
  return entry == links_.end() ? untested_link : entry->second;
}

bool WitnessLinks::is_suitable(const std::string& name) const {
  const auto record = stream_.appliance.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + name);
  return record.exists() && !record->is_draining() && stream_.appliance.membership.is_fit(name) &&
         !contains_name(stream_.get_copy_set()->in_sync(), name) && !contains_name(stream_.list_placement(), name);
}

// The listed witnesses come first. The order of the others depends on the stream, which spreads the load.
std::vector<std::string> WitnessLinks::list_candidates() const {
  const auto copy_set = stream_.get_copy_set();
  std::vector<std::string> names;
  std::vector<std::string> unlisted_names;
  for (const std::string& key : stream_.appliance.mirror.list_keys(kAppliancePrefix)) {
    const std::string name = key.substr(kAppliancePrefix.size());
    if (is_suitable(name)) (contains_name(copy_set->witnesses(), name) ? names : unlisted_names).push_back(name);
  }
  for (size_t index = 0; index < unlisted_names.size(); ++index)
    names.push_back(unlisted_names[(stream_.identity.stream_id + index) % unlisted_names.size()]);
  return names;
}

void WitnessLinks::probe_appliances(const pb::CopyProgress& progress) {
  size_t usable_count = 0;
  for (const std::string& name : list_candidates()) {
    const Link& link = links_[name];
    if (link.state != Link::State::kFailed) ++usable_count;
    if (link.pending_send_times.empty() && link.last_send_time <= stream_.get_time() - kWitnessProbeInterval)
      tasks_.spawn(call_witness(name, progress));
    if (usable_count == kWitnessCount) return;
  }
}

std::vector<std::string> WitnessLinks::plan_witnesses() const {
  const auto copy_set = stream_.get_copy_set();
  std::vector<std::string> names = list_candidates();
  std::erase_if(names, [&](const std::string& name) {
    const Link::State state = get_link(name).state;
    return contains_name(copy_set->witnesses(), name) ? state == Link::State::kFailed : state != Link::State::kWorking;
  });
  names.resize(std::min(names.size(), kWitnessCount));
  std::ranges::sort(names);
  return names;
}

void WitnessLinks::begin_proposal(int64_t revision, const std::vector<std::string>& witnesses) {
  const auto copy_set = stream_.get_copy_set();
  for (const std::string& name : copy_set->witnesses()) {
    if (!contains_name(witnesses, name)) links_[name].removal_revision = revision;
  }
}

bool WitnessLinks::is_counted(const Versioned<pb::CopySet>& copy_set, const std::string& name) const {
  return contains_name(copy_set->witnesses(), name) && get_link(name).removal_revision != copy_set.revision &&
         !contains_name(copy_set->in_sync(), name);
}

Duration WitnessLinks::estimate_latency(const std::string& name) const {
  const Link& link = get_link(name);
  if (link.pending_send_times.empty()) return link.average_latency;
  return std::max<Duration>(link.average_latency, stream_.get_time() - *link.pending_send_times.begin());
}

std::optional<std::string> WitnessLinks::find_fastest_witness() const {
  const auto copy_set = stream_.get_copy_set();
  std::optional<std::string> fastest;
  for (const std::string& name : copy_set->witnesses()) {
    if (get_link(name).state == Link::State::kFailed || !is_counted(copy_set, name)) continue;
    if (!fastest || estimate_latency(name) < estimate_latency(*fastest)) fastest = name;
  }
  return fastest;
}

std::optional<Duration> WitnessLinks::find_expected_latency() const {
  return find_fastest_witness().transform(std::bind_front(&WitnessLinks::estimate_latency, this));
}

void WitnessLinks::request_record(pb::CopyProgress progress) {
  requested_progress_ = std::move(progress);
  send_requested_progress();
  record_requested_.notify_all();
}

bool WitnessLinks::has_unrecorded_request() const {
  return requested_progress_.view() != 0 && !has_record(from_proto(requested_progress_.position()));
}

void WitnessLinks::send_requested_progress() {
  const std::optional<std::string> name = has_unrecorded_request() ? find_fastest_witness() : std::nullopt;
  if (!name) return;
  const Link& link = get_link(*name);
  if (link.counted_position < from_proto(requested_progress_.position()) &&
      link.pending_send_times.size() < kMaximumPendingCalls)
    tasks_.spawn(call_witness(*name, requested_progress_));
}

Task<> WitnessLinks::call_witness(std::string name, pb::CopyProgress progress) {
  Link& link = links_[name];
  const std::optional<StreamPosition> counted_position =
      is_counted(stream_.get_copy_set(), name) ? std::optional(from_proto(progress.position())) : std::nullopt;
  link.counted_position = counted_position;
  const MonotonicTime send_time = link.last_send_time.emplace(stream_.get_time());
  const auto pending_entry = link.pending_send_times.insert(send_time);
  pb::RecordCommit request;
  request.set_stream_id(stream_.identity.stream_id);
  *request.mutable_progress() = std::move(progress);
  const auto reply = co_await stream_.get_route(name, ChannelClass::kControl).call(request, kWitnessCallTimeout);

  link.pending_send_times.erase(pending_entry);
  const Duration latency = stream_.get_time() - send_time;
  // A spare witness has one sample a second, so a fast one replaces its average at once.
  link.average_latency =
      std::min(latency, link.average_latency + (latency - link.average_latency) / kLatencySampleWeight);
  const Link::State state = reply ? Link::State::kWorking : Link::State::kFailed;
  if (std::exchange(link.state, state) != state) {
    plan_changed_.notify_all();
    if (!reply) {
      spdlog::info("witness_failed stream={} witness={} error={}", format_id(stream_.identity.stream_id), name,
                   reply.error().message);
    }
  }
  if (reply) {
    recorded_position_ = std::max(recorded_position_, counted_position);
  } else {
    link.counted_position.reset();
  }
  answered_.notify_all();
  send_requested_progress();
}

// The estimate of a witness grows while its reply is late, until the other one is the fastest.
Task<> WitnessLinks::hedge_late_requests() {
  while (true) {
    if (!has_unrecorded_request() || !find_fastest_witness()) co_await record_requested_.wait();
    co_await sleep_for(stream_.runtime, get_time_until_tick(stream_.runtime, kHedgeInterval));
    send_requested_progress();
  }
}

}  // namespace tidemark
