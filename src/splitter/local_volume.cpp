#include "splitter/local_volume.h"

#include <filesystem>

#include "base/checksum.h"
#include "base/log.h"
#include "splitter/dirty_blocks.h"

namespace tidemark::splitter {
namespace {

using Fingerprint = pb::VolumeState::Fingerprint;

VolumeConfig apply_default_state_path(VolumeConfig config) {
  if (config.state_path.empty()) config.state_path = config.path + ".tidemark";
  return config;
}

}  // namespace

LocalVolume::LocalVolume(Runtime& runtime, VolumeConfig config)
    : runtime_(runtime),
      config_(apply_default_state_path(std::move(config))),
      file_(runtime, config_.path),
      store_(runtime, config_.state_path) {}

Task<Status> LocalVolume::open() {
  const Status opened = co_await file_.open(OpenMode::kExisting);
  if (!opened && !has_error_code(opened, ErrorCode::kNotFound)) co_return opened;
  CO_RETURN_IF_ERROR(co_await store_.load());
  co_await open_write_log();
  if (!is_protected()) co_return Status();
  if (get_state().volume_name() != get_name()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "state_path={} belongs to volume={}, not to volume={}; correct the configuration",
                         config_.state_path, get_state().volume_name(), get_name());
  }
  CO_ASSIGN_OR_RETURN(std::string cause, co_await find_old_disk_sign());
  if (!cause.empty()) {
    // The evidence stays, so that the refusal ends if the right file comes back.
    refuse(std::move(cause));
    co_return get_state().has_missing_write() ? co_await store_.store() : Status();
  }
  pb::VolumeState& state = get_state();
  was_stopped_cleanly_ = state.has_clean_stop();
  const bool is_unchanged = was_stopped_cleanly_ && !file_.get_attributes().is_block_device;
  if (state.has_outdated_fingerprints() && !is_unchanged && file_.get_write_log().list_current_writes().empty()) {
    state.set_must_compare_unmarked_regions(true);
  }
  state.clear_clean_stop();
  if (!file_.get_write_log().is_open()) state.clear_write_log_id();
  co_return co_await store_.store();
}

// The volume is served without a log if its file cannot be created, as in a full or read-only directory.
Task<> LocalVolume::open_write_log() {
  auto log_file =
      co_await run_job(runtime_,
                       [file_system = &runtime_.get_file_system(),
                        path = config_.state_path + ".writes"] -> Result<std::unique_ptr<VolatileFile>> {
                         RETURN_IF_ERROR(file_system->create_directories(std::filesystem::path(path).parent_path()));
                         return file_system->open_volatile_file(path);
                       });
  if (log_file) {
    file_.get_write_log().open(std::move(*log_file), get_state().write_log_id());
    if (!is_protected() || get_state().write_log_id() == 0) reset_write_log();
  } else {
    spdlog::warn("write_log_unavailable volume={} error={}", get_name(), log_file.error().message);
  }
}

void LocalVolume::reset_write_log() {
  WriteLog& log = file_.get_write_log();
  get_state().set_write_log_id(log.is_open() ? static_cast<uint32_t>(runtime_.generate_random()) | 1 : 0);
  log.reset(get_state().write_log_id());
}

Task<Result<std::string>> LocalVolume::find_old_disk_sign() {
  const pb::VolumeState& state = get_state();
  const FileAttributes& attributes = file_.get_attributes();
  if (!file_.is_open()) co_return "the file is missing";
  if (state.is_partly_overwritten()) co_return "copying it from the recovery site was interrupted";
  if (state.is_behind_recovery_site()) co_return "its state file is older than the recovery copy";
  if (attributes.size_bytes < state.size_bytes()) {
    co_return fmt::format("it has size_bytes={} instead of {}", attributes.size_bytes, state.size_bytes());
  }
  if (state.has_clean_stop() && !attributes.is_block_device &&
      (attributes.size_bytes != state.clean_stop().size_bytes() ||
       attributes.modification_time_ns != state.clean_stop().modification_time_ns())) {
    co_return "its size or modification time changed while the splitter was stopped";
  }
  if (state.has_durable_data()) {
    CO_ASSIGN_OR_RETURN(const bool has_data, co_await file_.has_data({0, get_size()}));
    if (!has_data) co_return "it is empty, but it held data";
  }
  // A crashed process may have overwritten fingerprinted blocks in the page cache only.
  CO_RETURN_IF_ERROR(co_await file_.sync());
  CO_ASSIGN_OR_RETURN(const bool has_fingerprinted_blocks, co_await check_fingerprints());
  if (!has_fingerprinted_blocks) co_return "it lacks blocks that were recently written and flushed";
  CO_ASSIGN_OR_RETURN(const bool has_logged_writes, co_await check_logged_writes());
  if (has_logged_writes) co_return std::string();
  co_return fmt::format("it lacks the recent write at offset={}", state.missing_write().extent().offset());
}

