#include "splitter/volume_state/stale_volume_detector.h"

#include <filesystem>
#include <ranges>

#include "base/checksum.h"
#include "base/log.h"
#include "io/files/mirrored_volatile_file.h"
#include "splitter/resync/dirty_blocks.h"
#include "splitter/volume_state/content_digest.h"

namespace tidemark::splitter {
namespace {

using Fingerprint = pb::VolumeState::Fingerprint;

// These two bound the delay of a clean stop.
constexpr uint64_t kMaximumDigestBytes = kGibibyte;
constexpr Duration kDigestTimeout = 5s;
constexpr Duration kSpareSampleInterval = 1min;
constexpr int kReadAttemptCount = 3;

// One sync of all of them would also write the dirty pages between them.
Task<Status> sync_blocks(VolumeFile& file, std::vector<Extent> blocks) {
  for (const Extent block : blocks)
    CO_RETURN_IF_ERROR(co_await file.wait_for_extent_sync(file.request_extent_sync(block)));
  co_return Status();
}

bool has_content(VolatileFile& file, uint64_t size_bytes) {
  const Buffer content = Buffer::allocate(size_bytes);
  file.read(0, content.get_span());
  return !is_all_zeros(content.get_span());
}

// Blocks. Returns at most one non-zero block from the first data of each of `part_count` equal parts.
Result<std::set<Extent>> sample_data_blocks(File& file, uint64_t size_bytes, uint64_t part_count) {
  constexpr uint64_t kSearchedBytes = 256 * kKibibyte;
  std::set<Extent> blocks;
  const uint64_t part_bytes = round_up(size_bytes / part_count + 1, kBlockBytes);
  for (uint64_t offset = 0; offset < size_bytes; offset += part_bytes) {
    const Extent part{offset, std::min(part_bytes, size_bytes - offset)};
    ASSIGN_OR_RETURN(const std::vector<Extent> extents, list_file_data(file, part, kSearchedBytes / kBlockBytes));
    ExtentSet candidates;
    for (const Extent extent : extents) candidates.add(expand_to_blocks(extent));
    candidates.clip(part);
    candidates = candidates.take_prefix(kSearchedBytes);
    while (!candidates.is_empty()) {
      const Extent block = candidates.take_prefix(kBlockBytes).get_first();
      ASSIGN_OR_RETURN(const Buffer data, read_file_extents(file, {block}));
      if (is_all_zeros(data.get_span())) continue;
      blocks.insert(block);
      break;
    }
  }
  return blocks;
}

}  // namespace

Task<SurvivingMemory> StaleVolumeDetector::open_write_log(std::string path, std::string runtime_prefix) {
  std::unique_ptr<VolatileFile> log_file = co_await open_log_file(runtime_, std::move(path), VolatileFile::kSizeBytes);
  if (!log_file) co_return {};
  SurvivingMemory memory{.has_page_cache = has_content(*log_file, VolatileFile::kSizeBytes)};
  if (auto primary =
          co_await open_log_file(runtime_, runtime_prefix + ".writes", MirroredVolatileFile::kPrimaryBytes)) {
    memory.is_known = true;
    memory.has_runtime_directory = has_content(*primary, MirroredVolatileFile::kPrimaryBytes);
    std::unique_ptr<VolatileFile> displaced;
    if (memory.has_runtime_directory)
      displaced = co_await open_log_file(runtime_, runtime_prefix + ".displaced", MirroredVolatileFile::kPrimaryBytes);
    log_file =
        std::make_unique<MirroredVolatileFile>(runtime_, std::move(primary), std::move(log_file), displaced.get());
  }
  WriteLog& log = file_.get_write_log();
  log.get_uncommitted_extents().open(
      co_await open_log_file(runtime_, runtime_prefix + ".uncommitted", UncommittedExtents::kFileBytes));
  log.open(std::move(log_file), get_state().write_log_id());
  const bool is_needed = get_state().has_group() || get_state().deferred_log_id() != 0;
  if (!is_needed || get_state().write_log_id() == 0) reset_write_log();
  co_return memory;
}

void StaleVolumeDetector::reset_write_log() {
  WriteLog& log = file_.get_write_log();
  get_state().set_write_log_id(log.is_open() ? static_cast<uint32_t>(runtime_.generate_random()) | 1 : 0);
  log.reset(get_state().write_log_id());
}

template <typename T>
Task<Result<std::optional<T>>> StaleVolumeDetector::try_read_evidence(std::function<Task<Result<T>>()> read_evidence) {
  Error error;
  for (int attempt = 0; attempt < kReadAttemptCount; ++attempt) {
    Result<T> result = co_await read_evidence();
    if (result) co_return std::optional(std::move(*result));
    error = std::move(result).error();
  }
  const uint64_t size_bytes = file_.get_attributes().size_bytes;
  for (const uint64_t offset : std::array{uint64_t{0}, size_bytes / 2, size_bytes - 1}) {
    if (!co_await file_.read_extents({Extent{offset, 1}}, ReadCaching::kBypass)) continue;
    spdlog::warn("evidence_unreadable volume={} error={}", get_state().volume_name(), error.message);
    co_return std::optional<T>();
  }
  co_return std::unexpected(std::move(error));
}

Task<Result<std::string>> StaleVolumeDetector::detect_stale_volume() {
  const pb::VolumeState& state = get_state();
  const FileAttributes& attributes = file_.get_attributes();
  if (!file_.is_open()) co_return "the file is missing";
  if (attributes.size_bytes < state.size_bytes()) {
    co_return fmt::format("it has size_bytes={} instead of {}", attributes.size_bytes, state.size_bytes());
  }
  if (state.has_durable_data()) {
    CO_ASSIGN_OR_RETURN(const bool has_data, co_await file_.has_data({0, get_state().size_bytes()}));
    if (!has_data) co_return "it is empty, but it held data";
  }
  CO_ASSIGN_OR_RETURN(const bool has_fingerprinted_blocks, co_await check_fingerprints());
  if (!has_fingerprinted_blocks) co_return "it lacks blocks that were recently written and flushed";
  CO_ASSIGN_OR_RETURN(const bool has_logged_writes, co_await check_logged_writes());
  if (has_logged_writes) co_return co_await check_marked_content();
  co_return fmt::format("it lacks the recent write at offset={}", state.missing_write().extent().offset());
}

// The comparison with the recovery site cannot check the marked blocks, in which the sites may differ.
Task<Result<std::string>> StaleVolumeDetector::check_marked_content() {
  const pb::VolumeState& state = get_state();
  if (!state.has_clean_stop()) co_return "";
  has_confirmed_marked_content_ = has_attributes_of_clean_stop();
  const ExtentSet marks = store_.get_intents().get_marked_extents();
  if (has_confirmed_marked_content_ || marks.is_empty() ||
      state.clean_stop().digested_bytes() != marks.get_total_bytes() ||
      state.trust().baseline() == pb::VolumeState::Trust::BASELINE_NEW) {
    co_return "";
  }
  const bool is_sampled = state.clean_stop().is_digest_sampled();
  const ExtentSet blocks = is_sampled ? splitter::sample_blocks(marks) : marks;
  CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> digest, co_await try_read_evidence<uint64_t>([&] {
                        return compute_content_digest(file_, blocks, UINT64_MAX, ReadCaching::kBypass);
                      }));
  has_confirmed_marked_content_ = !is_sampled && digest == state.clean_stop().digest();
  if (!digest || digest == state.clean_stop().digest()) co_return "";
  TIDEMARK_PROBE("splitter_marked_content_changed");
  co_return "its recently written blocks differ from those that the splitter left when it stopped";
}

