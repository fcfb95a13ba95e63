// Chooses the appliances for the copies of new streams, whose load is not known yet. It does no I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/placement/standby_planner.h"
#include "protocol/group.pb.h"

namespace tidemark::coordinator {

// Counts the copies on each appliance. Copies of the group that is being placed count first, so that its load spreads
// evenly; those of other groups break ties.
class Placement {
 public:
  // `appliances` may receive copies.
  explicit Placement(const std::set<std::string>& appliances);

  void count_own_group(const pb::GroupSpec& spec);
  void count_other_group(const pb::GroupSpec& spec);

  void set_spare_bytes(const std::string& appliance, uint64_t spare_bytes);

  // Appends appliances to `stream` until it has `copy_count` or none is left, and counts them. Appliances without room
  // for the stream's volumes come last. It also names the standby.
  void add_copies(pb::StreamSpec& stream, size_t copy_count);

 private:
  struct Load {
    size_t group_primary_count = 0;
    size_t group_backup_count = 0;
    size_t site_primary_count = 0;
    size_t site_copy_count = 0;
    uint64_t spare_bytes = UINT64_MAX;
    uint64_t added_bytes = 0;                     // The volumes of the copies that add_copies has placed here.
    std::map<std::string, size_t> backup_counts;  // By the appliance of the primary.
  };

  void count_copy(const pb::StreamSpec& stream, int copy_index, bool is_own_group);
  void count_group(const pb::GroupSpec& spec, bool is_own_group);
  std::optional<std::string> choose_appliance(const pb::StreamSpec& stream) const;

  std::map<std::string, Load> loads_;
  StandbyPlanner standbys_;
};

// Returns the number of streams among which a host's `volume_count` volumes are divided. One is enough if
// the site's hosts, in whichever groups, can load every appliance and every pair of them, because the link of one pair
// limits a stream and its rebuild. There are at most about two per appliance, since each makes the batches smaller.
size_t choose_stream_count(size_t volume_count, size_t site_host_count, size_t appliance_count);

// A stream is rebuilt by one pair of appliances, so a larger one would limit the rebuild of a lost appliance.
inline constexpr uint64_t kMaximumStreamBytes = uint64_t{4} << 40;

// Divides volumes among at least `minimum_stream_count` streams of similar size, and returns each stream's indexes in
// `volume_sizes`. Only a stream with a single volume exceeds `maximum_stream_bytes`.
std::vector<std::vector<size_t>> divide_volumes(const std::vector<uint64_t>& volume_sizes, size_t minimum_stream_count,
                                                uint64_t maximum_stream_bytes);

}  // namespace tidemark::coordinator
