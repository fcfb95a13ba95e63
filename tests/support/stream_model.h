// A reference model of a stream: it generates random batches and computes each image by replaying every write.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/units.h"
#include "protocol/batch.h"
#include "support/seeded_random.h"

namespace tidemark {

// The bytes of a volume that the model writes. Zeros records can extend beyond them.
struct VolumeWindow {
  VolumeId volume_id = 0;
  Extent extent;
};

// These cross a table sector boundary, a chunk boundary and a 4 TiB boundary.
inline constexpr std::array<VolumeWindow, 3> kVolumeWindows{{{1, {0, 400 * kKibibyte}},
                                                             {7, {16 * kMebibyte - 20 * kKibibyte, 48 * kKibibyte}},
                                                             {7, {4096 * kGibibyte - 8 * kKibibyte, 24 * kKibibyte}}}};

class StreamModel {
 public:
  struct Operation {
    Point point;
    VolumeId volume_id = 0;
    Extent extent;
    Buffer data;  // Empty for zeros.
    std::optional<Gsn> revert_target;
    bool is_resync = false;
  };

  struct ModelBatch {
    Batch batch;
    std::vector<Operation> operations;
    std::vector<Point> labels;
  };

  explicit StreamModel(uint64_t seed) : random_(seed) {}

  // Extends the stream by one batch, which is a revert if `revert_target` is set.
  Batch generate_batch(std::optional<Gsn> revert_target = std::nullopt);
  // Keeps the first `batch_count` batches. The next batch opens a new epoch and term.
  void truncate(size_t batch_count);

  const std::vector<ModelBatch>& get_batches() const { return batches_; }
  std::vector<Point> list_labels() const;
  Gsn get_highest_gsn() const;
  std::vector<uint8_t> compute_image(const VolumeWindow& window, Gsn at) const;

 private:
  Point grant_point();
  Operation generate_write();
  Buffer generate_data(const VolumeWindow& window, Extent extent);

  SeededRandom random_;
  std::vector<ModelBatch> batches_;
  StreamPosition position_;
  bool needs_epoch_ = true;
  Point last_point_;
  std::optional<Point> range_first_;
};

}  // namespace tidemark