Task<Result<bool>> StaleVolumeDetector::check_logged_writes() {
  std::vector<WriteLog::FinishedWrite> writes = file_.get_write_log().list_current_writes();
  if (get_state().has_missing_write()) writes.push_back(get_state().missing_write());
  for (const WriteLog::FinishedWrite& write : writes) {
    CO_ASSIGN_OR_RETURN(const std::optional<bool> is_present, co_await try_read_evidence<bool>([&] {
                          return run_job(file_.get_jobs(), [file = file_.get_handle(), write] {
                            return has_finished_write(*file, write);
                          });
                        }));
    // An unreadable block does not end a refusal.
    if (is_present.value_or(!get_state().has_missing_write())) continue;
    *get_state().mutable_missing_write() = write;
    co_return false;
  }
  get_state().clear_missing_write();
  co_return true;
}

Task<Result<bool>> StaleVolumeDetector::matches_write_log() {
  if (std::ranges::all_of(file_.get_write_log().list_current_writes(), &WriteLog::FinishedWrite::is_zeros))
    co_return false;
  const Result<bool> has_writes = co_await check_logged_writes();
  get_state().clear_missing_write();
  co_return has_writes;
}

Task<Result<bool>> StaleVolumeDetector::check_fingerprints() {
  const pb::VolumeState& state = get_state();
  if (state.fingerprints().empty()) co_return true;
  std::vector<Extent> blocks;
  for (const Fingerprint& stored : state.fingerprints()) blocks.push_back(from_proto(stored.extent()));
  // A crashed process may have overwritten them in the page cache only.
  CO_RETURN_IF_ERROR(co_await sync_blocks(file_, blocks));
  std::vector<Fingerprint> intact;
  size_t unreadable_count = 0;
  for (const Fingerprint& stored : state.fingerprints()) {
    CO_ASSIGN_OR_RETURN(const auto current, co_await try_read_evidence<std::vector<Fingerprint>>([&] {
                          return compute_fingerprints({from_proto(stored.extent())}, ReadCaching::kBypass);
                        }));
    if (!current) ++unreadable_count;
    if (current && current->front().hash() == stored.hash()) intact.push_back(stored);
  }
  const bool must_match_all = state.must_match_every_fingerprint();
  if (intact.size() + unreadable_count < (must_match_all ? blocks.size() : 1)) co_return false;
  if (intact.empty()) get_state().set_has_outdated_fingerprints(true);
  get_state().clear_fingerprints();  // The others must not become spares.
  store_.set_fingerprints(intact, must_match_all);
  co_return true;
}

