// A RecordedStream with the signals, the report and the retention of its copy on this appliance.
#pragma once

#include "recovery/archiving/archive_exchange.h"
#include "recovery/copy/copy_retention.h"
#include "recovery/copy/group_report_state.h"

namespace tidemark {

// The referenced objects must outlive it. Runtime thread only.
struct LocalCopy : RecordedStream {
  LocalCopy(const RecordedStream& stream, const CopyRetention& retention, GroupReportState& report_state,
            ArchiveExchange& archive_exchange)
      : RecordedStream(stream), retention(retention), report_state(report_state), archive_exchange(archive_exchange) {}

  // Assigns `text` to `problem`, which the copy's report shows, and logs a change.
  void set_problem(std::string& problem, const std::string& text) const;

  const CopyRetention& retention;
  GroupReportState& report_state;
  ArchiveExchange& archive_exchange;
  Signal control_changed;  // The mirror, liveness, free space, the role or a backup's state.
  Signal log_changed;      // Durability, an acknowledgement, or anything that the manager notifies.
  // Whether this process, as the primary, has appended a GSN from the source site. The sender has then compared the log
  // with its committed position, and flagged any loss.
  bool has_source_continued = false;
};

}  // namespace tidemark
