#include "coordinator/pairing/paired_settings.h"

#include <google/protobuf/util/message_differencer.h>

#include "coordinator/archiving/archive_import.h"
#include "coordinator/archiving/archive_operations.h"
#include "coordinator/archiving/group_archiver.h"
#include "coordinator/archiving/group_definition.h"
#include "coordinator/commands/history_deletion.h"
#include "coordinator/retention/kept_points.h"
#include "coordinator/retention/settings_loss.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kPairedSettingsTimeout = 5s;

bool has_newer_settings(const pb::GroupSpec& other, const pb::GroupSpec& spec) {
  return spec.has_pairing() && other.pairing().id() == spec.pairing().id() &&
         other.pairing().settings_revision() > spec.pairing().settings_revision();
}

bool lowers_history_limit(const pb::GroupSpec& spec, const pb::GroupSettings& settings) {
  pb::GroupSpec next = spec;
  *next.mutable_settings() = settings;
  return settings.retention_us() < spec.settings().retention_us() ||
         settings.journal_size_bytes() < spec.settings().journal_size_bytes() ||
         get_thinned_size_bytes(next) < get_thinned_size_bytes(spec) ||
         (!spec.settings().archive().url().empty() &&
          get_archive_retention(settings) < get_archive_retention(spec.settings()));
}

Status apply_paired_settings(JournaledGroup& group, GroupDraft& draft, const pb::GroupSpec& other,
                             bool is_archive_usable) {
  if (!has_newer_settings(other, *draft.spec)) return {};
  const Gsn after_gsn = get_archive_start_gsn(from_proto(draft.retention->trim_point()));
  const WallTime now = group.runtime.get_wall_time();
  pb::GroupSpec spec = adopt_settings(*draft.spec, other, after_gsn, now);
  if (!is_archive_usable) {
    *spec.mutable_settings()->mutable_archive() = draft.spec->settings().archive();
    *spec.mutable_pairing() = draft.spec->pairing();
  }
  if (google::protobuf::util::MessageDifferencer::Equals(spec, *draft.spec)) return {};
  record_settings_change(draft.state.edit_value(), {.previous = draft.spec->settings(),
                                                    .current = spec.settings(),
                                                    .deletes_history = !check_settings_keep_history(group, spec),
                                                    .time = now,
                                                    .elapsed_time = group.store.get_elapsed_time()});
  pb::GroupSpec& stored = draft.spec.edit_value();
  if (spec.settings().archive().url() != stored.settings().archive().url()) {
    RETURN_IF_ERROR(
        detach_archives(stored, spec.settings().archive().url(), get_generation_boundary(stored.generation() + 1)));
  }
  *stored.mutable_settings() = spec.settings();
  *stored.mutable_pairing() = spec.pairing();
  return {};
}

}  // namespace

void advance_settings_revision(pb::GroupSpec& spec) {
  if (!spec.has_pairing()) return;
  const uint64_t minimum_revision = (uint64_t{get_pair_epoch(spec)} << 32) + spec.revision();
  spec.mutable_pairing()->set_settings_revision(std::max(spec.pairing().settings_revision(), minimum_revision) + 1);
}

pb::GroupSpec adopt_settings(pb::GroupSpec spec, const pb::GroupSpec& other, Gsn after_gsn, WallTime now) {
  pb::GroupSettings settings = other.settings();
  const bool lacks_lock = get_lock_end_time(settings.lock()) < get_lock_end_time(spec.settings().lock());
  spec.mutable_pairing()->set_settings_revision(other.pairing().settings_revision() + (lacks_lock ? 1 : 0));
  if (lacks_lock && !check_lock_allows_settings(spec, settings, now)) return spec;
  merge_locks(settings, spec.settings());
  settings.set_is_paused(spec.settings().is_paused());
  settings.set_initial_mode(spec.settings().initial_mode());  // The activation carries the mode.
  if (const pb::ArchiveSettings& previous = spec.settings().archive(); settings.has_archive()) {
    *settings.mutable_archive()->mutable_after_gsn() =
        settings.archive().url() == previous.url() ? previous.after_gsn() : to_proto(after_gsn);
  }
  *spec.mutable_settings() = std::move(settings);
  return spec;
}

Task<Status> follow_paired_settings(JournaledGroup& group, const PairedDirection& paired) {
  if (!has_newer_settings(paired.spec, *group.store.get_spec())) co_return Status();
  const pb::GroupSpec other = paired.spec;
  Status archive_status;
  if (other.settings().archive().url() != group.store.get_spec()->settings().archive().url())
    archive_status = co_await prepare_archive(group.appliance, other.settings());
  CO_RETURN_IF_ERROR(co_await group.store.commit_change(
      [&](GroupDraft& draft) { return apply_paired_settings(group, draft, other, archive_status.has_value()); }));
  co_return archive_status;
}

Task<bool> wait_for_paired_lock(JournaledGroup& group, const PairedDirection& paired, WallTime end_time) {
  co_return co_await wait_until(group.runtime, group.changed, kPairedSettingsTimeout, [&] {
    return !group.store.get_spec()->has_pairing() || get_lock_end_time(paired.spec.settings().lock()) >= end_time;
  });
}

Task<Status> check_settings_keep_paired_history(StoredGroup& group, const PairedDirection& paired,
                                                pb::GroupSettings settings) {
  const auto spec = group.store.get_spec();
  // In pair epoch 0, the other direction has never been active.
  if (!spec->has_pairing() || get_pair_epoch(*spec) == 0) co_return Status();
  if (paired.state && !lowers_history_limit(*spec, settings) && !lowers_history_limit(paired.spec, settings))
    co_return Status();
  pb::CheckPairedSettings request;
  request.set_group(spec->name());
  *request.mutable_settings() = settings;
  const auto reply = co_await group.appliance.paired.call(request, kPairedSettingsTimeout);
  if (!reply) {
    if (!lowers_history_limit(*spec, settings) && !lowers_history_limit(paired.spec, settings)) co_return Status();
    co_return make_error(ErrorCode::kUnsavedContent,
                         "Group {} may have more history from before its last switchover than the new limit allows; "
                         "that journal does not answer. Its oldest points will be deleted.",
                         spec->name());
  }
  if (!reply->refusal().empty()) co_return std::unexpected(Error{ErrorCode::kFailedPrecondition, reply->refusal()});
  if (reply->loss().empty()) co_return Status();
  co_return make_error(ErrorCode::kUnsavedContent, "In the journal from before the last switchover: {}", reply->loss());
}

Task<ReplyResult<pb::CheckPairedSettings>> check_paired_settings(JournaledGroup& group,
                                                                 pb::CheckPairedSettings request) {
  pb::GroupSpec spec = *group.store.get_spec();
  pb::CheckPairedSettings::Reply reply;
  if (const Status status = check_lock_allows_settings(spec, request.settings(), group.runtime.get_wall_time());
      !status)
    reply.set_refusal(status.error().message);
  *spec.mutable_settings() = request.settings();
  if (const Status status = check_settings_keep_history(group, spec); !status) reply.set_loss(status.error().message);
  co_return reply;
}

}  // namespace tidemark::coordinator
