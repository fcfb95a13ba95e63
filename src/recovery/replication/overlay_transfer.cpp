#include "recovery/replication/overlay_transfer.h"

#include "base/checksum.h"
#include "recovery/copy_query.h"
#include "recovery/extent_list.h"

namespace tidemark {
namespace {

constexpr uint64_t kTransferBytes = kMebibyte;

}  // namespace

OverlayTransfer::OverlayTransfer(CopyContext& context, CopyStore& store, ReplicationWindow& window,
                                 SessionSender& sender, std::string backup)
    : context_(context), store_(store), window_(window), sender_(sender), backup_(std::move(backup)) {}

Task<Status> OverlayTransfer::copy_overlays(const google::protobuf::RepeatedPtrField<pb::OverlayId>& backup_overlays) {
  CO_RETURN_IF_ERROR(store_.check_ready());
  std::map<std::string, pb::OverlayId> overlay_ids;
  for (const pb::OverlayId& id : store_.get_files().list_overlays()) overlay_ids[format_overlay_id(id)] = id;
  for (const pb::OverlayId& id : backup_overlays) overlay_ids[format_overlay_id(id)] = id;
  for (const auto& [name, overlay_id] : overlay_ids) {
    const auto is_open = [&] { return context_.find_overlay_id(overlay_id.image_id(), 0).has_value(); };
    if (!is_open()) continue;
    TIDEMARK_PROBE("copy_overlay_transferred");
    const Status copied = co_await copy_overlay(overlay_id);
    if (!copied && is_open()) co_return copied;
  }
  co_return sender_.get_status();
}

Task<Status> OverlayTransfer::copy_overlay(pb::OverlayId overlay_id) {
  for (uint64_t offset = 0;;) {
    CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, co_await list_written_extents(overlay_id, offset));
    if (extents.empty()) co_return Status();
    for (const Extent extent : extents) {
      for (offset = extent.offset; offset < extent.get_end();) {
        const Extent part{offset, std::min(kTransferBytes, extent.get_end() - offset)};
        CO_RETURN_IF_ERROR(co_await copy_extent(overlay_id, part));
        offset = part.get_end();
      }
    }
  }
}

Task<Result<std::vector<Extent>>> OverlayTransfer::list_written_extents(pb::OverlayId overlay_id, uint64_t offset) {
  pb::QueryCopy query;
  query.set_stream_id(context_.identity.stream_id);
  query.set_history_id(window_.history_id);
  *query.mutable_list_overlay_extents() = make_volume_range(overlay_id, {offset, 0});
  CO_ASSIGN_OR_RETURN(const Buffer local_page, co_await store_.run_query(query));
  CO_ASSIGN_OR_RETURN(
      const auto remote_page,
      co_await context_.get_route(backup_, ChannelClass::kBulk).call_for_payload(query, kCopyCallTimeout));
  std::vector<Extent> extents;
  uint64_t complete_end = UINT64_MAX;
  for (const Buffer& page : {local_page, remote_page.payload}) {
    CO_ASSIGN_OR_RETURN(const std::vector<Extent> listed, decode_extent_list(page));
    if (!listed.empty()) complete_end = std::min(complete_end, listed.back().get_end());
    extents.insert(extents.end(), listed.begin(), listed.end());
  }
  co_return merge_extents(extents, {offset, complete_end - offset});
}

Task<Status> OverlayTransfer::copy_extent(pb::OverlayId overlay_id, Extent extent) {
  CO_RETURN_IF_ERROR(co_await sender_.wait_for_room());
  pb::QueryCopy query;
  *query.mutable_read_range() = make_volume_range(overlay_id, extent);
  const auto lock = co_await window_.overlay_mutex.acquire();
  CO_ASSIGN_OR_RETURN(const Buffer data, co_await store_.run_query(std::move(query)));
  sender_.send_overlay_update({{overlay_id, extent, is_all_zeros(data.get_span()) ? Buffer() : data}}, 0, false);
  co_return Status();
}

}  // namespace tidemark
