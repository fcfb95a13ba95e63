#include "coordinator/placement/load_model.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <tuple>

#include "control/copy_sets.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// Two appliances count as balanced up to this ratio of their traffic.
constexpr double kBalancedRatio = 1.05;
// Balancing starts only above this ratio, which the streams' rates do not reach by their usual variation.
constexpr double kToleratedRatio = 1.25;
// A stream is at most this share of the difference that it narrows, so only a large change of rates moves it back.
constexpr double kMaximumDifferenceShare = 0.75;
// Of an appliance's mean copy. Moving a lighter one costs a rebuild and relieves nothing.
constexpr double kMinimumWeightShare = 0.25;
// An appliance counts as slow while this share of its traffic is backlogged.
constexpr double kSlowApplianceShare = 1.0 / 3;
// For the choice of a replacement, an appliance with a limit counts as this much busier.
constexpr double kLimitedApplianceFactor = 1.2;
// The limits of reliefs keep copies from at most this fraction of the appliances.
constexpr ptrdiff_t kLimitedApplianceDivisor = 4;
// A backlogged appliance takes a copy of one that then still receives this much more.
constexpr double kBackloggedImbalanceRatio = 1.25;
// Of an appliance's mean traffic to its backups. In a small site, a pair may have twice its equal share instead.
constexpr double kMaximumPairShare = 0.5;
// The time of a move of nothing, in bytes.
constexpr double kMoveOverheadBytes = 256 * kMebibyte;
// An appliance sends or receives this many moves at once: more if they are small, because those mostly wait.
constexpr double kMinimumConcurrentMoves = 2;
constexpr double kMaximumConcurrentMoves = 8;
constexpr double kConcurrentMoveBytes = 2 * kGibibyte;
// A copy up to this size moves in about the time that it takes to recognize a backlog.
constexpr uint64_t kShortMoveBytes = 2 * kGibibyte;
// Of an appliance's traffic, for the short moves of one relief.
constexpr double kReliefShare = 0.34;
// An appliance that receives this multiple of the mean may be no slower than the others, so a relief ends at the mean.
constexpr double kBusyApplianceRatio = 1.1;
// A receiver may have this share of its other traffic backlogged, because it shares streams with other slow appliances.
constexpr double kMaximumReceiverBacklogShare = 0.5;
// An appliance is relieved only while its evidence is at least this fraction of the strongest against any.
constexpr double kMinimumEvidenceShare = 0.85;
// Stored data counts like a stream that writes it in this time, so large idle copies are balanced by their size.
constexpr double kStoredDataSeconds = 3 * 24 * 3600;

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
  if (stream.standby() == to_appliance) stream.clear_standby();
}

LoadModel::LoadModel(const std::set<std::string>& appliances, StreamLoads loads) : loads_(std::move(loads)) {
  for (const std::string& appliance : appliances) traffic_[appliance] = {};
}

const pb::GroupLoad::Stream& LoadModel::get_load(StreamId stream_id) const {
  const auto load = loads_.find(stream_id);
  return load == loads_.end() ? pb::GroupLoad::Stream::default_instance() : load->second;
}

