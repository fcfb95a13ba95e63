#include "journal/journal_state.h"

#include "journal/frames/duplicated_file.h"
#include "journal/log/segment_pool.h"
#include "protocol/stream_summary.h"

namespace tidemark::journal {
namespace {

Status write_manifest(const Directory& directory, const pb::JournalManifest& manifest) {
  return write_duplicated_file(directory.file_system, directory.get_path(kManifestName), manifest, kLayersVersion);
}

}  // namespace

Status begin_initialization(const Directory& directory) {
  FileSystem& file_system = directory.file_system;
  RETURN_IF_ERROR(file_system.create_directories(directory.path));
  RETURN_IF_ERROR(file_system.open_file(directory.get_path(kIncompleteMarkerName), OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(directory.sync());
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(directory.path));
  for (const std::string& name : names) {
    if (name != kIncompleteMarkerName) RETURN_IF_ERROR(file_system.remove_path(directory.get_path(name)));
  }
  return directory.sync();
}

Status finish_initialization(const Directory& directory, const pb::JournalManifest& manifest,
                             const pb::StreamSummary& summary) {
  RETURN_IF_ERROR(create_segment(directory, manifest.first_tail_segment_id(), summary, std::nullopt));
  RETURN_IF_ERROR(write_manifest(directory, manifest));
  RETURN_IF_ERROR(directory.file_system.remove_path(directory.get_path(kIncompleteMarkerName)));
  return directory.sync();
}

Status JournalState::load() {
  pb::JournalManifest manifest;
  const std::string manifest_path = directory_.get_path(kManifestName);
  // The duplicate of an interrupted commit may refer to files that reconcile_directory removes.
  RETURN_IF_ERROR(restore_duplicated_file(directory_.file_system, manifest_path));
  RETURN_IF_ERROR(read_duplicated_file(directory_.file_system, manifest_path, manifest));
  // A killed process may have left a rename that is not durable.
  RETURN_IF_ERROR(directory_.sync());
  if (!manifest.has_layers()) {
    ASSIGN_OR_RETURN(manifest, upgrade_manifest(directory_, manifest));
  }
  ASSIGN_OR_RETURN(Layout layout, decode_layout(manifest));
  RETURN_IF_ERROR(reconcile_directory(layout));
  file_ids_.skip_ids_of(layout.layers);
  if (layout.suffix) file_ids_.skip_ids_below(layout.suffix->first_file_id());
  dropped_zeros_gsn_ = from_proto(manifest.dropped_zeros_gsn());
  update_view([&](View& view, pb::StreamSummary&) {
    view.layer_usage = std::make_shared<LayerUsage>(measure_layers(layout.layers, layout.pins));
    view.layout = std::make_shared<Layout>(std::move(layout));
    view.damage_log = damage_log_;
  });
  return {};
}

Result<Layout> JournalState::decode_layout(const pb::JournalManifest& manifest) {
  Layout layout{.applied_gsn = from_proto(manifest.applied_gsn()),
                .floor_gsn = from_proto(manifest.floor_gsn()),
                .first_tail_segment_id = static_cast<uint32_t>(manifest.first_tail_segment_id()),
                .reverts = decode_array<Revert>(manifest.reverts()),
                .inherited_reverts = decode_array<Revert>(manifest.inherited_reverts()),
                .trimmed_reverts = decode_array<Revert>(manifest.trimmed_reverts()),
                .volume_ids = {manifest.volume_ids().begin(), manifest.volume_ids().end()},
                .needs_full_merge = manifest.needs_full_merge(),
                .largest_reencoded_bytes = manifest.largest_reencoded_bytes()};
  ASSIGN_OR_RETURN(const std::vector<SegmentDescriptor> segments, segment_pages_.load_descriptors(manifest));
  for (const SegmentDescriptor& descriptor : segments) layout.add_segment(Segment::open(directory_, descriptor));
  for (const RunDescriptor& descriptor : decode_array<RunDescriptor>(manifest.runs())) {
    layout.runs.push_back(IndexRun::open(directory_, descriptor, RunKind::kLog));
  }
  for (const LayerDescriptor& descriptor : decode_array<LayerDescriptor>(manifest.layers())) {
    ASSIGN_OR_RETURN(layout.layers.emplace_back(), Layer::open(directory_, descriptor));
  }
  for (const Gsn pin : decode_array<Gsn>(manifest.pins())) layout.pins.insert(pin);
  layout.revert_effects = compute_revert_effects(layout.trimmed_reverts, layout.pins);
  for (const pb::JournalManifest::Repair& repair : manifest.repairs()) {
    layout.repairs.emplace(decode_array<IndexKey>(repair.key()).at(0), Buffer::copy_from(to_bytes(repair.data())));
  }
  if (manifest.has_suffix()) layout.suffix = std::make_shared<pb::JournalManifest::Suffix>(manifest.suffix());
  if (manifest.has_legacy()) {
    ASSIGN_OR_RETURN(layout.legacy, LegacyStores::open(directory_, manifest.legacy()));
  }
  return layout;
}

Status JournalState::reconcile_directory(const Layout& layout) const {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory_.file_system.list_directory(directory_.path));
  std::set<std::string> unreferenced(names.begin(), names.end());
  for (const auto& segment : layout.segments.list_segments(0, layout.segments.size())) {
    if (unreferenced.erase(format_numbered_name(kSegmentPrefix, segment->descriptor.id)) == 0) {
      return make_error(ErrorCode::kCorruption, "path={} is missing", segment->file->get_path());
    }
  }
  for (const IndexRun& run : layout.runs) {
    if (unreferenced.erase(format_numbered_name(kRunPrefix, run.descriptor.id)) == 0) {
      damage_log_->record_run_damage(run.descriptor.id);
    }
  }
  for (const std::string& path : list_layer_paths(layout.layers)) {
    if (unreferenced.erase(directory_.get_name(path)) != 0) continue;
    damage_log_->record_unrepairable_damage(fmt::format("path={} is missing", path));
  }
  for (const std::string& name : unreferenced) {
    const std::optional<uint64_t> segment_id = parse_numbered_name(kSegmentPrefix, name);
    const std::optional<uint64_t> page_number =
        parse_numbered_name(kSegmentPagePrefix, name.substr(0, name.find(kDuplicateSuffix)));
    const auto has_prefix = [&](std::string_view prefix) { return name.starts_with(prefix); };
    const bool is_obsolete =
        (segment_id && *segment_id < layout.first_tail_segment_id) || name.ends_with(".tmp") ||
        std::ranges::any_of(std::array{kRunPrefix, kLayerPrefix, kDataFilePrefix, kSparePrefix}, has_prefix) ||
        (page_number && !segment_pages_.has_page(*page_number)) || (!layout.legacy && is_legacy_name(name));
    if (is_obsolete) RETURN_IF_ERROR(directory_.file_system.remove_path(directory_.get_path(name)));
  }
  return directory_.sync();
}

std::shared_ptr<const View> JournalState::get_view() const {
  const std::scoped_lock lock(mutex_);
  return view_;
}

JournalState::ReadGuard JournalState::acquire_view() const {
  const std::scoped_lock lock(mutex_);
  return {view_, reader_generation_};
}

pb::StreamSummary JournalState::get_summary() const {
  const std::scoped_lock lock(mutex_);
  return summary_;
}

pb::StreamSummary JournalState::get_summary_suffix() {
  const std::scoped_lock lock(mutex_);
  return copy_summary_suffix(summary_, kMaximumGsn);
}

void JournalState::update_view(const std::function<void(View&, pb::StreamSummary&)>& update) {
  std::shared_ptr<const View> previous_view;  // Destroyed after the mutex is released, since that may close files.
  const std::scoped_lock lock(mutex_);
  auto view = std::make_shared<View>(*view_);
  update(*view, summary_);
  trim_summary(summary_, view->layout->floor_gsn);
  previous_view = std::exchange(view_, std::move(view));
}

Status JournalState::commit_layout(Layout layout, const std::function<void(View&)>& update) {
  RETURN_IF_ERROR(store_layout(layout));
  publish_layout(std::move(layout), update);
  return {};
}

void JournalState::stage_layout(Layout layout) {
  has_staged_layout_ = true;
  publish_layout(std::move(layout), {});
}

Status JournalState::commit_staged_layout() {
  return has_staged_layout_ ? store_layout(*get_view()->layout) : Status();
}

Status JournalState::store_layout(const Layout& layout) {
  pb::JournalManifest manifest = layout.encode();
  *manifest.mutable_dropped_zeros_gsn() = to_proto(dropped_zeros_gsn_);
  RETURN_IF_ERROR(segment_pages_.store_descriptors(layout, manifest));
  RETURN_IF_ERROR(write_manifest(directory_, manifest));
  has_staged_layout_ = false;
  ++commit_count_;
  return segment_pages_.remove_obsolete_pages();
}

void JournalState::publish_layout(Layout layout, const std::function<void(View&)>& update) {
  layout.revert_effects = compute_revert_effects(layout.trimmed_reverts, layout.pins);
  const auto layer_usage = std::make_shared<const LayerUsage>(measure_layers(layout.layers, layout.pins));
  const auto shared_layout = std::make_shared<const Layout>(std::move(layout));
  update_view([&](View& view, pb::StreamSummary&) {
    view.layout = shared_layout;
    view.layer_usage = layer_usage;
    std::erase_if(view.tail,
                  [&](const auto& segment) { return segment->descriptor.id < shared_layout->first_tail_segment_id; });
    if (update) update(view);
  });
}

Status JournalState::scrub_manifest(bool includes_pages) {
  Status status = restore_duplicated_file(directory_.file_system, directory_.get_path(kManifestName));
  if (status && includes_pages) status = segment_pages_.restore_pages();
  if (!has_error_code(status, ErrorCode::kCorruption)) return status;
  segment_pages_.invalidate_pages();
  return commit_layout(*get_view()->layout);
}

void JournalState::wait_for_readers() {
  auto generation = std::make_shared<ReaderGeneration>();
  {
    const std::scoped_lock lock(mutex_);
    generation.swap(reader_generation_);
  }
  const std::future<void> ended = generation->ended.get_future();
  generation.reset();
  ended.wait();
}

}  // namespace tidemark::journal
