#include <map>

#include "benchmarks.h"
#include "io/files/posix_file_system.h"
#include "journal/legacy/block_store.h"
#include "journal/stream_journal.h"
#include "protocol/compression.h"
#include "shipping.h"
#include "support.h"

namespace tidemark::bench {
namespace {

constexpr uint64_t kWriteBytes = 8 * kKibibyte;
constexpr uint64_t kBlockCount = kGibibyte / kWriteBytes;
constexpr uint64_t kHistoryBytes = kGibibyte;  // Of written data.
constexpr uint64_t kBatchBytes = 512 * kKibibyte;
constexpr uint64_t kStepBytes = 128 * kMebibyte;  // Of written data: one 64 MiB segment.
constexpr uint64_t kBatchesPerCommit = 4;

// The storage of one volume.
class CopyLayout {
 public:
  virtual ~CopyLayout() = default;
  virtual void append(std::span<const Batch> batches) = 0;
  // Called after each kStepBytes. History at or below `trim_point` is no longer needed.
  virtual void run_background_work(Gsn trim_point) = 0;
};

class LogLayout final : public CopyLayout {
 public:
  LogLayout(FileSystem& file_system, const std::string& directory, uint64_t pin_count)
      : journal_(unwrap_result(StreamJournal::open(file_system, directory, make_journal_cache(64 * kMebibyte)))) {
    unwrap_result(journal_->append(std::array{BatchSource::make_first_batch()}));
    for (uint64_t index = 0; index < pin_count; ++index) pins_.insert({1, kBlockCount + index});
  }

  void append(std::span<const Batch> batches) override { unwrap_result(journal_->append(batches)); }
  void run_background_work(Gsn trim_point) override {
    while (unwrap_result(journal_->run_maintenance(trim_point, pins_))) continue;
  }

 private:
  std::shared_ptr<StreamJournal> journal_;
  std::set<Gsn> pins_;
};

// Redo log, undo log and a replica at the head, with every shortcut that the layout allows: both logs overwrite
// existing files, unapplied redo stays in memory, a redo record is reused as the undo record of the next write to its
// block within a step, and there is no index.
class UndoLayout final : public CopyLayout {
 public:
  UndoLayout(FileSystem& file_system, const std::string& directory)
      : replica_(unwrap_result(journal::BlockStore::create({file_system, make_journal_cache(0), directory}, {}))),
        redo_file_(unwrap_result(file_system.open_file(directory + "/redo", OpenMode::kTruncate))),
        undo_file_(unwrap_result(file_system.open_file(directory + "/undo", OpenMode::kTruncate))) {}

  void append(std::span<const Batch> batches) override {
    for (const Batch& batch : batches) {
      unwrap_result(redo_file_->write(redo_offset_, batch.get_bytes().get_span()));
      redo_offset_ += batch.get_bytes().size();
      unapplied_batches_.push_back(batch);
    }
    unwrap_result(redo_file_->sync());
  }

  void run_background_work(Gsn) override {
    apply_redo(compute_undo([this](ByteSpan bytes) { store_undo(bytes); }));
  }

  using NewestRecords = std::map<uint64_t, Record>;  // By offset.

  // Passes the undo log of the unapplied batches to `consume`, in parts.
  NewestRecords compute_undo(const std::function<void(ByteSpan)>& consume) {
    std::vector<uint8_t> buffer;
    const auto add_undo = [&](ByteSpan bytes) {
      buffer.insert(buffer.end(), bytes.begin(), bytes.end());
      if (buffer.size() < kMebibyte) return;
      consume(buffer);
      buffer.clear();
    };
    NewestRecords newest_records = find_newest_records(add_undo);
    const Buffer block = Buffer::allocate(kWriteBytes);
    for (const auto& [offset, record] : newest_records) {
      unwrap_result(replica_->read(0, offset, block.get_span()));
      BatchSource before_image(Codec::kLz4);
      before_image.add_write(0, offset, block);
      add_undo(before_image.take_batch().get_bytes().get_span());
    }
    consume(buffer);
    return newest_records;
  }

  NewestRecords find_newest_records(const std::function<void(ByteSpan)>& visit_superseded) const {
    NewestRecords newest_records;
    for (const Batch& batch : unapplied_batches_) {
      for (const Record& record : batch.list_records()) {
        const auto [previous, is_first] = newest_records.try_emplace(record.header.offset, record);
        if (!is_first) visit_superseded(std::exchange(previous->second, record).stored_bytes);
      }
    }
    return newest_records;
  }

  void store_undo(ByteSpan bytes) {
    unwrap_result(undo_file_->write(undo_offset_, bytes));
    undo_offset_ = (undo_offset_ + bytes.size()) % (kHistoryBytes / 2);
  }

  void apply_redo(const NewestRecords& newest_records) {
    unwrap_result(undo_file_->sync());
    const Buffer block = Buffer::allocate(kWriteBytes);
    for (const auto& [offset, record] : newest_records) {
      unwrap_result(decode_record(record, block.get_span()));
      unwrap_result(replica_->write(0, offset, block.get_span(), journal::WriteMode::kInPlace));
    }
    unwrap_result(replica_->flush());
    unapplied_batches_.clear();
    redo_offset_ = 0;
  }

