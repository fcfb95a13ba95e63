#include "splitter/standby/copied_writes.h"

#include "splitter/write_path/stream_writer.h"

namespace tidemark::splitter {
namespace {

struct WriteResults {
  size_t pending_count = 0;
  Status first_error;
  Signal finished;
};

void start_copied_write(LocalVolume& volume, LocalWrite write, const std::shared_ptr<WriteResults>& results) {
  ++results->pending_count;
  ++volume.active_write_count;
  volume.get_file().start_write(std::move(write), [&volume, results](const LocalWrite& finished, Status status) {
    if (status) volume.get_evidence().note_write(finished);
    if (StreamVolume* member = volume.membership) member->writer.note_copied_write(*member, finished.extent);
    if (results->first_error) results->first_error = std::move(status);
    --volume.active_write_count;
    if (--results->pending_count == 0) results->finished.notify_all();
  });
}

}  // namespace

Task<Status> execute_copied_writes(LocalVolume& volume, std::vector<LocalWrite> writes,
                                   std::function<Status()> check_writable) {
  VolumeFile& file = volume.get_file();
  VolumeStateStore& store = volume.get_store();
  CO_RETURN_IF_ERROR(check_writable());
  // All marks then share one store.
  for (const LocalWrite& write : writes) store.get_intents().mark_write(write.extent);
  const auto results = std::make_shared<WriteResults>();
  for (auto write = writes.begin(); write != writes.end();) {
    CO_RETURN_IF_ERROR(check_writable());
    // Admitting the write would discard the fingerprints by which the disk is recognized when it returns.
    if (const std::optional<Error> failure = file.get_sync_failure()) co_return std::unexpected(*failure);
    if (file.must_delay_write(*write)) {
      co_await file.get_write_finished_signal().wait();
    } else if (store.prepare_write(write->extent, write->is_zeros()) != WriteReadiness::kReady) {
      CO_RETURN_IF_ERROR(co_await store.wait_for_readiness());
    } else {
      start_copied_write(volume, std::move(*write++), results);
    }
  }
  while (results->pending_count != 0) co_await results->finished.wait();
  co_return results->first_error;
}

}  // namespace tidemark::splitter
