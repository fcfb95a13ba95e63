#include "splitter/resync/verifier.h"

namespace tidemark::splitter {

Task<Result<Verifier::Outcome>> Verifier::verify_volumes(std::string operation_id, bool is_paced) {
  const auto [entry, is_new] = running_commands_.try_emplace(operation_id);
  if (is_new) entry->second = std::make_shared<Command>(host_, writer_, is_paced);
  const std::shared_ptr<Command> command = entry->second;
  if (is_new) tasks_.spawn(run_command(operation_id, command));
  command_started_.notify_all();
  CO_RETURN_IF_ERROR(co_await wait_for_command(command));
  co_return Outcome{command->pass.get_mismatches(), command->pass.get_compared_bytes()};
}

Task<> Verifier::run_command(std::string operation_id, std::shared_ptr<Command> command) {
  command->status = co_await command->pass.compare_volumes();
  running_commands_.erase(operation_id);
  command_ended_.notify_all();
}

Task<Status> Verifier::wait_for_command(std::shared_ptr<Command> command) {
  while (!command->status) co_await command_ended_.wait();
  co_return *command->status;
}

Task<Status> Verifier::wait_for_command_start(std::shared_ptr<Command>& command) {
  while (running_commands_.empty()) co_await command_started_.wait();
  command = running_commands_.begin()->second;
  co_return Status();
}

Task<Status> Verifier::run_automatic_pass(std::vector<StreamVolume*> members) {
  while (!running_commands_.empty()) co_await command_ended_.wait();
  VerificationPass pass(host_, writer_, std::move(members), PassScope::kAllSlices);
  std::shared_ptr<Command> command;
  const Status status = co_await wait_for_first(pass.compare_volumes(), wait_for_command_start(command));
  if (!command) co_return status;
  co_return co_await wait_for_command(command);
}

bool Verifier::cancel_passes() {
  tasks_.cancel_all();
  for (const auto& [operation_id, command] : running_commands_) {
    command->status = Status(make_error(ErrorCode::kFailedPrecondition, "the verification was cancelled"));
  }
  command_ended_.notify_all();
  return !std::exchange(running_commands_, {}).empty();
}

void Verifier::add_to_report(pb::HostReport::Stream& report) const {
  for (const auto& [operation_id, command] : running_commands_) {
    report.set_verify_total_bytes(std::max(report.verify_total_bytes(), command->pass.get_total_bytes()));
    report.set_verify_remaining_bytes(std::max(report.verify_remaining_bytes(), command->pass.get_remaining_bytes()));
  }
  std::optional<int64_t> verified_time_us;
  for (const StreamVolume* member : writer_.list_volumes()) {
    report.set_mismatch_bytes(report.mismatch_bytes() + member->mismatched.get_total_bytes());
    verified_time_us = std::min(verified_time_us.value_or(INT64_MAX), member->volume.get_state().verified_time_us());
  }
  report.set_verified_time_us(verified_time_us.value_or(0));
}

}  // namespace tidemark::splitter
