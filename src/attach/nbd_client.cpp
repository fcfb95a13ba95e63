#include "attach/nbd_client.h"

#include <charconv>

#include "base/object_bytes.h"
#include "io/tls/tls_stream.h"
#include "nbd/nbd_protocol.h"

namespace tidemark::attach {
namespace {

constexpr uint32_t kReplyErrorBit = uint32_t{1} << 31;

struct OptionReply {
  uint32_t type = 0;
  std::string data;
};

Task<Status> send_option(ByteStream& stream, nbd::Option option, std::string data) {
  std::string message;
  nbd::append_fields(message, nbd::OptionHeader{nbd::kOptionMagic, option, data.size()});
  message += data;
  co_return co_await write_bytes(stream, to_bytes(message));
}

ErrorCode get_refusal_code(uint32_t reply_type) {
  if (reply_type == nbd::kReplyErrorPolicy) return ErrorCode::kPermissionDenied;
  return reply_type == nbd::kReplyErrorUnknown ? ErrorCode::kNotFound : ErrorCode::kUnavailable;
}

// A TLS failure ends with a renewed certificate, so it must not look like a refusal by the server's policy.
Status convert_tls_error(Status status) {
  if (has_error_code(status, ErrorCode::kPermissionDenied)) status.error().code = ErrorCode::kFailedPrecondition;
  return status;
}

Task<Result<OptionReply>> read_option_reply(ByteStream& stream) {
  nbd::OptionReplyHeader header{};
  CO_RETURN_IF_ERROR(convert_tls_error(co_await read_exactly(stream, get_mutable_object_bytes(header))));
  if (header.magic != nbd::kOptionReplyMagic || header.length > 2 * nbd::kMaximumStringBytes) {
    co_return make_error(ErrorCode::kUnavailable, "invalid NBD option reply with magic={:#x} length={}",
                         header.magic.value(), header.length.value());
  }
  const Buffer data = Buffer::allocate(header.length);
  CO_RETURN_IF_ERROR(convert_tls_error(co_await read_exactly(stream, data.get_span())));
  const std::string_view text = to_text(data.get_span());
  if ((header.type & kReplyErrorBit) != 0) co_return make_error(get_refusal_code(header.type), "{}", text);
  co_return OptionReply{header.type, std::string(text)};
}

template <typename Field>
bool consume_field(std::string_view& data, Field& field) {
  if (data.size() < sizeof(field)) return false;
  data.copy(reinterpret_cast<char*>(&field), sizeof(field));
  data.remove_prefix(sizeof(field));
  return true;
}

// Returns false, and leaves `value` unchanged, unless `description` has `prefix` followed by a number.
template <typename Integer>
bool parse_description_field(std::string_view description, std::string_view prefix, Integer& value) {
  const size_t offset = description.find(prefix);
  return offset != std::string_view::npos &&
         std::from_chars(description.begin() + offset + prefix.size(), description.end(), value).ec == std::errc();
}

Task<Result<ExportInfo>> request_export_info(ByteStream& stream, nbd::Option option, ExportRequest request) {
  const std::string name = format_export_request(request);
  std::string option_data;
  nbd::append_fields(option_data, nbd::Uint32(name.size()));
  option_data += name;
  nbd::append_fields(option_data, nbd::Uint16(1), nbd::Uint16(nbd::kInfoDescription));
  CO_RETURN_IF_ERROR(convert_tls_error(co_await send_option(stream, option, std::move(option_data))));

  nbd::ExportDescription description{};
  uint64_t generation = 0;
  uint32_t sector_bytes = kDefaultSectorBytes;
  bool has_description = false;
  bool has_generation = false;
  while (true) {
    CO_ASSIGN_OR_RETURN(const OptionReply reply, co_await read_option_reply(stream));
    if (reply.type == nbd::kReplyAck) break;
    std::string_view data = reply.data;
    nbd::Uint16 info_type = 0;
    if (reply.type != nbd::kReplyInfo || !consume_field(data, info_type)) continue;
    if (info_type == nbd::kInfoExport) has_description = consume_field(data, description);
    if (info_type == nbd::kInfoDescription) {
      has_generation = parse_description_field(data, "restore_generation=", generation);
      parse_description_field(data, "sector_size=", sector_bytes);
    }
  }
  if (has_description && has_generation)
    co_return ExportInfo{description.size_bytes, description.flags, generation, sector_bytes};
  co_return make_error(ErrorCode::kIncompatibleVersion,
                       "the server of export={} reports no restore generation; restart it with Tidemark 0.4.0 or later",
                       request.name);
}

}  // namespace

Task<Result<std::unique_ptr<Socket>>> connect_to_server(SystemRuntime& runtime, std::string address) {
  CO_ASSIGN_OR_RETURN(auto socket, co_await Socket::connect(runtime.get_event_loop(), address));
  nbd::Greeting greeting;
  CO_RETURN_IF_ERROR(co_await read_exactly(*socket, get_mutable_object_bytes(greeting)));
  if (greeting.magic != nbd::kGreetingMagic || greeting.option_magic != nbd::kOptionMagic) {
    co_return make_error(ErrorCode::kFailedPrecondition, "address={} is not an NBD server", address);
  }
  const nbd::Uint32 client_flags = nbd::kFlagFixedNewstyle;
  CO_RETURN_IF_ERROR(co_await write_bytes(*socket, get_object_bytes(client_flags)));
  co_return socket;
}

Task<Result<std::unique_ptr<ByteStream>>> start_tls(Runtime& runtime, std::unique_ptr<Socket> socket,
                                                    TlsCredentials credentials) {
  CO_RETURN_IF_ERROR(co_await send_option(*socket, nbd::kOptionStartTls, ""));
  CO_RETURN_IF_ERROR(co_await read_option_reply(*socket));
  auto stream = std::make_unique<TlsStream>(std::move(socket), &runtime);
  CO_RETURN_IF_ERROR(convert_tls_error(co_await stream->run_client_handshake(credentials, std::nullopt)));
  CO_RETURN_IF_ERROR(convert_tls_error(stream->verify_peer_is_appliance()));
  co_return stream;
}

Task<Result<ExportInfo>> query_export(ByteStream& stream, ExportRequest request) {
  return request_export_info(stream, nbd::kOptionInfo, std::move(request));
}

Task<Result<ExportInfo>> select_export(ByteStream& stream, ExportRequest request) {
  return request_export_info(stream, nbd::kOptionGo, std::move(request));
}

}  // namespace tidemark::attach
