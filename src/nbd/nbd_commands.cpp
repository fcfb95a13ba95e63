#include "nbd/nbd_commands.h"

namespace tidemark::nbd {
namespace {

// A client asks again for the part that a block status reply does not cover.
constexpr size_t kMaximumDescriptorCount = 4096;
// QEMU treats a sector that begins in a hole as zeros, so a block with any data is reported as data.
constexpr uint64_t kStatusBlockBytes = 4096;

std::optional<uint16_t> get_permitted_flags(uint16_t command, const NegotiatedExport& session) {
  switch (command) {
    case kCommandRead:
      return kCommandFlagFua | (session.has_structured_replies ? kCommandFlagDontFragment : 0);
    case kCommandWrite:
    case kCommandFlush:
    case kCommandTrim:
      return kCommandFlagFua;
    case kCommandWriteZeroes:
      return kCommandFlagFua | kCommandFlagNoHole;
    case kCommandBlockStatus:
      if (!session.has_allocation_context) return std::nullopt;
      return kCommandFlagFua | kCommandFlagRequestOne;
    default:
      return std::nullopt;
  }
}

ErrorNumber get_error_number(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return kErrorInvalid;
    case ErrorCode::kNoSpace:
      return kErrorNoSpace;
    case ErrorCode::kPermissionDenied:
      return kErrorPermission;
    default:
      return kErrorIo;
  }
}

Reply create_simple_reply(const Request& request, uint32_t error_number, Buffer payload = {}) {
  Reply reply{.payload = std::move(payload)};
  append_fields(reply.header, SimpleReply{.error = error_number, .cookie = request.cookie});
  return reply;
}

template <typename... Fields>
Reply create_structured_reply(const Request& request, ChunkType type, Buffer payload, const Fields&... fields) {
  Reply reply{.payload = std::move(payload)};
  const size_t length = (sizeof(fields) + ... + reply.payload.size());
  append_fields(reply.header, ChunkHeader{.type = type, .cookie = request.cookie, .length = length}, fields...);
  return reply;
}

Buffer encode_block_descriptors(Extent range, const std::vector<Extent>& data_extents, size_t descriptor_limit) {
  std::vector<BlockDescriptor> descriptors;
  uint64_t position = range.offset;
  const auto extend_to = [&](uint64_t end, uint32_t state) {
    end = std::min(end, range.get_end());
    if (end <= position) return;
    if (descriptors.empty() || descriptors.back().state != state) descriptors.push_back({.length = 0, .state = state});
    descriptors.back().length += end - position;
    position = end;
  };
  for (const Extent extent : data_extents) {
    extend_to(round_down(extent.offset, kStatusBlockBytes), kStateHole | kStateZero);
    extend_to(round_up(extent.get_end(), kStatusBlockBytes), 0);
  }
  extend_to(range.get_end(), kStateHole | kStateZero);
  const size_t descriptor_count = std::min(descriptors.size(), descriptor_limit);
  return Buffer::copy_from({descriptors.front().length.data(), descriptor_count * sizeof(BlockDescriptor)});
}

}  // namespace

Status validate_request(const Request& request, const NegotiatedExport& session) {
  const uint16_t command = request.command;
  const uint64_t offset = request.offset;
  const uint32_t length = request.length;
  const std::optional<uint16_t> permitted_flags = get_permitted_flags(command, session);
  if (!permitted_flags) return make_error(ErrorCode::kInvalidArgument, "command={} was not negotiated", command);
  if ((request.flags & ~*permitted_flags) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "invalid flags={:#x} for command={}", request.flags.value(),
                      command);
  }
  if (command == kCommandFlush) {
    if (offset == 0 && length == 0) return {};
    return make_error(ErrorCode::kInvalidArgument, "a flush must have offset=0 and length=0");
  }
  const uint64_t size_bytes = session.device->get_size();
  if (offset > size_bytes || length > size_bytes - offset) {
    const bool is_write = command == kCommandWrite || command == kCommandWriteZeroes;
    return make_error(is_write ? ErrorCode::kNoSpace : ErrorCode::kInvalidArgument,
                      "offset={} and length={} exceed size_bytes={}", offset, length, size_bytes);
  }
  if (length == 0 || get_payload_bytes(request) > kMaximumPayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument, "length={} is not between 1 and {}", length, kMaximumPayloadBytes);
  }
  return {};
}

uint64_t get_payload_bytes(const Request& request) {
  if (request.command == kCommandRead || request.command == kCommandWrite) return request.length;
  return request.command == kCommandBlockStatus ? kMaximumDescriptorCount * sizeof(BlockDescriptor) : 0;
}

bool is_query(const Request& request) {
  return request.command == kCommandRead || request.command == kCommandBlockStatus;
}

Task<Reply> execute_query(Request request, const NegotiatedExport& session) {
  const Extent extent{request.offset, request.length};
  if (request.command == kCommandRead) {
    Result<Buffer> data = co_await session.device->read(extent);
    if (!data) co_return create_error_reply(request, data.error(), session);
    TIDEMARK_CHECK(data->size() == extent.length, "read returned {} of {} bytes", data->size(), extent.length);
    if (!session.has_structured_replies) co_return create_simple_reply(request, 0, std::move(*data));
    co_return create_structured_reply(request, kChunkOffsetData, std::move(*data), request.offset);
  }
  const bool requests_one = (request.flags & kCommandFlagRequestOne) != 0;
  auto listing =
      requests_one ? session.device->list_first_data_extents(extent) : session.device->list_data_extents(extent);
  const Result<std::vector<Extent>> data_extents = co_await std::move(listing);
  if (!data_extents) co_return create_error_reply(request, data_extents.error(), session);
  const size_t descriptor_limit = requests_one ? 1 : kMaximumDescriptorCount;
  co_return create_structured_reply(request, kChunkBlockStatus,
                                    encode_block_descriptors(extent, *data_extents, descriptor_limit),
                                    Uint32(kAllocationContextId));
}

Task<Status> execute_modification(const Request& request, Buffer payload, BlockDevice& device) {
  const bool force_unit_access = (request.flags & kCommandFlagFua) != 0;
  if (request.command == kCommandWrite) return device.write(request.offset, std::move(payload), force_unit_access);
  if (request.command == kCommandFlush) return device.flush();
  const bool may_deallocate = (request.flags & kCommandFlagNoHole) == 0;
  return device.write_zeros({request.offset, request.length}, may_deallocate, force_unit_access);
}

Reply create_modification_reply(const Request& request, const Status& status, const NegotiatedExport& session) {
  return status ? create_simple_reply(request, 0) : create_error_reply(request, status.error(), session);
}

Reply create_error_reply(const Request& request, const Error& error, const NegotiatedExport& session) {
  const ErrorNumber error_number = get_error_number(error.code);
  if (!session.has_structured_replies) return create_simple_reply(request, error_number);
  // QEMU drops the connection on an error chunk above 1000 bytes.
  constexpr size_t kMaximumMessageBytes = 512;
  const std::string_view message = truncate_string(error.message, kMaximumMessageBytes);
  return create_structured_reply(request, kChunkError, Buffer::copy_from(to_bytes(message)), Uint32(error_number),
                                 Uint16(message.size()));
}

}  // namespace tidemark::nbd
