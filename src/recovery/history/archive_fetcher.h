// Writes the blocks that a failed-over stream lacks into its journal; see protocol/archive_fetch.h.
#pragma once

#include "recovery/exports/failover_writer.h"
#include "recovery/history/history_reader.h"

namespace tidemark {

// Does nothing unless the stream's head needs the archive. Every client write to `writer` must pass note_write, with no
// suspension in between, so that no fetched block follows a newer one.
class ArchiveFetcher {
 public:
  ArchiveFetcher(const HostedCopy& copy, CopyStore& store, Replicator& replicator, HistoryReader& history,
                 FailoverWriter& writer);

  void note_write(VolumeId volume_id, Extent extent);
  // Empty unless it is fetching.
  const std::string& get_problem() const { return problem_; }

 private:
  struct Window {
    VolumeId volume_id = 0;
    ExtentSet unwritten;  // Since the window began.
    Status write_status;  // An export that is repeated skips the blocks of a failed write.
  };

  Task<> fetch_volumes();
  Task<> wait_for_archived_bases();
  // Fetches a prefix of `range`, and returns its end.
  Task<Result<uint64_t>> fetch_window(VolumeId volume_id, Extent range);
  // Writes the parts of `contents` that are still unwritten.
  Task<Status> write_contents(std::vector<ExtentContent> contents);

  const HostedCopy& copy_;
  Replicator& replicator_;
  HistoryReader& history_;
  FailoverWriter& writer_;
  std::optional<Window> window_;
  std::string problem_;
  TaskScope tasks_;
};

}  // namespace tidemark
