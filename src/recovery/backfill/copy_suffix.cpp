#include "recovery/backfill/copy_suffix.h"

#include "base/log.h"
#include "recovery/storage/copy_directory.h"

namespace tidemark {

CopySuffix::CopySuffix(HostedCopy& copy, CopyRole& role, CopyStore& base)
    : copy_(copy), role_(role), base_(base), store_(copy, base.get_directory() + kSuffixExtension) {}

bool CopySuffix::is_unusable() const {
  return !store_.get_open_error().empty() ||
         (exists() && (store_.needs_rebuild() || store_.has_repair_request() ||
                       (backfill_ && backfill_->get_state() == Backfill::State::kFailed)));
}

bool CopySuffix::is_complete() const { return exists() && !store_.get_files().get_journal().get_suffix_start(); }

bool CopySuffix::needs_opening() const {
  return store_.is_closed() || is_unusable() ||
         (exists() && (!backfill_ || backfill_->get_state() == Backfill::State::kComplete));
}

Task<Status> CopySuffix::open_stores(bool discards_damaged_tail) {
  backfill_.reset();
  if (!co_await store_.drain() || !exists()) {
    was_current_ = false;
    CO_RETURN_IF_ERROR(co_await store_.open());
  }
  const bool was_complete = is_complete();
  const bool becomes_reconciled = was_complete && std::exchange(was_current_, false);
  if (was_complete) {
    TIDEMARK_PROBE("copy_suffix_promoted");
    CO_RETURN_IF_ERROR(co_await base_.replace_with(store_));
  } else if (is_unusable()) {
    CO_RETURN_IF_ERROR(co_await erase());
  }
  CO_RETURN_IF_ERROR(co_await base_.open(discards_damaged_tail && !was_complete));
  if (becomes_reconciled && base_.is_ready()) role_.become_current_backup(role_.get_highest_view());
  start_backfill();
  co_return Status();
}

void CopySuffix::start_backfill() {
  if (!exists()) return;
  if (!maintenance_) maintenance_.emplace(copy_, store_);
  backfill_.emplace(copy_, role_, base_, store_, store_.get_files().get_journal().get_suffix_start().value());
}

Task<Status> CopySuffix::create(uint64_t history_id, pb::StreamSummary start) {
  CO_RETURN_IF_ERROR(co_await erase());
  CO_RETURN_IF_ERROR(co_await base_.drain());
  spdlog::info("suffix_started stream={} position={}", format_id(copy_.identity.stream_id),
               from_proto(start.position()));
  CO_RETURN_IF_ERROR(co_await store_.create_suffix(history_id, std::move(start), base_));
  start_backfill();
  co_return Status();
}

Task<Status> CopySuffix::erase() {
  backfill_.reset();
  CO_RETURN_IF_ERROR(co_await store_.drain());
  // It has the base's data, which only the base's own erasure may delete.
  if (is_complete()) co_return make_error(ErrorCode::kUnavailable, "the backfill has just ended");
  was_current_ = false;
  if (!exists() && store_.get_open_error().empty()) co_return Status();
  co_return co_await store_.erase();
}

Task<Status> CopySuffix::abandon(std::string name_suffix) {
  backfill_.reset();
  was_current_ = false;
  return store_.abandon(std::move(name_suffix));
}

void CopySuffix::add_to_poll_answer(pb::GetCopyProgress::Reply& answer) const {
  if (!backfill_ || contains_name(copy_.get_copy_set()->in_sync(), copy_.get_appliance_name())) return;
  *answer.mutable_suffix_start() = backfill_->get_suffix_start();
  *answer.mutable_suffix_progress() = store_.get_progress();
  answer.set_may_use_archive(backfill_->may_use_archive());
}

void CopySuffix::add_to_report(pb::WatchCopies::Reply::Copy& report) const {
  if (!exists() || !backfill_) return;
  if (!base_.is_ready()) report.set_replica_bytes(backfill_->get_received_bytes());  // Of an unfinished snapshot.
  add_journal_usage(store_.get_files().get_journal().get_usage(), report);
}

void add_journal_usage(const JournalUsage& usage, pb::WatchCopies::Reply::Copy& report) {
  report.set_log_bytes(report.log_bytes() + usage.log_bytes);
  report.set_replica_bytes(report.replica_bytes() + usage.replica_bytes);
  report.set_pin_bytes(report.pin_bytes() + usage.pin_bytes);
}

std::string CopySuffix::describe_progress() const {
  if (!backfill_) return "";
  if (!is_receiving() && !contains_name(copy_.list_placement(), copy_.get_appliance_name()))
    return "a standby, which has only the new writes";
  const std::string& problem = backfill_->get_problem();
  return fmt::format("{}: {} received{}", base_.is_ready() ? "catching up" : "rebuilding",
                     format_size(backfill_->get_received_bytes()), problem.empty() ? "" : "; " + problem);
}

}  // namespace tidemark
