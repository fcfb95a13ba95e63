#include "cli/deployment_commands.h"

#include "cli/operation_command.h"
#include "deployment/generator.h"
#include "deployment/installed_files.h"

namespace tidemark::cli {
namespace {

Result<Output> run_generate(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto inventory, deployment::load_inventory(arguments.get_text("INVENTORY")));
  const std::string output_directory = arguments.get_text("--output-dir");
  std::optional<Site> new_etcd_site;
  if (arguments.is_given("--new-etcd"))
    new_etcd_site = arguments.get_text("--new-etcd") == get_site_name(Site::kSource) ? Site::kSource : Site::kRecovery;
  ASSIGN_OR_RETURN(const auto report, deployment::generate_deployment(inventory, output_directory, new_etcd_site));
  std::string text;
  if (!report.new_names.empty()) text += fmt::format("New: {}\n", fmt::join(report.new_names, ", "));
  if (!report.changed_names.empty()) text += fmt::format("Changed: {}\n", fmt::join(report.changed_names, ", "));
  for (const std::string& step : report.manual_steps) text += step + "\n";
  text += text.empty() ? "Every file is current.\n"
                       : fmt::format("Copy {}/machines/NAME to each of these machines, and run `sudo sh install.sh`.\n",
                                     output_directory);
  Json result = {{"new", report.new_names}, {"changed", report.changed_names}, {"manual_steps", report.manual_steps}};
  if (!report.warnings.empty()) result["warnings"] = report.warnings;
  return Output{result, text + format_warnings(result)};
}

Result<Output> run_merge(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::vector<std::string> notes,
                   deployment::merge_installed_files(arguments.get_text("GENERATED"), arguments.get_text("INSTALLED"),
                                                     arguments.get_text("OUTPUT")));
  const Json result = {{"warnings", notes}};
  return Output{result, format_warnings(result)};
}

Parameter create_directory_parameter(std::string name, std::string description) {
  return {
      .name = std::move(name), .type = ValueType::kPath, .description = std::move(description), .is_required = true};
}

}  // namespace

void add_deployment_commands(CommandList& commands) {
  commands.push_back(
      {.name = "deployment generate",
       .summary = "Write every machine's configuration, credentials and etcd settings",
       .description = "To add a machine or a person, extend the inventory and run it again with the same directory. "
                      "Certificates are kept unless they expire within 30 days. The directory holds the authority's "
                      "key, so keep it private.",
       .parameters = {{.name = "INVENTORY",
                       .type = ValueType::kPath,
                       .description = "The TOML list of machines and people",
                       .is_required = true},
                      {.name = "--output-dir",
                       .type = ValueType::kPath,
                       .description = "Where to write the files",
                       .value_name = "DIR",
                       .is_required = true},
                      {.name = "--new-etcd",
                       .description = "Replace this site's lost etcd cluster with an empty one",
                       .choices = {"source", "recovery"}}},
       .examples = {"tidemark deployment generate inventory.toml --output-dir deployment"},
       .run = run_generate});
  commands.push_back({.name = "deployment merge",
                      .summary = "Combine generated files with the installed ones, for install.sh",
                      .parameters = {create_directory_parameter("GENERATED", "The new files"),
                                     create_directory_parameter("INSTALLED", "The machine's files"),
                                     create_directory_parameter("OUTPUT", "Where to write the result")},
                      .run = run_merge,
                      .is_hidden = true});
}

}  // namespace tidemark::cli
