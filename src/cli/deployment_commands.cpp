#include "cli/deployment_commands.h"

#include "deployment/generator.h"

namespace tidemark::cli {
namespace {

Result<Output> run_generate(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto inventory, deployment::load_inventory(arguments.get_text("INVENTORY")));
  const std::string output_directory = arguments.get_text("--output-dir");
  ASSIGN_OR_RETURN(const auto report, deployment::generate_deployment(inventory, output_directory));
  std::string text;
  if (!report.new_names.empty()) text += fmt::format("New: {}\n", fmt::join(report.new_names, ", "));
  if (!report.changed_names.empty()) text += fmt::format("Changed: {}\n", fmt::join(report.changed_names, ", "));
  for (const std::string& step : report.manual_steps) text += step + "\n";
  text += text.empty() ? "Every file is current.\n"
                       : fmt::format("Copy {}/machines/NAME to each of these machines, and run `sudo sh install.sh`.\n",
                                     output_directory);
  return Output{{{"new", report.new_names}, {"changed", report.changed_names}, {"manual_steps", report.manual_steps}},
                text};
}

}  // namespace

void add_deployment_commands(CommandList& commands) {
  commands.push_back(
      {.name = "deployment generate",
       .summary = "Write every machine's configuration, credentials and etcd settings",
       .description = "To add a machine or a person, extend the inventory and run it again with the same directory. "
                      "Existing certificates are kept. The directory holds the authority's key, so keep it private.",
       .parameters = {{.name = "INVENTORY",
                       .type = ValueType::kPath,
                       .description = "The TOML list of machines and people",
                       .is_required = true},
                      {.name = "--output-dir",
                       .type = ValueType::kPath,
                       .description = "Where to write the files",
                       .value_name = "DIR",
                       .is_required = true}},
       .examples = {"tidemark deployment generate inventory.toml --output-dir deployment"},
       .run = run_generate});
}

}  // namespace tidemark::cli
