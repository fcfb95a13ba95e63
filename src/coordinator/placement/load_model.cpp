#include "coordinator/placement/load_model.h"

#include <algorithm>
#include <tuple>

#include "control/copy_sets.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// Two appliances count as balanced up to this ratio of their traffic.
constexpr double kBalancedRatio = 1.05;
// A stream is at most this share of the difference that it narrows, so only a large change of rates moves it back.
constexpr double kMaximumDifferenceShare = 0.75;
// Of an appliance's mean copy. Moving a lighter one costs a rebuild and relieves nothing.
constexpr double kMinimumWeightShare = 0.25;
// An appliance takes no further work while this share of its traffic is backlogged.
constexpr double kSlowApplianceShare = 1.0 / 3;
// For the choice of a replacement, an appliance with a limit counts as this much busier.
constexpr double kLimitedApplianceFactor = 1.2;
// Of an appliance's mean traffic to its backups. In a small site, a pair may have twice its equal share instead.
constexpr double kMaximumPairShare = 0.5;
// The time of a move of nothing, in bytes.
constexpr double kMoveOverheadBytes = 256 * kMebibyte;

// Returns half of the decrease in the sum of squares when `weight` goes from `from` to `to`.
double compute_gain(double weight, double from, double to) { return weight * (from - to - weight); }

bool narrows_imbalance(double weight, double from, double to) {
  return from > to * kBalancedRatio && weight <= (from - to) * kMaximumDifferenceShare;
}

}  // namespace

void PlacementChange::apply(pb::StreamSpec& stream) const {
  for (std::string& name : *stream.mutable_appliances()) {
    if (name == from_appliance || name == to_appliance) name = name == from_appliance ? to_appliance : from_appliance;
  }
}

LoadModel::LoadModel(const std::set<std::string>& appliances, StreamLoads loads) : loads_(std::move(loads)) {
  for (const std::string& appliance : appliances) traffic_[appliance] = {};
}

pb::GroupLoad::Stream LoadModel::get_load(StreamId stream_id) const {
  const auto load = loads_.find(stream_id);
  return load == loads_.end() ? pb::GroupLoad::Stream() : load->second;
}

double LoadModel::get_weight(StreamId stream_id) const {
  return static_cast<double>(get_load(stream_id).bytes_per_second() + kBaseBytesPerSecond);
}

double LoadModel::get_sustained_weight(StreamId stream_id) const {
  return get_weight(stream_id) - static_cast<double>(get_load(stream_id).burst_bytes_per_second());
}

double LoadModel::get_pair_traffic(const std::string& primary, const std::string& backup) const {
  const auto traffic = traffic_.find(backup);
  if (traffic == traffic_.end()) return 0;
  const auto pair = traffic->second.by_primary.find(primary);
  return pair == traffic->second.by_primary.end() ? 0 : pair->second;
}

void LoadModel::count_copy(const pb::StreamSpec& stream, int copy_index) {
  const auto entry = traffic_.find(stream.appliances(copy_index));
  if (entry == traffic_.end() || !is_active(stream)) return;
  Traffic& traffic = entry->second;
  const double weight = get_weight(stream.id());
  traffic.received += weight;
  traffic.sustained += get_sustained_weight(stream.id());
  (copy_index == 0 ? traffic.primary : traffic.by_primary[stream.appliances(0)]) += weight;
  ++traffic.copy_count;
  if (get_load(stream.id()).is_backlogged()) traffic.backlogged += weight;
}

void LoadModel::add_limit(const pb::GroupLoad::Limit& limit) {
  const auto entry = traffic_.find(limit.appliance());
  if (entry == traffic_.end()) return;
  entry->second.primary_limit = std::min(entry->second.primary_limit, limit.bytes_per_second());
}

bool LoadModel::has_room_for_primary(const std::string& appliance, double weight) const {
  const Traffic& traffic = traffic_.at(appliance);
  return traffic.backlogged <= traffic.received * kSlowApplianceShare &&
         (traffic.primary + weight) * kBalancedRatio < traffic.primary_limit;
}

