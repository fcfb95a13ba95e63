#include "splitter/restore/volume_acceptance.h"

#include "base/log.h"
#include "protocol/pair_epoch.h"
#include "protocol/stream_summary.h"
#include "splitter/restore/volume_failback.h"

namespace tidemark::splitter {
namespace {

using Json = nlohmann::json;

// A refusal is reported before the stream has opened the epoch that an acceptance needs.
constexpr Duration kEpochTimeout = 10s;

// Returns `image_gsn` or the stream's newest consistent GSN, or else the group's latest point, which is pinned, if that
// one is trimmed.
Task<Result<Gsn>> find_restorable_gsn(VolumeComparer& comparer, pb::StreamSummary summary,
                                      std::optional<Gsn> image_gsn) {
  const StreamVolume& member = comparer.get_member();
  const Gsn consistent_gsn = image_gsn.value_or(get_consistent_gsn(summary));
  for (const Gsn gsn : std::array{consistent_gsn, member.writer.get_offered_point()}) {
    if (gsn.is_zero() || gsn > consistent_gsn || is_withdrawn(summary, gsn)) continue;
    // The other direction has the content from between two pair epochs.
    if (get_pair_epoch(get_generation(gsn.term)) != get_pair_epoch(get_generation(consistent_gsn.term))) continue;
    const auto listing = co_await comparer.get_remote().list_changes(get_read_gsn(summary, gsn), {}, {0, kBlockBytes});
    if (has_error_code(listing, ErrorCode::kTrimmed)) continue;
    CO_RETURN_IF_ERROR(listing);
    co_return gsn;
  }
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the recovery site has no consistent image of volume={}, because its initial copy or resync has "
                       "not ended; restore the file from a backup, and run `volume accept --keep production`",
                       member.volume.get_name());
}

Status check_replaceable(const StreamVolume& member) {
  if (member.is_member() && !member.volume.get_state().group().is_fenced()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "volume={} was removed or failed over while it was being accepted",
                    member.volume.get_name());
}

Task<Status> prepare_volume(StreamVolume& member) {
  CO_RETURN_IF_ERROR(check_replaceable(member));
  member.writer.mark_unverified(member, ExtentSet({0, member.volume.get_size()}), pb::GAP_REASON_HOST_RESTART);
  co_return co_await member.volume.prepare_replacement();
}

Task<Status> check_volume_is_saved(StreamVolume& member, const AcceptanceOptions& options) {
  if (!member.salvage_id.empty() && member.salvage_id == options.salvage_id) member.is_saved = true;
  if (member.is_saved || options.discards_content || !member.volume.get_file().is_open()) co_return Status();
  // The attempt to save an unreadable disk reports its error.
  if ((co_await is_volume_blank(member.volume)).value_or(false)) co_return Status();
  co_return make_error(ErrorCode::kUnsavedContent,
                       "volume={} has content that no salvage image holds; repeat the command",
                       member.volume.get_name());
}

// The stream records nothing while one of its volumes is being accepted, so its images do not change during the copy.
Task<Result<Json>> copy_recovery_image(HostContext& host, Stream& stream, StreamVolume& member,
                                       AcceptanceOptions options) {
  const pb::StreamSummary summary = co_await stream.fetch_summary();
  ScanSlots slots(ImageCopier::kVisitorCount);
  VolumeComparer comparer(host, member, slots);
  CO_ASSIGN_OR_RETURN(const Gsn gsn, co_await find_restorable_gsn(comparer, summary, options.image_gsn));
  CO_RETURN_IF_ERROR(co_await check_volume_is_saved(member, options));
  CO_RETURN_IF_ERROR(co_await prepare_volume(member));
  CopyProgress progress;
  ImageCopier copier(comparer, get_read_gsn(summary, gsn), progress);
  CO_RETURN_IF_ERROR(co_await copier.copy_volume());
  CO_RETURN_IF_ERROR(co_await comparer.get_remote().require_position(from_proto(summary.position())));
  CO_RETURN_IF_ERROR(co_await member.volume.get_file().sync());
  // The whole volume is still unverified, so nothing is lost, and the copied blocks are not sent back.
  member.dirty.clear();
  Json result{{"bytes_transferred", progress.transferred_bytes}, {"point", format_gsn(gsn)}};
  if (summary.sync_sessions().empty() || from_proto(summary.sync_sessions().rbegin()->end()) != gsn) {
    result["warnings"].push_back(fmt::format(
        "volume={} lacks any write that it received after point={}, while the group's other volumes keep theirs; if "
        "they depend on each other, run `rollback` to that point or the nearest offered one before it",
        member.volume.get_name(), gsn));
  }
  co_return result;
}

Status check_acceptable(const Stream& stream, const LocalVolume& volume) {
  const auto refuse = [&volume](std::string_view cause) {
    return make_error(ErrorCode::kFailedPrecondition, "volume={} {}", volume.get_name(), cause);
  };
  if (!volume.is_refused()) return refuse("is not refused, so there is nothing to accept");
  if (volume.get_state().group().is_fenced()) return refuse("belongs to a failed-over group; failback overwrites it");
  if (!stream.is_blocked()) return refuse("has not reached the recovery site yet; try again when the link is up");
  return {};
}

Task<Result<Json>> replace_content(HostContext& host, Stream& stream, StreamVolume& member, AcceptanceOptions options) {
  LocalVolume& volume = member.volume;
  volume.is_being_accepted = true;
  const ScopeExit finish([&volume] { volume.is_being_accepted = false; });
  if (volume.is_refused() && member.writer.is_incomplete()) stream.replace_epoch();
  co_await wait_until(host.runtime, host.changed, kEpochTimeout, [&] {
    return stream.is_blocked() || !volume.is_refused() || volume.get_state().group().is_fenced();
  });
  CO_RETURN_IF_ERROR(check_acceptable(stream, volume));
  const pb::StreamSummary summary = stream.get_checked_summary();
  Json result{{"bytes_transferred", 0}};
  if (options.keeps_recovery) {
    CO_ASSIGN_OR_RETURN(result, co_await copy_recovery_image(host, stream, member, options));
  } else {
    CO_RETURN_IF_ERROR(co_await volume.get_file().open(OpenMode::kExisting));
    CO_RETURN_IF_ERROR(co_await prepare_volume(member));
  }
  CO_RETURN_IF_ERROR(check_replaceable(member));
  volume.get_clients().assume_remote_client_if_unrecorded();
  volume.get_clients().begin_restore_generation(host.runtime.generate_random());
  CO_RETURN_IF_ERROR(co_await volume.finish_replacement(from_proto(summary.highest_gsn()),
                                                        get_generation(summary.position().epoch())));
  member.forget_salvage();
  spdlog::info("volume_accepted volume={} keep={}", volume.get_name(),
               options.keeps_recovery ? "recovery" : "production");
  member.writer.set_gap_reason(pb::GAP_REASON_HOST_RESTART);
  co_return result;
}

Status check_no_acceptance_runs(const LocalVolume& volume) {
  if (!volume.is_being_accepted) return {};
  return make_error(ErrorCode::kFailedPrecondition, "volume={} is already being accepted", volume.get_name());
}

Task<Result<uint64_t>> save_content(HostContext& host, StreamVolume& member, pb::Restore round) {
  LocalVolume& volume = member.volume;
  volume.is_being_accepted = true;
  const ScopeExit finish([&volume] { volume.is_being_accepted = false; });
  // A truncated file is extended with zeros.
  if (volume.get_file().get_attributes().size_bytes < volume.get_size())
    CO_RETURN_IF_ERROR(co_await prepare_volume(member));
  ScanSlots slots(ImageCopier::kVisitorCount);
  FailbackVolumeState state;
  CopyProgress progress;
  VolumeFailback saver(host, round, member, slots, state, progress);
  CO_RETURN_IF_ERROR(co_await saver.save_volume());
  member.salvage_id = round.salvage_id();
  co_return state.saved_bytes;
}

}  // namespace

Task<Result<uint64_t>> save_refused_volume(HostContext& host, Stream& stream, StreamVolume& member,
                                           std::string salvage_id, Gsn base_gsn) {
  CO_RETURN_IF_ERROR(check_no_acceptance_runs(member.volume));
  if (!member.volume.is_refused())
    co_return make_error(ErrorCode::kFailedPrecondition, "volume={} is no longer refused", member.volume.get_name());
  pb::Restore round;
  round.set_salvage_id(std::move(salvage_id));
  *round.mutable_salvage_base()->mutable_point() = to_proto(base_gsn);
  const Result<uint64_t> saved_bytes = co_await save_content(host, member, std::move(round));
  stream.retry_blocked_epoch();
  co_return saved_bytes;
}

Task<Result<Json>> accept_volume(HostContext& host, Stream& stream, StreamVolume& member, AcceptanceOptions options) {
  CO_RETURN_IF_ERROR(check_no_acceptance_runs(member.volume));
  Result<Json> result = co_await replace_content(host, stream, member, std::move(options));
  stream.retry_blocked_epoch();
  co_return result;
}

}  // namespace tidemark::splitter
