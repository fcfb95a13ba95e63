// The traffic that each recovery appliance carries, and the changes of placement that even it out. It does no I/O.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "coordinator/coordinator.pb.h"
#include "coordinator/placement/capacity_meter.h"
#include "coordinator/placement/replacement_budget.h"
#include "protocol/group.pb.h"
#include "protocol/gsn.h"

namespace tidemark::coordinator {

// Added to each stream's rate, so that the copies of idle streams are balanced by their number.
inline constexpr uint64_t kBaseBytesPerSecond = kMebibyte;

using StreamLoads = std::map<StreamId, pb::GroupLoad::Stream>;

struct CopySize {
  // See pb::DiskCapacity. A copy that does not fit would fill the disk, which stops the other copies on it.
  bool can_fit(uint64_t maximum_bytes) const { return unpinned_bytes < maximum_bytes; }

  uint64_t stored_bytes = 0;
  uint64_t unpinned_bytes = 0;
};

struct PlacementChange {
  void apply(pb::StreamSpec& stream) const;

  StreamId stream_id = 0;
  std::string from_appliance;
  std::string to_appliance;
  bool is_move = false;  // Otherwise the stream has a copy on both, and `to_appliance` becomes the preferred primary.
};

// Every copy receives its stream's rate, and a primary also sends it.
class LoadModel {
 public:
  // `appliances` may receive copies. A stream that `loads` lacks counts as idle.
  LoadModel(const std::set<std::string>& appliances, StreamLoads loads);

  void count_group(const pb::GroupSpec& spec);
  // Counts the writes that the active `standby` of `stream` receives.
  void count_standby(const pb::StreamSpec& stream, const std::string& standby);
  // No later change brings the primaries or the copies of the limit's appliance above it, and other appliances are
  // preferred for replacements.
  void add_limit(const pb::GroupLoad::Limit& limit);
  const pb::GroupLoad::Stream& get_load(StreamId stream_id) const;
  double get_weight(StreamId stream_id) const;
  // Whether `appliance` may receive copies, is below its limit, and has spare space for `stored_bytes`.
  bool is_suitable(const std::string& appliance, uint64_t stored_bytes) const;
  // Whether some appliance without a copy of `stream` has spare space.
  bool has_spare_space_for(const pb::StreamSpec& stream) const;
  ReplacementBudget get_replacement_budget() const;
  double get_primary_traffic(const std::string& appliance) const { return traffic_.at(appliance).primary; }
  double get_received_share(const std::string& appliance) const {
    return traffic_.at(appliance).received / sum_received_traffic();
  }

  // Appends `preferred_appliance` if it is suitable, and then the least loaded appliances, to the counted `stream`
  // until it has `copy_count` or none is left. `get_missing_size` returns what an appliance would have to store
  // additionally. Those without that much spare space come last, the fullest of them very last, and those on which it
  // cannot fit are skipped.
  void add_copies(pb::StreamSpec& stream, size_t copy_count,
                  const std::function<CopySize(const std::string&)>& get_missing_size,
                  const std::string& preferred_appliance = {});
  // See Membership. An appliance without a backlog is then no evidence of spare capacity.
  void set_site_overloaded(bool is_overloaded) { is_site_overloaded_ = is_overloaded; }
  // No relief then overloads a receiver that is as fast as the sender, unless the sender cannot carry its load.
  void set_observed_capacities(const CapacityMeter& meter);
  // See pb::DiskCapacity.
  void set_disk_capacity(const std::string& appliance, uint64_t spare_bytes, uint64_t maximum_bytes);

  // Counts a copy that `receiver` is getting from `sender`. During a rebuild, neither takes part in a move.
  void count_transfer(StreamId stream_id, const std::string& sender, const std::string& receiver, bool is_rebuild);
  // Counts a copy that stays on `appliance` only until its replacement is complete.
  void count_leaving_copy(StreamId stream_id, const std::string& appliance);

