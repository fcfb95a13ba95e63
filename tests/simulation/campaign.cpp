#include "simulation/campaign.h"

#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

namespace tidemark::simulation {
namespace {

// Every seed that is a multiple of this runs twice.
constexpr uint64_t kDeterminismCheckInterval = 16;
// Ends a loop that never lets simulated time advance.
constexpr rlim_t kCpuLimitSeconds = 900;
// retention_24h has 74 million events, which can exceed kCpuLimitSeconds on a loaded machine.
constexpr rlim_t kRetentionCpuLimitSeconds = 3600;

// An anonymous file that a child process writes and its parent reads.
class MemoryFile {
 public:
  MemoryFile() : descriptor_(memfd_create("simulation", 0)) {
    TIDEMARK_CHECK(descriptor_ >= 0, "memfd_create failed: {}", std::strerror(errno));
  }
  MemoryFile(const MemoryFile&) = delete;
  ~MemoryFile() { close(descriptor_); }

  int get_descriptor() const { return descriptor_; }
  std::string get_path() const { return fmt::format("/proc/self/fd/{}", descriptor_); }
  std::string read_text() const {
    std::ifstream stream(get_path());
    return {std::istreambuf_iterator<char>(stream), {}};
  }

 private:
  int descriptor_;
};

struct Child {
  uint64_t seed = 0;
  RunOptions options;
  MemoryFile output;
  MemoryFile result;
};

[[noreturn]] void run_child(const Child& child) {
  const RunOptions& options = child.options;
  dup2(child.output.get_descriptor(), STDERR_FILENO);
  const rlim_t cpu_seconds = options.scenario->name == "retention_24h" ? kRetentionCpuLimitSeconds : kCpuLimitSeconds;
  const rlimit cpu_limit{cpu_seconds, cpu_seconds};
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
  const RunSummary summary = run_seed(options, child.seed);
  std::ofstream(child.result.get_path()) << Json{{"probes", Probe::get_counts()},
                                                 {"event_count", summary.event_count},
                                                 {"simulated_seconds", to_seconds(summary.simulated_time)}};
  if (child.seed % kDeterminismCheckInterval == 0) {
    TIDEMARK_CHECK(run_seed(options, child.seed) == summary, "seed={} is not deterministic", child.seed);
  }
  // Runs the leak check of a sanitizer build.
  std::exit(0);
}

class Campaign {
 public:
  explicit Campaign(const CampaignOptions& options) : options_(options) {}

  bool run() {
    for (uint64_t seed = options_.first_seed;
         seed <= options_.last_seed && failure_count_ < options_.maximum_failure_count; ++seed) {
      start_child(seed);
      if (children_.size() == options_.job_count) wait_for_child();
    }
    while (!children_.empty()) wait_for_child();
    print_summary();
    return failure_count_ == 0 && (!requires_every_probe() || list_unreached_probes().empty());
  }

 private:
  bool requires_every_probe() const { return options_.run.scenario == nullptr && options_.lists_probes; }

  void start_child(uint64_t seed) {
    auto child = std::make_unique<Child>(seed, options_.run);
    if (options_.run.scenario == nullptr) child->options.scenario = &select_scenario(seed);
    std::fflush(stdout);
    const pid_t process_id = fork();
    TIDEMARK_CHECK(process_id >= 0, "fork failed: {}", std::strerror(errno));
    if (process_id == 0) run_child(*child);
    children_[process_id] = std::move(child);
  }

  void wait_for_child() {
    int status = 0;
    const pid_t process_id = wait(&status);
    TIDEMARK_CHECK(process_id > 0, "wait failed: {}", std::strerror(errno));
    const std::unique_ptr<Child> child = std::move(children_.extract(process_id).mapped());
    if (status != 0) {
      ++failure_count_;
      fmt::print("FAILED ({}) {}replay: {} --scenario {} --seed {} --verbose\n\n",
                 WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "nonzero exit status", child->output.read_text(),
                 options_.replay_command, child->options.scenario->name, child->seed);
      return;
    }
    const Json result = Json::parse(child->result.read_text());
    ++pass_count_;
    event_count_ += result.at("event_count").get<uint64_t>();
    simulated_seconds_ += result.at("simulated_seconds").get<double>();
    for (const auto& [name, count] : result.at("probes").items()) probe_counts_[name] += count.get<uint64_t>();
  }

  std::vector<std::string> list_unreached_probes() const {
    std::vector<std::string> names;
    for (const auto& [name, count] : probe_counts_) {
      if (count == 0) names.push_back(name);
    }
    return names;
  }

  void print_summary() const {
    const Scenario* scenario = options_.run.scenario;
    const std::vector<std::string> unreached_probes = list_unreached_probes();
    for (const auto& [name, count] : probe_counts_) {
      if (options_.lists_probes) fmt::print("{:12} {}\n", count, name);
    }
    if (!unreached_probes.empty()) {
      fmt::print("{}unreached probes: {}\n", requires_every_probe() ? "FAILED " : "", fmt::join(unreached_probes, " "));
    }
    fmt::print("scenario={} passed={} failed={} events={} simulated_hours={:.1f} probes_reached={}/{}\n",
               scenario == nullptr ? "all" : scenario->name, pass_count_, failure_count_, event_count_,
               simulated_seconds_ / 3600, probe_counts_.size() - unreached_probes.size(), probe_counts_.size());
  }

  const CampaignOptions& options_;
  std::map<pid_t, std::unique_ptr<Child>> children_;
  size_t pass_count_ = 0;
  size_t failure_count_ = 0;
  uint64_t event_count_ = 0;
  double simulated_seconds_ = 0;
  std::map<std::string, uint64_t> probe_counts_;
};

}  // namespace

bool run_campaign(const CampaignOptions& options) { return Campaign(options).run(); }

}  // namespace tidemark::simulation
