// A stream's records in etcd, and the routes to its copies. See "Dependencies of a module" in docs/internals/copies.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/appliance_context.h"
#include "control/child_streams.h"
#include "control/copy_sets.h"
#include "protocol/group.pb.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// Bounds a wait in a request handler, and a call between copies.
inline constexpr Duration kHandlerTimeout = 5s;
inline constexpr Duration kCopyCallTimeout = 10s;
// Between two appliances, for the batches of copies that are in sync.
inline constexpr uint32_t kBulkConnectionCount = 8;

struct CopyIdentity {
  std::string group;
  uint64_t group_id = 0;
  StreamId stream_id = 0;
  std::optional<ChildStream> child;  // Present if it is the copy of a child stream.
};

// Immutable. Runtime thread only.
struct RecordedStream {
  RecordedStream(ApplianceContext& context, CopyIdentity copy_identity)
      : appliance(context), runtime(context.runtime), identity(std::move(copy_identity)) {}

  const std::string& get_appliance_name() const { return appliance.config.name; }
  MonotonicTime get_time() const { return runtime.get_monotonic_time(); }
  bool is_child() const { return identity.child.has_value(); }
  // The stream of the specification that has this one's volumes and placement.
  StreamId get_specified_stream_id() const { return identity.child ? identity.child->parent_id : identity.stream_id; }

  // These read the mirror. The specification is empty if the group no longer exists.
  Versioned<pb::GroupSpec> get_group_spec() const;
  Versioned<pb::CopySet> get_copy_set() const;
  Versioned<pb::CopyProgress> get_checkpoint() const;
  // Empty unless the stream is archived.
  std::string get_archive_url() const;
  // Its URL is that of get_archive_url.
  pb::ArchiveLocation get_archive_location() const;
  // The group's journal_size, divided equally among its active streams.
  uint64_t get_journal_share_bytes() const;
  // The appliances that should hold the stream, the preferred primary first.
  std::vector<std::string> list_placement() const;
  // Empty if the specification names none. Without `missing_member`, it ignores the overrides.
  std::string get_specified_standby(const std::string& missing_member = {}) const;
  bool is_declared_lost(const std::string& appliance_name) const;
  // Adds the deletion of the stream's lost-copy declarations, and of those appliances' holder keys, to `transaction`.
  void add_lost_key_deletions(Transaction& transaction) const;
  // Returns the GSN at which the image reads the specified stream. kUnavailable if it is closed, revoked or not yet in
  // the mirror.
  Result<Gsn> find_image_gsn(const std::string& image_id) const;

  // `connection_offset` selects another of the bulk connections than the stream's own.
  RpcCaller& get_route(const std::string& appliance_name, ChannelClass channel_class,
                       uint64_t connection_offset = 0) const;
  // Small batches have their own connection, so that no ping or witness's request queues behind them.
  RpcCaller& get_small_batch_route(const std::string& appliance_name) const;
  // Transfers have their own connections, so that no commit queues behind their messages.
  RpcCaller& get_transfer_route(const std::string& appliance_name, uint32_t connection_offset) const;
  void record_event(std::string kind, const std::string& message) const;

  ApplianceContext& appliance;
  Runtime& runtime;
  const CopyIdentity identity;
};

inline bool is_image_open(const Versioned<pb::ImageRecord>& image) { return image.exists() && !image->is_revoked(); }

// Returns the bulk route that carries a stream's payloads to a recovery appliance.
RpcCaller& get_bulk_route(ApplianceContext& context, const std::string& appliance_name, StreamId stream_id);

// Whether the recovery site serves the stream's volumes in the specification's generation.
bool is_served_at_recovery_site(const pb::GroupSpec& spec, StreamId stream_id);

}  // namespace tidemark
