// The errors with which LocalVolume explains a refusal, and the operator's choices.
#include "base/log.h"
#include "splitter/local_volume.h"

namespace tidemark::splitter {
namespace {

std::string describe_recovery_copy(const pb::VolumeState& state) {
  const pb::VolumeState::Trust& trust = state.trust();
  const bool is_withdrawn = trust.points() == pb::VolumeState::Trust::POINTS_INVALID ||
                            trust.points() == pb::VolumeState::Trust::POINTS_WITHDRAWN;
  if (!is_withdrawn) return "The recovery copy is untouched";
  return fmt::format("The points up to point={} are untouched, and later ones are withdrawn",
                     from_proto(trust.comparison().last_trusted_gsn()));
}

}  // namespace

Error LocalVolume::get_refusal() const {
  if (is_closed_) return {ErrorCode::kIoError, fmt::format("volume={} was opened again; reconnect", get_name())};
  std::string cause = trust_.get_refusal_cause();
  if (!is_protected() && cause.empty()) {
    return {ErrorCode::kNotFound, fmt::format("volume={} has no file at {}", get_name(), config_.path)};
  }
  if (!is_protected()) {
    return {ErrorCode::kFailedPrecondition,
            fmt::format("volume={} at path={} is refused: {}, and it has left its group. Stop the splitter, restore "
                        "the file from a backup or keep it as it is, and delete state_path={}",
                        get_name(), config_.path, cause, config_.state_path)};
  }
  if (cause.empty()) cause = file_.is_open() ? "its state is not stored yet" : "the file is missing";
  if (trust_.may_lack_last_store()) cause += " (its state file was damaged, so the disk may be the current one)";
  const bool was_never_copied = get_state().trust().baseline() == pb::VolumeState::Trust::BASELINE_NEW;
  if (lacks_recovery_copy || (was_never_copied && get_state().trust().is_partly_overwritten())) {
    return {
        ErrorCode::kFailedPrecondition,
        fmt::format("volume={0} at path={1} is refused: {2}. The recovery site has no copy of it. Stop the splitter "
                    "and put an intact file or a backup in its place, or keep the file as it is. If it is then still "
                    "refused, run `tidemark volume accept {3} {0} --keep production`",
                    get_name(), config_.path, cause, get_state().group().name())};
  }
  return {
      ErrorCode::kFailedPrecondition,
      fmt::format("volume={0} at path={1} is refused as an old or replaced disk: {2}. {3}. Either stop the "
                  "splitter and put the current file back, or run `tidemark volume accept {4} {0} --keep "
                  "recovery` to overwrite the file with the recovery copy, or `--keep production` to replicate "
                  "the file as it is",
                  get_name(), config_.path, cause, describe_recovery_copy(get_state()), get_state().group().name())};
}

Error LocalVolume::describe_foreign_state() const {
  const pb::GroupRecord& group = get_state().group();
  if (group.host() == host_) {
    return {ErrorCode::kFailedPrecondition,
            fmt::format("`failback --host` has moved volume={} of group={} from host={} to another host", get_name(),
                        group.name(), host_)};
  }
  return {ErrorCode::kFailedPrecondition,
          fmt::format("volume={0} is protected in group={1} under {2}, but this is host={3}. Start it under that name. "
                      "Or, to move it, run `tidemark volume remove {1} {0}`, delete state_path={4}, restart this "
                      "splitter and run `tidemark volume add`",
                      get_name(), group.name(), group.host().empty() ? "another host's name" : "host=" + group.host(),
                      host_, config_.state_path)};
}

void LocalVolume::log_refusal() const {
  if (trust_.get_state() == TrustState::kRefused) spdlog::error("volume_refused {}", get_refusal().message);
}

Status LocalVolume::check_device_presence() const {
  if (file_.is_open() || !get_state().is_block_device()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the block device of volume={} is missing; provide a device or an empty file at path={}",
                    get_name(), config_.path);
}

}  // namespace tidemark::splitter
