// tidemark-check: verifies an image against the histories that tidemark-load recorded.
#include <CLI/CLI.hpp>
#include <iomanip>
#include <iostream>
#include <thread>

#include "check/cut_check.h"
#include "check/difference_check.h"
#include "common/parallel.h"

namespace tools {
namespace {

constexpr int kExitViolation = 1;
constexpr int kExitError = 2;

struct CheckOptions {
  std::string image_path;
  std::vector<std::string> history_paths;
  std::string initial_path;
  std::string previous_path;
  std::string listing_path;
  std::string power_losses_path;
  std::optional<int64_t> acknowledged_before_ns;
  bool requires_all_acknowledged = false;
  std::optional<double> time_tolerance_seconds;
  bool is_partial = false;
  WorkingSet working_set;
  unsigned thread_count = std::clamp(std::thread::hardware_concurrency(), 4U, 16U);
};

// A JSON document that lists volumes. An empty path gives an image without volumes.
struct Image {
  explicit Image(const std::string& path) {
    if (path.empty()) return;
    document = read_json_file(path);
    volumes = parse_volume_list(document);
  }

  const VolumeDescription* find_volume(const std::string& name) const {
    const auto volume = std::ranges::find(volumes, name, &VolumeDescription::name);
    return volume == volumes.end() ? nullptr : &*volume;
  }

