#include "recovery/replication/overlay_transfer.h"

#include "base/checksum.h"
#include "recovery/copy_query.h"
#include "recovery/extent_list.h"

namespace tidemark {
namespace {

constexpr uint64_t kTransferBytes = kMebibyte;
constexpr Duration kRepairPollInterval = 50ms;

}  // namespace

OverlayTransfer::OverlayTransfer(CopyContext& context, CopyStore& store, ReplicationWindow& window,
                                 SessionSender& sender, std::string backup)
    : context_(context), store_(store), window_(window), sender_(sender), backup_(std::move(backup)) {}

bool OverlayTransfer::is_open(const pb::OverlayId& overlay_id) const {
  return context_.find_overlay_id(overlay_id.image_id(), 0).has_value();
}

bool OverlayTransfer::select_overlays(const OverlayStates& backup_states) {
  std::map<std::string, std::pair<pb::OverlayState, pb::OverlayState>> states;
  for (const pb::OverlayState& state : store_.get_files().get_overlays().list_states())
    states[format_overlay_id(state.id())].first = state;
  for (const pb::OverlayState& state : backup_states) states[format_overlay_id(state.id())].second = state;
  for (const auto& [name, pair] : states) {
    const auto& [own, other] = pair;
    if (own.is_incomplete() || other.is_incomplete()) {
      damaged_overlays_.insert(name);
    } else if (!own.is_exact() || !other.is_exact() || own.version() != other.version()) {
      differing_overlays_[name] = own.has_id() ? own.id() : other.id();
    }
  }
  return !differing_overlays_.empty();
}

std::vector<pb::OverlayState> OverlayTransfer::list_final_states() const {
  std::vector<pb::OverlayState> states = store_.get_files().get_overlays().list_states();
  std::erase_if(states, [this](const pb::OverlayState& state) { return !is_open(state.id()); });
  for (pb::OverlayState& state : states)
    state.set_is_incomplete(damaged_overlays_.contains(format_overlay_id(state.id())));
  return states;
}

Task<Status> OverlayTransfer::copy_overlays() {
  for (const auto& [name, overlay_id] : differing_overlays_) {
    if (is_open(overlay_id)) {
      TIDEMARK_PROBE("copy_overlay_transferred");
      const Status copied = co_await copy_overlay(overlay_id);
      if (copied) continue;
      if (is_open(overlay_id)) co_return copied;
    }
    damaged_overlays_.insert(name);  // The image reappears if etcd was only briefly empty.
  }
  co_return sender_.get_status();
}

Task<Status> OverlayTransfer::copy_overlay(pb::OverlayId overlay_id) {
  CO_RETURN_IF_ERROR(co_await revert_backup_writes(overlay_id));
  for (uint64_t offset = 0;;) {
    const Result<uint64_t> next_offset = co_await copy_written_blocks(overlay_id, offset);
    // A corrupt block is about to be repaired or given up.
    if (has_error_code(next_offset, ErrorCode::kCorruption) && store_.is_ready() &&
        store_.get_files().get_overlays().check_writable(overlay_id)) {
      co_await sleep_for(context_.runtime, kRepairPollInterval);
      continue;
    }
    CO_ASSIGN_OR_RETURN(offset, Result<uint64_t>(next_offset));
    if (offset == 0) co_return Status();
  }
}

Task<Result<uint64_t>> OverlayTransfer::copy_written_blocks(pb::OverlayId overlay_id, uint64_t offset) {
  CO_RETURN_IF_ERROR(co_await sender_.wait_for_room());
  pb::ReadOverlay request;
  *request.mutable_id() = std::move(overlay_id);
  request.set_offset(offset);
  request.set_maximum_bytes(kTransferBytes);
  const auto lock = co_await window_.overlay_mutex.acquire();
  CO_ASSIGN_OR_RETURN(const std::vector<OverlayWrite> writes,
                      co_await store_.run_with_files(
                          [request](CopyFiles& files) { return files.get_overlays().read_blocks(request); }));
  if (writes.empty()) co_return 0;
  sender_.send_overlay_update(writes, 0, false);
  co_return writes.back().extent.get_end();
}

Task<Status> OverlayTransfer::revert_backup_writes(pb::OverlayId overlay_id) {
  pb::QueryCopy query;
  query.set_stream_id(context_.identity.stream_id);
  query.set_history_id(window_.history_id);
  for (uint64_t offset = 0;;) {
    *query.mutable_list_overlay_extents() = make_volume_range(overlay_id, {offset, 0});
    CO_ASSIGN_OR_RETURN(
        const auto page,
        co_await context_.get_route(backup_, ChannelClass::kBulk).call_for_payload(query, kCopyCallTimeout));
    CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, decode_extent_list(page.payload));
    if (extents.empty()) co_return Status();
    for (const Extent extent : extents) {
      for (offset = extent.offset; offset < extent.get_end();) {
        CO_ASSIGN_OR_RETURN(offset, co_await copy_unwritten_blocks(overlay_id, {offset, extent.get_end() - offset}));
      }
    }
  }
}

