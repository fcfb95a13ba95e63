// Turns the server's plan of a command into the operator's question; see control/admin/command_guard.h.
#pragma once

#include "api/admin_client.h"

namespace tidemark::cli {

// Sends an operation with `arguments`, instead of AdminClient::execute.
using RequestSender = std::function<Task<Result<Json>>(AdminClient& client, Json arguments)>;

// One request, and what its plan has added to it.
class PlannedRequest {
 public:
  PlannedRequest(AdminClient& client, std::string operation, Json arguments, RequestSender send_request = {})
      : client_(client),
        operation_(std::move(operation)),
        arguments_(std::move(arguments)),
        send_request_(std::move(send_request)) {}

  std::string get_group() const { return arguments_.value("group", ""); }
  bool is_dry_run() const { return arguments_.contains(kDryRunArgument); }
  // Returns the text to confirm, which is empty if the plan needs no confirmation, or the refusal that the request
  // would meet. It replaces a time or bookmark with its point, so that the request does what the text says.
  Task<Result<std::string>> fetch_question();
  Task<Result<Json>> execute_request(bool is_confirmed);

 private:
  AdminClient& client_;
  std::string operation_;
  Json arguments_;
  RequestSender send_request_;
  Json target_ = Json::object();  // The result for a point lacks the warnings about the time that it has replaced.
};

// Formats the result of --dry-run.
std::string format_dry_run(const Json& plan);

// Asks on the terminal. Without one, it returns an error that has `question`.
Status ask_for_confirmation(const std::string& question);

}  // namespace tidemark::cli