  nlohmann::json document;
  std::vector<VolumeDescription> volumes;
};

int64_t parse_utc_time_ns(const std::string& text) {
  std::istringstream stream(text);
  std::tm fields{};
  double seconds = 0;
  stream >> std::get_time(&fields, "%Y-%m-%dT%H:%M:") >> seconds;
  if (!stream || stream.get() != 'Z') throw_error("time=\"{}\" is not an RFC 3339 UTC time", text);
  return timegm(&fields) * kNanosecondsPerSecond + convert_to_nanoseconds(seconds);
}

CutRequirements create_requirements(const CheckOptions& options, const Image& image, const WriteIndex& index) {
  CutRequirements requirements{.acknowledged_before_ns = options.acknowledged_before_ns};
  if (options.requires_all_acknowledged) requirements.acknowledged_before_ns = kNever;
  if (options.time_tolerance_seconds) {
    const int64_t label_ns = index.convert_to_monotonic_ns(parse_utc_time_ns(image.document.at("time")));
    const int64_t tolerance_ns = convert_to_nanoseconds(*options.time_tolerance_seconds);
    requirements.instant_bounds_ns = {label_ns - tolerance_ns, label_ns + tolerance_ns};
  }
  return requirements;
}

PowerLosses read_power_losses(const std::string& path) {
  if (path.empty()) return std::nullopt;
  const nlohmann::json document = read_json_file(path);
  std::vector<PowerLoss> losses;
  for (const nlohmann::json& entry : document.at("power_losses"))
    losses.push_back({entry.at("volume"), entry.at("first_ns"), entry.at("last_ns")});
  return losses;
}

void check_volumes_present(const Image& image, const WriteIndex& index, ViolationLog& violations) {
  for (const auto& entry : index.get_writes_by_volume()) {
    if (image.find_volume(entry.first) != nullptr) continue;
    violations.add_violation("missing_volume", [&] {
      return fmt::format("the image lacks volume={}; pass --partial if that is expected", entry.first);
    });
  }
}

nlohmann::json check_image(const CheckOptions& options) {
  const Image image(options.image_path);
  const Image initial(options.initial_path);
  const Image previous(options.previous_path);
  options.working_set.validate_layout();
  const WriteIndex index(options.history_paths, options.working_set, read_power_losses(options.power_losses_path));
  const CutRequirements requirements = create_requirements(options, image, index);
  ViolationLog violations;
  CutCheck cut_check(index, violations);
  std::optional<DifferenceCheck> difference_check;
  if (!options.previous_path.empty()) {
    difference_check.emplace(read_json_file(options.listing_path), previous.document.at("point"),
                             image.document.at("point"), index, violations);
  }
  if (!options.is_partial) check_volumes_present(image, index, violations);

  std::atomic<uint64_t> checked_bytes = 0;
  run_in_parallel(image.volumes.size(), options.thread_count, [&](size_t volume_index) {
    const VolumeDescription& volume = image.volumes[volume_index];
    const VolumeDescription* initial_volume = initial.find_volume(volume.name);
    const SectorMap sectors = scan_volume(volume, initial_volume, index, violations);
    checked_bytes += sectors.holders.size() * kSectorBytes;
    cut_check.add_volume(volume.name, sectors);
    if (!difference_check) return;
    const VolumeDescription* previous_volume = previous.find_volume(volume.name);
    if (previous_volume == nullptr) throw_error("the previous image lacks volume={}", volume.name);
    difference_check->compare_volume(volume.name, scan_volume(*previous_volume, initial_volume, index, violations),
                                     sectors);
  });

  nlohmann::json result = cut_check.finish_check(requirements);
  result.update(violations.summarize_violations());
  result["checked_volumes"] = image.volumes.size();
  result["checked_bytes"] = checked_bytes.load();
  if (difference_check) result["listed_writes"] = difference_check->get_listed_count();
  return result;
}

void add_options(CLI::App& app, CheckOptions& options) {
  app.add_option("--image", options.image_path, "JSON from `image open`, `failover` or `cluster status`; - is stdin")
      ->required();
  app.add_option("--history", options.history_paths, "Files from tidemark-load on one machine")->required();
  app.add_option("--initial", options.initial_path,
                 "JSON listing volumes (name, and nbd_uri or path) that hold the content before the histories; "
                 "default: zeros");
  auto* before = app.add_option("--acknowledged-before-ns", options.acknowledged_before_ns,
                                "Require every write acknowledged before this CLOCK_MONOTONIC time");
  app.add_flag("--all-acknowledged", options.requires_all_acknowledged, "Require every acknowledged write")
      ->excludes(before);
  app.add_option("--time-tolerance", options.time_tolerance_seconds,
                 "Require the cut to lie within this many seconds of the image's time");
  auto* previous = app.add_option("--previous", options.previous_path, "JSON from `image open` at an earlier point");
  auto* listing = app.add_option("--writes", options.listing_path,
                                 "JSON from `point writes`; the two images must differ by exactly these writes");
  previous->needs(listing);
  listing->needs(previous);
  app.add_option("--power-losses", options.power_losses_path,
                 "JSON listing power_losses (volume, first_ns, last_ns); a volatile cache loses writes only in these");
  app.add_flag("--partial", options.is_partial, "Accept an image that omits some of the histories' volumes");
  app.add_option("--working-set", options.working_set.size_bytes, "Read only this many bytes of each volume")
      ->transform(CLI::AsSizeValue(true));
  app.add_option("--stride", options.working_set.stride_bytes, "That of tidemark-load, or a multiple to read a sample");
  app.add_option("--first-offset", options.working_set.first_offset, "The start of the first MiB to read");
  app.add_option("--threads", options.thread_count, "Volumes read at once")->check(CLI::Range(1, 1024));
}

}  // namespace
}  // namespace tools

int main(int argc, char** argv) try {
  CLI::App app(
      "Verifies that an image is an exact, consistent cut of the recorded writes, and prints a JSON result.\n"
      "Exit status: 0 verified, 1 violation found, 2 the check could not run.");
  tools::CheckOptions options;
  tools::add_options(app, options);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : tools::kExitError;
  }
  const nlohmann::json result = tools::check_image(options);
  std::cout << result << '\n';
  return result.at("ok") == true ? 0 : tools::kExitViolation;
} catch (const std::exception& error) {
  std::cerr << "tidemark-check: " << error.what() << '\n';
  return tools::kExitError;
}
