#include "cli/reference_commands.h"

#include "api/openapi.h"
#include "cli/completion.h"
#include "cli/manual.h"
#include "io/files/local_files.h"

namespace tidemark::cli {
namespace {

Result<Output> print_completion(const CommandList& commands, const Arguments& arguments) {
  const std::string script =
      arguments.get_text("SHELL") == "zsh" ? format_zsh_completion(commands) : format_bash_completion(commands);
  return Output{{{"script", script}}, script};
}

Result<Output> write_manual_pages(const CommandList& commands, const Arguments& arguments) {
  const Path directory = arguments.get_text("DIRECTORY");
  const std::map<std::string, std::string> pages = format_manual_pages(commands);
  RETURN_IF_ERROR(create_private_directory(directory));
  for (const auto& [name, text] : pages) RETURN_IF_ERROR(write_text_file(directory / (name + ".1"), text));
  return Output{{{"page_count", pages.size()}}};
}

Result<Output> print_openapi_document(const Arguments& /*arguments*/) {
  const Json document = build_openapi_document();
  return Output{document, serialize_json(document, 2) + '\n'};
}

}  // namespace

void add_reference_commands(CommandList& commands) {
  commands.push_back(
      {.name = "completion",
       .summary = "Print a shell completion script",
       .parameters = {{.name = "SHELL", .description = "The shell", .choices = {"bash", "zsh"}, .is_required = true}},
       .examples = {"source <(tidemark completion bash)"},
       .run = std::bind_front(print_completion, std::cref(commands))});
  commands.push_back({.name = "openapi",
                      .summary = "Print the OpenAPI description of the admin API",
                      .description = "Appliances serve the same document at /v1/openapi.json.",
                      .examples = {"tidemark openapi > tidemark-api.json"},
                      .run = print_openapi_document});
  commands.push_back({.name = "write-manual",
                      .summary = "Write the manual pages",
                      .parameters = {{.name = "DIRECTORY", .type = ValueType::kPath, .is_required = true}},
                      .run = std::bind_front(write_manual_pages, std::cref(commands)),
                      .is_hidden = true});
}

}  // namespace tidemark::cli
