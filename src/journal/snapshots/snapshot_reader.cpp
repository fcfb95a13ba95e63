#include "journal/snapshots/snapshot_reader.h"

#include "base/units.h"
#include "journal/index/version_window.h"
#include "journal/layers/record_copier.h"
#include "journal/legacy/migrator.h"
#include "journal/snapshots/snapshot_prefetcher.h"

namespace tidemark::journal {
namespace {

constexpr WindowLimits kChunkLimits{.entry_count = 16 * 1024, .stored_bytes = 3 * kMebibyte};

size_t count_trimmed_reverts(const Layout& layout, Gsn last_gsn) {
  return std::ranges::upper_bound(layout.trimmed_reverts, last_gsn, {}, &Revert::gsn) - layout.trimmed_reverts.begin();
}

// Neither the log nor the division into layers is part of a snapshot.
pb::JournalManifest encode_snapshot_manifest(const View& view, Gsn last_gsn) {
  const Layout& source = *view.layout;
  Layout layout{.applied_gsn = last_gsn,
                .floor_gsn = source.floor_gsn,
                .pins = source.pins,
                .inherited_reverts = source.inherited_reverts,
                .trimmed_reverts = source.trimmed_reverts,
                .volume_ids = source.volume_ids,
                .needs_full_merge = true};
  std::ranges::copy(view.list_reverts(), std::back_inserter(layout.inherited_reverts));
  layout.trimmed_reverts.resize(count_trimmed_reverts(source, last_gsn));
  pb::JournalManifest manifest = layout.encode();
  *manifest.mutable_dropped_zeros_gsn() = manifest.applied_gsn();
  return manifest;
}

class LayerSnapshotReader final : public SnapshotReader {
 public:
  LayerSnapshotReader(JournalState& state, pb::SnapshotCursor cursor, pb::StreamSummary limit,
                      CheckpointRunner run_at_checkpoint)
      : state_(state),
        registration_(state.register_snapshot()),
        run_at_checkpoint_(std::move(run_at_checkpoint)),
        limit_(std::move(limit)),
        cursor_(std::move(cursor)) {}

  Result<Chunk> read_chunk(uint64_t maximum_bytes) override {
    pb::SnapshotChunk chunk;
    *chunk.mutable_previous_cursor() = cursor_;
    RETURN_IF_ERROR(add_records({kChunkLimits.entry_count, std::min(maximum_bytes, kChunkLimits.stored_bytes)}, chunk));
    cursor_.set_chunk_count(cursor_.chunk_count() + 1);
    *chunk.mutable_cursor() = cursor_;
    Progress progress = Progress::kUnfinished;
    if (has_sent_all_records()) {
      RETURN_IF_ERROR(run_at_checkpoint_([&](const pb::StreamSummary& log_start) {
        if (!has_sent_all_records()) return;
        const Gsn last_gsn = from_proto(cursor_.last_gsn());
        progress = last_gsn == from_proto(limit_.highest_gsn()) ? Progress::kReachedLimit : Progress::kReachedLog;
        *chunk.mutable_trailer()->mutable_manifest() = encode_snapshot_manifest(*state_.get_view(), last_gsn);
        *chunk.mutable_trailer()->mutable_summary() = progress == Progress::kReachedLimit ? limit_ : log_start;
      }));
    }
    return Chunk{encode_message(chunk, kLayersVersion), progress};
  }

 private:
  Gsn get_end_gsn(const Layout& layout) const { return std::min(layout.applied_gsn, from_proto(limit_.highest_gsn())); }

  bool has_sent_all_records() const {
    return !cursor_.is_in_round() && from_proto(cursor_.last_gsn()) == get_end_gsn(*state_.get_view()->layout);
  }

  void begin_round(const Layout& layout) {
    if (cursor_.round_count() != 0) TIDEMARK_PROBE("journal_snapshot_blocks_resent");
    *cursor_.mutable_after_gsn() = cursor_.last_gsn();
    *cursor_.mutable_last_gsn() = to_proto(get_end_gsn(layout));
    cursor_.set_trimmed_revert_count(count_trimmed_reverts(layout, get_end_gsn(layout)));
    cursor_.set_volume_id(0);
    cursor_.set_offset(0);
    cursor_.set_is_in_round(true);
    prefetcher_ = {};
    cursor_.set_round_count(cursor_.round_count() + 1);
  }

