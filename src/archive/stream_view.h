// What an archive holds of one stream at one time, and its form as a manifest.
#pragma once

#include "archive/archive.h"
#include "archive/commit_log.h"
#include "archive/directories.h"
#include "archive/span_graph.h"

namespace tidemark::archive {

// Immutable.
struct StreamView {
  explicit StreamView(pb::ArchivedStream archived_stream) : stream(std::move(archived_stream)) {}
  StreamView(const StreamView&) = delete;

  Gsn get_highest_gsn() const { return from_proto(stream.summary().highest_gsn()); }
  uint64_t sum_stored_bytes() const;

  const pb::ArchivedStream stream;
  const SpanGraph graph{stream};
};

// A stream's manifests state only their difference from a checkpoint, so that their size does not grow with its
// history.
struct Checkpoint {
  pb::BlockReference reference;       // A default instance for the empty stream.
  pb::BlockReference copy_reference;  // Likewise, and for a checkpoint without a copy.
  pb::ArchivedStream stream;
};

struct LoadedManifest {
  std::shared_ptr<const StreamView> view;
  Checkpoint checkpoint;
  uint64_t key_id = 0;
};

pb::ArchiveManifest encode_manifest(const pb::ArchivedStream& stream, const Checkpoint& checkpoint);
// Without a commit, the stream is empty.
Task<Result<LoadedManifest>> load_manifest(Archive archive, Commit commit);
// Reads the newest manifest that is intact and that the archive's keys open. It fails if only damaged ones exist.
Task<Result<std::shared_ptr<const StreamView>>> read_stream_view(Archive archive, std::string stream_directory);

}  // namespace tidemark::archive
