// Finds the blocks in which a production volume differs from one of its images, by hash.
#pragma once

#include "splitter/resync/remote_volume.h"
#include "splitter/write_path/stream_writer.h"

namespace tidemark::splitter {

// Limits the slices that the scans of one resync, restore or verification handle at a time.
struct ScanSlots {
  // A slice takes a round trip and two hash passes, so 4 slots compare about 1 GB/s at 40 ms.
  explicit ScanSlots(uint64_t visitor_count = 4, uint64_t slice_bytes = 16 * kMebibyte)
      : visitors(visitor_count), maximum_slice_bytes(slice_bytes) {}

  Semaphore visitors;
  uint64_t maximum_slice_bytes;
  RequestWindow hash_window;
  bool is_paced = false;  // The comparisons' reads wait for the host's VerificationPacer.
};

// The part of a scan that one hash request covers. Of an archived image, the candidates are blocks that are stored
// together, and only the length of `span` counts: it is the slice's share of the range.
struct ComparisonSlice {
  Extent span;                   // The spans of a scan's slices tile its range.
  ExtentSet candidates;          // The blocks of `span` that may differ.
  bool has_remote_data = false;  // Otherwise the image reads as zeros throughout `candidates`.
};

struct CopyDifferences {
  std::string appliance;
  ExtentSet extents;
  ExtentSet lost_extents;  // Those of `extents` that the copy cannot read.
};

// The volume's file must be open. It may be written during a comparison; the result for such blocks is unspecified.
class VolumeComparer {
 public:
  using SliceVisitor = std::function<Task<Status>(ComparisonSlice)>;

  // See RemoteVolume for `salvage_id`.
  VolumeComparer(HostContext& host, StreamVolume& member, ScanSlots& slots, std::string salvage_id = "");
  VolumeComparer(HostContext& host, StreamVolume& member, ScanSlots& slots, const pb::PairedVolume& source)
      : host_(host), member_(member), remote_(host, source), slots_(slots) {}

  StreamVolume& get_member() const { return member_; }
  RemoteVolume& get_remote() { return remote_; }
  void set_unmetered() { remote_.set_unmetered(); }
  // The total time for which comparisons have read the volume.
  Duration get_read_time() const { return read_time_; }

  // Visits the blocks of `range` that hold data locally or in the image at `at`, so holes cost nothing.
  Task<Status> scan_data(Gsn at, Extent range, SliceVisitor visitor);
  // The same for scattered `ranges`, without a round trip for each. A slice's span may include the gaps between them.
  Task<Status> scan_ranges(Gsn at, ExtentSet ranges, SliceVisitor visitor);
  // Visits the blocks that may differ between the images at `since` and `until`.
  Task<Status> scan_changes(Gsn since, Gsn until, SliceVisitor visitor);
  Task<Status> scan_extents(ExtentSet extents, SliceVisitor visitor);

  Task<Result<ExtentSet>> find_differences(Gsn at, const ComparisonSlice& slice);
  Task<Result<std::vector<CopyDifferences>>> find_differences_of_every_copy(Gsn at, const ComparisonSlice& slice);

 private:
  Task<Status> scan(Gsn since, Gsn until, ExtentSet ranges, SliceVisitor visitor);
  Task<Status> scan_in_archive_order(Gsn since, Gsn until, ExtentSet ranges, SliceVisitor visitor);
  // Lists a prefix of `ranges` and removes it. `remote_extents` gets the result without the local data.
  Task<Result<RemoteVolume::ChangeListing>> take_candidates(Gsn since, Gsn until, ExtentSet& ranges,
                                                            ExtentSet& remote_extents);
  template <typename Job>
  Task<std::invoke_result_t<Job>> run_read_job(Job job);
  template <typename T>
  Task<T> pace_read(Task<T> read);
  Task<Status> add_local_data(RemoteVolume::ChangeListing& listing, uint64_t offset);
  Task<Result<std::vector<CopyDifferences>>> compare_hashes(Gsn at, std::vector<Extent> extents, bool from_every_copy);

  HostContext& host_;
  StreamVolume& member_;
  RemoteVolume remote_;
  ScanSlots& slots_;
  Duration read_time_{};
};

}  // namespace tidemark::splitter
