#include "cluster/process.h"

#include <csignal>

#include "cluster/node_control.h"
#include "support/temporary_directory.h"

namespace tidemark::cluster {
namespace {

class ProcessTest : public TemporaryDirectoryTest {
 protected:
  Result<Process> start_process(const Command& command) {
    return Process::start_detached(command, directory / "log", directory / "pid");
  }
  Process find_process() { return Process::find_recorded(directory / "pid"); }
};

TEST_F(ProcessTest, SuspendedProcessRunsAndKilledProcessDoesNot) {
  EXPECT_FALSE(find_process().is_running());
  const Process process = start_process({"sleep", "600"}).value();
  process.send_signal(SIGSTOP);
  while (!find_process().is_suspended()) ASSERT_FALSE(process.wait_for_exit(1ms));
  EXPECT_TRUE(find_process().is_running());
  process.send_signal(SIGKILL);
  EXPECT_FALSE(find_process().is_running());  // Without waiting, and although nothing has reaped it.
  EXPECT_EQ(find_process().get_pid(), process.get_pid());
}

TEST_F(ProcessTest, ProcessWithAnotherStartTimeIsNotSignalled) {
  const Process process = start_process({"sleep", "600"}).value();
  std::string record = read_text_file(directory / "pid").value();
  record.insert(record.find('\n') + 1, "1");
  EXPECT_TRUE(write_text_file(directory / "pid", record));
  EXPECT_FALSE(find_process().is_running());
  find_process().send_signal(SIGKILL);
  EXPECT_FALSE(process.wait_for_exit(100ms));
  process.send_signal(SIGKILL);
}

TEST_F(ProcessTest, SessionNiceValueIsSet) {
  if (!is_existing_path("/proc/self/autogroup")) GTEST_SKIP() << "the kernel has no autogroups";
  const Process process = start_process({"sleep", "600"}).value();
  process.set_session_nice_value(7);
  EXPECT_TRUE(read_text_file(fmt::format("/proc/{}/autogroup", process.get_pid()))->ends_with(" nice 7\n"));
  process.send_signal(SIGKILL);
}

TEST(SplitterNiceValue, DividesTheWeightOfAnApplianceAmongItsHostsIfTheyOutnumberTheCpus) {
  EXPECT_EQ(compute_splitter_nice_value({.host_count = 40, .appliance_count = 8}, 32), 7);
  EXPECT_EQ(compute_splitter_nice_value({.host_count = 8, .appliance_count = 4}, 32), 0);
  EXPECT_EQ(compute_splitter_nice_value({.host_count = 3, .appliance_count = 4}, 2), 0);
  EXPECT_EQ(compute_splitter_nice_value({.host_count = 400, .appliance_count = 1}, 32), 10);
}

TEST_F(ProcessTest, OutputIsAppendedToTheLog) {
  for (const char* word : {"first", "second"}) ASSERT_TRUE(start_process({"echo", word})->wait_for_exit(60s));
  EXPECT_EQ(read_text_file(directory / "log").value(), "first\nsecond\n");
}

TEST_F(ProcessTest, MissingExecutableIsReported) {
  EXPECT_TRUE(has_error_code(start_process({directory / "missing"}), ErrorCode::kNotFound));
}

}  // namespace
}  // namespace tidemark::cluster