  Status add_records(WindowLimits limits, pb::SnapshotChunk& chunk) {
    const JournalState::ReadGuard guard = state_.acquire_view();
    const View& view = *guard.view;
    if (!cursor_.is_in_round() && from_proto(cursor_.last_gsn()) < get_end_gsn(*view.layout)) {
      begin_round(*view.layout);
    }
    const auto add_record = [&](const LayerRecord& record) -> Status {
      add_chunk_record(chunk, record);
      return {};
    };
    VersionSelector selector(view.layout->pins);
    for (WindowBudget budget(limits); cursor_.is_in_round();) {
      VolumePosition position{cursor_.volume_id(), cursor_.offset()};
      cursor_.set_is_in_round(position.seek_volume(view.layout->volume_ids));
      if (!cursor_.is_in_round() || budget.is_exhausted() || chunk.stored_bytes().size() >= limits.stored_bytes) break;
      ASSIGN_OR_RETURN(VersionWindow window,
                       read_version_window(view.layout->layers, view.layout->revert_effects.abandoned_intervals,
                                           position, from_proto(cursor_.after_gsn()), from_proto(cursor_.last_gsn()),
                                           limits, *view.damage_log));
      if (view.layout->legacy && from_proto(cursor_.after_gsn()).is_zero()) {
        RETURN_IF_ERROR(add_legacy_records(view, position, window, add_record));
      }
      const auto versions = selector.select_versions(window.entries, window.range, /*drops_leading_zeros=*/false);
      prefetcher_.prefetch_files(view.layout->layers, versions);
      RETURN_IF_ERROR(read_versions(view, versions, window.range, add_record));
      cursor_.set_volume_id(position.volume_id);
      cursor_.set_offset(window.range.get_end());
      budget.add_window(window);
    }
    return {};
  }

  const JournalState& state_;
  const std::shared_ptr<const void> registration_;
  const CheckpointRunner run_at_checkpoint_;
  const pb::StreamSummary limit_;
  pb::SnapshotCursor cursor_;
  SnapshotPrefetcher prefetcher_;
};

// The receiver must still get every zeros record that hides a version which it has.
Status check_resumable(const JournalState& state, const pb::SnapshotCursor& cursor, Gsn limit_gsn) {
  const std::shared_ptr<const Layout> layout = state.get_view()->layout;
  const std::vector<Gsn> base_pins = decode_array<Gsn>(cursor.base_pins());
  const Gsn last_gsn = from_proto(cursor.last_gsn());
  const size_t revert_count = count_trimmed_reverts(*layout, last_gsn);
  // The conversion of an older journal copies the changes of its reverts, so its layers differ from another copy's.
  if (revert_count != cursor.trimmed_revert_count()) {
    return make_error(ErrorCode::kTrimmed, "a snapshot with trimmed_revert_count={} cannot resume from these layers",
                      cursor.trimmed_revert_count());
  }
  std::set<Gsn> pins = layout->pins;
  for (const Revert& revert : std::span(layout->trimmed_reverts).subspan(revert_count)) pins.insert(revert.target);
  for (const Gsn pin : pins) {
    if (pin >= from_proto(cursor.base_gsn()) || std::ranges::binary_search(base_pins, pin)) continue;
    return make_error(ErrorCode::kTrimmed, "the base of the snapshot lacks pin={}", pin);
  }
  const Gsn applied_gsn = layout->applied_gsn;
  const Gsn complete_gsn = cursor.is_in_round() && cursor.round_count() > 1 ? from_proto(cursor.after_gsn()) : last_gsn;
  if (last_gsn <= std::min(applied_gsn, limit_gsn) &&
      std::min(state.get_dropped_zeros_gsn(), limit_gsn) <= complete_gsn)
    return {};
  return make_error(ErrorCode::kTrimmed, "a snapshot at gsn={} cannot resume at applied_gsn={} dropped_zeros_gsn={}",
                    complete_gsn, applied_gsn, state.get_dropped_zeros_gsn());
}

}  // namespace

void add_chunk_record(pb::SnapshotChunk& chunk, const LayerRecord& record) {
  chunk.mutable_entries()->append(to_text(get_object_bytes(record.entry)));
  chunk.mutable_stored_bytes()->append(to_text(record.stored_bytes.get_span()));
}

Result<std::unique_ptr<SnapshotReader>> make_snapshot_reader(JournalState& state, const std::string& resume_token,
                                                             const pb::StreamSummary& limit,
                                                             CheckpointRunner run_at_checkpoint) {
  if (const auto layout = state.get_view()->layout; layout->legacy && layout->applied_gsn < layout->floor_gsn) {
    return make_error(ErrorCode::kUnavailable, "the journal in directory={} is still repeating a trim of 0.3.0",
                      state.get_directory().path);
  }
  pb::SnapshotCursor cursor;
  if (!resume_token.empty()) {
    RETURN_IF_ERROR(decode_message(to_bytes(resume_token), "a snapshot resume token", cursor));
    RETURN_IF_ERROR(check_resumable(state, cursor, from_proto(limit.highest_gsn())));
  }
  return std::make_unique<LayerSnapshotReader>(state, std::move(cursor), limit, std::move(run_at_checkpoint));
}

}  // namespace tidemark::journal
