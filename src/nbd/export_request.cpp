#include "nbd/export_request.h"

#include <charconv>
#include <ranges>

namespace tidemark {
namespace {

constexpr std::string_view kForgetClientsParameter = "forget_clients=1";

}  // namespace

std::string format_export_request(const ExportRequest& request) {
  std::string text = request.name;
  if (request.restore_generation) text += fmt::format("@generation={}", *request.restore_generation);
  if (request.attachment.id != 0)
    text += fmt::format("@attachment={}@sequence={}", request.attachment.id, request.attachment.sequence);
  return text;
}

Result<ExportRequest> parse_export_request(std::string_view text) {
  ExportRequest request{.name = std::string(text.substr(0, text.find('@')))};
  for (const auto part : text | std::views::split('@') | std::views::drop(1)) {
    const std::string_view parameter(part.begin(), part.end());
    const std::string_view key = parameter.substr(0, parameter.find('='));
    const std::string_view digits = parameter.substr(std::min(key.size() + 1, parameter.size()));
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
    const bool is_number = error == std::errc() && end == digits.end();
    if (is_number && key == "generation") {
      request.restore_generation = value;
      request.attachment.has_generation = true;
    } else if (is_number && key == "attachment") {
      request.attachment.id = value;
    } else if (is_number && key == "sequence") {
      request.attachment.sequence = value;
    } else if (parameter == kForgetClientsParameter) {
      request.attachment.forgets_clients = true;
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "an export name takes only @generation=N, @attachment=N and @sequence=N, with a decimal N, "
                        "and @{}",
                        kForgetClientsParameter);
    }
  }
  return request;
}

std::string describe_client_removal(std::string_view export_name) {
  return fmt::format("confirm that with `nbdsh -u URI -c pass`, where URI has export={}@{}", export_name,
                     kForgetClientsParameter);
}

Task<Result<OpenExport>> open_requested_export(ExportCatalog& catalog, std::string text) {
  CO_ASSIGN_OR_RETURN(const ExportRequest request, parse_export_request(text));
  CO_ASSIGN_OR_RETURN(std::unique_ptr<BlockDevice> device, co_await catalog.open_export(request.name));
  const uint64_t generation = device->get_restore_generation();
  if (request.restore_generation.value_or(generation) != generation && device->may_have_later_generation()) {
    co_return make_error(ErrorCode::kUnavailable, "this server does not know generation={} of export={} yet",
                         *request.restore_generation, request.name);
  }
  if (request.restore_generation && *request.restore_generation != generation) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "export={} was restored after generation={} and has generation={}; detach it, so that its "
                         "cached content is discarded, and attach it again",
                         request.name, *request.restore_generation, generation);
  }
  co_return OpenExport{std::move(device), request.attachment, request.name};
}

}  // namespace tidemark
