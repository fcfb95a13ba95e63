// The stream copies of one recovery appliance: creates and deletes them as etcd directs.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <unordered_map>

#include "recovery/catalog/catalog_store.h"
#include "recovery/storage/disk_monitor.h"
#include "recovery/storage/stored_copies.h"
#include "recovery/stream_copy.h"

namespace tidemark {

// A copy is deleted only with a DeletionProof, never because a key is absent.
class CopyManager {
 public:
  using Copies = std::map<StreamId, std::unique_ptr<StreamCopy>>;

  explicit CopyManager(ApplianceContext& context);

  CopyResources& get_resources() { return resources_; }
  CatalogStore& get_catalogs() { return catalogs_; }
  // Reads the disk, so it also has the copies that are not running.
  Task<ReplyResult<pb::GetStoredGroup>> describe_stored_group(uint64_t group_id);
  // Omits the child streams.
  std::vector<StreamCopy*> list_group_copies(const std::string& group) const;
  // Whether it has started every copy of its disk that etcd knows.
  bool has_started_copies() const { return has_started_copies_; }
  // These return kWrongNode if there is none. The pointers are valid until the caller suspends.
  Result<StreamCopy*> find_copy(StreamId stream_id) const;
  Result<Primary*> find_primary(StreamId stream_id) const;

  // Serves a block request if this appliance is the stream's primary.
  Task<Result<Buffer>> access_volume(pb::AccessVolume request, BufferChain data) const;

 private:
  enum class DeletionProof : uint8_t {
    kGroupTombstone,
    kStreamRemoved,         // From a specification that is known to have had it.
    kReplacementConfirmed,  // By the running primary.
    kImageClosed,           // Or revoked, in an etcd that is not older than the parent.
  };

  Task<> run();
  Task<Status> open_data_directory();
  Task<> register_children();
  Task<> restore_swept_copy_sets();
  // Unless `is_complete`, it skips the groups whose keys have not changed.
  void update_copies(bool is_complete);
  // In these functions, `stream_id` is `stream` or one of its children.
  bool is_assigned(const pb::StreamSpec& stream, StreamId stream_id) const;
  bool may_have_data(StreamId stream_id) const;
  void create_child_copies(const pb::GroupSpec& spec, const pb::StreamSpec& parent);
  bool is_image_closed(StreamId stream_id) const;
  void create_copy(const pb::GroupSpec& spec, StreamId stream_id);
  // Whether etcd says that every appliance of the placement is in sync, and this one is not needed.
  bool is_replaced(const pb::StreamSpec& stream, StreamId stream_id) const;
  // Returns the parent if `stream_id` is a child.
  StreamId get_specified_stream_id(StreamId stream_id) const;
  void review_copy(StreamId stream_id, uint64_t group_id, const pb::GroupSpec* spec);
  Task<> delete_if_confirmed(StreamId stream_id);
  Task<> delete_copy(StreamId stream_id, DeletionProof proof);
  // See get_first_valid_epoch.
  uint32_t get_own_first_epoch() const;
  Task<> record_owner();
  Task<> follow_liveness();
  void notify_copies();
  uint64_t measure_test_image_bytes() const;
  std::string get_copy_directory(StreamId stream_id) const;

  ApplianceContext& context_;
  const std::string copies_directory_;
  std::shared_ptr<File> lock_file_;
  CopyResources resources_;
  std::map<StreamId, uint64_t> group_ids_;               // Of every copy that runs or has a directory.
  std::map<StreamId, ChildStream> children_;             // Those of `group_ids_` that are child streams.
  ChildStates stored_child_states_;                      // At the start.
  std::set<uint64_t> registered_group_ids_;              // See register_stored_children.
  std::set<StreamId> deleting_streams_;                  // Also while a confirmation is requested.
  std::set<StreamId> unknown_stream_ids_;                // Those that have been reported.
  std::unordered_map<uint64_t, uint64_t> key_versions_;  // By group id, at its last update.
  bool has_assigned_copy_ = false;                       // etcd names this appliance for a stream of which it has data.
  bool has_started_copies_ = false;
  uint16_t recorded_owner_version_ = 0;
  CatalogStore catalogs_{context_};
  Copies copies_;
  std::unordered_map<std::string, std::vector<StreamCopy*>> copies_by_group_;
  DiskMonitor disk_monitor_{resources_, copies_directory_, [this] { notify_copies(); },
                            [this] { return measure_test_image_bytes(); }};
  TaskScope tasks_;
};

}  // namespace tidemark
