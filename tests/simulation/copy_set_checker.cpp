#include "simulation/copy_set_checker.h"

#include "control/copy_sets.h"
#include "recovery/storage/copy_directory.h"

namespace tidemark::simulation {
namespace {

bool has_suffix_directory(Node& node, const std::string& stream_id) {
  return std::ranges::any_of(node.get_disk().list_files("/"), [&](const std::string& path) {
    return path.ends_with(stream_id + kSuffixExtension + "/state");
  });
}

void check_copy_set(Deployment& deployment, const std::string& stream_id, const pb::CopySet& previous_set,
                    const pb::CopySet& copy_set) {
  TIDEMARK_CHECK(copy_set.partial_members().empty() || contains_name(copy_set.in_sync(), copy_set.primary()),
                 "stream={} has no complete primary: {}", stream_id, copy_set.ShortDebugString());
  for (const std::string& name : copy_set.in_sync()) {
    const bool was_admitted =
        previous_set.view() == copy_set.view() && contains_name(previous_set.partial_members(), name);
    TIDEMARK_CHECK(!contains_name(copy_set.partial_members(), name) &&
                       !(was_admitted && has_suffix_directory(deployment.get_node(name), stream_id)),
                   "appliance={} is in sync while it lacks an interval of stream={}", name, stream_id);
  }
}

}  // namespace

Task<> check_copy_sets_continuously(Deployment& deployment) {
  SimulatedEtcd& etcd = deployment.get_etcd(Site::kRecovery);
  std::map<std::string, std::pair<int64_t, pb::CopySet>> newest_sets;  // With their revisions.
  for (;; co_await etcd.wait_for_change(kCopySetPrefix)) {
    const StoreSnapshot snapshot = etcd.read_prefix(kCopySetPrefix);
    for (const StoreEntry& entry : snapshot.entries) {
      auto& [revision, previous_set] = newest_sets[entry.key];
      const pb::CopySet copy_set = parse_message<pb::CopySet>(to_bytes(entry.value)).value();
      // A restored etcd repeats earlier sets.
      if (std::exchange(revision, entry.revision) < entry.revision)
        check_copy_set(deployment, entry.key.substr(kCopySetPrefix.size()), previous_set, copy_set);
      previous_set = copy_set;
    }
  }
}

}  // namespace tidemark::simulation
