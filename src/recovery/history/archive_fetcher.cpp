#include "recovery/history/archive_fetcher.h"

#include "base/run_all.h"
#include "journal/frames/format.h"
#include "protocol/archive_fetch.h"
#include "protocol/group_spec.h"

namespace tidemark {
namespace {

constexpr Duration kFetchRetryDelay = 1s;
constexpr Duration kMinimumBasePollDelay = 20ms;
// Of the wait for the upload of the last batches before the revert.
constexpr Duration kBaseUploadTimeout = 15s;
// A window is read in the order of the archive's objects, so a larger one reads fewer frames twice.
constexpr size_t kMaximumWindowExtentCount = 256 * 1024;
constexpr uint64_t kMaximumWindowBytes = 16 * kGibibyte;
constexpr uint64_t kFetchRequestBytes = 512 * kKibibyte;

}  // namespace

ArchiveFetcher::ArchiveFetcher(const HostedCopy& copy, CopyStore& store, Replicator& replicator, HistoryReader& history,
                               FailoverWriter& writer)
    : copy_(copy), replicator_(replicator), history_(history), writer_(writer) {
  if (needs_archive(store.get_tail(), kMaximumGsn)) tasks_.spawn(fetch_volumes());
}

void ArchiveFetcher::note_write(VolumeId volume_id, Extent extent) {
  if (window_ && window_->volume_id == volume_id) window_->unwritten.remove(extent);
}

Task<> ArchiveFetcher::fetch_volumes() {
  copy_.set_problem(problem_, "blocks are being fetched from the archive");
  co_await wait_for_archived_bases();
  const auto spec = copy_.get_group_spec();
  const pb::StreamSpec* stream = find_stream(*spec, copy_.identity.stream_id);
  if (stream == nullptr) co_return;
  for (const pb::VolumeSpec& volume : stream->volumes()) {
    const uint64_t size_bytes = get_volume_size(volume).value_or(0);
    for (uint64_t offset = 0; offset < size_bytes;) {
      const Result<uint64_t> end_offset = co_await fetch_window(volume.id(), {offset, size_bytes - offset});
      window_.reset();
      offset = end_offset.value_or(offset);
      copy_.set_problem(problem_,
                        fmt::format("blocks of volume={} are being fetched from the archive, {}% done{}", volume.name(),
                                    offset * 100 / size_bytes, end_offset ? "" : ": " + end_offset.error().message));
      if (!end_offset) co_await sleep_for(copy_.runtime, kFetchRetryDelay);
    }
  }
  if (!co_await writer_.write({.batch_flags = kFetchEndFlag})) co_return;
  TIDEMARK_PROBE("archive_fetch_finished");
  copy_.set_problem(problem_, "");
  copy_.record_event("archive_fetched", "the copies have every block of the failed-over volumes");
}

Task<> ArchiveFetcher::wait_for_archived_bases() {
  const MonotonicTime deadline = copy_.get_time() + kBaseUploadTimeout;
  for (Duration delay = kMinimumBasePollDelay; copy_.get_time() < deadline;
       delay = std::min(2 * delay, kFetchRetryDelay)) {
    copy_.archive_exchange.get_fetch_signal().notify_all();
    if ((co_await history_.has_archived_bases(kMaximumGsn, 0s)).value_or(false)) co_return;
    co_await sleep_for(copy_.runtime, delay);
  }
}

Task<Result<uint64_t>> ArchiveFetcher::fetch_window(VolumeId volume_id, Extent range) {
  const auto slot = co_await copy_.resources.archive_fetch_slots.acquire();
  window_ = {volume_id, ExtentSet(range)};
  // The writes that precede the window are committed once this empty one is.
  CO_RETURN_IF_ERROR(co_await writer_.write({}));
  const Gsn at = replicator_.get_committed_gsn();
  ExtentSet missing;
  uint64_t end_offset = range.offset;
  for (size_t extent_count = 0; end_offset < range.get_end() && extent_count < kMaximumWindowExtentCount &&
                                missing.get_total_bytes() < kMaximumWindowBytes;) {
    CO_ASSIGN_OR_RETURN(
        const HistoryReader::Listing page,
        co_await history_.list_missing_extents(at, volume_id, journal::make_extent(end_offset, range.get_end())));
    missing.add(page.extents);
    extent_count += page.extents.list_extents().size();
    end_offset = page.range.get_end();
  }
  if (missing.is_empty()) co_return end_offset;
  CO_RETURN_IF_ERROR(co_await history_.get_archived_images().export_extents(
      history_.get_fetched_image(at), volume_id, missing, std::bind_front(&ArchiveFetcher::write_contents, this)));
  std::vector<ExtentContent> zeros;
  for (const Extent extent : missing.list_extents()) zeros.push_back({extent});
  CO_RETURN_IF_ERROR(co_await write_contents(std::move(zeros)));
  co_return end_offset;
}

Task<Status> ArchiveFetcher::write_contents(std::vector<ExtentContent> contents) {
  std::vector<Task<Status>> requests;
  std::vector<VolumeWrite> writes;
  uint64_t request_bytes = 0;
  const auto end_request = [&] {
    if (!writes.empty()) requests.push_back(writer_.write_all(std::exchange(writes, {})));
    request_bytes = 0;
  };
  for (const ExtentContent& content : contents) {
    window_->unwritten.remove(content.extent, [&](Extent unwritten) {
      for (const Extent part : journal::split_extent(unwritten, kGibibyte)) {
        const Buffer data =
            content.data.empty() ? Buffer() : content.data.get_slice(part.offset - content.extent.offset, part.length);
        writes.push_back({.volume_id = window_->volume_id, .extent = part, .data = data, .record_flags = kResyncFlag});
        request_bytes += std::max(data.size(), journal::kBlockBytes);
        if (request_bytes >= kFetchRequestBytes) end_request();
      }
    });
  }
  end_request();
  if (const Status status = co_await run_all(std::move(requests)); !status) window_->write_status = status;
  co_return window_->write_status;
}

}  // namespace tidemark
