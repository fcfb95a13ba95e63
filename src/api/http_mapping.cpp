#include "api/http_mapping.h"

#include <boost/url.hpp>

#include "base/units.h"

namespace tidemark {
namespace {

constexpr std::string_view kJsonContentType = "application/json";

std::string encode_component(const std::string& text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

std::vector<std::string_view> split_path(std::string_view path) {
  std::vector<std::string_view> segments;
  while (!path.empty()) {
    path.remove_prefix(1);
    segments.push_back(path.substr(0, path.find('/')));
    path.remove_prefix(segments.back().size());
  }
  return segments;
}

std::optional<std::string> get_placeholder_name(std::string_view segment) {
  if (!segment.starts_with('{')) return std::nullopt;
  return std::string(segment.substr(1, segment.size() - 2));
}

// Removes the arguments that it uses.
Result<std::string> expand_path(const AdminOperation& operation, Json& arguments) {
  std::string path;
  for (const std::string_view segment : split_path(operation.http_path)) {
    const std::optional<std::string> name = get_placeholder_name(segment);
    const std::string value = name ? arguments.value(*name, "") : std::string(segment);
    if (value.empty()) return make_error(ErrorCode::kInvalidArgument, "the argument \"{}\" must not be empty", *name);
    if (name) arguments.erase(*name);
    path += '/' + encode_component(value);
  }
  return path;
}

std::string format_query(const Json& arguments) {
  std::string query;
  for (const auto& [name, values] : arguments.items()) {
    // Iterating over a string yields that string once.
    for (const Json& value : values) {
      query += fmt::format("{}{}={}", query.empty() ? '?' : '&', name, encode_component(value.get<std::string>()));
    }
  }
  return query;
}

bool is_list_argument(const AdminOperation& operation, const std::string& name) {
  return list_argument_specs(operation)[name].is_list;
}

Status add_argument(const AdminOperation& operation, Json& arguments, const std::string& name, std::string value) {
  if (is_list_argument(operation, name) && (!arguments.contains(name) || arguments[name].is_array())) {
    arguments[name].push_back(std::move(value));
  } else if (!arguments.emplace(name, std::move(value)).second) {
    return make_error(ErrorCode::kInvalidArgument, "the argument \"{}\" is given more than once", name);
  }
  return {};
}

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return 400;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kConflict:
    case ErrorCode::kStaleEpoch:
    case ErrorCode::kLostData:
    case ErrorCode::kUnsavedContent:
    case ErrorCode::kIncompatibleVersion:
      return 409;
    case ErrorCode::kTrimmed:
    case ErrorCode::kPointNotOffered:
    case ErrorCode::kLimitExceeded:
      return 422;
    case ErrorCode::kUnavailable:
    case ErrorCode::kWrongNode:
      return 503;
    case ErrorCode::kTimeout:
      return 504;
    case ErrorCode::kNoSpace:
      return 507;
    default:
      return 500;
  }
}

HttpResponse make_json_response(int status, const Json& body) {
  return {.status = status,
          .headers = {{"content-type", std::string(kJsonContentType)}},
          .body = serialize_json(body) + '\n'};
}

}  // namespace

Result<RequestTarget> parse_request_target(std::string_view target) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) return make_error(ErrorCode::kInvalidArgument, "the request target is not a valid path and query");
  RequestTarget result{.path = std::string(url->encoded_path())};
  for (const std::string& segment : url->segments()) result.segments.push_back(segment);
  for (const auto& parameter : url->params()) result.parameters.emplace_back(parameter.key, parameter.value);
  return result;
}

bool has_request_body(const AdminOperation& operation) {
  return operation.http_method != "GET" && operation.http_method != "DELETE";
}

Result<HttpRequest> encode_admin_request(const AdminOperation& operation, Json arguments) {
  HttpRequest request{.method = std::string(operation.http_method)};
  ASSIGN_OR_RETURN(request.target, expand_path(operation, arguments));
  if (has_request_body(operation)) {
    request.headers["content-type"] = kJsonContentType;
    request.body = serialize_json(arguments);
  } else {
    request.target += format_query(arguments);
  }
  return request;
}

std::vector<const AdminOperation*> match_admin_operations(const RequestTarget& target) {
  const auto is_match = [](std::string_view pattern, const std::string& segment) {
    return get_placeholder_name(pattern) ? !segment.empty() : pattern == segment;
  };
  std::vector<const AdminOperation*> operations;
  for (const AdminOperation& operation : list_admin_operations()) {
    if (std::ranges::equal(split_path(operation.http_path), target.segments, is_match))
      operations.push_back(&operation);
  }
  return operations;
}

Result<Json> decode_admin_arguments(const AdminOperation& operation, const RequestTarget& target,
                                    std::string_view body) {
  ASSIGN_OR_RETURN(Json arguments, parse_json_object(body.empty() ? "{}" : body));
  for (const auto& [name, value] : arguments.items()) {
    // Parsing has already made the point 3.1840 equal to 3.184.
    if (value.is_number_float()) {
      return make_error(ErrorCode::kInvalidArgument, "argument={:?} is a number that is not an integer; quote it",
                        name);
    }
    if (value.is_number() || value.is_boolean()) value = value.dump();
  }
  for (const auto& [name, value] : target.parameters) RETURN_IF_ERROR(add_argument(operation, arguments, name, value));
  const std::vector<std::string_view> patterns = split_path(operation.http_path);
  for (size_t index = 0; index < patterns.size(); ++index) {
    if (const auto name = get_placeholder_name(patterns[index])) {
      RETURN_IF_ERROR(add_argument(operation, arguments, *name, target.segments[index]));
    }
  }
  return arguments;
}

Result<int64_t> decode_base_revision(const HttpRequest& request) {
  const auto header = request.headers.find(kBaseRevisionHeader);
  if (header == request.headers.end()) return 0;
  const Result<uint64_t> revision = parse_count(header->second);
  if (revision && std::in_range<int64_t>(*revision)) return static_cast<int64_t>(*revision);
  return make_error(ErrorCode::kInvalidArgument, "header {}={:?} is not a result of GET /v1/revision",
                    kBaseRevisionHeader, header->second);
}

Json describe_error(const Error& error) {
  return {{"error", {{"code", get_error_name(error.code)}, {"message", error.message}}}};
}

HttpResponse encode_error(const Error& error, int status) { return make_json_response(status, describe_error(error)); }

HttpResponse encode_result(const Result<Json>& result) {
  return result ? make_json_response(200, *result) : encode_error(result.error(), get_http_status(result.error().code));
}

Result<Json> decode_result(const HttpResponse& response) {
  Result<Json> body = parse_json_object(response.body);
  if (body && response.status == 200) return body;
  if (!body || !(*body)["error"].is_object() || !(*body)["error"]["message"].is_string()) {
    return make_error(ErrorCode::kInternal, "the appliance answered with http_status={} and no result",
                      response.status);
  }
  Error error{.message = (*body)["error"]["message"]};
  for (const ErrorCode code : list_error_codes()) {
    if ((*body)["error"]["code"] == get_error_name(code)) error.code = code;
  }
  return std::unexpected(std::move(error));
}

std::vector<ErrorCode> list_error_codes() {
  std::vector<ErrorCode> codes;
  for (auto code = ErrorCode::kInternal; get_error_name(code) != get_error_name(ErrorCode{});
       code = ErrorCode(std::to_underlying(code) + 1)) {
    codes.push_back(code);
  }
  return codes;
}

}  // namespace tidemark
