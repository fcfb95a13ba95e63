#include "recovery/storage/overlay_repairer.h"

#include "io/ticks.h"
#include "journal/extents.h"
#include "recovery/storage/repair_sources.h"

namespace tidemark {
namespace {

constexpr Duration kPollInterval = 250ms;

pb::ReadOverlay make_request(const pb::OverlayId& overlay_id, uint64_t offset, uint64_t maximum_bytes,
                             uint64_t minimum_version) {
  pb::ReadOverlay request;
  *request.mutable_id() = overlay_id;
  request.set_offset(offset);
  request.set_maximum_bytes(maximum_bytes);
  request.set_minimum_version(minimum_version);
  return request;
}

// A local error says nothing about the source.
template <typename T>
Result<T> handle_local_error(CopyStore& store, Result<T> result) {
  if (result || is_retryable(result.error())) return result;
  store.close(result.error());
  return std::unexpected(Error{ErrorCode::kUnavailable, result.error().message});
}

}  // namespace

OverlayRepairer::OverlayRepairer(CopyContext& context, CopyStore& store) : context_(context), store_(store) {
  tasks_.spawn(run());
}

std::string OverlayRepairer::describe_problem() const {
  const std::vector<OverlayDamage> damages = store_.list_overlay_damages();
  if (damages.empty()) return "";
  const OverlayDamage& damage = damages.front();
  const std::string remedy = waiting_cause_.empty() ? "they are being repaired" : waiting_cause_;
  return fmt::format("the writes to image={} are damaged ({}); {}", damage.state.id().image_id(), damage.cause,
                     damage.has_no_source ? "no other copy has them, so close or delete the image" : remedy);
}

bool OverlayRepairer::has_pending_repair() const {
  return !std::ranges::all_of(store_.list_overlay_damages(), &OverlayDamage::has_no_source);
}

Task<> OverlayRepairer::run() {
  while (true) {
    co_await sleep_for(context_.runtime, get_time_until_tick(context_.runtime, kPollInterval));
    std::vector<OverlayDamage> damages = store_.list_overlay_damages();
    record_new_damages(damages);
    if (damages.empty()) continue;
    context_.report_state.mark_changed();
    for (OverlayDamage& damage : damages) co_await repair_overlay(std::move(damage));
    context_.report_state.mark_changed();
  }
}

void OverlayRepairer::record_new_damages(const std::vector<OverlayDamage>& damages) {
  std::set<std::string> names;
  for (const OverlayDamage& damage : damages) {
    const std::string name = format_overlay_id(damage.state.id());
    if (!damage.corrupt_extents.empty()) continue;
    names.insert(name);
    if (reported_names_.contains(name)) continue;
    context_.record_event("copy_damaged", fmt::format("the writes to image={} are damaged: {}",
                                                      damage.state.id().image_id(), damage.cause));
  }
  reported_names_ = std::move(names);
}

Task<> OverlayRepairer::repair_overlay(OverlayDamage damage) {
  const pb::OverlayId& overlay_id = damage.state.id();
  BlockCounts counts;
  if (damage.corrupt_extents.empty()) {
    const Result<bool> is_replaced =
        co_await try_sources(std::bind_front(&OverlayRepairer::replace_overlay, this, damage.state));
    if (!store_.is_ready()) co_return;
    store_.get_files().get_overlays().set_has_no_source(overlay_id, is_replaced == false);
    counts.repaired_count += is_replaced == true ? 1 : 0;
  }
  for (const Extent extent : damage.corrupt_extents) {
    for (const Extent part : journal::split_extent(extent, ImageOverlay::kSectorBytes)) {
      const Status table_status = co_await store_.run_with_files(
          [overlay_id, part](CopyFiles& files) { return files.get_overlays().check_table(overlay_id, part); });
      if (table_status) {
        co_await repair_blocks(overlay_id, part, counts);
      } else if (table_status.error().code == ErrorCode::kCorruption) {
        std::ignore = co_await repair_sector(damage.state, round_down(part.offset, ImageOverlay::kSectorBytes), counts);
      }
    }
  }
  if (counts.repaired_count != 0) {
    TIDEMARK_PROBE("copy_overlay_repaired");
    ++repair_count_;
    context_.record_event("copy_repaired",
                          fmt::format("the writes to image={} were repaired from another copy", overlay_id.image_id()));
  }
  if (counts.lost_count != 0) {
    context_.record_event("blocks_lost",
                          fmt::format("block_count={} corrupt blocks of image={} had no other copy and are unreadable",
                                      counts.lost_count, overlay_id.image_id()));
  }
}

Task<> OverlayRepairer::repair_blocks(pb::OverlayId overlay_id, Extent extent, BlockCounts& counts) {
  for (uint64_t offset = extent.offset; offset < extent.get_end(); offset += kOverlayBlockBytes) {
    const Result<bool> is_repaired =
        co_await try_sources(std::bind_front(&OverlayRepairer::fetch_block, this, overlay_id, offset));
    if (is_repaired == true) ++counts.repaired_count;
    if (is_repaired == false && co_await write_block(overlay_id, offset, {})) ++counts.lost_count;
  }
}

Task<Status> OverlayRepairer::fetch_run(pb::OverlayState state, uint64_t offset, std::vector<ImageOverlay::Run>& runs,
                                        std::string source) {
  CO_ASSIGN_OR_RETURN(
      const auto writes,
      co_await fetch_blocks(std::move(source), make_request(state.id(), offset, kOverlayBlockBytes, state.version())));
  if (writes.empty() || writes.front().extent.offset != offset) co_return Status();
  if (writes.front().is_lost) co_return make_error(ErrorCode::kLostData, "the copy has lost the block too");
  runs.push_back({{offset, kOverlayBlockBytes}, writes.front().data});
  co_return Status();
}

Task<Status> OverlayRepairer::repair_sector(pb::OverlayState state, uint64_t offset, BlockCounts& counts) {
  std::vector<ImageOverlay::Run> runs;
  uint64_t lost_count = 0;
  for (const Extent block : journal::split_extent({offset, ImageOverlay::kSectorBytes}, kOverlayBlockBytes)) {
    const auto fetch = std::bind_front(&OverlayRepairer::fetch_run, this, state, block.offset, std::ref(runs));
    CO_ASSIGN_OR_RETURN(bool is_fetched, co_await try_sources(fetch));
    if (!is_fetched && lost_count == 0 && !list_repair_sources(context_).empty()) {
      // The write of this version may still be on its way to the other copies.
      co_await sleep_for(context_.runtime, kPollInterval);
      CO_ASSIGN_OR_RETURN(is_fetched, co_await try_sources(fetch));
    }
    if (is_fetched) continue;
    runs.push_back({.extent = block, .is_lost = true});
    ++lost_count;
  }
  counts.repaired_count += ImageOverlay::kSectorBytes / kOverlayBlockBytes - lost_count;
  counts.lost_count += lost_count;
  co_return handle_local_error(
      store_, co_await store_.run_with_files([overlay_id = state.id(), offset, runs](CopyFiles& files) {
        return files.get_overlays().replace_sector(overlay_id, offset, runs);
      }));
}

Task<Result<bool>> OverlayRepairer::try_sources(std::function<Task<Status>(std::string)> attempt) {
  Result<bool> result = false;
  for (const std::string& source : list_repair_sources(context_)) {
    const Status status = co_await attempt(source);
    if (status) {
      result = true;
      break;
    }
    if (!is_data_absent(status.error())) {
      result =
          std::unexpected(Error{ErrorCode::kUnavailable, describe_awaited_source(context_, source, status.error())});
    }
  }
  waiting_cause_ = result ? "" : result.error().message;
  co_return result;
}

Task<Result<std::vector<OverlayWrite>>> OverlayRepairer::fetch_blocks(std::string source, pb::ReadOverlay request) {
  pb::QueryCopy query;
  *query.mutable_read_overlay() = std::move(request);
  CO_ASSIGN_OR_RETURN(const Buffer bytes,
                      co_await query_repair_source(context_, store_, std::move(source), std::move(query)));
  CO_ASSIGN_OR_RETURN(const auto reply, parse_message<pb::ReadOverlay::Reply>(bytes.get_span()));
  co_return decode_overlay_writes(reply.writes(), Buffer::copy_from(to_bytes(reply.payload())));
}

Task<Status> OverlayRepairer::fetch_block(pb::OverlayId overlay_id, uint64_t offset, std::string source) {
  CO_ASSIGN_OR_RETURN(const auto writes, co_await fetch_blocks(std::move(source), make_request(overlay_id, offset,
                                                                                               kOverlayBlockBytes, 0)));
  if (writes.empty() || writes.front().extent.offset != offset || writes.front().data.size() != kOverlayBlockBytes) {
    co_return make_error(ErrorCode::kNotFound, "the copy has no data at offset={}", offset);
  }
  co_return co_await write_block(std::move(overlay_id), offset, writes.front().data);
}

Task<Status> OverlayRepairer::write_block(pb::OverlayId overlay_id, uint64_t offset, Buffer data) {
  const auto repair = [overlay_id, offset, data](CopyFiles& files) {
    return files.get_overlays().repair_block(overlay_id, offset, data.get_span());
  };
  CO_ASSIGN_OR_RETURN(const bool is_repaired, handle_local_error(store_, co_await store_.run_with_files(repair)));
  if (!is_repaired) co_return make_error(ErrorCode::kNotFound, "the copy has other data at offset={}", offset);
  co_return Status();
}

Task<Status> OverlayRepairer::replace_overlay(pb::OverlayState state, std::string source) {
  const pb::OverlayId& overlay_id = state.id();
  // What is left of the overlay stays until a source is known.
  CO_RETURN_IF_ERROR(co_await fetch_blocks(source, make_request(overlay_id, 0, kOverlayBlockBytes, state.version())));
  if (context_.resources.is_disk_full) co_return make_error(ErrorCode::kUnavailable, "this disk is full");
  const auto begin = [overlay_id](CopyFiles& files) { return files.get_overlays().begin_replacement(overlay_id); };
  CO_ASSIGN_OR_RETURN(const uint64_t version, handle_local_error(store_, co_await store_.run_with_files(begin)));
  for (uint64_t offset = 0;;) {
    CO_ASSIGN_OR_RETURN(const auto writes,
                        co_await fetch_blocks(source, make_request(overlay_id, offset, kMebibyte, version)));
    const auto fill = [overlay_id, writes](CopyFiles& files) {
      return files.get_overlays().fill_replacement(overlay_id, writes);
    };
    CO_RETURN_IF_ERROR(handle_local_error(store_, co_await store_.run_with_files(fill)));
    if (writes.empty()) co_return Status();
    offset = writes.back().extent.get_end();
  }
}

}  // namespace tidemark
