// Reads a volume's images from its stream's journal, or from that of the other direction.
#pragma once

#include "protocol/stream.pb.h"
#include "splitter/host_context.h"
#include "splitter/resync/ranked_blocks.h"

namespace tidemark::splitter {

// Requests are repeated until they are answered, so callers that cannot wait add a timeout. Replies are validated.
class RemoteVolume {
 public:
  // With a `salvage_id`, listings and hashes are of that salvage image, and `at` must be its base.
  RemoteVolume(HostContext& host, StreamId stream_id, VolumeId volume_id, std::string salvage_id = "")
      : host_(host), stream_id_(stream_id), volume_id_(volume_id), salvage_id_(std::move(salvage_id)) {}
  RemoteVolume(HostContext& host, const pb::PairedVolume& volume)
      : host_(host), stream_id_(volume.stream_id()), volume_id_(volume.volume_id()), is_paired_(true) {}

  // Exempts later listings and hashes from the group's bandwidth limit.
  void set_unmetered() { is_unmetered_ = true; }
  // In later requests, `gsn` names an image in the archive. `archived_point` is that of its cut, if it has one.
  void set_archived_gsn(Gsn gsn, pb::ArchivedPoint archived_point = {}) {
    archived_gsn_ = gsn;
    archived_point_ = std::move(archived_point);
  }
  bool reads_archive() const { return archived_gsn_.has_value(); }

  struct ChangeListing {
    ExtentSet extents;  // Whole blocks, clipped to the range.
    uint64_t end_offset = 0;
    std::vector<StorageRank> ranks;
  };

  // Lists a prefix of `range`, which starts at a block boundary. See pb::ListChangedExtents.
  Task<Result<ChangeListing>> list_changes(Gsn at, Gsn since, Extent range) const;
  // Returns one hash per kBlockBytes of each extent, from the primary or from every copy.
  Task<Result<pb::HashExtents::Reply>> hash_blocks(Gsn at, std::vector<Extent> extents, bool from_every_copy,
                                                   RequestWindow& window) const;
  // Returns writes that tile `extents`. Concurrent reads share the host's read window.
  Task<Result<std::vector<LocalWrite>>> read(Gsn at, ExtentSet extents) const;
  // Fails if the stream has lost the batches up to `position`, or has a later epoch. Otherwise, the newest image in
  // earlier replies held those batches and only this writer's records after them.
  Task<Status> require_position(StreamPosition position) const;

  // Returns the blocks that have been written to the salvage image.
  Task<Result<ExtentSet>> list_salvaged_extents(Gsn at, uint64_t size_bytes) const;
  // `data` holds the concatenated bytes of `extents`. See pb::WriteSalvage.
  Task<Status> write_salvage(std::vector<Extent> extents, Buffer data) const;

 private:
  template <typename Request>
  Request make_request(Gsn at) const;
  // A request that crosses the link waits for `window`, unless that is null.
  template <typename Request>
  Task<Result<ReplyWithPayload<typename Request::Reply>>> call_journal(Request request, Duration timeout,
                                                                       RequestWindow* window = nullptr) const;

  HostContext& host_;
  StreamId stream_id_;
  VolumeId volume_id_;
  std::optional<Gsn> archived_gsn_;
  pb::ArchivedPoint archived_point_;
  std::string salvage_id_;
  bool is_paired_ = false;
  bool is_unmetered_ = false;
};

}  // namespace tidemark::splitter