// A pair of machines carries less than either does with all of its peers.
bool LoadModel::overloads_pair(const std::string& primary, const std::string& backup, double weight) const {
  if (traffic_.size() <= 2) return false;
  double total_traffic = 0;
  for (const auto& [name, traffic] : traffic_) total_traffic += traffic.primary;
  const auto appliance_count = static_cast<double>(traffic_.size());
  const double share = std::max(kMaximumPairShare, 2 / (appliance_count - 1));
  const double pair_traffic = get_pair_traffic(primary, backup);
  return pair_traffic > weight * kMinimumWeightShare && pair_traffic + weight > share * total_traffic / appliance_count;
}

void LoadModel::count_group(const pb::GroupSpec& spec) {
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (int index = 0; index < stream.appliances_size(); ++index) count_copy(stream, index);
  }
}

void LoadModel::set_disk_capacity(const std::string& appliance, uint64_t spare_bytes, uint64_t maximum_bytes) {
  traffic_.at(appliance).spare_bytes = spare_bytes;
  traffic_.at(appliance).maximum_bytes = maximum_bytes;
}

void LoadModel::add_copies(pb::StreamSpec& stream, size_t copy_count,
                           const std::function<CopySize(const std::string&)>& get_missing_size) {
  while (static_cast<size_t>(stream.appliances_size()) < copy_count) {
    std::vector<std::tuple<uint64_t, double, double, std::string>> candidates;
    for (const auto& [name, traffic] : traffic_) {
      const CopySize size = get_missing_size(name);
      if (contains_name(stream.appliances(), name) || !size.can_fit(traffic.maximum_bytes)) continue;
      const uint64_t required_bytes = size.stored_bytes + 1;  // Even an empty copy needs some room.
      double shared_traffic = 0;
      for (const std::string& member : stream.appliances()) shared_traffic += get_pair_traffic(member, name);
      candidates.emplace_back(required_bytes - std::min(required_bytes, traffic.spare_bytes),
                              traffic.received * (traffic.is_limited() ? kLimitedApplianceFactor : 1), shared_traffic,
                              name);
    }
    if (candidates.empty()) return;
    stream.add_appliances(std::get<std::string>(std::ranges::min(candidates)));
    Traffic& target = traffic_.at(*stream.appliances().rbegin());
    const CopySize size = get_missing_size(*stream.appliances().rbegin());
    target.spare_bytes -= std::min(target.spare_bytes, size.stored_bytes);
    target.maximum_bytes -= std::min(target.maximum_bytes, size.unpinned_bytes);
    count_copy(stream, stream.appliances_size() - 1);
  }
}

double LoadModel::score_move(const pb::StreamSpec& stream, const std::string& from, const std::string& to) const {
  const Traffic& source = traffic_.at(from);
  const Traffic& target = traffic_.at(to);
  const double weight = get_weight(stream.id());
  if (target.is_limited() || !narrows_imbalance(weight, source.received, target.received) ||
      compute_gain(get_sustained_weight(stream.id()), source.sustained, target.sustained) < 0 ||
      !has_room_for_primary(to, from == stream.appliances(0) ? weight : 0) ||
      weight < source.received / static_cast<double>(source.copy_count) * kMinimumWeightShare) {
    return 0;
  }
  // Among similar moves, prefer one that also evens out the primaries, and the traffic between pairs of machines.
  const std::string& primary = stream.appliances(0);
  double side_gain = from == primary
                         ? compute_gain(weight, source.primary, target.primary)
                         : compute_gain(weight, get_pair_traffic(primary, from), get_pair_traffic(primary, to));
  for (int index = 1; from == primary && index < stream.appliances_size(); ++index) {
    const std::string& backup = stream.appliances(index);
    side_gain += compute_gain(weight, get_pair_traffic(from, backup), get_pair_traffic(to, backup));
  }
  const double gain = compute_gain(weight, source.received, target.received);
  const double moved_bytes = static_cast<double>(get_load(stream.id()).stored_bytes()) + kMoveOverheadBytes;
  return (gain + std::clamp(side_gain, -gain, gain) / 2) / moved_bytes;
}

