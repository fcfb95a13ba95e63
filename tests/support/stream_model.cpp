#include "support/stream_model.h"

#include "journal/index/extents.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

constexpr StreamId kStreamId = 42;

}  // namespace

Point StreamModel::grant_point() {
  last_point_.gsn.index += random_.draw_between(1, 3);
  // The sequencer's clock sometimes runs backwards.
  last_point_.time += random_.draw_boolean(0.03) ? -2ms : random_.draw_duration(0us, 400us);
  return last_point_;
}

// Random bytes, compressible bytes, zeros, or the current content with a few bytes changed.
Buffer StreamModel::generate_data(const VolumeWindow& window, Extent extent) {
  Buffer data = Buffer::allocate_zeros(extent.length);
  const uint64_t kind = random_.draw_below(10);
  uint64_t stride = kind < 3 ? 1 : 16;
  if (kind == 3) return data;
  if (kind >= 5) {
    const std::vector<uint8_t> image = compute_image(window, kMaximumGsn);
    std::copy_n(image.data() + (extent.offset - window.extent.offset), extent.length, data.data());
    stride = 999;
  }
  for (size_t index = 0; index < data.size(); index += stride) data.data()[index] = random_.draw_bits();
  return data;
}

StreamModel::Operation StreamModel::generate_write() {
  const VolumeWindow& window = random_.draw_element(kVolumeWindows);
  const auto alignment = random_.draw_choice<uint64_t>({1, 512, 4096, 4096, 8192});
  const uint64_t unit_count = window.extent.length / alignment;
  const uint64_t first_unit = random_.draw_below(unit_count);
  const uint64_t maximum_bytes = random_.draw_boolean(0.04) ? 400 * kKibibyte : 12 * kKibibyte;
  const uint64_t length_units = random_.draw_between(1, std::min(unit_count - first_unit, maximum_bytes / alignment));
  Operation operation{.point = grant_point(),
                      .volume_id = window.volume_id,
                      .extent = {window.extent.offset + first_unit * alignment, length_units * alignment},
                      .is_resync = random_.draw_boolean(0.1)};
  if (random_.draw_boolean(0.85)) {
    operation.data = generate_data(window, operation.extent);
  } else if (random_.draw_boolean(0.1)) {
    const uint64_t extension = std::min(operation.extent.offset, random_.draw_below(40 * kMebibyte));
    operation.extent = {operation.extent.offset - extension, operation.extent.length + extension};
    if (random_.draw_boolean(0.2)) operation.extent.length = UINT32_MAX;
  }
  return operation;
}

Batch StreamModel::generate_batch(std::optional<Gsn> revert_target) {
  if (std::exchange(needs_epoch_, random_.draw_boolean(0.02))) {
    position_ = {position_.epoch + 1, 0};
    last_point_.gsn = {last_point_.gsn.term + 1, 0};
    range_first_.reset();
    return batches_.emplace_back(ModelBatch{make_epoch_batch(kStreamId, position_.epoch)}).batch;
  }
  std::vector<Operation> operations;
  std::vector<Point> labels;
  BatchBuilder builder;
  if (revert_target) operations.push_back({.point = grant_point(), .revert_target = revert_target});
  // Batches without records come in runs, as from an idle host.
  const bool stays_idle = batches_.back().operations.empty() && random_.draw_boolean(0.4);
  for (uint64_t count = stays_idle ? 0 : random_.draw_below(5); count > 0; --count)
    operations.push_back(generate_write());
  for (const Operation& operation : operations) {
    const uint16_t flags = operation.is_resync ? kResyncFlag : 0;
    labels.push_back(operation.point);
    if (operation.revert_target) {
      builder.add_revert(operation.point, *operation.revert_target);
    } else if (operation.data.empty()) {
      builder.add_zeros(operation.point, operation.volume_id, operation.extent, flags);
    } else {
      builder.add_write(operation.point, operation.volume_id, operation.extent.offset, operation.data, flags);
    }
  }
  ++position_.sequence;
  BatchHeader header{.stream_id = kStreamId, .epoch = position_.epoch, .sequence = position_.sequence};
  if (operations.empty() || random_.draw_boolean()) {
    labels.push_back(grant_point());
    if (!range_first_ || random_.draw_boolean(0.05)) range_first_ = labels.back();
    set_watermark(header, *range_first_, labels.back());
  }
  header.term = header.term_id = last_point_.gsn.term;
  const Codec codec = random_.draw_choice({Codec::kNone, Codec::kLz4, Codec::kZstd});
  return batches_.emplace_back(ModelBatch{compress_batch(builder.build(header), codec), operations, labels}).batch;
}

void StreamModel::truncate(size_t batch_count) {
  batches_.erase(batches_.begin() + static_cast<ptrdiff_t>(batch_count), batches_.end());
  needs_epoch_ = true;
}

std::vector<Point> StreamModel::list_labels() const {
  std::vector<Point> labels;
  for (const ModelBatch& batch : batches_) labels.insert(labels.end(), batch.labels.begin(), batch.labels.end());
  return labels;
}

Gsn StreamModel::get_highest_gsn() const {
  const auto last = std::find_if(batches_.rbegin(), batches_.rend(), [](auto& each) { return !each.labels.empty(); });
  return last == batches_.rend() ? Gsn() : last->labels.back().gsn;
}

std::vector<uint8_t> StreamModel::compute_image(const VolumeWindow& window, Gsn at) const {
  std::vector<const Operation*> newest_first;
  for (auto batch = batches_.rbegin(); batch != batches_.rend(); ++batch) {
    for (auto operation = batch->operations.rbegin(); operation != batch->operations.rend(); ++operation) {
      if (operation->point.gsn > at) continue;
      if (operation->revert_target) {
        at = *operation->revert_target;
      } else if (operation->volume_id == window.volume_id && operation->extent.overlaps(window.extent)) {
        newest_first.push_back(&*operation);
      }
    }
  }
  std::vector<uint8_t> image(window.extent.length);
  for (auto iterator = newest_first.rbegin(); iterator != newest_first.rend(); ++iterator) {
    const Operation& operation = **iterator;
    const Extent part = journal::intersect_extents(operation.extent, window.extent);
    uint8_t* target = image.data() + (part.offset - window.extent.offset);
    if (operation.data.empty()) {
      std::fill_n(target, part.length, 0);
    } else {
      std::copy_n(operation.data.data(), part.length, target);
    }
  }
  return image;
}

}  // namespace tidemark
