// Answers a primary's queries from the journal, from the archive, or from both; see protocol/archive_fetch.h.
#pragma once

#include "recovery/history/archived_images.h"
#include "recovery/replication/replicator.h"

namespace tidemark {

// Must outlive its calls.
class HistoryReader {
 public:
  using JournalReader = std::function<Task<Result<Buffer>>(pb::QueryCopy)>;
  // A set of extents that is complete within `range`.
  struct Listing {
    Extent range;
    ExtentSet extents;
  };

  HistoryReader(const RecordedStream& stream, CopyStore& store, Replicator& replicator, JournalReader read_journal)
      : stream_(stream), store_(store), replicator_(replicator), read_journal_(std::move(read_journal)) {}

  // Reads the committed state.
  Task<Result<Buffer>> run_query(pb::QueryCopy query);

  // Lists, for a prefix of `range`, the bytes of the committed image at `at` that the journal may lack.
  Task<Result<Listing>> list_missing_extents(Gsn at, VolumeId volume_id, Extent range);
  // Returns the archived image that has them.
  archive::ArchivedImage get_fetched_image(Gsn at) const;
  // False while the archive lacks a base of the image at `at`, so that all of its data counts as missing.
  Task<Result<bool>> has_archived_bases(Gsn at, Duration maximum_view_age);
  ArchivedImages& get_archived_images() { return archived_images_; }

 private:
  struct Image {
    archive::ArchivedImage get_archived_image() const { return {gsn, archived_point}; }

    Gsn gsn;
    bool is_archived = false;
    pb::ArchivedPoint archived_point;
  };

  Task<Result<Buffer>> run_combined_query(pb::QueryCopy query);
  Task<Result<Buffer>> answer_query(pb::QueryCopy query, Image image, Image since);
  Task<Result<Buffer>> read_extents(Image image, VolumeId volume_id, std::vector<Extent> extents);
  Task<Status> read_combined_extent(Gsn at, VolumeId volume_id, Extent extent, Buffer destination);
  Task<Result<Listing>> list_changed_extents(Image image, Image since, VolumeId volume_id, Extent range);
  // Adds the ranks of `image` to `reply`, and shortens `listing` to the part that they cover.
  Task<Status> add_ranks(archive::ArchivedImage image, VolumeId volume_id, Listing& listing,
                         pb::ListChangedExtents::Reply& reply);

  // These add to `listing`, and shorten its range to the part that they have listed.
  Task<Status> add_journal_changes(Gsn at, Gsn since, VolumeId volume_id, Listing& listing, bool lists_records = false);
  Task<Status> add_archived_changes(archive::ArchivedImage image, Gsn since, VolumeId volume_id, Listing& listing);
  Task<Status> add_combined_changes(Gsn at, Gsn since, VolumeId volume_id, Listing& listing);
  // The bytes in which the journal's image at `at` would differ from the stream's, had nothing been written since.
  Task<Status> add_base_differences(Gsn at, VolumeId volume_id, Listing& listing);
  // The bytes that were written since the revert to the archived image.
  Task<Status> add_later_writes(Gsn at, VolumeId volume_id, Listing& listing);

  // Whether the image at `gsn` in `view` is this stream's.
  bool has_same_image(const archive::StreamView& view, Gsn gsn);

  const RecordedStream& stream_;
  CopyStore& store_;
  Replicator& replicator_;
  const JournalReader read_journal_;
  ArchivedImages archived_images_{stream_};
};

}  // namespace tidemark
