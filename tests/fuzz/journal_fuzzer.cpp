// Damages the files of a journal that has segments, index runs, a replica and a pin. Opening, reading, scrubbing and
// trimming it may fail, but a read that succeeds must return the right bytes.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/log.h"
#include "journal/stream_journal.h"
#include "support/memory_file_system.h"
#include "support/stream_model.h"

namespace tidemark {
namespace {

constexpr const char* kDirectory = "/journal";
constexpr size_t kBatchCount = 40;
constexpr int kMaximumStepCount = 100;

Result<std::shared_ptr<StreamJournal>> open_journal(FileSystem& file_system) {
  return StreamJournal::open(file_system, kDirectory, make_journal_cache(kMebibyte));
}

Status run_maintenance(StreamJournal& journal, Gsn trim_point, Gsn pin) {
  for (int step = 0; step < kMaximumStepCount; ++step) {
    ASSIGN_OR_RETURN(const bool has_more_work, journal.run_maintenance(trim_point, {pin}));
    if (!has_more_work) break;
  }
  return {};
}

struct Sample {
  Sample() {
    spdlog::set_level(spdlog::level::off);
    MemoryFileSystem file_system;
    const auto journal = open_journal(file_system).value();
    journal->set_segment_bytes(32 * kKibibyte);
    for (size_t index = 0; index < kBatchCount; ++index) journal->append(std::array{model.generate_batch()}).value();
    labels = model.list_labels();
    pin = labels[labels.size() / 4].gsn;
    run_maintenance(*journal, labels[labels.size() / 2].gsn, pin).value();
    snapshot = file_system.take_snapshot(kDirectory);
  }

  StreamModel model{1};
  std::vector<Point> labels;
  Gsn pin;
  MemoryFileSystem::Snapshot snapshot;
};

void damage_file(MemoryFileSystem& file_system, FuzzedDataProvider& provider) {
  const std::vector<std::string> paths = file_system.list_files(kDirectory);
  const std::string& path = paths[provider.ConsumeIntegralInRange<size_t>(0, paths.size() - 1)];
  const auto file = file_system.open_file(path, OpenMode::kExisting).value();
  const auto offset = provider.ConsumeIntegralInRange<uint64_t>(0, file->get_attributes()->size_bytes);
  const std::string bytes = provider.ConsumeRandomLengthString(64);
  (bytes.empty() ? file->resize(offset) : file->write(offset, to_bytes(bytes))).value();
}

void check_image(StreamJournal& journal, const StreamModel& model, Gsn at) {
  // Damage at the end of the log cannot be told from a torn write, so the log may be shorter.
  if (at > from_proto(journal.get_summary().highest_gsn())) return;
  for (const VolumeWindow& window : kVolumeWindows) {
    std::vector<uint8_t> bytes(window.extent.length);
    if (!journal.read(window.volume_id, at, window.extent.offset, bytes)) continue;
    TIDEMARK_CHECK(bytes == model.compute_image(window, at), "wrong image of volume_id={} at={}", window.volume_id, at);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Sample sample;
  FuzzedDataProvider provider(data, size);
  MemoryFileSystem file_system;
  file_system.restore_snapshot(kDirectory, sample.snapshot);
  const Gsn at = sample.labels[provider.ConsumeIntegralInRange<size_t>(0, sample.labels.size() - 1)].gsn;
  for (int count = provider.ConsumeIntegralInRange(1, 3); count > 0; --count) damage_file(file_system, provider);

  const auto opened = open_journal(file_system);
  if (!opened) return 0;
  StreamJournal& journal = **opened;
  for (const Gsn gsn : {at, sample.pin}) check_image(journal, sample.model, gsn);
  std::ignore = journal.scrub_next(UINT32_MAX);
  std::ignore = run_maintenance(journal, std::min(at, from_proto(journal.get_summary().highest_gsn())), sample.pin);
  for (const Gsn gsn : {at, sample.pin}) check_image(journal, sample.model, gsn);
  return 0;
}

}  // namespace tidemark
