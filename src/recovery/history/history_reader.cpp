#include "recovery/history/history_reader.h"

#include "archive/snapshot_plan.h"
#include "base/run_all.h"
#include "protocol/archive_fetch.h"
#include "recovery/archiving/log_continuity.h"
#include "recovery/copy_query.h"
#include "recovery/extent_list.h"

namespace tidemark {
namespace {

// A view's age matters only for its newest images.
constexpr Duration kRecentViewAge = 1s;
constexpr Duration kOldViewAge = 1h;

void add_page(HistoryReader::Listing& listing, const journal::ExtentListing& page) {
  for (const Extent extent : page.extents) listing.extents.add(extent);
  listing.range = journal::intersect_extents(listing.range, {0, page.next_offset});
  listing.extents.clip(listing.range);
}

// `data` holds the concatenated bytes of the ascending `extents`.
VolumeReader make_buffer_reader(const std::vector<Extent>& extents, Buffer data) {
  std::map<uint64_t, size_t> positions;
  size_t position = 0;
  for (const Extent extent : extents) positions[extent.offset] = std::exchange(position, position + extent.length);
  return [positions = std::move(positions), data = std::move(data)](uint64_t offset, MutableByteSpan destination) {
    const auto [extent_offset, start] = *std::prev(positions.upper_bound(offset));
    std::copy_n(data.data() + start + (offset - extent_offset), destination.size(), destination.begin());
    return Status();
  };
}

}  // namespace

Task<Result<Buffer>> HistoryReader::run_query(pb::QueryCopy query) {
  const QueriedImages images = get_queried_images(query);
  const pb::StreamSummary& tail = store_.get_tail();
  const auto may_need_archive = [&](Gsn gsn) {
    return !gsn.is_zero() && !tail.archive_fetches().empty() &&
           (!replicator_.is_established() || needs_archive(tail, std::min(gsn, replicator_.get_committed_gsn())));
  };
  if (images.archived_gsn.is_zero() && !may_need_archive(images.at) && !may_need_archive(images.since))
    return read_journal_(std::move(query));
  return run_combined_query(std::move(query));
}

Task<Result<Buffer>> HistoryReader::run_combined_query(pb::QueryCopy query) {
  CO_RETURN_IF_ERROR(co_await replicator_.confirm_view());
  const QueriedImages images = get_queried_images(query);
  const auto get_image = [&](Gsn gsn) {
    const bool is_archived = !gsn.is_zero() && gsn == images.archived_gsn;
    return Image{is_archived ? gsn : std::min(gsn, replicator_.get_committed_gsn()), is_archived,
                 images.archived_point};
  };
  Result<Buffer> result = co_await answer_query(std::move(query), get_image(images.at), get_image(images.since));
  // Trimming has passed what was the head.
  if (images.at == kMaximumGsn && images.since.is_zero() && has_error_code(result, ErrorCode::kTrimmed))
    result.error().code = ErrorCode::kUnavailable;
  co_return result;
}

Task<Result<Buffer>> HistoryReader::answer_query(pb::QueryCopy query, Image image, Image since) {
  const VolumeId volume_id = get_queried_images(query).volume_id;
  CO_ASSIGN_OR_RETURN(const ExtentSet queried, list_queried_extents(query));
  if (!query.has_list_changed_extents() && !query.has_list_data_extents()) {
    const std::vector<Extent> extents = queried.list_extents();
    CO_ASSIGN_OR_RETURN(Buffer data, co_await read_extents(image, volume_id, extents));
    if (query.has_read_range()) co_return data;
    co_return co_await run_job(
        stream_.runtime, std::bind_front(execute_read, std::move(query), make_buffer_reader(extents, std::move(data))));
  }
  const Extent range = queried.get_bounds();
  CO_ASSIGN_OR_RETURN(Listing listing, co_await list_changed_extents(image, since, volume_id, range));
  if (query.has_list_data_extents()) {
    listing.extents.add(journal::make_extent(listing.range.get_end(), range.get_end()));
    co_return encode_extent_list(listing.extents.list_extents());
  }
  pb::ListChangedExtents::Reply reply;
  if ((image.is_archived || since.is_archived) && !listing.extents.is_empty()) {
    CO_RETURN_IF_ERROR(
        co_await add_ranks((image.is_archived ? image : since).get_archived_image(), volume_id, listing, reply));
  }
  for (const Extent extent : listing.extents.list_extents()) *reply.add_extents() = to_proto(extent);
  reply.set_next_offset(listing.range.get_end());
  co_return serialize_message(reply);
}

Task<Status> HistoryReader::add_ranks(archive::ArchivedImage image, VolumeId volume_id, Listing& listing,
                                      pb::ListChangedExtents::Reply& reply) {
  constexpr int kRankTermShift = 40;
  CO_ASSIGN_OR_RETURN(const auto records, co_await archived_images_.list_records(image, volume_id, listing.extents));
  if (records.next_offset < listing.extents.get_end()) add_page(listing, {.next_offset = records.next_offset});
  for (const auto& [offset, gsn] : records.gsns_by_offset) {
    reply.add_rank_offsets(offset);
    reply.add_ranks((gsn.term << kRankTermShift) + gsn.index);
  }
  co_return Status();
}

Task<Result<Buffer>> HistoryReader::read_extents(Image image, VolumeId volume_id, std::vector<Extent> extents) {
  if (image.is_archived) {
    TIDEMARK_PROBE("archive_image_read");
    co_return co_await archived_images_.read_extents(image.get_archived_image(), volume_id, std::move(extents));
  }
  const Buffer data = Buffer::allocate(journal::make_extent_set(extents).get_total_bytes());
  std::vector<Task<Status>> reads;
  size_t position = 0;
  for (const Extent extent : extents) {
    for (const Extent part : journal::split_extent(extent, 8 * kMebibyte)) {
      reads.push_back(read_combined_extent(image.gsn, volume_id, part, data.get_slice(position, part.length)));
      position += part.length;
    }
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(reads)));
  co_return data;
}

