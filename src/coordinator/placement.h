// Chooses the appliances that hold a stream's copies. It does no I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/group.pb.h"
#include "protocol/gsn.h"

namespace tidemark::coordinator {

struct CopyMove {
  StreamId stream_id = 0;
  std::string from_appliance;
  std::string to_appliance;
};

// Counts the copies on each appliance. Copies of the group that is being placed count first, so that its load spreads
// evenly; those of other groups break ties.
class Placement {
 public:
  // `appliances` may receive copies.
  explicit Placement(const std::set<std::string>& appliances);

  void count_own_group(const pb::GroupSpec& spec);
  void count_other_group(const pb::GroupSpec& spec);

  // Appends appliances to `stream` until it has `copy_count` or none is left, and counts them.
  void add_copies(pb::StreamSpec& stream, size_t copy_count);

  // Returns a move of one of `streams` from the appliance with the most copies of all groups to the one with the
  // fewest, if they differ by at least two.
  std::optional<CopyMove> find_rebalancing_move(const std::vector<const pb::StreamSpec*>& streams) const;

 private:
  struct Load {
    size_t group_primary_count = 0;
    size_t group_backup_count = 0;
    size_t site_primary_count = 0;
    size_t site_copy_count = 0;
    std::map<std::string, size_t> backup_counts;  // By the appliance of the primary.
  };

  void count_copy(const pb::StreamSpec& stream, int copy_index, bool is_own_group);
  void count_group(const pb::GroupSpec& spec, bool is_own_group);
  std::optional<std::string> choose_appliance(const pb::StreamSpec& stream) const;

  std::map<std::string, Load> loads_;
};

// Returns the number of streams among which a host's `volume_count` volumes are divided. One is enough if
// the site's hosts, in whichever groups, can load every appliance; each further stream makes the batches smaller.
size_t choose_stream_count(size_t volume_count, size_t site_host_count, size_t appliance_count);

}  // namespace tidemark::coordinator
