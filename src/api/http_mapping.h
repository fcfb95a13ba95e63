// The HTTP form of admin operations, their results and their errors, in both directions.
#pragma once

#include <string>
#include <vector>

#include "control/admin/admin_request.h"
#include "io/http/http_message.h"

namespace tidemark {

// Carries AdminRequest::base_revision.
inline constexpr const char* kBaseRevisionHeader = "tidemark-base-revision";
// "forward" or "reverse" restricts an operation to that direction. Without this header, the appliance routes it.
inline constexpr const char* kDirectionHeader = "tidemark-direction";
// Its value from a client that knows of one direction. A deployment with two answers with kDirectionRequiredMessage.
inline constexpr std::string_view kOnlyDirection = "only";
inline constexpr std::string_view kDirectionRequiredMessage = "this deployment has two directions";

inline bool is_direction_required(const Result<Json>& result) {
  return !result && result.error().message == kDirectionRequiredMessage;
}

struct RequestTarget {
  std::string path;                   // Still percent-encoded.
  std::vector<std::string> segments;  // Decoded, as are the parameters.
  std::vector<std::pair<std::string, std::string>> parameters;
};

Result<RequestTarget> parse_request_target(std::string_view target);

// GET and DELETE carry their arguments in the query, and the other methods in a JSON body.
bool has_request_body(const AdminOperation& operation);

Result<HttpRequest> encode_admin_request(const AdminOperation& operation, Json arguments);
// Returns the operations whose path matches `target`, with any method.
std::vector<const AdminOperation*> match_admin_operations(const RequestTarget& target);
// Returns the arguments of the path, the query and the body. Numbers and booleans become strings.
Result<Json> decode_admin_arguments(const AdminOperation& operation, const RequestTarget& target,
                                    std::string_view body);

// Returns 0 if `request` has no kBaseRevisionHeader.
Result<int64_t> decode_base_revision(const HttpRequest& request);

// Returns {"error": {"code": ..., "message": ...}}.
Json describe_error(const Error& error);
HttpResponse encode_error(const Error& error, int status);
HttpResponse encode_result(const Result<Json>& result);
Result<Json> decode_result(const HttpResponse& response);

// Returns every code that an error response can have.
std::vector<ErrorCode> list_error_codes();

}  // namespace tidemark
