// The benchmarks. Each prints its results, and exits with an error if a read returns wrong bytes.
#pragma once

#include <cstdint>
#include <string>

namespace tidemark::bench {

struct ScaleOptions {
  std::string directory;
  uint64_t written_bytes = 0;
  double compressible_fraction = 0;
};

// Builds a journal, then measures its open time, cold random reads, sequential reads and memory.
void run_scale_benchmark(const ScaleOptions& options);

struct LayoutOptions {
  std::string directory;
  std::string layout;        // One copy: "log" or "undo". Two copies: "undo-pair" or "undo-shipped".
  std::string distribution;  // "zipf" or "uniform".
  uint64_t written_bytes = 0;
  bool has_cold_cache = false;
  uint64_t pin_count = 0;  // For "log": pins at the end of the initial fill, as open test images hold them.
};

// Measures CPU time and disk I/O per write at steady state, for StreamJournal or for a redo and undo log prototype.
void run_layout_benchmark(const LayoutOptions& options);

// Measures the append rate of small records, with indexing.
void run_insert_benchmark(const std::string& directory);

// Prints the space and CPU time that each candidate encoding needs for the output of capture-postgres.
void run_encoding_study(const std::string& capture_directory);

struct ReplayOptions {
  std::string directory;
  std::string capture_directory;
  bool uses_zstd = false;
};

// Appends the output of capture-postgres to a journal, and measures its size, maintenance and read speed.
void run_replay_benchmark(const ReplayOptions& options);

// Replays the capture as a day that is 100 times the journal, and compares the kept points' storage with the minimum.
void run_thinning_benchmark(const ReplayOptions& options);

// Measures the archived log of the same writes as run_replay_benchmark.
void run_archive_benchmark(const ReplayOptions& options);

struct SteadyOptions {
  std::string directory;
  std::string distribution = "zipf";  // Or "uniform".
  uint64_t written_bytes = 0;
  uint64_t volume_bytes = 0;
  uint64_t journal_bytes = 0;
  uint64_t thinned_bytes = 0;
  uint64_t disk_bytes = uint64_t{1} << 50;
  uint64_t write_rate = 9000;  // Per second of the kept points' schedule.
  double compressible_fraction = 0.5;
  uint64_t latency_us = 0;
  bool is_prefilled = false;
  bool has_cold_cache = false;
  bool is_in_place = false;  // Runs a prototype of the replica's writes instead of the journal.
  bool measures_rebuild = false;
};

// Measures time, device requests, bytes and space per write in four consecutive phases, and then reads.
void run_steady_benchmark(const SteadyOptions& options);

struct MetadataOptions {
  std::string directory;
  uint64_t segment_count = 0;
  uint64_t gap_count = 0;
};

// Measures the CPU time of tiny appends to a journal that has so many segments and gaps.
void run_metadata_benchmark(const MetadataOptions& options);

struct CompactionOptions {
  std::string directory;
  std::string distribution = "zipf";  // Or "uniform".
  uint64_t volume_bytes = 0;
  uint64_t fill_percent = 60;  // The share of the disk that the compressed volume takes.
  bool is_saturated = false;
};

// Measures the work, memory and free space of compaction while as many bytes are written as the full volume has.
void run_compaction_benchmark(const CompactionOptions& options);

}  // namespace tidemark::bench
