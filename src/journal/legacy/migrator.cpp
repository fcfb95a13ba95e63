#include "journal/legacy/migrator.h"

#include "base/units.h"
#include "journal/integrity/lost_data.h"
#include "journal/layers/compaction_policy.h"
#include "journal/layers/record_copier.h"

namespace tidemark::journal {
namespace {

// A layer ends at this size or at this fraction of all layers, whichever is larger, so that their number stays small.
constexpr uint64_t kMigratorMinimumLayerBytes = 32 * kMebibyte;
constexpr uint64_t kMigratorLayerGrowthDivisor = 8;

// Returns the start of the first chunk at or after `position` that any of the stores has.
std::optional<VolumePosition> find_next_chunk(const LegacyStores& legacy, VolumePosition position) {
  std::optional<VolumePosition> next;
  for (const BlockStore* store : legacy.list_all_stores()) {
    const std::optional<ChunkDescriptor> chunk = store->find_next_chunk(position.volume_id, position.offset);
    if (!chunk) continue;
    const VolumePosition start{chunk->volume_id, chunk->offset};
    next = std::min(next.value_or(start), start);
  }
  return next;
}

// Returns `view` without its log and layers. Damage that is found through it is not recorded.
View isolate_stores(const View& view) {
  const Layout layout{.applied_gsn = kMaximumGsn, .legacy = view.layout->legacy};
  return {.layout = std::make_shared<Layout>(layout), .damage_log = std::make_shared<DamageLog>()};
}

Status mark_damaged_table_sectors(BlockStore& store, VolumeId volume_id, Extent range) {
  for (const Extent sector : split_extent(range, kSectorCoverageBytes)) {
    if (!has_error_code(store.list_extents(volume_id, sector, BlockFilter::kData), ErrorCode::kCorruption)) continue;
    RETURN_IF_ERROR(store.mark_lost(volume_id, sector));
  }
  return store.flush();
}

// An interrupted trim can have torn a block that no image has, which is no damage.
Status check_block_is_unused_or_lost(const View& view, VolumeId volume_id, Extent block) {
  std::set<Gsn> points = view.layout->pins;
  points.insert(view.layout->applied_gsn);
  const Buffer data = Buffer::allocate(block.length);
  for (const Gsn point : points) {
    const Status status = ImageReader(view, volume_id).read(point, block.offset, data.get_span());
    if (!is_loss(*view.damage_log, status)) RETURN_IF_ERROR(status);
  }
  return {};
}

// Returns the next small range of `position`'s volume in which the stores may have unconverted data.
std::optional<Extent> find_legacy_range(const LegacyStores& legacy, VolumePosition position) {
  const VolumePosition chunk_position{position.volume_id, round_down(position.offset, kChunkBytes)};
  const std::optional<VolumePosition> start = find_next_chunk(legacy, std::max(chunk_position, legacy.position));
  if (!start || start->volume_id != position.volume_id) return std::nullopt;
  const uint64_t offset = std::max(start->offset, position.offset);
  return make_extent(offset, round_down(offset, kSectorCoverageBytes) + kSectorCoverageBytes);
}

Status read_legacy_records(const View& view, VolumeId volume_id, Extent range, const RecordConsumer& consume) {
  const LegacyStores& legacy = *view.layout->legacy;
  const View stores = isolate_stores(view);
  std::set<Gsn> points(view.layout->pins.begin(), view.layout->pins.lower_bound(legacy.applied_gsn));
  points.insert(legacy.applied_gsn);
  points.erase(Gsn());
  Gsn since;
  for (const Gsn point : points) {
    RETURN_IF_ERROR(copy_image_changes(
        ImageReader(stores, volume_id), std::exchange(since, point), point, range, consume,
        [&](Extent block, const Status&) { return check_block_is_unused_or_lost(view, volume_id, block); }));
  }
  return {};
}

}  // namespace

Status add_legacy_records(const View& view, VolumePosition position, VersionWindow& window,
                          const RecordConsumer& consume) {
  const std::optional<Extent> range = find_legacy_range(*view.layout->legacy, position);
  if (!range || range->offset >= window.range.get_end()) return {};
  const uint64_t end_offset = std::min(window.range.get_end(), range->get_end());
  window.range = make_extent(window.range.offset, end_offset);
  std::erase_if(window.entries, [end_offset](const IndexEntry& entry) { return entry.key.offset >= end_offset; });
  return read_legacy_records(view, position.volume_id, make_extent(range->offset, end_offset), consume);
}

Result<bool> Migrator::continue_migration() {
  const std::shared_ptr<const View> view = state_.get_view();
  // Up to the floor, the stores complete images that the log does not have by itself, so trimming comes first.
  if (!view->layout->legacy || view->layout->applied_gsn < view->layout->floor_gsn) return false;
  const LegacyStores& legacy = *view->layout->legacy;

  if (const auto start = find_next_chunk(legacy, released_position_); start && *start < legacy.position) {
    for (BlockStore* store : legacy.list_all_stores()) {
      RETURN_IF_ERROR(store->deallocate_chunk(start->volume_id, start->offset));
    }
    released_position_ = {start->volume_id, start->offset + kChunkBytes};
    return true;
  }

  if (!writer_) converted_position_ = legacy.position;
  const std::optional<VolumePosition> start = find_next_chunk(legacy, converted_position_);
  if (!start) {
    RETURN_IF_ERROR(writer_ ? commit_layer() : remove_stores());
    return true;
  }
  const uint64_t budget_bytes = get_write_budget_bytes(state_.get_available_bytes());
  if (!writer_ && budget_bytes < std::min(kChunkBytes, legacy.replica->get_allocated_bytes())) return false;
  if (!writer_) writer_.emplace(state_.get_directory(), state_.get_file_ids(), Gsn(), legacy.applied_gsn);
  if (const Status status = convert_chunk(*view, start->volume_id, {start->offset, kChunkBytes}); !status) {
    if (status.error().code != ErrorCode::kCorruption) return std::unexpected(status.error());
    view->damage_log->record_unrepairable_damage(std::string(kLegacyDamageReason));
    RETURN_IF_ERROR(writer_->discard());
    writer_.reset();
    return std::unexpected(status.error());
  }
  converted_position_ = {start->volume_id, start->offset + kChunkBytes};
  const uint64_t layer_bytes =
      std::max(kMigratorMinimumLayerBytes, view->layer_usage->total_bytes / kMigratorLayerGrowthDivisor);
  if (writer_->get_written_bytes() + kChunkBytes > std::min(layer_bytes, budget_bytes)) RETURN_IF_ERROR(commit_layer());
  return true;
}

Status Migrator::convert_chunk(const View& view, VolumeId volume_id, Extent range) {
  if (!view.layout->volume_ids.contains(volume_id)) return {};
  const LegacyStores& legacy = *view.layout->legacy;
  if (view.damage_log->accepts_losses()) {
    for (BlockStore* store : legacy.list_all_stores()) {
      RETURN_IF_ERROR(mark_damaged_table_sectors(*store, volume_id, range));
    }
  }
  RETURN_IF_ERROR(read_legacy_records(view, volume_id, range, std::bind_front(&LayerWriter::add_record, &*writer_)));
  return writer_->end_window();
}

Status Migrator::commit_layer() {
  ASSIGN_OR_RETURN(const auto layer, writer_->finish());
  writer_.reset();
  Layout layout = *state_.get_view()->layout;
  if (layer) layout.layers.insert(layout.layers.begin(), layer);
  layout.legacy->position = converted_position_;
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  state_.wait_for_readers();
  return {};
}

Status Migrator::remove_stores() {
  RETURN_IF_ERROR(compactor_.cancel_merges());
  Layout layout = *state_.get_view()->layout;
  layout.legacy.reset();
  layout.needs_full_merge = true;
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  state_.wait_for_readers();

  const std::optional<Damage> damage = state_.get_damage_log().get_next_damage();
  if (damage && damage->unrepairable_reason == kLegacyDamageReason) state_.get_damage_log().remove_damage(damage->id);
  const Directory& directory = state_.get_directory();
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.file_system.list_directory(directory.path));
  for (const std::string& name : names) {
    if (is_legacy_name(name)) RETURN_IF_ERROR(directory.file_system.remove_path(directory.get_path(name)));
  }
  return {};
}

}  // namespace tidemark::journal