Task<Result<std::vector<Fingerprint>>> StaleVolumeDetector::compute_fingerprints(std::vector<Extent> blocks,
                                                                                 ReadCaching caching) {
  CO_ASSIGN_OR_RETURN(const Buffer data, co_await file_.read_extents(blocks, caching));
  std::vector<Fingerprint> fingerprints;
  uint64_t position = 0;
  for (const Extent block : blocks) {
    const ByteSpan bytes = data.get_span().subspan(position, block.length);
    position += block.length;
    Fingerprint& fingerprint = fingerprints.emplace_back();
    *fingerprint.mutable_extent() = to_proto(block);
    if (!is_all_zeros(bytes)) fingerprint.set_hash(std::string(to_text(compute_content_hash(bytes))));
  }
  co_return fingerprints;
}

void StaleVolumeDetector::note_write(const LocalWrite& write) {
  recent_offsets_[recent_write_count_++ % kFingerprintCount] = write.extent.offset;
}

void StaleVolumeDetector::note_resync_record(const LocalWrite& write) {
  if (write.is_zeros() || get_state().has_durable_data()) return;
  // An old disk may have the record's data too, so its offset must not replace that of a client write.
  if (recent_write_count_ < kFingerprintCount) note_write(write);
  note_flush();
}

std::set<Extent> StaleVolumeDetector::take_recent_blocks() {
  std::set<Extent> blocks;
  for (uint64_t index = 0; index < std::min<uint64_t>(recent_write_count_, kFingerprintCount); ++index) {
    const uint64_t offset = round_down(recent_offsets_[index], kBlockBytes);
    if (offset < get_state().size_bytes())
      blocks.insert({offset, std::min(kBlockBytes, get_state().size_bytes() - offset)});
  }
  recent_write_count_ = 0;
  has_flush_request_ = false;
  return blocks;
}

Task<Status> StaleVolumeDetector::refresh_fingerprints(bool is_idle) {
  const Semaphore::Reservation lock = co_await refresh_mutex_.acquire();
  if (!has_new_writes() && provisional_blocks_.empty()) co_return Status();
  is_idle = is_idle || !has_new_writes();
  const std::set<Extent> blocks = has_new_writes() ? take_recent_blocks() : provisional_blocks_;
  provisional_blocks_ = blocks;
  CO_RETURN_IF_ERROR(co_await record_fingerprints(blocks, is_idle, /*are_recent=*/true));
  if (is_idle) provisional_blocks_.clear();
  CO_RETURN_IF_ERROR(co_await sample_spare_fingerprints());
  co_return co_await sample_fingerprints();
}

