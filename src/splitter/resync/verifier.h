// Runs a stream's part of the `verify` commands.
#pragma once

#include "splitter/resync/verification_pass.h"

namespace tidemark::splitter {

class Verifier {
 public:
  struct Outcome {
    VerificationPass::Mismatches mismatches;
    uint64_t compared_bytes = 0;
  };

  Verifier(HostContext& host, StreamWriter& writer) : host_(host), writer_(writer) {}

  // A call with the `operation_id` of a running pass waits for that one. The verifier must outlive the call.
  Task<Result<Outcome>> verify_volumes(std::string operation_id, bool is_paced);
  // Verifies `members` once no command is running. A command that starts meanwhile reads all of their blocks again, so
  // it replaces this pass and supplies its status.
  Task<Status> run_automatic_pass(std::vector<StreamVolume*> members);
  // The waiting calls fail with kFailedPrecondition. Returns whether a pass was running.
  bool cancel_passes();
  // Adds the progress of the passes, and what all verifications have found.
  void add_to_report(pb::HostReport::Stream& report) const;

 private:
  struct Command {
    Command(HostContext& host, StreamWriter& writer, bool is_paced)
        : pass(host, writer, writer.list_volumes(), PassScope::kAllSlices, is_paced) {}

    VerificationPass pass;
    std::optional<Status> status;
  };

  Task<> run_command(std::string operation_id, std::shared_ptr<Command> command);
  Task<Status> wait_for_command(std::shared_ptr<Command> command);
  Task<Status> wait_for_command_start(std::shared_ptr<Command>& command);

  HostContext& host_;
  StreamWriter& writer_;
  std::map<std::string, std::shared_ptr<Command>> running_commands_;  // By operation_id.
  Signal command_started_;
  Signal command_ended_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