Task<Status> HistoryReader::read_combined_extent(Gsn at, VolumeId volume_id, Extent extent, Buffer destination) {
  pb::QueryCopy query;
  pb::VolumeRange& range = *query.mutable_read_range();
  range.set_volume_id(volume_id);
  *range.mutable_at() = to_proto(at);
  *range.mutable_extent() = to_proto(extent);
  CO_ASSIGN_OR_RETURN(const Buffer local_data, co_await read_journal_(std::move(query)));
  std::ranges::copy(local_data.get_span(), destination.data());
  for (Extent rest = extent; rest.length != 0 && needs_archive(store_.get_tail(), at);) {
    const archive::ArchivedImage fetched_image = get_fetched_image(at);
    CO_ASSIGN_OR_RETURN(const Listing missing, co_await list_missing_extents(at, volume_id, rest));
    rest = journal::make_extent(missing.range.get_end(), rest.get_end());
    if (missing.extents.is_empty()) continue;
    TIDEMARK_PROBE("archive_unfetched_block_read");
    const std::vector<Extent> parts = missing.extents.list_extents();
    CO_ASSIGN_OR_RETURN(Buffer data, co_await archived_images_.read_extents(fetched_image, volume_id, parts));
    const VolumeReader read = make_buffer_reader(parts, std::move(data));
    for (const Extent part : parts)
      CO_RETURN_IF_ERROR(read(part.offset, destination.get_span().subspan(part.offset - extent.offset, part.length)));
  }
  co_return Status();
}

Task<Result<HistoryReader::Listing>> HistoryReader::list_changed_extents(Image image, Image since, VolumeId volume_id,
                                                                         Extent range) {
  Listing listing{range};
  if (image.gsn == since.gsn && image.is_archived == since.is_archived) co_return listing;
  if (since.is_archived) std::swap(image, since);
  if (!image.is_archived) {
    CO_RETURN_IF_ERROR(co_await add_combined_changes(image.gsn, since.gsn, volume_id, listing));
    co_return listing;
  }
  // Each of the two is compared with an image that both the journal and the archive have, or else with zeros.
  Gsn common_gsn;
  if (!since.gsn.is_zero()) {
    CO_ASSIGN_OR_RETURN(const auto view,
                        co_await archived_images_.find_view(image.get_archived_image(), kRecentViewAge));
    if (has_same_image(*view, view->get_highest_gsn()) &&
        co_await add_combined_changes(since.gsn, view->get_highest_gsn(), volume_id, listing)) {
      common_gsn = view->get_highest_gsn();
    } else {
      CO_RETURN_IF_ERROR(co_await add_combined_changes(since.gsn, {}, volume_id, listing));
    }
  }
  CO_RETURN_IF_ERROR(co_await add_archived_changes(image.get_archived_image(), common_gsn, volume_id, listing));
  co_return listing;
}

Task<Result<HistoryReader::Listing>> HistoryReader::list_missing_extents(Gsn at, VolumeId volume_id, Extent range) {
  Listing written{range};
  CO_RETURN_IF_ERROR(co_await add_later_writes(at, volume_id, written));
  Listing missing{written.range};
  if (written.extents.get_total_bytes() < written.range.length)
    CO_RETURN_IF_ERROR(co_await add_base_differences(at, volume_id, missing));
  missing.extents.remove(written.extents);
  co_return missing;
}