Task<Result<std::vector<Fingerprint>>> StaleVolumeDetector::compute_durable_fingerprints(std::set<Extent> blocks) {
  ExtentSet watched;
  for (const Extent block : blocks) watched.add(block);
  const VolumeFile::WriteWatch watch(file_, std::move(watched));
  CO_RETURN_IF_ERROR(co_await sync_blocks(file_, {blocks.begin(), blocks.end()}));
  CO_ASSIGN_OR_RETURN(auto fingerprints,
                      co_await compute_fingerprints({blocks.begin(), blocks.end()}, ReadCaching::kUse));
  std::erase_if(fingerprints, [&watch](const Fingerprint& fingerprint) {
    return watch.get_written().overlaps(from_proto(fingerprint.extent()));
  });
  co_return fingerprints;
}

Task<Result<std::set<Extent>>> StaleVolumeDetector::sample_blocks() {
  return run_job(file_.get_jobs(), [file = file_.get_handle(), size_bytes = get_state().size_bytes()] {
    return sample_data_blocks(*file, size_bytes, kFingerprintCount);
  });
}

// Otherwise a load that rewrites a few blocks would often leave no fingerprint.
Task<Status> StaleVolumeDetector::sample_spare_fingerprints() {
  if (store_.has_spare_fingerprints() || runtime_.get_monotonic_time() < next_sample_time_) co_return Status();
  next_sample_time_ = runtime_.get_monotonic_time() + kSpareSampleInterval;
  CO_ASSIGN_OR_RETURN(std::set<Extent> blocks, co_await sample_blocks());
  CO_ASSIGN_OR_RETURN(auto fingerprints, co_await compute_durable_fingerprints(std::move(blocks)));
  if (!get_state().has_group()) co_return Status();
  for (Fingerprint& fingerprint : fingerprints) store_.add_spare_fingerprint(std::move(fingerprint));
  co_return Status();
}

Task<Status> StaleVolumeDetector::record_fingerprints(std::set<Extent> blocks, bool must_match_all, bool are_recent) {
  CO_ASSIGN_OR_RETURN(auto fingerprints, co_await compute_durable_fingerprints(std::move(blocks)));
  if (!must_match_all) std::erase_if(fingerprints, [](const Fingerprint& entry) { return entry.hash().empty(); });
  if (!get_state().has_group()) co_return Status();
  if (are_recent) get_state().set_has_outdated_fingerprints(fingerprints.empty());
  if (!fingerprints.empty()) store_.set_fingerprints(fingerprints, must_match_all);
  co_return Status();
}

// Without a fingerprint of data, a blank disk would pass for a volume whose data is all in marked regions.
Task<Status> StaleVolumeDetector::sample_fingerprints() {
  std::set<Extent> blocks;
  for (const Fingerprint& fingerprint : get_state().fingerprints()) {
    if (!fingerprint.hash().empty()) co_return Status();
    if (blocks.size() < kFingerprintCount) blocks.insert(from_proto(fingerprint.extent()));
  }
  CO_ASSIGN_OR_RETURN(std::set<Extent> samples, co_await sample_blocks());
  if (samples.empty()) co_return Status();
  const bool must_match_all = !blocks.empty();
  blocks.merge(samples);
  co_return co_await record_fingerprints(std::move(blocks), must_match_all, /*are_recent=*/false);
}

Task<Status> StaleVolumeDetector::finish_fingerprints() {
  CO_RETURN_IF_ERROR(co_await refresh_fingerprints(/*is_idle=*/true));
  const Semaphore::Reservation lock = co_await refresh_mutex_.acquire();
  co_return co_await sample_fingerprints();
}