Task<Result<bool>> LocalVolume::check_logged_writes() {
  std::vector<WriteLog::FinishedWrite> writes = file_.get_write_log().list_current_writes();
  if (get_state().has_missing_write()) writes.push_back(get_state().missing_write());
  for (const WriteLog::FinishedWrite& write : writes) {
    CO_ASSIGN_OR_RETURN(const bool is_present, co_await run_job(runtime_, [file = file_.get_handle(), write] {
                          return has_finished_write(*file, write);
                        }));
    if (is_present) continue;
    *get_state().mutable_missing_write() = write;
    co_return false;
  }
  get_state().clear_missing_write();
  co_return true;
}

Task<Result<bool>> LocalVolume::check_fingerprints() {
  const pb::VolumeState& state = get_state();
  if (state.fingerprints().empty()) co_return true;
  std::vector<Extent> blocks;
  for (const Fingerprint& stored : state.fingerprints()) blocks.push_back(from_proto(stored.extent()));
  CO_ASSIGN_OR_RETURN(std::vector<Fingerprint> intact, co_await compute_fingerprints(std::move(blocks)));
  std::erase_if(intact, [&state](const Fingerprint& current) {
    return std::ranges::none_of(state.fingerprints(), [&current](const Fingerprint& stored) {
      return stored.extent().offset() == current.extent().offset() && stored.hash() == current.hash();
    });
  });
  const bool must_match_all = state.must_match_every_fingerprint();
  if (std::ssize(intact) < (must_match_all ? state.fingerprints_size() : 1)) co_return false;
  store_.set_fingerprints(intact, must_match_all);
  co_return true;
}

Task<Result<std::vector<Fingerprint>>> LocalVolume::compute_fingerprints(std::vector<Extent> blocks) {
  CO_ASSIGN_OR_RETURN(const Buffer data, co_await file_.read_extents(blocks));
  std::vector<Fingerprint> fingerprints;
  uint64_t position = 0;
  for (const Extent block : blocks) {
    const ByteSpan bytes = data.get_span().subspan(position, block.length);
    position += block.length;
    if (is_all_zeros(bytes)) continue;
    Fingerprint& fingerprint = fingerprints.emplace_back();
    *fingerprint.mutable_extent() = to_proto(block);
    fingerprint.set_hash(std::string(to_text(compute_content_hash(bytes))));
  }
  co_return fingerprints;
}

void LocalVolume::protect(const pb::GroupRecord& group, StreamId stream_id, VolumeId volume_id, uint64_t size_bytes) {
  pb::VolumeState state;
  state.set_volume_name(get_name());
  *state.mutable_group() = group;
  state.set_stream_id(stream_id);
  state.set_volume_id(volume_id);
  state.set_size_bytes(file_.is_open() ? std::min(size_bytes, get_size()) : size_bytes);
  state.set_is_new_to_stream(true);
  store_.reset(std::move(state));
  reset_write_log();
}

void LocalVolume::unprotect() {
  refusal_cause_.clear();
  store_.reset({});
}

Task<Status> LocalVolume::grow(uint64_t size_bytes) {
  if (!is_refused()) CO_RETURN_IF_ERROR(co_await run_in_scope(tasks_, file_.grow(size_bytes)));
  get_state().set_size_bytes(size_bytes);
  store_.get_intents().resize(size_bytes);
  co_return Status();
}

Error LocalVolume::get_refusal() const {
  if (!is_protected())
    return {ErrorCode::kNotFound, fmt::format("volume={} has no file at {}", get_name(), config_.path)};
  return {ErrorCode::kFailedPrecondition,
          fmt::format("volume={0} at path={1} is refused as an old or replaced disk: {2}. The recovery copy is "
                      "untouched. Either stop the splitter and put the current file back, or run `tidemark volume "
                      "accept {3} {0} --keep recovery` to overwrite the file with the recovery copy, or `--keep "
                      "production` to replicate the file as it is",
                      get_name(), config_.path, refusal_cause_.empty() ? "the file is missing" : refusal_cause_,
                      get_state().group().name())};
}

void LocalVolume::refuse(std::string cause) {
  TIDEMARK_PROBE("splitter_old_disk_refused");
  refusal_cause_ = std::move(cause);
  spdlog::error("volume_refused {}", get_refusal().message);
}