Task<Status> HistoryReader::add_journal_changes(Gsn at, Gsn since, VolumeId volume_id, Listing& listing,
                                                bool lists_records) {
  pb::QueryCopy query;
  pb::ListChangedExtents& request =
      *(lists_records ? query.mutable_list_written_extents() : query.mutable_list_changed_extents());
  request.set_volume_id(volume_id);
  *request.mutable_at() = to_proto(at);
  *request.mutable_since() = to_proto(since);
  *request.mutable_extent() = to_proto(listing.range);
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_journal_(std::move(query)));
  CO_ASSIGN_OR_RETURN(const journal::ExtentListing page, decode_extent_listing(bytes));
  add_page(listing, page);
  co_return Status();
}

Task<Status> HistoryReader::add_archived_changes(archive::ArchivedImage image, Gsn since, VolumeId volume_id,
                                                 Listing& listing) {
  Result<journal::ExtentListing> page =
      co_await archived_images_.list_changed_extents(image, since, volume_id, listing.range);
  if (!page && !since.is_zero()) {
    // The caller does without `since` once it sees that this has expired.
    const auto view = co_await archived_images_.find_view(image, kOldViewAge);
    if (view && !(*view)->graph.is_readable(since)) page.error().code = ErrorCode::kUnavailable;
  }
  CO_RETURN_IF_ERROR(page);
  add_page(listing, *page);
  co_return Status();
}

Task<Status> HistoryReader::add_combined_changes(Gsn at, Gsn since, VolumeId volume_id, Listing& listing) {
  CO_RETURN_IF_ERROR(co_await add_journal_changes(at, since, volume_id, listing));
  CO_RETURN_IF_ERROR(co_await add_base_differences(at, volume_id, listing));
  co_return co_await add_base_differences(since, volume_id, listing);
}

Task<Status> HistoryReader::add_base_differences(Gsn at, VolumeId volume_id, Listing& listing) {
  const std::vector<pb::ArchiveFetch> chain = list_fetch_chain(store_.get_tail(), at);
  if (chain.empty()) co_return Status();
  const archive::ArchivedImage fetched_image = get_fetched_image(at);
  CO_ASSIGN_OR_RETURN(const bool has_bases, co_await has_archived_bases(at, kOldViewAge));
  if (!has_bases) {
    CO_RETURN_IF_ERROR(co_await add_journal_changes(at, {}, volume_id, listing));
    co_return co_await add_archived_changes(fetched_image, {}, volume_id, listing);
  }
  for (const pb::ArchiveFetch& fetch : chain) {
    if (!fetch.has_archived_gsn()) continue;
    CO_RETURN_IF_ERROR(co_await add_archived_changes(archive::get_fetched_image(*stream_.get_group_spec(), fetch),
                                                     from_proto(fetch.base_gsn()), volume_id, listing));
  }
  co_return Status();
}

Task<Status> HistoryReader::add_later_writes(Gsn at, VolumeId volume_id, Listing& listing) {
  for (const pb::ArchiveFetch& fetch : list_fetch_chain(store_.get_tail(), at)) {
    CO_RETURN_IF_ERROR(
        co_await add_journal_changes(at, from_proto(fetch.first_gsn()), volume_id, listing, /*lists_records=*/true));
    if (fetch.has_archived_gsn()) break;
    at = from_proto(fetch.base_gsn());
  }
  co_return Status();
}

archive::ArchivedImage HistoryReader::get_fetched_image(Gsn at) const {
  for (const pb::ArchiveFetch& fetch : list_fetch_chain(store_.get_tail(), at)) {
    if (fetch.has_archived_gsn()) return archive::get_fetched_image(*stream_.get_group_spec(), fetch);
  }
  return {};
}

Task<Result<bool>> HistoryReader::has_archived_bases(Gsn at, Duration maximum_view_age) {
  const archive::ArchivedImage newest = get_fetched_image(at);
  CO_ASSIGN_OR_RETURN(const auto view, co_await archived_images_.find_view(newest, maximum_view_age));
  co_return std::ranges::all_of(list_fetch_chain(store_.get_tail(), at), [&](const pb::ArchiveFetch& fetch) {
    if (!fetch.has_archived_gsn()) return true;
    const auto [gsn, origin] = archive::get_fetched_image(*stream_.get_group_spec(), fetch);
    // Without an origin, find_view can select another archive for each GSN.
    const bool is_in_view = origin.url().empty() ? gsn == newest.gsn && newest.origin.url().empty()
                                                 : archive::is_same_location(origin, newest.origin);
    const Gsn base_gsn = from_proto(fetch.base_gsn());
    return is_in_view && archive::has_image_of_point(*view, gsn, from_proto(origin.gsn())) &&
           (base_gsn.is_zero() || has_same_image(*view, base_gsn));
  });
}

bool HistoryReader::has_same_image(const archive::StreamView& view, Gsn gsn) {
  return gsn >= find_continuous_log_start(view) && view.graph.is_readable(gsn) &&
         continues_archived_log(replicator_.get_history_id(),
                                replicator_.copy_committed_summary(view.get_highest_gsn()), view);
}

}  // namespace tidemark