Task<Result<uint64_t>> OverlayTransfer::copy_unwritten_blocks(pb::OverlayId overlay_id, Extent extent) {
  CO_RETURN_IF_ERROR(co_await sender_.wait_for_room());
  const auto read_first_part = [overlay_id, extent](CopyFiles& files) -> Result<std::optional<OverlayWrite>> {
    ASSIGN_OR_RETURN(const auto overlay, files.get_overlays().find_overlay(overlay_id));
    ASSIGN_OR_RETURN(const auto parts, overlay ? overlay->list_unwritten_extents(extent) : std::vector{extent});
    if (parts.empty()) return std::nullopt;
    const Extent part{parts.front().offset, std::min(parts.front().length, kTransferBytes)};
    OverlayWrite write{overlay_id, part, Buffer::allocate(part.length)};
    Status status = files.read_image(overlay_id, part.offset, write.data.get_span());
    if (has_error_code(status, ErrorCode::kLostData)) {
      write = {overlay_id, {part.offset, kOverlayBlockBytes}, Buffer::allocate(kOverlayBlockBytes)};
      status = files.read_image(overlay_id, part.offset, write.data.get_span());
    }
    write.is_lost = has_error_code(status, ErrorCode::kLostData);
    if (!write.is_lost) RETURN_IF_ERROR(status);
    if (write.is_lost || is_all_zeros(write.data.get_span())) write.data = {};
    return write;
  };
  const auto lock = co_await window_.overlay_mutex.acquire();
  CO_ASSIGN_OR_RETURN(const std::optional<OverlayWrite> write, co_await store_.run_with_files(read_first_part));
  if (!write) co_return extent.get_end();
  sender_.send_overlay_update({*write}, 0, false);
  co_return write->extent.get_end();
}

std::vector<pb::OverlayState> list_missing_unlisted_overlays(const CopyStore& store,
                                                             const OverlayStates& backup_states) {
  std::vector<pb::OverlayState> missing_states;
  for (const pb::OverlayState& state : backup_states) {
    const bool is_unlisted =
        state.table_revision() == 0 && state.version() != 0 && !state.is_exact() && !state.is_incomplete();
    if (!is_unlisted || store.get_files().get_overlays().find_overlay(state.id()) != nullptr) continue;
    missing_states.emplace_back(state).set_is_incomplete(true);
  }
  return missing_states;
}

Status check_overlays_are_dispensable(const CopyStore& store, const OverlayStates& backup_states) {
  RETURN_IF_ERROR(store.check_ready());
  for (const OverlayDamage& damage : store.get_files().get_overlays().list_damages()) {
    const auto is_replacement = [&](const pb::OverlayState& state) {
      return format_overlay_id(state.id()) == format_overlay_id(damage.state.id()) && !state.is_incomplete() &&
             state.version() >= damage.state.version();
    };
    if (damage.has_no_source || std::ranges::none_of(backup_states, is_replacement)) continue;
    return make_error(ErrorCode::kUnavailable, "the primary first needs the backup's writes to image={}",
                      damage.state.id().image_id());
  }
  return {};
}

}  // namespace tidemark
