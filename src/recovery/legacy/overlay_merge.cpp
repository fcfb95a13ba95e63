#include "recovery/legacy/overlay_merge.h"

#include "base/extent_set.h"
#include "journal/frames/format.h"
#include "journal/index/extents.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"
#include "recovery/copy_query.h"
#include "recovery/images/child_range.h"
#include "recovery/images/child_writer.h"
#include "recovery/legacy/conversions.h"
#include "recovery/legacy/overlay_conversion.h"
#include "recovery/storage/repair_sources.h"

namespace tidemark {
namespace {

constexpr uint64_t kMergedExtentBytes = kMebibyte;

// Returns the epoch that ends the conversion, if the copy has been in no view since.
std::optional<uint64_t> find_unserved_version_epoch(const HostedCopy& copy, const CopyStore& store) {
  if (!copy.is_child() || !store.is_ready() ||
      store.get_progress().view() != make_converted_state(copy.identity.stream_id).view())
    return std::nullopt;
  for (const pb::StreamPosition& position : store.get_tail().previous_epochs()) {
    if (journal::is_version_epoch(position.epoch())) return position.epoch();
  }
  const uint64_t epoch = store.get_tail_position().epoch;
  return journal::is_version_epoch(epoch) ? std::optional(epoch) : std::nullopt;
}

Status add_unreadable_blocks(StreamJournal& journal, VolumeId volume_id, Extent extent, ExtentSet& blocks) {
  Status status = journal.read(volume_id, kMaximumGsn, extent.offset, Buffer::allocate(extent.length).get_span());
  if (status || !is_data_absent(status.error())) return status;
  if (extent.length <= journal::kBlockBytes) {
    blocks.add(extent);
    return {};
  }
  for (const Extent block : journal::split_extent(extent, journal::kBlockBytes))
    RETURN_IF_ERROR(add_unreadable_blocks(journal, volume_id, block, blocks));
  return {};
}

Result<ExtentSet> list_unreadable_blocks(StreamJournal& journal, VolumeId volume_id, uint64_t size_bytes) {
  ExtentSet blocks;
  for (uint64_t offset = 0; offset < size_bytes;) {
    ASSIGN_OR_RETURN(const auto page,
                     journal.list_written_extents(volume_id, {}, kMaximumGsn, {offset, size_bytes - offset}));
    for (const pb::Extent& extent : page.extents()) {
      for (const Extent part : journal::split_extent(from_proto(extent), kMergedExtentBytes))
        RETURN_IF_ERROR(add_unreadable_blocks(journal, volume_id, part, blocks));
    }
    offset = page.next_offset();
  }
  return blocks;
}

class ConvertedCopyMerger {
 public:
  ConvertedCopyMerger(const HostedCopy& copy, CopyStore& store) : copy_(copy), store_(store) {}

  Task<Status> merge_volume(std::string source, VolumeId volume_id, uint64_t size_bytes) {
    CO_ASSIGN_OR_RETURN(const ExtentSet blocks, co_await store_.run_with_files([=](CopyFiles& files) {
      return list_unreadable_blocks(files.get_journal(), volume_id, size_bytes);
    }));
    for (const Extent extent : blocks.list_extents()) {
      for (const Extent part : journal::split_extent(extent, kMergedExtentBytes))
        CO_RETURN_IF_ERROR(co_await merge_extent(source, volume_id, part));
    }
    co_return Status();
  }

 private:
  Task<Status> merge_extent(std::string source, VolumeId volume_id, Extent extent) {
    pb::QueryCopy query;
    pb::VolumeRange& range = *query.mutable_read_child_range();
    range.set_volume_id(volume_id);
    *range.mutable_at() = store_.get_tail().highest_gsn();
    *range.mutable_extent() = to_proto(extent);
    const Result<Buffer> reply = co_await query_repair_source(copy_, store_, source, std::move(query));
    if (reply) {
      CO_ASSIGN_OR_RETURN(const ChildRange content, decode_child_range(*reply, extent));
      CO_RETURN_IF_ERROR(append_range(volume_id, extent, content));
      co_return co_await store_.drain();
    }
    if (!is_data_absent(reply.error())) co_return std::unexpected(reply.error());
    if (reply.error().code == ErrorCode::kNotFound || extent.length <= journal::kBlockBytes) co_return Status();
    for (const Extent block : journal::split_extent(extent, journal::kBlockBytes))
      CO_RETURN_IF_ERROR(co_await merge_extent(source, volume_id, block));
    co_return Status();
  }

  Status append_range(VolumeId volume_id, Extent extent, const ChildRange& content) {
    if (content.written_extents.empty()) return {};
    if (position_.epoch == 0) {
      position_.epoch = generate_child_epoch(copy_.runtime, /*view=*/0, store_.get_tail_position().epoch);
      RETURN_IF_ERROR(store_.append(make_epoch_batch(copy_.identity.stream_id, position_.epoch)));
    }
    BatchBuilder builder;
    for (const Extent written : content.written_extents) {
      builder.add_write({{position_.epoch, ++last_index_}}, volume_id, written.offset,
                        content.data.get_slice(written.offset - extent.offset, written.length));
    }
    return store_.append(builder.build({.stream_id = copy_.identity.stream_id,
                                        .epoch = position_.epoch,
                                        .sequence = ++position_.sequence,
                                        .term = position_.epoch}));
  }

  const HostedCopy& copy_;
  CopyStore& store_;
  StreamPosition position_;  // Of the last appended batch.
  uint64_t last_index_ = 0;
};

}  // namespace

Task<Status> merge_converted_copies(const HostedCopy& copy, CopyStore& store, pb::CopySet copy_set) {
  const std::optional<uint64_t> version_epoch = find_unserved_version_epoch(copy, store);
  if (!version_epoch || !journal::has_corrupt_blocks(*version_epoch)) co_return Status();
  const auto spec = copy.get_group_spec();
  const pb::StreamSpec* parent = find_stream(*spec, copy.get_specified_stream_id());
  if (parent == nullptr) co_return Status();
  ConvertedCopyMerger merger(copy, store);
  for (const std::string& source : copy_set.in_sync()) {
    if (source == copy.get_appliance_name()) continue;
    for (const pb::VolumeSpec& volume : parent->volumes())
      CO_RETURN_IF_ERROR(co_await merger.merge_volume(source, volume.id(), volume.sizes().rbegin()->bytes()));
  }
  co_return Status();
}

bool is_merge_query(const pb::QueryCopy& query) { return query.has_read_child_range() && query.view() == 0; }

// A member can differ from another only by unacknowledged writes, so either content of a block is valid.
Task<Result<Buffer>> answer_merge_query(const HostedCopy& copy, CopyStore& store, pb::QueryCopy query) {
  const std::optional<uint64_t> version_epoch = find_unserved_version_epoch(copy, store);
  if (!version_epoch || *version_epoch < copy.get_checkpoint()->position().epoch() ||
      !contains_name(copy.get_copy_set()->in_sync(), copy.get_appliance_name())) {
    co_return make_error(ErrorCode::kNotFound, "appliance={} has no complete converted copy",
                         copy.get_appliance_name());
  }
  if (query.read_child_range().at().term() == store.get_tail().highest_gsn().term())
    co_return make_error(ErrorCode::kNotFound, "both copies have the same log, and repair each other's records");
  *query.mutable_read_child_range()->mutable_at() = to_proto(kMaximumGsn);
  co_return co_await store.run_with_files([query](CopyFiles& files) { return execute_query(files, query); });
}

}  // namespace tidemark
