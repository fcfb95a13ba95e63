// The size of a PostgreSQL capture in an archive.
#include "archive/image_reader.h"
#include "archive/stream_writer.h"
#include "benchmarks.h"
#include "io/execution/system_runtime.h"
#include "object_store/directory_store.h"
#include "support.h"
#include "trace.h"

namespace tidemark::bench {
namespace {

constexpr uint64_t kUploadBytes = 64 * kMebibyte;
constexpr uint64_t kVerifiedWriteInterval = 1000;

}  // namespace

void run_archive_benchmark(const ReplayOptions& options) {
  const auto runtime = unwrap_result(SystemRuntime::create(std::nullopt));
  const auto run_task = [&](auto task) { return unwrap_result(runtime->run_until_complete(std::move(task))); };
  FileSystem& file_system = runtime->get_file_system();
  unwrap_result(file_system.remove_path(options.directory));
  unwrap_result(file_system.create_directories(options.directory));
  const archive::Archive opened{*runtime, make_directory_store(*runtime, DeviceJobQueue(*runtime), options.directory),
                                std::make_shared<archive::Keyring>(std::vector{archive::generate_key()}),
                                std::make_shared<archive::BlockCache>(128 * kMebibyte)};
  const auto writer = run_task(archive::StreamWriter::open_stream(opened, "stream"));
  BatchSource source(Codec::kLz4);
  std::vector<Batch> batches{BatchSource::make_first_batch()};
  std::map<Gsn, TraceWrite> verified_writes;
  uint64_t written_bytes = 0;
  uint64_t uploaded_bytes = 0;
  double cpu_seconds = 0;
  const auto upload_batches = [&] {
    const Stopwatch stopwatch;
    run_task(writer->append_batches(std::exchange(batches, {})));
    while (run_task(writer->merge_next_logs())) continue;
    cpu_seconds += stopwatch.get_cpu_seconds();
    uploaded_bytes = written_bytes;
  };
  // As in run_replay_benchmark, each write is a batch, and the warm-up is not in the log.
  read_trace(options.capture_directory, [&](const TraceWrite& write) {
    if (write.is_warmup) return;
    source.add_write(write.volume_id, write.offset, write.data);
    batches.push_back(source.take_batch());
    if (source.get_last_gsn().index % kVerifiedWriteInterval == 0) verified_writes[source.get_last_gsn()] = write;
    written_bytes += write.data.size();
    if (written_bytes >= uploaded_bytes + kUploadBytes) upload_batches();
  });
  upload_batches();
  for (const auto& [gsn, write] : verified_writes) {
    const auto reader = unwrap_result(archive::ImageReader::open_image(opened, writer->get_view(), gsn));
    const Buffer data = run_task(reader.read_extents(write.volume_id, {{write.offset, write.data.size()}}));
    TIDEMARK_CHECK(std::ranges::equal(data.get_span(), write.data.get_span()), "the write at gsn={} is wrong", gsn);
  }
  fmt::print("{:.3f} archived bytes per written byte; {:.0f} MB per CPU second; {} writes verified\n",
             static_cast<double>(writer->get_view()->sum_stored_bytes()) / written_bytes,
             written_bytes * 1e-6 / cpu_seconds, verified_writes.size());
  unwrap_result(file_system.remove_path(options.directory));
}

}  // namespace tidemark::bench