  // Returns as many changes of the counted `streams` as their appliances can make at once, and counts them: the moves
  // that gain the most per byte moved, or else the best changes of a primary. Each narrows a difference between two
  // appliances, so repeated changes end. A move also must not worsen the balance of the sustained rates, because the
  // streams' peaks may be from different times.
  std::vector<PlacementChange> plan_changes(const std::vector<const pb::StreamSpec*>& streams);
  // Whether two appliances differ by enough to start changes. Smaller differences only continue them.
  bool exceeds_tolerance() const;
  // Takes a backlogged one of `streams` from the worst bottleneck among `sources`, or among all if that is empty. It
  // prefers a copy that moves within seconds, then a primary role, which relieves only the appliance's sending, and
  // then a large copy.
  std::optional<PlacementChange> find_relief(const std::vector<const pb::StreamSpec*>& streams,
                                             bool may_move_large_copies = false,
                                             const std::set<std::string>& sources = {}) const;
  // Returns that change, or further short moves with it for up to a third of the appliance's traffic, and counts them.
  std::vector<PlacementChange> plan_relief(std::vector<const pb::StreamSpec*> streams, bool may_move_large_copies,
                                           const std::set<std::string>& sources = {});

 private:
  // In bytes per second.
  struct Traffic {
    bool is_limited() const { return primary_limit != std::numeric_limits<double>::infinity(); }
    bool is_mostly_backlogged() const;

    double received = 0;
    double sustained = 0;  // `received` without bursts.
    double primary = 0;
    std::map<std::string, double> by_primary;  // What its backups receive from each appliance.
    int copy_count = 0;
    uint64_t spare_bytes = UINT64_MAX;  // Of its disk.
    uint64_t maximum_bytes = UINT64_MAX;
    double primary_limit = std::numeric_limits<double>::infinity();
    double received_share_limit = std::numeric_limits<double>::infinity();
    double backlogged = 0;      // The part of `received` that belongs to backlogged streams.
    double limiting = 0;        // The part of `backlogged` for which the primaries name it as limiting.
    double transfer_share = 0;  // Of its capacity for moves, from 0 to 1.
    std::optional<ObservedCapacity> capacity;
    bool has_leaving_copy = false;
    bool has_small_leaving_copy = false;
  };

  struct Candidate {
    const pb::StreamSpec* stream = nullptr;
    PlacementChange change;
    double score = 0;  // 0 if no change is worth making.
  };

  enum class ReliefKind : uint8_t { kLongMove, kHandover, kShortMove };  // In ascending order of preference.

  double sum_received_traffic() const;
  double get_mean_traffic() const;
  ptrdiff_t get_maximum_limit_count() const;
  double get_sustained_weight(StreamId stream_id) const;
  double get_pair_traffic(const std::string& primary, const std::string& backup) const;
  bool has_room_for_primary(const std::string& appliance, double weight) const;
  bool has_room_for_copy(const std::string& appliance, double weight) const;
  bool overloads_pair(const std::string& primary, const std::string& backup, double weight) const;
  bool has_mostly_backlogged_appliance() const;
  // These two: whether the reports of the primaries, or the backlogs alone, show that the change's source is slower.
  bool is_source_limiting(const PlacementChange& change) const;
  bool is_source_backlogged(const PlacementChange& change) const;
  bool is_limit_excessive(const PlacementChange& change) const;
  bool narrows_traffic(const PlacementChange& change) const;
  bool may_overload_receiver(const PlacementChange& change) const;
  bool may_relieve(const PlacementChange& change, const pb::StreamSpec& stream) const;
  bool is_short_move(StreamId stream_id) const;
  std::optional<PlacementChange> select_relief(const std::vector<const pb::StreamSpec*>& streams,
                                               const std::string& source, const std::set<ReliefKind>& kinds) const;
  // A `sign` of -1 undoes an earlier call.
  void count_copy(const pb::StreamSpec& stream, int copy_index, int sign = 1);
  void count_received_traffic(StreamId stream_id, const std::string& appliance, int sign);
  void count_change(const pb::StreamSpec& stream, const PlacementChange& change);
  double get_transfer_share(StreamId stream_id) const;
  bool can_transfer(const pb::StreamSpec& stream, const std::string& receiver) const;
  Candidate find_best_target(const pb::StreamSpec& stream, const std::string& from, bool is_move) const;
  std::vector<PlacementChange> select_changes(const std::vector<const pb::StreamSpec*>& streams, bool is_move);
  // These return 0 if the change is not worth making.
  double score_move(const pb::StreamSpec& stream, const std::string& from, const std::string& to) const;
  double score_handover(const pb::StreamSpec& stream, const std::string& from, const std::string& to) const;

  StreamLoads loads_;
  std::map<std::string, Traffic> traffic_;
  bool is_site_overloaded_ = false;
};

}  // namespace tidemark::coordinator
