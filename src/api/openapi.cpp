#include "api/openapi.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "api/http_mapping.h"
#include "api/permissions.h"
#include "api/web_assets.h"
#include "base/release.h"

namespace tidemark {
namespace {

Json make_reference(std::string_view path) { return {{"$ref", fmt::format("#/components/{}", path)}}; }

Json describe_json_content(Json schema) { return {{"application/json", {{"schema", std::move(schema)}}}}; }

Json describe_argument(const ArgumentSpec& argument) {
  if (argument.is_flag) return {{"type", "boolean"}};
  const Json text = {{"type", "string"}};
  return argument.is_list ? Json{{"type", "array"}, {"items", text}} : text;
}

void add_arguments(Json& description, const AdminOperation& operation) {
  Json body = {{"type", "object"}, {"additionalProperties", false}};
  for (const auto& [name, argument] : list_argument_specs(operation)) {
    const bool is_in_path = operation.http_path.contains('{' + name + '}');
    if (is_in_path || !has_request_body(operation)) {
      description["parameters"].push_back({{"name", name},
                                           {"in", is_in_path ? "path" : "query"},
                                           {"required", !argument.is_optional},
                                           {"schema", describe_argument(argument)}});
      continue;
    }
    body["properties"][name] = describe_argument(argument);
    if (!argument.is_optional) body["required"].push_back(name);
  }
  if (body.contains("properties")) {
    description["requestBody"] = {{"required", body.contains("required")}, {"content", describe_json_content(body)}};
  }
}

Json describe_operation(const AdminOperation& operation, const Json& result_schemas) {
  const std::string schema_name = result_schemas.value(std::string(operation.name), "Result");
  Json description = {{"operationId", operation.name},
                      {"summary", operation.summary},
                      {"description", fmt::format("Needs the {} role.", describe_required_roles(operation))}};
  Json schema = make_reference("schemas/" + schema_name);
  if (operation.has_plan()) schema = {{"anyOf", Json::array({schema, make_reference("schemas/Plan")})}};
  description["responses"]["200"] = {{"description", "The operation has finished."},
                                     {"content", describe_json_content(schema)}};
  description["responses"]["default"] = make_reference("responses/Error");
  add_arguments(description, operation);
  if (operation.needs_base_revision()) {
    description["parameters"].push_back(
        {{"name", kBaseRevisionHeader}, {"in", "header"}, {"required", false}, {"schema", describe_argument({})}});
  }
  return description;
}

}  // namespace

Json build_openapi_document() {
  Json document = Json::parse(*find_web_asset("openapi_base.json"));
  const Json result_schemas = document["x-result-schemas"];
  document.erase("x-result-schemas");
  document["info"]["version"] = get_release().name;
  for (const ErrorCode code : list_error_codes()) {
    document["components"]["schemas"]["ErrorCode"]["enum"].push_back(get_error_name(code));
  }
  for (const AdminOperation& operation : list_admin_operations()) {
    const std::string method = boost::algorithm::to_lower_copy(std::string(operation.http_method));
    document["paths"][std::string(operation.http_path)][method] = describe_operation(operation, result_schemas);
  }
  return document;
}

}  // namespace tidemark