double LoadModel::score_handover(const pb::StreamSpec& stream, const std::string& from, const std::string& to) const {
  if (from != stream.appliances(0) || get_load(stream.id()).bytes_per_second() < kBaseBytesPerSecond) return 0;
  const double weight = get_weight(stream.id());
  const double source = traffic_.at(from).primary;
  const double target = traffic_.at(to).primary;
  return narrows_imbalance(weight, source, target) && has_room_for_primary(to, weight) &&
                 !overloads_pair(to, from, weight)
             ? compute_gain(weight, source, target)
             : 0;
}

std::optional<PlacementChange> LoadModel::find_best_change(const std::vector<const pb::StreamSpec*>& streams,
                                                           bool may_move_copies) const {
  // A change costs throughput, which a site with a growing backlog does not have to spare.
  if (std::ranges::any_of(traffic_, [](const auto& entry) { return entry.second.backlogged > 0; })) return std::nullopt;
  std::optional<PlacementChange> best_change;
  std::pair best_rank(false, 0.0);
  for (const pb::StreamSpec* stream : streams) {
    for (const std::string& from : stream->appliances()) {
      if (!traffic_.contains(from)) continue;
      for (const auto& [to, traffic] : traffic_) {
        const bool is_move = !contains_name(stream->appliances(), to);
        if (is_move && !may_move_copies) continue;
        const std::pair rank(is_move, is_move ? score_move(*stream, from, to) : score_handover(*stream, from, to));
        if (rank.second <= 0 || rank <= best_rank) continue;
        best_rank = rank;
        best_change = PlacementChange{stream->id(), from, to, is_move};
      }
    }
  }
  return best_change;
}

bool LoadModel::may_relieve(const PlacementChange& change, const pb::StreamSpec& stream) const {
  const Traffic& source = traffic_.at(change.from_appliance);
  const Traffic& target = traffic_.at(change.to_appliance);
  const bool is_primary = change.from_appliance == stream.appliances(0);
  const double weight = get_weight(stream.id());
  if (source.backlogged < target.backlogged || target.backlogged > target.received * kSlowApplianceShare) return false;
  // The backlog of a few streams may be due to their hosts, the link between the sites or their other appliances.
  if (source.backlogged <= std::max(weight, source.received * (1 - kSlowApplianceShare)) ||
      !has_room_for_primary(change.to_appliance, is_primary ? weight : 0)) {
    return false;
  }
  if (change.is_move) return !target.is_limited();
  return is_primary && !overloads_pair(change.to_appliance, change.from_appliance, weight);
}

std::optional<PlacementChange> LoadModel::find_relief(const std::vector<const pb::StreamSpec*>& streams,
                                                      bool may_move_copies) const {
  std::optional<PlacementChange> relief;
  std::tuple best_rank(0.0, false, 0.0);
  for (const pb::StreamSpec* stream : streams) {
    if (!get_load(stream->id()).is_backlogged()) continue;
    for (const std::string& from : stream->appliances()) {
      if (!traffic_.contains(from)) continue;
      for (const auto& [to, target] : traffic_) {
        const PlacementChange change{stream->id(), from, to, !contains_name(stream->appliances(), to)};
        if (to == from || (change.is_move && !may_move_copies) || !may_relieve(change, *stream)) continue;
        const std::tuple rank(traffic_.at(from).backlogged, !change.is_move,
                              -(change.is_move ? target.received : target.primary) - get_weight(stream->id()));
        if (rank <= best_rank) continue;
        best_rank = rank;
        relief = change;
      }
    }
  }
  return relief;
}

}  // namespace tidemark::coordinator
