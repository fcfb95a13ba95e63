// The cluster version as one process knows it, and the rule by which two nodes agree on it. It decides which messages
// and stored formats may be written, and only `upgrade finalize` raises it; see docs/internals/versions.md.
#pragma once

#include <atomic>
#include <memory>

#include "base/release.h"
#include "base/synchronization.h"
#include "io/network/network.h"

namespace tidemark {

// The const methods are thread-safe. Both versions start at the release's minimum, and never decrease.
class ClusterVersion : public std::enable_shared_from_this<ClusterVersion> {
 public:
  explicit ClusterVersion(const Release& release) : release_(release) {}

  const Release& get_release() const { return release_; }
  // Decides which messages this node may send.
  uint16_t get_message_version() const { return message_version_; }
  // Decides which formats it may store. It follows the message version once the data directory has recorded that.
  uint16_t get_storage_version() const { return storage_version_; }
  uint16_t get_format_version(StoredFormat format) const {
    return release_.get_format_version(format, get_storage_version());
  }
  NodeVersion describe_node() const;

  // The release must support `version`. A lower one than the current has no effect.
  void raise_message_version(uint16_t version);
  void raise_storage_version(uint16_t version);
  Signal& get_change_signal() { return changed_; }

 private:
  const Release release_;
  std::atomic<uint16_t> message_version_ = release_.minimum_cluster_version;
  std::atomic<uint16_t> storage_version_ = release_.minimum_cluster_version;
  Signal changed_;
};

// kIncompatibleVersion unless `release` supports `cluster_version`. `source` names what has that version.
Status check_version_support(const Release& release, uint64_t cluster_version, std::string_view source);

// Decides whether two nodes may connect, with the same result at both ends. Both then use the higher cluster version.
Status check_peer_version(Role own_role, const NodeVersion& own, Role peer_role, const NodeVersion& peer);

}  // namespace tidemark
