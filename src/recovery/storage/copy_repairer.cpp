#include "recovery/storage/copy_repairer.h"

#include "base/log.h"
#include "journal/integrity/repair.h"
#include "recovery/history/archive_repair.h"
#include "recovery/storage/repair_sources.h"

namespace tidemark {
namespace {

constexpr Duration kCopyRepairerRetryDelay = 500ms;

}  // namespace

Task<bool> CopyRepairer::repair_if_due() {
  std::optional<std::string> request = store_.get_files().get_journal().get_repair_request();
  if (!request) {
    is_only_copy_ = false;
    store_.clear_repair_failure();
    copy_.set_problem(problem_, "");
    co_return false;
  }
  if (copy_.get_time() < next_repair_time_) co_return false;
  const Status repaired = co_await repair_damage(std::move(*request));
  copy_.set_problem(problem_, repaired ? "" : repaired.error().message);
  if (!repaired) next_repair_time_ = copy_.get_time() + kCopyRepairerRetryDelay;
  co_return repaired.has_value();
}

Task<Status> CopyRepairer::repair_from_source(std::string source, std::string request) {
  pb::QueryCopy query;
  query.set_repair_request(request);
  Result<Buffer> data = co_await query_repair_source(copy_, store_, source, std::move(query));
  if (has_error_code(data, ErrorCode::kIoError)) data.error().code = ErrorCode::kUnavailable;
  CO_RETURN_IF_ERROR(data);
  co_return co_await apply_repair("appliance=" + source, std::move(request), *std::move(data));
}

Task<Status> CopyRepairer::repair_from_archive(std::string request) {
  CO_ASSIGN_OR_RETURN(Buffer data,
                      co_await run_with_timeout(copy_.runtime, kCopyCallTimeout,
                                                read_archived_repair_data(copy_, store_.get_progress().history_id(),
                                                                          store_.get_tail(), request)));
  co_return co_await apply_repair("the archive", std::move(request), std::move(data));
}

Task<Status> CopyRepairer::apply_repair(std::string source, std::string request, Buffer data) {
  CO_RETURN_IF_ERROR(co_await store_.run_with_files(
      [request, data](CopyFiles& files) { return files.get_journal().apply_repair(request, data); }));
  record_repair(source);
  co_return Status();
}

Task<bool> CopyRepairer::repair_from_parity() {
  const Result<bool> is_repaired =
      co_await store_.run_with_files([](CopyFiles& files) { return files.get_journal().repair_from_parity(); });
  if (is_repaired.value_or(false)) record_repair("the parity of its segment");
  co_return is_repaired.value_or(false);
}

void CopyRepairer::record_repair(const std::string& source) {
  TIDEMARK_PROBE("copy_damage_repaired");
  ++repair_count_;
  copy_.record_event("copy_repaired", "corrupt data was repaired from " + source);
  copy_.report_state.mark_changed();
}

Task<Status> CopyRepairer::repair_damage(std::string request) {
  const bool is_record = journal::is_record_request(request);
  const std::vector<std::string> sources = list_repair_sources(copy_);
  std::optional<std::string> rebuild_cause;
  std::optional<std::string> waiting_cause;
  bool has_other_data = false;
  for (const std::string& source : sources) {
    const Status status = co_await repair_from_source(source, request);
    // An error that has closed this copy says nothing about the source.
    if (status || !store_.is_ready()) co_return status;
    const Error& error = status.error();
    if (error.code == ErrorCode::kNotFound) continue;
    has_other_data = true;
    if (is_record && is_data_absent(error)) continue;
    if (!is_retryable(error) && contains_name(copy_.get_copy_set()->in_sync(), source)) {
      rebuild_cause = error.message;
    } else {
      waiting_cause = describe_awaited_source(copy_, source, error);
    }
  }
  // It reads a whole segment, and a peer only one span.
  if (co_await repair_from_parity()) co_return Status();
  CO_RETURN_IF_ERROR(store_.check_ready());
  if (is_record && !copy_.get_archive_url().empty()) {
    const Status status = co_await repair_from_archive(request);
    if (status || !store_.is_ready()) co_return status;
    if (is_retryable(status.error()) && !waiting_cause) waiting_cause = status.error().message;
  }
  const bool is_conclusive = store_.is_ready() && store_.get_files().get_journal().get_repair_request() == request &&
                             list_repair_sources(copy_) == sources;
  if (is_conclusive && is_record && !rebuild_cause && !waiting_cause) {
    has_new_loss_ = true;
    co_return store_.get_files().get_journal().accept_record_loss(request);
  }
  if ((waiting_cause || rebuild_cause) && store_.is_ready()) store_.get_files().get_journal().defer_repair(request);
  is_only_copy_ = is_conclusive && !has_other_data;
  const Error error{ErrorCode::kCorruption, "corrupt data is not repaired: " +
                                                rebuild_cause.value_or(waiting_cause.value_or("no other copy has it"))};
  if (is_conclusive && rebuild_cause) store_.mark_repair_failed(error);
  co_return std::unexpected(error);
}

// Damage that is not of one record cannot be requested block by block.
bool CopyRepairer::update_loss_policy() {
  const bool accepts_losses =
      is_only_copy_ && store_.has_repair_request() &&
      std::ranges::equal(copy_.get_copy_set()->in_sync(), std::array{copy_.get_appliance_name()});
  store_.get_files().get_journal().set_accepts_losses(accepts_losses);
  return std::exchange(has_new_loss_, false) || accepts_losses;
}

void CopyRepairer::update_loss_problem() {
  if (store_.get_files().get_journal().has_lost_data() == !loss_problem_.empty()) return;
  const std::string problem = copy_.is_child()
                                  ? "corrupt blocks had no other copy and are unreadable until they are written again"
                                  : "corrupt blocks had no other copy and are unreadable at some points; the host "
                                    "sends those that production still has again, for new points";
  copy_.set_problem(loss_problem_, loss_problem_.empty() ? problem : "");
  if (!loss_problem_.empty()) copy_.record_event("blocks_lost", loss_problem_);
}

}  // namespace tidemark
