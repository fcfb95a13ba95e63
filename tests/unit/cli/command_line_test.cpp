#include "cli/command_line.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>
#include <boost/tokenizer.hpp>
#include <sstream>

#include "cli/command_list.h"
#include "cli/operation_command.h"
#include "control/admin/command_order.h"

namespace tidemark::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Words = std::vector<std::string>;

Words split_words(const std::string& line) {
  const boost::tokenizer tokens(line, boost::escaped_list_separator<char>('\\', ' ', '\''));
  return {tokens.begin(), tokens.end()};
}

// Uses the real commands, with their actions replaced.
class CommandLineTest : public testing::Test {
 protected:
  CommandLineTest() {
    add_all_commands(commands);
    for (Command& command : commands) {
      command.run = [this, name = command.name](const Arguments& parsed_arguments) {
        command_name = name;
        arguments = parsed_arguments;
        return next_output;
      };
    }
  }

  int run_line(const std::string& line) {
    command_name.clear();
    output_stream.str("");
    error_stream.str("");
    return run_command_line(commands, split_words(line), output_stream, error_stream);
  }

  CommandList commands;
  Result<Output> next_output = Output{{{"ok", true}}, "text\n"};
  std::string command_name;
  Arguments arguments;
  std::ostringstream output_stream;
  std::ostringstream error_stream;
};

TEST_F(CommandLineTest, AcceptsOptionsInAnyPosition) {
  for (const char* line : {"image open db --at '5m ago' --exclude-host a --exclude-host b --config group --json",
                           "--json --config group image open --exclude-host a --exclude-host b db --at '5m ago'",
                           "image --at '5m ago' --exclude-host=a open --config=group --json --exclude-host b -- db"}) {
    ASSERT_EQ(run_line(line), 0) << error_stream.str();
    EXPECT_EQ(command_name, "image open");
    EXPECT_EQ(arguments.get_text("GROUP"), "db");
    EXPECT_EQ(arguments.get_text("--at"), "5m ago");
    EXPECT_EQ(arguments.get_text("--config"), "group");
    EXPECT_THAT(arguments.get_list("--exclude-host"), ElementsAre("a", "b"));
    EXPECT_EQ(Json::parse(output_stream.str()), next_output->json);
  }
}

TEST_F(CommandLineTest, EmptyValueDoesNotConsumeTheNextArgument) {
  EXPECT_EQ(run_line("plan run plan.toml --report= --at=good"), 2);
  EXPECT_THAT(error_stream.str(), HasSubstr("--report"));
  EXPECT_EQ(command_name, "");
}

TEST_F(CommandLineTest, DistinguishesADaemonFromItsSubcommands) {
  ASSERT_EQ(run_line("appliance --config list"), 0);
  EXPECT_EQ(command_name, "appliance");
  ASSERT_EQ(run_line("appliance --config file list"), 0);
  EXPECT_EQ(command_name, "appliance list");
}

TEST_F(CommandLineTest, CollectsRepeatedPositionalArguments) {
  ASSERT_EQ(run_line("group create db db1:data --retention 7d db2 db3"), 0) << error_stream.str();
  EXPECT_THAT(arguments.get_list("VOLUME"), ElementsAre("db1:data", "db2", "db3"));
  EXPECT_EQ(arguments.get_duration("--retention"), 7 * 24h);
  EXPECT_EQ(arguments.get_text("--mode"), "async");
  EXPECT_FALSE(arguments.is_given("--mode"));
}

TEST_F(CommandLineTest, PassesWordsAfterTheSeparatorUnchanged) {
  ASSERT_EQ(run_line("bisect db --good a --bad b -- sh -c '[ a,b ]' '' --json --help"), 0) << error_stream.str();
  EXPECT_THAT(arguments.get_list("COMMAND"), ElementsAre("sh", "-c", "[ a,b ]", "", "--json", "--help"));
  EXPECT_EQ(output_stream.str(), "text\n");
}

TEST_F(CommandLineTest, UsageErrorsExitWith2AndPrintOneJsonError) {
  for (const std::string line : {"",
                                 "frobnicate",
                                 "group",
                                 "group frobnicate",
                                 "group status",
                                 "group status a b",
                                 "group status a -- b",
                                 "group status db --frobnicate",
                                 "group status db --site moon",
                                 "group status ../db",
                                 "group status \xff",
                                 "group set-mode db fast",
                                 "image open db",
                                 "image open db --at ''",
                                 "image open db --at a --at b",
                                 "point writes db --after 1.1 --limit -1",
                                 "cluster up --dir d --volume-size 5parsecs",
                                 "failover db --yes=false",
                                 "bisect db --good a --bad b",
                                 "group create db",
                                 "rollback db --at"}) {
    EXPECT_EQ(run_line(boost::trim_copy("--json " + line)), 2) << line;
    EXPECT_EQ(Json::parse(output_stream.str())["error"]["code"], "invalid_argument") << line;
    EXPECT_EQ(command_name, "") << line;
  }
}