 private:
  std::shared_ptr<journal::BlockStore> replica_;
  std::shared_ptr<File> redo_file_;
  std::shared_ptr<File> undo_file_;
  uint64_t redo_offset_ = 0;
  uint64_t undo_offset_ = 0;
  std::vector<Batch> unapplied_batches_;
};

// Two copies with undo logs. The backup computes its own, or receives the primary's.
class UndoPair final : public CopyLayout {
 public:
  UndoPair(FileSystem& file_system, const std::string& directory, bool ships_undo)
      : primary_(file_system, directory + "/primary"),
        backup_(file_system, directory + "/backup"),
        ships_undo_(ships_undo) {}

  void append(std::span<const Batch> batches) override {
    primary_.append(batches);
    backup_.append(batches);
  }

  void run_background_work(Gsn trim_point) override {
    if (!ships_undo_) {
      primary_.run_background_work(trim_point);
      backup_.run_background_work(trim_point);
      return;
    }
    primary_.apply_redo(primary_.compute_undo([this](ByteSpan bytes) {
      primary_.store_undo(bytes);
      backup_.store_undo(channel_.transfer(bytes).get_span());
    }));
    backup_.apply_redo(backup_.find_newest_records([](ByteSpan) {}));
  }

 private:
  UndoLayout primary_;
  UndoLayout backup_;
  const bool ships_undo_;
  ShippingChannel channel_;
};

struct Cost {
  void add(const Stopwatch& stopwatch) {
    wall_seconds += stopwatch.get_wall_seconds();
    cpu_seconds += stopwatch.get_cpu_seconds();
    read_bytes += stopwatch.get_disk_read_bytes();
    written_bytes += stopwatch.get_disk_written_bytes();
  }

  void print(std::string_view name, uint64_t write_count) const {
    const auto count = static_cast<double>(write_count);
    fmt::print("  {}: wall {:.2f} us, CPU {:.2f} us, read {:.0f} B, written {:.0f} B per write\n", name,
               wall_seconds * 1e6 / count, cpu_seconds * 1e6 / count, static_cast<double>(read_bytes) / count,
               static_cast<double>(written_bytes) / count);
  }

  double wall_seconds = 0;
  double cpu_seconds = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
};

// The first kBlockCount writes fill the volume.
std::vector<Batch> generate_step(BatchSource& source, const BlockGenerator& generator, bool is_uniform) {
  std::vector<Batch> batches;
  for (uint64_t bytes = kWriteBytes; bytes <= kStepBytes; bytes += kWriteBytes) {
    const uint64_t index = source.get_last_gsn().index;
    const uint64_t block = is_uniform ? mix_bits(index) % kBlockCount : choose_zipf_block(mix_bits(index), kBlockCount);
    source.add_write(0, (index < kBlockCount ? index : block) * kWriteBytes, generator.get_block(index));
    if (bytes % kBatchBytes == 0) batches.push_back(source.take_batch());
  }
  return batches;
}

}  // namespace

void run_layout_benchmark(const LayoutOptions& options) {
  PosixFileSystem file_system;
  unwrap_result(file_system.remove_path(options.directory));
  std::unique_ptr<CopyLayout> layout;
  if (options.layout == "log") {
    layout = std::make_unique<LogLayout>(file_system, options.directory, options.pin_count);
  } else if (options.layout == "undo") {
    layout = std::make_unique<UndoLayout>(file_system, options.directory);
  } else {
    layout = std::make_unique<UndoPair>(file_system, options.directory, options.layout == "undo-shipped");
  }
  BatchSource source(Codec::kLz4);
  const BlockGenerator generator(kWriteBytes, 0.5);
  Cost append_cost;
  Cost background_cost;
  const uint64_t warmup_bytes = kBlockCount * kWriteBytes + kHistoryBytes + kStepBytes;
  uint64_t bytes = 0;
  for (; bytes < warmup_bytes + options.written_bytes; bytes += kStepBytes) {
    if (bytes == warmup_bytes) append_cost = background_cost = {};
    const std::vector<Batch> batches = generate_step(source, generator, options.distribution == "uniform");
    const Stopwatch append_stopwatch;
    for (size_t first = 0; first < batches.size(); first += kBatchesPerCommit) {
      layout->append(std::span(batches).subspan(first, kBatchesPerCommit));
    }
    append_cost.add(append_stopwatch);
    if (options.has_cold_cache) evict_page_cache(options.directory);
    const uint64_t last_index = source.get_last_gsn().index;
    const Stopwatch background_stopwatch;
    layout->run_background_work({1, last_index - std::min(last_index, kHistoryBytes / kWriteBytes)});
    background_cost.add(background_stopwatch);
  }
  fmt::print("layout={} distribution={} cold={}\n", options.layout, options.distribution, options.has_cold_cache);
  append_cost.print("append", (bytes - warmup_bytes) / kWriteBytes);
  background_cost.print("background", (bytes - warmup_bytes) / kWriteBytes);
  layout.reset();
  unwrap_result(file_system.remove_path(options.directory));
}

}  // namespace tidemark::bench
