#include "recovery/witness/witness_store.h"

#include <cstring>

#include "base/checksum.h"
#include "base/log.h"
#include "base/object_bytes.h"
#include "control/copy_sets.h"

namespace tidemark {
namespace {

constexpr size_t kWitnessPageBytes = 4096;
constexpr size_t kSlotsPerPage = 64;
constexpr Duration kLoadRetryDelay = 500ms;
// A file that stays unreadable then counts as empty, and is overwritten.
constexpr int kMaximumLoadAttemptCount = 20;
constexpr Duration kFlushTimeout = 5s;
// A primary repeats its request every second, also before etcd lists this witness.
constexpr Duration kMinimumRecordLifetime = 1min;

struct OpenedFile {
  std::shared_ptr<File> file;
  Buffer content;
};

Result<OpenedFile> open_witness_file(FileSystem& file_system, const std::string& directory, bool may_discard_content) {
  ASSIGN_OR_RETURN(auto file, file_system.open_file(directory + "/witness", OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
  Buffer content = Buffer::allocate((size_bytes + kWitnessPageBytes - 1) / kWitnessPageBytes * kWitnessPageBytes);
  const Status status = file->read(0, content.get_span());
  if (!may_discard_content) RETURN_IF_ERROR(status);
  return OpenedFile{std::move(file), status ? std::move(content) : Buffer()};
}

}  // namespace

uint64_t WitnessStore::Record::compute_checksum() const {
  return compute_crc32c(get_object_bytes(*this).subspan(sizeof(checksum)));
}

void WitnessStore::start(std::string directory) { tasks_.spawn(run(std::move(directory))); }

Task<> WitnessStore::run(std::string directory) {
  for (int attempt = 1; !(load_status_ = co_await load_file(directory, attempt >= kMaximumLoadAttemptCount));
       ++attempt) {
    spdlog::warn("witness_file_unusable error={}", load_status_.error().message);
    co_await sleep_for(runtime_, kLoadRetryDelay);
  }
  while (true) {
    while (next_flush_->page_indexes.empty()) co_await flush_requested_.wait();
    const std::shared_ptr<Flush> flush = std::exchange(next_flush_, std::make_shared<Flush>());
    flush->result = co_await write_pages(flush->page_indexes);
    flush_finished_.notify_all();
  }
}

Task<Status> WitnessStore::load_file(std::string directory, bool may_discard_content) {
  CO_ASSIGN_OR_RETURN(
      const OpenedFile opened,
      co_await run_job(runtime_, std::bind_front(open_witness_file, std::ref(runtime_.get_file_system()), directory,
                                                 may_discard_content)));
  file_ = opened.file;
  slots_.resize(opened.content.size() / sizeof(Record));
  for (size_t index = 0; index < slots_.size(); ++index) {
    Record record;
    std::memcpy(&record, opened.content.data() + index * sizeof(Record), sizeof(Record));
    // A corrupt record counts as missing.
    if (record.checksum != record.compute_checksum()) continue;
    // A record that has moved is also in its previous slot if that page's write has failed.
    Slot& slot = slots_[slot_indexes_.try_emplace({record.stream_id, record.history_id}, index).first->second];
    if (std::tie(record.view, record.position) > std::tie(slot.record.view, slot.record.position))
      slot = {record, runtime_.get_monotonic_time()};
  }
  co_return Status();
}

// Whole pages are written, because a failed sync may have lost the previous write of any of their slots.
Task<Status> WitnessStore::write_pages(const std::set<size_t>& page_indexes) {
  using Page = std::array<Record, kSlotsPerPage>;
  static_assert(sizeof(Page) == kWitnessPageBytes);
  std::vector<std::pair<uint64_t, Page>> pages;
  for (const size_t page_index : page_indexes) {
    std::ranges::transform(std::span(slots_).subspan(page_index * kSlotsPerPage, kSlotsPerPage),
                           pages.emplace_back(page_index * kWitnessPageBytes, Page()).second.begin(), &Slot::record);
  }
  return run_job(jobs_, [file = file_, pages = std::move(pages)] -> Status {
    for (const auto& [offset, page] : pages) RETURN_IF_ERROR(file->write(offset, get_object_bytes(page)));
    return file->sync();
  });
}

bool WitnessStore::is_slot_reusable(const Slot& slot) const {
  if (slot.record.history_id == 0) return true;
  if (!mirror_.is_current() || runtime_.get_monotonic_time() - slot.request_time < kMinimumRecordLifetime) return false;
  return get_copy_set(mirror_, slot.record.stream_id)->history_id() != slot.record.history_id;
}

size_t WitnessStore::allocate_slot(Key key) {
  const size_t index =
      std::ranges::find_if(slots_, std::bind_front(&WitnessStore::is_slot_reusable, this)) - slots_.begin();
  if (index == slots_.size()) slots_.resize(index + kSlotsPerPage);
  Record& record = slots_[index].record;
  slot_indexes_.erase({record.stream_id, record.history_id});
  record = {.stream_id = key.first, .history_id = key.second};
  return slot_indexes_[key] = index;
}

Task<ReplyResult<pb::RecordCommit>> WitnessStore::record_commit(pb::RecordCommit request) {
  CO_RETURN_IF_ERROR(load_status_);
  const pb::CopyProgress& progress = request.progress();
  if (progress.history_id() == 0 || progress.view() == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "a commit has history_id={} and view={}", progress.history_id(),
                         progress.view());
  }
  const Key key{request.stream_id(), progress.history_id()};
  const auto entry = slot_indexes_.find(key);
  const size_t index = entry == slot_indexes_.end() ? allocate_slot(key) : entry->second;
  Record& record = slots_[index].record;
  if (progress.view() < record.view)
    co_return make_error(ErrorCode::kStaleEpoch, "view={} precedes recorded_view={}", progress.view(), record.view);
  std::tie(record.view, record.position) =
      std::max(std::pair(record.view, record.position), std::pair(progress.view(), from_proto(progress.position())));
  record.checksum = record.compute_checksum();
  slots_[index].request_time = runtime_.get_monotonic_time();

  expect_commit_step();
  const std::shared_ptr<Flush> flush = next_flush_;
  flush->page_indexes.insert(index / kSlotsPerPage);
  flush_requested_.notify_all();
  if (!co_await wait_until(runtime_, flush_finished_, kFlushTimeout, [&] { return flush->result.has_value(); }))
    co_return make_error(ErrorCode::kUnavailable, "its disk has not synced within {}", format_duration(kFlushTimeout));
  CO_RETURN_IF_ERROR(*flush->result);
  co_return pb::RecordCommit::Reply();
}

ReplyResult<pb::GetRecordedCommit> WitnessStore::get_recorded_commit(const pb::GetRecordedCommit& request) const {
  RETURN_IF_ERROR(load_status_);
  pb::GetRecordedCommit::Reply reply;
  const auto entry = slot_indexes_.find({request.stream_id(), request.history_id()});
  if (entry == slot_indexes_.end()) return reply;
  const Record& record = slots_[entry->second].record;
  reply.mutable_progress()->set_history_id(record.history_id);
  reply.mutable_progress()->set_view(record.view);
  *reply.mutable_progress()->mutable_position() = to_proto(record.position);
  return reply;
}

}  // namespace tidemark