Task<Status> LocalVolume::prepare_replacement(OpenMode mode) {
  if (refusal_cause_.empty() && !file_.is_open()) refusal_cause_ = "the file was missing";
  if (is_refused()) get_state().set_is_partly_overwritten(true);
  store_.discard_content_evidence();
  reset_write_log();
  CO_RETURN_IF_ERROR(co_await store_.store());
  CO_RETURN_IF_ERROR(co_await file_.open(mode));
  co_return co_await run_in_scope(tasks_, file_.grow(get_size()));
}

void LocalVolume::accept_content() {
  pb::VolumeState& state = get_state();
  state.clear_state_counter();
  state.clear_history_id();
  state.clear_committed_position();
  state.clear_is_new_to_stream();
  state.clear_must_compare_unmarked_regions();
  state.clear_is_behind_recovery_site();
  state.clear_is_partly_overwritten();
  refusal_cause_.clear();
}

void LocalVolume::note_write(const LocalWrite& write) {
  if (write.is_zeros()) {
    has_recent_zeros_ = true;
  } else {
    recent_offsets_[recent_write_count_++ % kFingerprintCount] = write.extent.offset;
  }
}

std::set<Extent> LocalVolume::take_recent_blocks() {
  std::set<Extent> blocks;
  for (uint64_t index = 0; index < std::min<uint64_t>(recent_write_count_, kFingerprintCount); ++index) {
    const uint64_t offset = round_down(recent_offsets_[index], kBlockBytes);
    if (offset < get_size()) blocks.insert({offset, std::min(kBlockBytes, get_size() - offset)});
  }
  recent_write_count_ = 0;
  has_recent_zeros_ = has_flush_request_ = false;
  return blocks;
}

Task<Status> LocalVolume::refresh_fingerprints(bool is_idle) {
  const Semaphore::Reservation lock = co_await refresh_mutex_.acquire();
  if (!has_new_writes() && provisional_blocks_.empty()) co_return Status();
  is_idle = is_idle || !has_new_writes();
  const std::set<Extent> blocks = has_new_writes() ? take_recent_blocks() : provisional_blocks_;
  provisional_blocks_ = blocks;
  ExtentSet watched;
  for (const Extent block : blocks) watched.add(block);
  const VolumeFile::WriteWatch watch(file_, std::move(watched));
  uint64_t sync_round = 0;
  for (const Extent block : blocks) sync_round = file_.request_extent_sync(block);
  CO_RETURN_IF_ERROR(co_await file_.wait_for_extent_sync(sync_round));
  CO_ASSIGN_OR_RETURN(auto fingerprints, co_await compute_fingerprints({blocks.begin(), blocks.end()}));
  std::erase_if(fingerprints, [&watch](const Fingerprint& fingerprint) {
    return watch.get_written().overlaps(from_proto(fingerprint.extent()));
  });
  if (is_idle) provisional_blocks_.clear();
  if (!is_protected()) co_return Status();
  get_state().set_has_outdated_fingerprints(fingerprints.empty());
  if (!fingerprints.empty()) store_.set_fingerprints(fingerprints, is_idle);
  co_return Status();
}

Task<Status> LocalVolume::overwrite(LocalWrite write) {
  get_state().set_has_outdated_fingerprints(true);
  // A cancelled restore may have left a write running.
  while (true) {
    if (file_.has_write_in_progress(write.extent)) {
      co_await file_.get_write_finished_signal().wait();
    } else if (!store_.try_prepare_write(write.extent, write.is_zeros())) {
      CO_RETURN_IF_ERROR(co_await store_.store());
    } else {
      co_return co_await run_in_scope(tasks_, file_.write_in_job(std::move(write)));
    }
  }
}

Task<Status> LocalVolume::record_clean_stop() {
  if (!file_.is_open()) co_return Status();
  // A write or resize that outlived its caller would change the recorded attributes.
  co_await tasks_.wait_until_empty();
  CO_RETURN_IF_ERROR(co_await file_.sync());
  if (!is_protected() || is_refused()) co_return Status();
  CO_RETURN_IF_ERROR(co_await refresh_fingerprints(/*is_idle=*/true));
  CO_RETURN_IF_ERROR(co_await file_.open(OpenMode::kExisting));
  get_state().mutable_clean_stop()->set_size_bytes(file_.get_attributes().size_bytes);
  get_state().mutable_clean_stop()->set_modification_time_ns(file_.get_attributes().modification_time_ns);
  co_return co_await store_.store();
}

}  // namespace tidemark::splitter
