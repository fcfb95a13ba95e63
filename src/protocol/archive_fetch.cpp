#include "protocol/archive_fetch.h"

namespace tidemark {
namespace {

bool ends_after(const pb::ArchiveFetch& fetch, Gsn gsn) {
  return !fetch.has_end_gsn() || gsn < from_proto(fetch.end_gsn());
}

void end_open_fetch(pb::StreamSummary& summary, Gsn end_gsn) {
  auto& fetches = *summary.mutable_archive_fetches();
  if (!fetches.empty() && !fetches.rbegin()->has_end_gsn()) *fetches.rbegin()->mutable_end_gsn() = to_proto(end_gsn);
}

void apply_revert(pb::StreamSummary& summary, Gsn gsn, const Record& record) {
  end_open_fetch(summary, gsn);
  const Gsn base_gsn = get_revert_target(record);
  const std::optional<Gsn> archived_gsn = find_archived_target(record);
  if (!archived_gsn && !needs_archive(summary, base_gsn)) return;
  pb::ArchiveFetch& fetch = *summary.add_archive_fetches();
  *fetch.mutable_first_gsn() = to_proto(gsn);
  *fetch.mutable_base_gsn() = to_proto(base_gsn);
  if (archived_gsn) *fetch.mutable_archived_gsn() = to_proto(*archived_gsn);
}

}  // namespace

void update_archive_fetches(pb::StreamSummary& summary, const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  for (uint32_t index = 0; index < header.record_count; ++index) {
    const RecordHeader record = batch.get_record_header(index);
    if (record.type == RecordType::kRevert)
      apply_revert(summary, {header.term, record.index}, batch.list_records()[index]);
  }
  if ((header.flags & kFetchEndFlag) != 0) end_open_fetch(summary, from_proto(summary.highest_gsn()));
}

std::vector<pb::ArchiveFetch> list_fetch_chain(const pb::StreamSummary& summary, Gsn gsn) {
  std::vector<pb::ArchiveFetch> chain;
  for (auto fetch = summary.archive_fetches().rbegin(); fetch != summary.archive_fetches().rend(); ++fetch) {
    if (!ends_after(*fetch, gsn)) break;
    if (from_proto(fetch->first_gsn()) > gsn) continue;
    chain.push_back(*fetch);
    gsn = from_proto(fetch->base_gsn());
  }
  return chain;
}

const pb::ArchiveFetch* find_archived_revert(const pb::StreamSummary& summary, Gsn gsn) {
  for (const pb::ArchiveFetch& fetch : summary.archive_fetches()) {
    if (fetch.has_archived_gsn() && from_proto(fetch.first_gsn()) == gsn) return &fetch;
  }
  return nullptr;
}

FetchDependencies list_fetch_dependencies(const pb::StreamSummary& summary, Gsn floor_gsn, std::set<Gsn> pins) {
  FetchDependencies dependencies;
  for (auto fetch = summary.archive_fetches().rbegin(); fetch != summary.archive_fetches().rend(); ++fetch) {
    const auto pin = pins.lower_bound(from_proto(fetch->first_gsn()));
    if (!ends_after(*fetch, floor_gsn) && (pin == pins.end() || !ends_after(*fetch, *pin))) continue;
    dependencies.journal_gsns.insert(from_proto(fetch->first_gsn()));
    if (fetch->has_archived_gsn()) {
      dependencies.archived_gsns.insert(from_proto(fetch->archived_gsn()));
    } else {
      pins.insert(from_proto(fetch->base_gsn()));
      dependencies.journal_gsns.insert(from_proto(fetch->base_gsn()));
    }
  }
  return dependencies;
}

}  // namespace tidemark
