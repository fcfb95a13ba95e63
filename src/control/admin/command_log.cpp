#include "control/admin/command_log.h"

#include <algorithm>

#include "control/admin/command_id.h"
#include "control/admin/command_order.h"
#include "control/store/keys.h"

namespace tidemark {
namespace {

constexpr int kMaximumCommandCount = 256;
constexpr int kMaximumResultCount = 4;

uint64_t get_request_id(const AdminRequest& request) { return get_command_id(request.operation, request.operation_id); }

}  // namespace

CommandLog::CommandLog(const ControlMirror& mirror, const std::string& group)
    : stored_(mirror.get_value<pb::CommandLog>(kCommandPrefix + group)), edited_(*stored_) {
  // Revision 1 precedes every write.
  edited_.set_barrier_revision(std::max<int64_t>(get_barrier_revision(), 1));
}

int64_t CommandLog::get_barrier_revision() const {
  return stored_->barrier_revision() != 0 ? stored_->barrier_revision() : stored_.revision;
}

bool CommandLog::contains_command(const AdminRequest& request) const {
  return std::ranges::count(stored_->command_ids(), get_request_id(request)) > 0;
}

Status CommandLog::check_command(const AdminRequest& request) const {
  if (!contains_command(request)) return check_base_revision(request, get_barrier_revision());
  return make_error(ErrorCode::kUnavailable, "another attempt of operation={} with operation_id={} has taken effect",
                    request.operation, request.operation_id);
}

Status CommandLog::add_command(const AdminRequest& request, CommandKind kind) {
  RETURN_IF_ERROR(check_command(request));
  auto& command_ids = *edited_.mutable_command_ids();
  if (command_ids.size() >= kMaximumCommandCount) command_ids.erase(command_ids.begin());
  command_ids.Add(get_request_id(request));
  if (kind == CommandKind::kBarrier) add_barrier();
  return {};
}

std::optional<Json> CommandLog::find_result(const AdminRequest& request) const {
  const auto stored =
      std::ranges::find(stored_->results(), get_request_id(request), &pb::CommandLog::Result::command_id);
  if (stored == stored_->results().end()) return std::nullopt;
  Result<Json> result = parse_json_object(stored->json());
  return result ? std::optional(*std::move(result)) : std::nullopt;
}

void CommandLog::set_result(const AdminRequest& request, const Json& result) {
  auto& results = *edited_.mutable_results();
  if (results.size() >= kMaximumResultCount) results.erase(results.begin());
  pb::CommandLog::Result& entry = *results.Add();
  entry.set_command_id(get_request_id(request));
  entry.set_json(serialize_json(result));
}

void CommandLog::add_to_transaction(Transaction& transaction, uint64_t transaction_id) {
  edited_.set_transaction_id(transaction_id);
  transaction.conditions.push_back(get_condition());
  transaction.writes.push_back(make_put(stored_.key, edited_));
}

}  // namespace tidemark