TEST_F(CommandLineTest, MapsErrorsToExitStatuses) {
  for (const auto& [code, exit_status] :
       {std::pair(ErrorCode::kNotFound, 1), std::pair(ErrorCode::kPointNotOffered, 3)}) {
    next_output = make_error(code, "cause\033[2J");
    EXPECT_EQ(run_line("host list"), exit_status);
    EXPECT_EQ(output_stream.str(), "");
    EXPECT_EQ(error_stream.str(), "tidemark: cause?[2J\n");
  }
}

TEST_F(CommandLineTest, EveryCommandHasHelpWithExamplesThatParse) {
  for (const Command& command : commands) {
    if (command.is_hidden) continue;
    EXPECT_EQ(run_line(command.name + " --help"), 0);
    EXPECT_THAT(output_stream.str(), HasSubstr("Examples:")) << command.name;
    for (const std::string& example : command.examples) {
      const size_t start = example.find("tidemark ") + std::string_view("tidemark ").size();
      EXPECT_EQ(run_line(boost::trim_copy(example.substr(start, example.find_first_of(")>") - start))), 0) << example;
      EXPECT_EQ(command_name, command.name);
    }
  }
}

TEST_F(CommandLineTest, EveryOperationHasACommandWithAllOfItsArguments) {
  for (const AdminOperation& operation : list_admin_operations()) {
    // The bookmark commands run these.
    if (operation.name == kReservationOperation || operation.name == kCurrentPointOperation ||
        operation.name == kBookmarkEnqueueOperation || operation.name == kQueuedBookmarkListOperation)
      continue;
    if (operation.name == kDefinitionOperation) continue;     // `apply` and `group export` run it.
    if (operation.name == kPreparationOperation) continue;    // `apply` runs it.
    if (operation.name == kDirectionListOperation) continue;  // The client routes by it.
    if (operation.name == "version.list") continue;           // `upgrade status` combines its results.
    if (operation.name == kRevisionOperation) continue;       // The client runs it before a command.
    if (operation.name == kBarrierOperation) continue;  // The router runs it before a passive direction's command.
    const auto command = std::ranges::find(commands, operation.summary, &Command::summary);
    ASSERT_NE(command, commands.end()) << operation.name;
    std::map<std::string, ArgumentSpec> specs = list_argument_specs(operation);
    specs.erase(kOperationIdArgument);      // The client chooses it.
    specs.erase(kCallerProcessesArgument);  // The client chooses it.
    specs.erase(kReservationArgument);      // The client obtains it.
    specs.erase(kExactArgument);            // The client sets it with a hook.
    specs.erase(kKeepHistoryArgument);      // Only for API clients of version 0.5.0.
    specs.erase(kYesArgument);              // The client sets it after a confirmation.
    const bool takes_several_groups = std::ranges::count(command->parameters, "--all", &Parameter::name) == 1;
    for (Parameter parameter : command->parameters) {
      if (parameter.name == "--config" || parameter.name == "--yes" || parameter.name == "--watch" ||
          parameter.name == "--all" || parameter.name == "--direction" || parameter.name == "--pre" ||
          parameter.name == "--post" || parameter.name == "--hook-timeout")
        continue;
      // The client sends one request per group.
      if (takes_several_groups && parameter.name == "GROUP") parameter = {.name = "GROUP", .is_required = true};
      // The client sends the content of the file.
      if (parameter.name == "--key-file")
        parameter = {.name = "--archive-key", .is_required = true, .is_repeated = true};
      const auto spec = specs.extract(get_argument_name(parameter));
      ASSERT_TRUE(spec) << operation.name << ' ' << parameter.name;
      EXPECT_EQ(spec.mapped().is_list, parameter.is_repeated);
      EXPECT_EQ(spec.mapped().is_optional, !parameter.is_required);
    }
    EXPECT_TRUE(specs.empty()) << operation.name;
  }
}

}  // namespace
}  // namespace tidemark::cli
