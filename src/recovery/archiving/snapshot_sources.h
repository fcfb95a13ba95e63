// The images that a primary's archiver stores as snapshots.
#pragma once

#include "archive/image_reader.h"
#include "archive/snapshot_spans.h"
#include "recovery/archiving/stream_archiver.h"

namespace tidemark {

// An image that the archive lacks. Once trimming passes it, the source continues with the result of
// `get_later_gsn`, and fails with kTrimmed if that is not later.
class JournalSource final : public archive::SnapshotSource {
 public:
  JournalSource(Runtime& runtime, CommittedReader read_committed, std::function<Gsn()> get_later_gsn, Gsn at)
      : runtime_(runtime),
        read_committed_(std::move(read_committed)),
        get_later_gsn_(std::move(get_later_gsn)),
        at_(at) {}

  Task<Result<journal::ExtentListing>> list_changed_extents(VolumeId volume_id, Gsn since, Extent range) override;
  Task<Result<Buffer>> read_extents(VolumeId volume_id, std::vector<Extent> extents) override;
  Gsn get_newest_read_gsn() const override { return at_; }

 private:
  Task<Result<Buffer>> query_untrimmed_image(std::function<Task<Result<Buffer>>(Gsn at)> run_query);

  Runtime& runtime_;
  const CommittedReader read_committed_;
  const std::function<Gsn()> get_later_gsn_;
  Gsn at_;
};

// An image that the archive has as a log. It reads the journal while that has the image, which saves the download.
class ArchivedImageSource final : public archive::SnapshotSource {
 public:
  // `read_committed` is empty if the journal may have another history at `at`.
  ArchivedImageSource(Runtime& runtime, CommittedReader read_committed, archive::ImageReader image, Gsn at)
      : runtime_(runtime), read_committed_(std::move(read_committed)), image_(std::move(image)), at_(at) {}

  Task<Result<journal::ExtentListing>> list_changed_extents(VolumeId volume_id, Gsn since, Extent range) override;
  Task<Result<Buffer>> read_extents(VolumeId volume_id, std::vector<Extent> extents) override;
  Gsn get_newest_read_gsn() const override { return at_; }

 private:
  Runtime& runtime_;
  CommittedReader read_committed_;
  const archive::ImageReader image_;
  const Gsn at_;
};

}  // namespace tidemark