double LoadModel::get_weight(StreamId stream_id) const {
  const pb::GroupLoad::Stream& load = get_load(stream_id);
  return static_cast<double>(load.bytes_per_second() + kBaseBytesPerSecond) +
         std::floor(static_cast<double>(load.stored_bytes()) / kStoredDataSeconds);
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

void LoadModel::count_received_traffic(StreamId stream_id, const std::string& appliance, int sign) {
  Traffic& traffic = traffic_.at(appliance);
  const double weight = sign * get_weight(stream_id);
  traffic.received += weight;
  traffic.sustained += sign * get_sustained_weight(stream_id);
  traffic.copy_count += sign;
  if (get_load(stream_id).is_backlogged()) traffic.backlogged += weight;
  if (contains_name(get_load(stream_id).limiting_appliances(), appliance)) traffic.limiting += weight;
}

void LoadModel::count_copy(const pb::StreamSpec& stream, int copy_index, int sign) {
  const auto entry = traffic_.find(stream.appliances(copy_index));
  if (entry == traffic_.end() || !is_active(stream)) return;
  count_received_traffic(stream.id(), entry->first, sign);
  Traffic& traffic = entry->second;
  (copy_index == 0 ? traffic.primary : traffic.by_primary[stream.appliances(0)]) += sign * get_weight(stream.id());
}

void LoadModel::count_standby(const pb::StreamSpec& stream, const std::string& standby) {
  if (traffic_.contains(standby) && is_active(stream) && !contains_name(stream.appliances(), standby))
    count_received_traffic(stream.id(), standby, 1);
}

void LoadModel::set_observed_capacities(const CapacityMeter& meter) {
  for (auto& [name, traffic] : traffic_) traffic.capacity = meter.find_capacity(name);
}

void LoadModel::add_limit(const pb::GroupLoad::Limit& limit) {
  const auto entry = traffic_.find(limit.appliance());
  if (entry == traffic_.end()) return;
  entry->second.primary_limit = std::min(entry->second.primary_limit, limit.bytes_per_second());
  entry->second.received_share_limit = std::min(entry->second.received_share_limit, limit.received_share());
}

double LoadModel::sum_received_traffic() const {
  double total_traffic = 0;
  for (const auto& [name, traffic] : traffic_) total_traffic += traffic.received;
  return total_traffic;
}

ptrdiff_t LoadModel::get_maximum_limit_count() const {
  return std::max(std::ssize(traffic_) / kLimitedApplianceDivisor, ptrdiff_t{1});
}

// Only the lowest limits of reliefs apply, because the remaining appliances would otherwise get every new copy.
bool LoadModel::has_room_for_copy(const std::string& appliance, double weight) const {
  const Traffic& traffic = traffic_.at(appliance);
  if (!traffic.is_limited()) return true;
  if (traffic.received_share_limit == 0) return false;
  const auto lower_limit_count = std::ranges::count_if(traffic_, [&](const auto& entry) {
    return std::tie(entry.second.received_share_limit, entry.first) < std::tie(traffic.received_share_limit, appliance);
  });
  return lower_limit_count >= get_maximum_limit_count() ||
         (traffic.received + weight) * kBalancedRatio <= traffic.received_share_limit * sum_received_traffic();
}

bool LoadModel::is_suitable(const std::string& appliance, uint64_t stored_bytes) const {
  const auto entry = traffic_.find(appliance);
  return entry != traffic_.end() && has_room_for_copy(appliance, 0) && entry->second.spare_bytes > stored_bytes;
}

bool LoadModel::has_spare_space_for(const pb::StreamSpec& stream) const {
  return std::ranges::any_of(traffic_, [&](const auto& entry) {
    return entry.second.spare_bytes != 0 && !contains_name(stream.appliances(), entry.first);
  });
}

ReplacementBudget LoadModel::get_replacement_budget() const {
  ReplacementBudget budget{.appliance_count = traffic_.size()};
  double backlogged = 0;
  for (const auto& [name, traffic] : traffic_) {
    if (traffic.primary_limit == 0) budget.evicted_appliances.insert(name);
    backlogged += traffic.backlogged;
  }
  budget.is_site_backlogged = backlogged > sum_received_traffic() / 2;
  return budget;
}

bool LoadModel::has_room_for_primary(const std::string& appliance, double weight) const {
  const Traffic& traffic = traffic_.at(appliance);
  return (traffic.primary + weight) * kBalancedRatio < traffic.primary_limit;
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
                           const std::function<CopySize(const std::string&)>& get_missing_size,
                           const std::string& preferred_appliance) {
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
    const bool uses_preferred = !contains_name(stream.appliances(), preferred_appliance) &&
                                is_suitable(preferred_appliance, get_missing_size(preferred_appliance).stored_bytes);
    stream.add_appliances(uses_preferred ? preferred_appliance : std::get<std::string>(std::ranges::min(candidates)));
    if (stream.standby() == *stream.appliances().rbegin()) stream.clear_standby();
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
  if (!has_room_for_copy(to, weight) || !can_transfer(stream, to) ||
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
  return traffic_.at(from).transfer_share == 0 && traffic_.at(to).transfer_share == 0 &&
                 has_room_for_primary(to, weight) && !overloads_pair(to, from, weight)
             ? compute_gain(weight, source, target)
             : 0;
}

double LoadModel::get_transfer_share(StreamId stream_id) const {
  return std::clamp(static_cast<double>(get_load(stream_id).stored_bytes()) / kConcurrentMoveBytes,
                    1 / kMaximumConcurrentMoves, 1 / kMinimumConcurrentMoves);
}

void LoadModel::count_transfer(StreamId stream_id, const std::string& sender, const std::string& receiver,
                               bool is_rebuild) {
  for (const std::string& name : {sender, receiver}) {
    const auto entry = traffic_.find(name);
    if (entry == traffic_.end()) continue;
    Traffic& traffic = entry->second;
    traffic.transfer_share += is_rebuild ? 1 : get_transfer_share(stream_id);
    if (name == receiver) traffic.spare_bytes -= std::min(traffic.spare_bytes, get_load(stream_id).stored_bytes());
  }
}

void LoadModel::count_leaving_copy(StreamId stream_id, const std::string& appliance) {
  const auto entry = traffic_.find(appliance);
  if (entry == traffic_.end()) return;
  entry->second.has_leaving_copy = true;
  entry->second.has_small_leaving_copy |= is_short_move(stream_id);
}

bool LoadModel::can_transfer(const pb::StreamSpec& stream, const std::string& receiver) const {
  const auto sender = traffic_.find(stream.appliances(0));
  const Traffic& target = traffic_.at(receiver);
  return sender != traffic_.end() && target.spare_bytes / 2 > get_load(stream.id()).stored_bytes() &&
         std::max(sender->second.transfer_share, target.transfer_share) + get_transfer_share(stream.id()) <= 1;
}

void LoadModel::count_change(const pb::StreamSpec& stream, const PlacementChange& change) {
  pb::StreamSpec changed_stream = stream;
  change.apply(changed_stream);
  for (int index = 0; index < stream.appliances_size(); ++index) {
    count_copy(stream, index, -1);
    count_copy(changed_stream, index);
  }
  if (change.is_move) {
    count_leaving_copy(stream.id(), change.from_appliance);
    return count_transfer(stream.id(), stream.appliances(0), change.to_appliance, false);
  }
  // The writers of a stream resend their batches after a change of its primary, so an appliance makes one at a time.
  traffic_.at(change.from_appliance).transfer_share = traffic_.at(change.to_appliance).transfer_share = 1;
}

LoadModel::Candidate LoadModel::find_best_target(const pb::StreamSpec& stream, const std::string& from,
                                                 bool is_move) const {
  const double weight = get_weight(stream.id());
  const auto balanced_field = is_move ? &Traffic::received : &Traffic::primary;
  const Traffic& source = traffic_.at(from);
  Candidate best;
  for (const auto& [to, target] : traffic_) {
    if (!narrows_imbalance(weight, source.*balanced_field, target.*balanced_field) ||
        contains_name(stream.appliances(), to) == is_move) {
      continue;
    }
    const double score = is_move ? score_move(stream, from, to) : score_handover(stream, from, to);
    if (score > best.score) best = {&stream, {stream.id(), from, to, is_move}, score};
  }
  return best;
}

// Scoring every copy again after each change would take seconds on a large site. So each appliance's copies are ranked
// once, and only the first of each are compared.
std::vector<PlacementChange> LoadModel::select_changes(const std::vector<const pb::StreamSpec*>& streams,
                                                       bool is_move) {
  // By appliance, and by whether that is the primary. The best candidate is the last.
  std::map<std::pair<std::string, bool>, std::vector<Candidate>> rankings;
  for (const pb::StreamSpec* stream : streams) {
    for (const std::string& from : stream->appliances()) {
      if (!traffic_.contains(from)) continue;
      if (Candidate candidate = find_best_target(*stream, from, is_move); candidate.score > 0)
        rankings[{from, from == stream->appliances(0)}].push_back(std::move(candidate));
    }
  }
  for (auto& [source, ranking] : rankings) std::ranges::sort(ranking, {}, &Candidate::score);
  std::vector<PlacementChange> changes;
  std::set<StreamId> changed_stream_ids;
  while (true) {
    Candidate best;
    for (auto& [source, ranking] : rankings) {
      for (; !ranking.empty(); ranking.pop_back()) {
        const pb::StreamSpec& stream = *ranking.back().stream;
        if (changed_stream_ids.contains(stream.id())) continue;
        Candidate candidate = find_best_target(stream, source.first, is_move);
        if (candidate.score == 0) continue;
        if (candidate.score > best.score) best = std::move(candidate);
        break;
      }
    }
    if (best.stream == nullptr) return changes;
    count_change(*best.stream, best.change);
    changed_stream_ids.insert(best.change.stream_id);
    changes.push_back(std::move(best.change));
  }
}

std::vector<PlacementChange> LoadModel::plan_changes(const std::vector<const pb::StreamSpec*>& streams) {
  // A change costs throughput, which a site with a lasting backlog does not have to spare.
  if (std::ranges::any_of(traffic_, [](const auto& entry) { return entry.second.backlogged > 0; })) return {};
  std::vector<PlacementChange> moves = select_changes(streams, true);
  return moves.empty() ? select_changes(streams, false) : moves;
}

bool LoadModel::exceeds_tolerance() const {
  return !traffic_.empty() && std::ranges::any_of(std::array{&Traffic::received, &Traffic::primary}, [&](auto field) {
    const auto [lowest, highest] = std::ranges::minmax(traffic_ | std::views::values | std::views::transform(field));
    return highest > lowest * kToleratedRatio;
  });
}

// The backlog of a few streams may be due to their hosts, the link between the sites or their other appliances.
bool LoadModel::Traffic::is_mostly_backlogged() const { return backlogged > received * (1 - kSlowApplianceShare); }

bool LoadModel::has_mostly_backlogged_appliance() const {
  return std::ranges::any_of(traffic_ | std::views::values, &Traffic::is_mostly_backlogged);
}

// In a catch-up or an overloaded site, healthy appliances are saturated too, and the queue moves between them.
bool LoadModel::is_source_limiting(const PlacementChange& change) const {
  const Traffic& source = traffic_.at(change.from_appliance);
  return change.is_move && source.limiting > source.backlogged * kSlowApplianceShare &&
         traffic_.at(change.to_appliance).limiting <= 0 && !is_site_overloaded_ && !has_mostly_backlogged_appliance() &&
         (source.is_limited() ||
          std::ranges::count_if(traffic_ | std::views::values, &Traffic::is_limited) < get_maximum_limit_count());
}

bool LoadModel::is_source_backlogged(const PlacementChange& change) const {
  const Traffic& source = traffic_.at(change.from_appliance);
  const Traffic& target = traffic_.at(change.to_appliance);
  const double weight = get_weight(change.stream_id);
  if (source.backlogged <= weight || !source.is_mostly_backlogged()) return false;
  // The streams that the two share say nothing about the target, and neither does a single other one.
  double shared_traffic = get_pair_traffic(change.from_appliance, change.to_appliance) +
                          get_pair_traffic(change.to_appliance, change.from_appliance);
  if (target.received - shared_traffic < 1.5 * weight) shared_traffic = 0;
  const double tolerated_share = is_site_overloaded_ ? kSlowApplianceShare : kMaximumReceiverBacklogShare;
  const bool is_target_slow = target.backlogged - shared_traffic > (target.received - shared_traffic) * tolerated_share;
  const bool is_imbalanced =
      change.is_move && source.received - weight > (target.received + weight) * kBackloggedImbalanceRatio;
  return source.backlogged > target.backlogged && (!is_target_slow || is_imbalanced);
}

double LoadModel::get_mean_traffic() const { return sum_received_traffic() / static_cast<double>(traffic_.size()); }

// In a site with little spare capacity, a relief can overload its receivers, while the relieved appliance keeps up.
bool LoadModel::is_limit_excessive(const PlacementChange& change) const {
  const Traffic& source = traffic_.at(change.from_appliance);
  const Traffic& target = traffic_.at(change.to_appliance);
  return target.received_share_limit > 0 && source.received > get_mean_traffic() * kBusyApplianceRatio &&
         target.received + get_weight(change.stream_id) < source.received &&
         target.backlogged <= target.received * kSlowApplianceShare;
}

bool LoadModel::narrows_traffic(const PlacementChange& change) const {
  return narrows_imbalance(get_weight(change.stream_id), traffic_.at(change.from_appliance).received,
                           traffic_.at(change.to_appliance).received);
}

// A backlog that shrinks, or that grows beside a transfer, does not show that the source is slower than the receiver.
bool LoadModel::may_overload_receiver(const PlacementChange& change) const {
  const Traffic& source = traffic_.at(change.from_appliance);
  const Traffic& target = traffic_.at(change.to_appliance);
  return source.capacity && (source.capacity->keeps_up || source.transfer_share > 0) && !narrows_traffic(change) &&
         target.capacity &&
         target.capacity->spare_bytes_per_second < static_cast<double>(get_load(change.stream_id).bytes_per_second());
}

bool LoadModel::may_relieve(const PlacementChange& change, const pb::StreamSpec& stream) const {
  const bool is_primary = change.from_appliance == stream.appliances(0);
  const double weight = get_weight(stream.id());
  if ((!is_source_limiting(change) && !is_source_backlogged(change)) ||
      !has_room_for_primary(change.to_appliance, is_primary ? weight : 0)) {
    return false;
  }
  if (change.is_move) {
    return (has_room_for_copy(change.to_appliance, weight) || is_limit_excessive(change)) &&
           can_transfer(stream, change.to_appliance) && !may_overload_receiver(change);
  }
  return is_primary && !overloads_pair(change.to_appliance, change.from_appliance, weight);
}

bool LoadModel::is_short_move(StreamId stream_id) const {
  return get_load(stream_id).stored_bytes() <= kShortMoveBytes;
}

std::optional<PlacementChange> LoadModel::select_relief(const std::vector<const pb::StreamSpec*>& streams,
                                                        const std::string& source,
                                                        const std::set<ReliefKind>& kinds) const {
  std::optional<PlacementChange> relief;
  std::tuple<ReliefKind, bool, bool, bool, double> best_rank;
  for (const pb::StreamSpec* stream : streams) {
    if (!get_load(stream->id()).is_backlogged() || !contains_name(stream->appliances(), source)) continue;
    const ReliefKind move_kind = is_short_move(stream->id()) ? ReliefKind::kShortMove : ReliefKind::kLongMove;
    for (const auto& [to, target] : traffic_) {
      const PlacementChange change{stream->id(), source, to, !contains_name(stream->appliances(), to)};
      const ReliefKind kind = change.is_move ? move_kind : ReliefKind::kHandover;
      if (to == source || !kinds.contains(kind) || !may_relieve(change, *stream)) continue;
      // The move of a backup does not interrupt its stream.
      const std::tuple rank(kind, change.is_move && narrows_traffic(change), !target.is_limited(),
                            source != stream->appliances(0),
                            -(change.is_move ? target.received : target.primary) - get_weight(stream->id()));
      if (relief && rank <= best_rank) continue;
      best_rank = rank;
      relief = change;
    }
  }
  return relief;
}

std::optional<PlacementChange> LoadModel::find_relief(const std::vector<const pb::StreamSpec*>& streams,
                                                      bool may_move_large_copies,
                                                      const std::set<std::string>& sources) const {
  std::optional<PlacementChange> relief;
  const bool compares_backlogs = has_mostly_backlogged_appliance();
  const auto get_evidence = [&](const Traffic& traffic) {
    return compares_backlogs ? traffic.backlogged / std::max(traffic.received, 1.0) : traffic.limiting;
  };
  // A healthy appliance can share most of its streams with slow ones.
  double minimum_evidence = 0;
  for (const auto& [name, traffic] : traffic_)
    minimum_evidence = std::max(minimum_evidence, get_evidence(traffic) * kMinimumEvidenceShare);
  std::pair best_rank(0.0, 0.0);
  for (const auto& [source, traffic] : traffic_) {
    const std::pair rank(get_evidence(traffic), traffic.backlogged);
    if (rank.first < minimum_evidence || rank <= best_rank || (!sources.empty() && !sources.contains(source))) continue;
    // Only the end of a move shows whether another one is needed.
    if (traffic.has_small_leaving_copy) continue;
    std::set kinds{ReliefKind::kHandover};
    if (!traffic.has_leaving_copy) kinds.insert(ReliefKind::kShortMove);
    if (!traffic.has_leaving_copy && may_move_large_copies) kinds.insert(ReliefKind::kLongMove);
    if (auto change = select_relief(streams, source, kinds)) {
      relief = std::move(change);
      best_rank = rank;
    }
  }
  return relief;
}

std::vector<PlacementChange> LoadModel::plan_relief(std::vector<const pb::StreamSpec*> streams,
                                                    bool may_move_large_copies, const std::set<std::string>& sources) {
  std::optional<PlacementChange> change = find_relief(streams, may_move_large_copies, sources);
  if (!change) return {};
  const std::string source = change->from_appliance;
  const double& traffic = traffic_.at(source).received;
  const double mean_traffic = get_mean_traffic();
  const double minimum_traffic =
      std::max(traffic * (1 - kReliefShare), traffic > mean_traffic * kBusyApplianceRatio ? mean_traffic : 0);
  std::vector<PlacementChange> changes;
  do {
    const auto stream = std::ranges::find(streams, change->stream_id, &pb::StreamSpec::id);
    count_change(**stream, changes.emplace_back(*change));
    streams.erase(stream);
    if (!change->is_move || !is_short_move(change->stream_id)) break;
    change = select_relief(streams, source, {ReliefKind::kShortMove});
  } while (change && traffic - get_weight(change->stream_id) >= minimum_traffic);
  return changes;
}

}  // namespace tidemark::coordinator
