#include "archive_harness.h"

#include "archive/image_export.h"
#include "object_store/retrying_store.h"

namespace tidemark::archive {

Task<Result<journal::ExtentListing>> ModelSource::list_changed_extents(VolumeId volume_id, Gsn since, Extent range) {
  constexpr uint64_t kPageBytes = 100 * kKibibyte;
  constexpr uint64_t kUnitBytes = 1024;
  before_call();
  journal::ExtentListing listing{{}, range.get_end()};
  for (const VolumeWindow& window : kVolumeWindows) {
    Extent page = journal::intersect_extents(window.extent, range);
    if (window.volume_id != volume_id || page.length == 0) continue;
    page.length = std::min(page.length, since.is_zero() ? kPageBytes / 2 : kPageBytes);
    const std::vector<uint8_t> old_image = model_.compute_image(window, since);
    const std::vector<uint8_t> new_image = model_.compute_image(window, at);
    for (const Extent unit : journal::split_extent(page, kUnitBytes)) {
      const size_t index = unit.offset - window.extent.offset;
      if (std::memcmp(&old_image[index], &new_image[index], unit.length) != 0) {
        journal::append_extent(listing.extents, unit);
      }
    }
    listing.next_offset = page.get_end();
    break;
  }
  co_return listing;
}

Task<Result<Buffer>> ModelSource::read_extents(VolumeId volume_id, std::vector<Extent> extents) {
  before_call();
  BufferChain parts;
  for (const VolumeWindow& window : kVolumeWindows) {
    if (window.volume_id != volume_id) continue;
    const Buffer image = Buffer::copy_from(model_.compute_image(window, at));
    for (const Extent extent : extents) {
      if (extent.overlaps(lost_extent)) co_return make_error(ErrorCode::kLostData, "offset={} is lost", extent.offset);
      if (extent.overlaps(window.extent)) {
        parts.push_back(image.get_slice(extent.offset - window.extent.offset, extent.length));
      }
    }
  }
  co_return concatenate_buffers(parts);
}

ArchiveHarness::ArchiveHarness(uint64_t seed, SpanLimits span_limits) : world(seed), model(seed), limits(span_limits) {
  archive.emplace(get_result(create_archive(make_archive(key))));
  open_writer();
}

Archive ArchiveHarness::make_archive(const Key& archive_key) {
  return {runtime, make_retrying_store(runtime, connect_to_bucket(runtime, bucket)),
          std::make_shared<Keyring>(std::vector{archive_key}), std::make_shared<BlockCache>(4 * kMebibyte)};
}

void ArchiveHarness::open_writer() {
  writer = get_result(StreamWriter::open_stream(*archive, kStreamDirectory, limits));
}

std::vector<Batch> ArchiveHarness::generate_batches(size_t batch_count) {
  std::vector<Batch> batches;
  while (batches.size() < batch_count) batches.push_back(model.generate_batch());
  return batches;
}

void ArchiveHarness::append_commits(size_t commit_count) {
  for (size_t index = 0; index < commit_count; ++index) {
    get_result(writer->append_batches(generate_batches(4)));
    merge_logs();
  }
}

void ArchiveHarness::merge_logs() {
  while (get_result(writer->merge_next_logs())) continue;
}

void ArchiveHarness::add_snapshot(Gsn since, Gsn at) {
  ModelSource source(model, at);
  get_result(writer->add_snapshot(source, kVolumeIds, since, at));
}

void ArchiveHarness::delete_all_garbage() {
  get_result(writer->delete_garbage());
  get_result(writer->delete_garbage());
}

Status ArchiveHarness::verify_image(const Archive& source, const std::shared_ptr<const StreamView>& view, Gsn at) {
  ASSIGN_OR_RETURN(const ImageReader reader, ImageReader::open_image(source, view, at));
  for (const VolumeWindow& window : kVolumeWindows) {
    const std::vector<uint8_t> expected = model.compute_image(window, at);
    ASSIGN_OR_RETURN(const Buffer whole, run_task(reader.read_extents(window.volume_id, {window.extent})));
    EXPECT_TRUE(std::ranges::equal(whole.get_span(), expected)) << format_gsn(at);

    const uint64_t index = random.draw_below(window.extent.length - 9000);
    const uint64_t offset = window.extent.offset + index;
    ASSIGN_OR_RETURN(const Buffer parts,
                     run_task(reader.read_extents(window.volume_id, {{offset, 700}, {offset + 4000, 5000}})));
    EXPECT_TRUE(std::ranges::equal(parts.get_span().first(700), ByteSpan(expected).subspan(index, 700)));
    EXPECT_TRUE(std::ranges::equal(parts.get_span().subspan(700), ByteSpan(expected).subspan(index + 4000, 5000)));
  }
  return {};
}

Status ArchiveHarness::verify_export(const Archive& source, const std::shared_ptr<const StreamView>& view, Gsn at) {
  ASSIGN_OR_RETURN(const ImageReader reader, ImageReader::open_image(source, view, at));
  std::map<VolumeId, FileContent> volumes;
  std::map<VolumeId, ExtentSet> written_extents;
  RETURN_IF_ERROR(run_task(
      export_image(source, reader.get_layers(), kVolumeIds, [&](VolumeId volume_id, uint64_t offset, ByteSpan data) {
        EXPECT_FALSE(written_extents[volume_id].overlaps({offset, data.size()}));
        written_extents[volume_id].add({offset, data.size()});
        volumes[volume_id].write(offset, data);
        return Status();
      })));
  expect_volumes(volumes, at);
  return {};
}

void ArchiveHarness::expect_volumes(std::map<VolumeId, FileContent>& volumes, Gsn at) {
  for (const VolumeWindow& window : kVolumeWindows) {
    std::vector<uint8_t> image(window.extent.length);
    volumes[window.volume_id].read(window.extent.offset, image);
    EXPECT_TRUE(image == model.compute_image(window, at)) << format_gsn(at);
  }
}

void ArchiveHarness::expect_image(const Archive& source, Gsn at) {
  const auto view = read_view(source);
  for (const Status& status : {verify_image(source, view, at), verify_export(source, view, at)}) {
    EXPECT_TRUE(status) << status.error().message;
  }
}

}  // namespace tidemark::archive
