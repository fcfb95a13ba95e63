#include <CLI/CLI.hpp>
#include <future>

#include "benchmarks.h"
#include "io/execution/worker_pool.h"
#include "support.h"

namespace tidemark::bench {
namespace {

constexpr size_t kWorkerCount = 8;

// The benchmarks delete their directory, so they get a new one inside the given one.
void add_directory_option(CLI::App& command, std::string& directory) {
  command
      .add_option_function<std::string>(
          "--scratch", [&directory](const std::string& parent) { directory = parent + "/tidemark-journal-bench"; },
          "A directory on the file system to measure")
      ->required()
      ->check(CLI::ExistingDirectory);
}

CLI::Option* add_size_option(CLI::App& command, uint64_t& bytes, const std::string& name = "--size",
                             const std::string& description = "The bytes to write, before compression") {
  return command
      .add_option_function<std::string>(
          name, [&bytes](const std::string& text) { bytes = unwrap_result(parse_size(text)); }, description)
      ->required();
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App application("Benchmarks of one stream's journal");
  application.require_subcommand(1);

  ScaleOptions scale;
  CLI::App& scale_command = *application.add_subcommand("scale", "Open time, reads and memory of a large journal");
  add_directory_option(scale_command, scale.directory);
  add_size_option(scale_command, scale.written_bytes);
  scale_command.add_option("--compressible", scale.compressible_fraction, "The fraction of each block that is zeros")
      ->check(CLI::Range(0.0, 0.99));
  scale_command.callback([&] { run_scale_benchmark(scale); });

  LayoutOptions layout{.layout = "log", .distribution = "zipf"};
  CLI::App& layout_command = *application.add_subcommand("layout", "CPU time and disk I/O per write while trimming");
  add_directory_option(layout_command, layout.directory);
  add_size_option(layout_command, layout.written_bytes);
  layout_command.add_option("--layout", layout.layout)
      ->check(CLI::IsMember({"log", "undo", "undo-pair", "undo-shipped"}));
  layout_command.add_option("--distribution", layout.distribution)->check(CLI::IsMember({"zipf", "uniform"}));
  layout_command.add_option("--pins", layout.pin_count, "The number of pins that trimming has passed");
  layout_command.add_flag("--cold", layout.has_cold_cache, "Evict the page cache before each background step");
  layout_command.callback([&] { run_layout_benchmark(layout); });

  std::string directory;
  CLI::App& insert_command = *application.add_subcommand("insert", "Indexed records per CPU second");
  add_directory_option(insert_command, directory);
  insert_command.callback([&] { run_insert_benchmark(directory); });

  std::string capture_directory;
  CLI::App& encoding_command = *application.add_subcommand("encoding", "Candidate encodings of a PostgreSQL capture");
  encoding_command.add_option("--capture", capture_directory, "The output directory of capture-postgres")->required();
  encoding_command.callback([&] { run_encoding_study(capture_directory); });

  ReplayOptions replay;
  CLI::App& replay_command = *application.add_subcommand("replay", "The journal of a PostgreSQL capture");
  add_directory_option(replay_command, replay.directory);
  replay_command.add_option("--capture", replay.capture_directory, "As for the encoding command")->required();
  replay_command.add_flag("--zstd", replay.uses_zstd, "Append batches that are compressed with zstd instead of LZ4");
  replay_command.callback([&] { run_replay_benchmark(replay); });

  CLI::App& thinning_command = *application.add_subcommand("thinning", "The kept points of a PostgreSQL capture");
  add_directory_option(thinning_command, replay.directory);
  thinning_command.add_option("--capture", replay.capture_directory, "As for the encoding command")->required();
  thinning_command.callback([&] { run_thinning_benchmark(replay); });

  CLI::App& archive_command = *application.add_subcommand("archive", "The archived log of a PostgreSQL capture");
  add_directory_option(archive_command, replay.directory);
  archive_command.add_option("--capture", replay.capture_directory, "As for the encoding command")->required();
  archive_command.callback([&] { run_archive_benchmark(replay); });

  SteadyOptions steady;
  CLI::App& steady_command = *application.add_subcommand("steady", "Trimming and compaction with large volumes");
  add_directory_option(steady_command, steady.directory);
  add_size_option(steady_command, steady.written_bytes);
  add_size_option(steady_command, steady.volume_bytes, "--volume-size", "The range of the writes");
  add_size_option(steady_command, steady.journal_bytes, "--journal-size", "The size of the log");
  steady_command.add_option("--distribution", steady.distribution)->check(CLI::IsMember({"zipf", "uniform"}));
  add_size_option(steady_command, steady.thinned_bytes, "--thinned-size", "The storage of kept points")
      ->required(false);
  add_size_option(steady_command, steady.disk_bytes, "--disk-size", "The space that the journal is told it has")
      ->required(false);
  steady_command.add_option("--rate", steady.write_rate, "The writes per second of the kept points' schedule")
      ->check(CLI::PositiveNumber);
  steady_command.add_option("--compressible", steady.compressible_fraction, "The fraction of each block that is zeros")
      ->check(CLI::Range(0.0, 0.99));
  steady_command.add_option("--latency-us", steady.latency_us, "Added to each sync, and each read of record data");
  steady_command.add_flag("--prefill", steady.is_prefilled, "Write the whole volume first");
  steady_command.add_flag("--cold", steady.has_cold_cache, "Evict the page cache before each trim");
  steady_command.add_flag("--in-place", steady.is_in_place, "Measure only the writes of a replica in place");
  steady_command.add_flag("--rebuild", steady.measures_rebuild, "Also copy a snapshot");
  steady_command.callback([&] { run_steady_benchmark(steady); });

  MetadataOptions metadata;
  CLI::App& metadata_command = *application.add_subcommand("metadata", "Appends after many segments or gaps");
  add_directory_option(metadata_command, metadata.directory);
  metadata_command.add_option("--segments", metadata.segment_count);
  metadata_command.add_option("--gaps", metadata.gap_count);
  metadata_command.callback([&] { run_metadata_benchmark(metadata); });

  CompactionOptions compaction;
  CLI::App& compaction_command = *application.add_subcommand("compaction", "A stream of any size, without its data");
  add_directory_option(compaction_command, compaction.directory);
  add_size_option(compaction_command, compaction.volume_bytes, "--volume-size", "The scratch directory needs 2% of it");
  compaction_command.add_option("--distribution", compaction.distribution)->check(CLI::IsMember({"zipf", "uniform"}));
  compaction_command
      .add_option("--fill", compaction.fill_percent, "The percentage of the disk that the live data takes")
      ->check(CLI::Range(1, 85));
  compaction_command.add_flag("--saturated", compaction.is_saturated, "Merge only while trimming waits");
  compaction_command.callback([&] { run_compaction_benchmark(compaction); });

  CLI11_PARSE(application, argument_count, arguments);
  return EXIT_SUCCESS;
}

// As in an appliance, a journal call then has other workers to share its work with.
int run_in_worker(std::function<int()> function) {
  std::packaged_task<int()> task(std::move(function));
  std::future<int> result = task.get_future();
  WorkerPool pool(kWorkerCount, kWorkerCount);
  pool.submit_job(std::move(task));
  return result.get();
}

}  // namespace
}  // namespace tidemark::bench

int main(int argument_count, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  try {
    return tidemark::bench::run_in_worker([&] { return tidemark::bench::run_command_line(argument_count, arguments); });
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