void StaleVolumeDetector::note_missing_write(const LocalWrite& write) {
  pb::VolumeState::FinishedWrite& stored = *get_state().mutable_missing_write();
  *stored.mutable_extent() = to_proto(write.extent);
  stored.set_is_zeros(write.is_zeros());
  stored.set_data_checksum(compute_crc32c(write.data.get_span()));
}

bool StaleVolumeDetector::has_attributes_of_clean_stop() {
  const FileAttributes& attributes = file_.get_attributes();
  return !attributes.is_block_device && attributes.size_bytes == get_state().clean_stop().size_bytes() &&
         attributes.modification_time_ns == get_state().clean_stop().modification_time_ns();
}

Evidence StaleVolumeDetector::classify_evidence() {
  const pb::VolumeState& state = get_state();
  if (state.has_clean_stop() && !file_.get_attributes().is_block_device) {
    // A power loss or an archiver changes the attributes of an intact file too.
    return has_attributes_of_clean_stop() ? Evidence::kUnchanged : Evidence::kMissing;
  }
  // A clean stop has left a fingerprint unless it found no data.
  if (state.has_clean_stop()) return Evidence::kMatching;
  const bool is_missing = state.has_outdated_fingerprints() && state.fingerprints().empty() &&
                          file_.get_write_log().list_current_writes().empty();
  return is_missing ? Evidence::kMissing : Evidence::kMatching;
}

Evidence StaleVolumeDetector::note_start() {
  const Evidence evidence = classify_evidence();
  if (evidence == Evidence::kUnchanged) unchanged_modification_time_ns_ = file_.get_attributes().modification_time_ns;
  pb::VolumeState& state = get_state();
  // The last writes before a crash have no fingerprints, unless the write log supplies them.
  if (!state.has_clean_stop() && store_.get_intents().has_marks()) state.set_has_outdated_fingerprints(true);
  for (const WriteLog::FinishedWrite& write : file_.get_write_log().list_current_writes() | std::views::reverse) {
    note_write({.extent = from_proto(write.extent())});
  }
  note_flush();
  state.clear_clean_stop();
  if (!file_.get_write_log().is_open()) state.clear_write_log_id();
  return evidence;
}

// An earlier copy of the file can have its modification time and other content: a power loss or a failed sync drops
// writes without changing that time, and several writes can share it.
Task<Status> StaleVolumeDetector::renew_attributes() {
  CO_RETURN_IF_ERROR(co_await file_.open(OpenMode::kExisting));
  const FileAttributes& attributes = file_.get_attributes();
  if (attributes.is_block_device || attributes.modification_time_ns == unchanged_modification_time_ns_)
    co_return Status();
  const Status status =
      co_await run_job(file_.get_jobs(), [file = file_.get_handle()] { return file->update_modification_time(); });
  if (!status) spdlog::warn("modification_time_not_updated error={}", status.error().message);
  co_return co_await file_.open(OpenMode::kExisting);
}

Task<Status> StaleVolumeDetector::note_clean_stop() {
  CO_RETURN_IF_ERROR(co_await finish_fingerprints());
  const ExtentSet marks = store_.get_intents().get_marked_extents();
  Result<uint64_t> digest = co_await run_with_timeout(
      runtime_, kDigestTimeout, compute_content_digest(file_, marks, kMaximumDigestBytes, ReadCaching::kUse));
  const bool is_sampled = !digest;
  if (is_sampled) {
    digest = co_await run_with_timeout(
        runtime_, kDigestTimeout,
        compute_content_digest(file_, splitter::sample_blocks(marks), kMaximumDigestBytes, ReadCaching::kUse));
  }
  CO_RETURN_IF_ERROR(co_await renew_attributes());
  get_state().mutable_clean_stop()->set_digested_bytes(digest ? marks.get_total_bytes() : 0);
  get_state().mutable_clean_stop()->set_digest(digest.value_or(0));
  get_state().mutable_clean_stop()->set_is_digest_sampled(is_sampled);
  get_state().mutable_clean_stop()->set_size_bytes(file_.get_attributes().size_bytes);
  get_state().mutable_clean_stop()->set_modification_time_ns(file_.get_attributes().modification_time_ns);
  // The next writer may be another host, or a version without a write log.
  get_state().clear_write_log_id();
  co_return Status();
}

}  // namespace tidemark::splitter
