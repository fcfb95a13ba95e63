#include "nbd/nbd_negotiation.h"

#include <cstring>
#include <set>

#include "base/object_bytes.h"
#include "nbd/export_request.h"
#include "nbd/nbd_protocol.h"

namespace tidemark::nbd {
namespace {

constexpr uint32_t kMaximumOptionBytes = 64 << 10;
constexpr uint32_t kMinimumBlockBytes = 1;
constexpr uint32_t kPreferredBlockBytes = 4096;
constexpr size_t kExportNamePaddingBytes = 124;

// Reads the fields of an option. Past the end it returns zeros, and the option counts as malformed.
class FieldReader {
 public:
  explicit FieldReader(std::string_view data) : rest_(data) {}

  template <typename Integer>
  uint32_t read_integer() {
    Integer value = 0;
    std::ranges::copy(to_bytes(read_bytes(sizeof(value))), value.data());
    return value;
  }

  std::string_view read_string() {
    const uint32_t length = read_integer<Uint32>();
    is_malformed_ |= length > kMaximumStringBytes;
    return read_bytes(length);
  }

  bool is_malformed() const { return is_malformed_; }
  bool is_complete() const { return !is_malformed_ && rest_.empty(); }

 private:
  std::string_view read_bytes(size_t length) {
    is_malformed_ |= length > rest_.size();
    if (is_malformed_) return {};
    const std::string_view bytes = rest_.substr(0, length);
    rest_.remove_prefix(length);
    return bytes;
  }

  std::string_view rest_;
  bool is_malformed_ = false;
};

template <typename... Fields>
std::string encode_fields(const Fields&... fields) {
  std::string bytes;
  append_fields(bytes, fields...);
  return bytes;
}

OptionReplyType get_refusal_type(const Error& error) {
  if (error.code == ErrorCode::kPermissionDenied) return kReplyErrorPolicy;
  return is_retryable(error) ? kReplyErrorShutdown : kReplyErrorUnknown;
}

// Scripts parse the description, so only an attachment gets a second field.
std::string format_description(const OpenExport& opened) {
  std::string description = fmt::format("restore_generation={}", opened.device->get_restore_generation());
  const uint32_t sector_bytes = opened.device->get_sector_bytes();
  if (opened.attachment.id != 0 && sector_bytes != kDefaultSectorBytes)
    description += fmt::format(" sector_size={}", sector_bytes);
  return description;
}

class Negotiation {
 public:
  Negotiation(ClientConnection& connection, ExportCatalog& catalog, uint32_t client_flags, TlsPolicy tls_policy)
      : connection_(connection), catalog_(catalog), client_flags_(client_flags), tls_policy_(tls_policy) {}

  Task<Result<std::optional<NegotiatedExport>>> run(ByteStream& stream) {
    while (!result_.device && !is_starting_tls_) {
      CO_ASSIGN_OR_RETURN(const std::string data, co_await read_option(stream));
      const Status status = co_await handle_option(data);
      CO_RETURN_IF_ERROR(co_await write_bytes(stream, to_bytes(output_)));
      output_.clear();
      CO_RETURN_IF_ERROR(status);
    }
    if (is_starting_tls_) co_return std::nullopt;
    co_return std::move(result_);
  }

 private:
  Task<Result<std::string>> read_option(ByteStream& stream) {
    OptionHeader header{};
    CO_RETURN_IF_ERROR(co_await read_exactly(stream, get_mutable_object_bytes(header)));
    if (header.magic != kOptionMagic) {
      co_return make_error(ErrorCode::kInvalidArgument, "invalid NBD option magic={:#x}", header.magic.value());
    }
    if (header.length > kMaximumOptionBytes) {
      co_return make_error(ErrorCode::kLimitExceeded, "NBD option length={} exceeds the limit of {}",
                           header.length.value(), kMaximumOptionBytes);
    }
    option_ = header.option;
    const Buffer data = Buffer::allocate(header.length);
    CO_RETURN_IF_ERROR(co_await read_exactly(stream, data.get_span()));
    co_return std::string(to_text(data.get_span()));
  }

  // An error ends the connection.
  Task<Status> handle_option(std::string_view data) {
    if (option_ == kOptionAbort) {
      add_reply(kReplyAck);
      co_return make_error(ErrorCode::kUnavailable, "the NBD client ended the negotiation");
    }
    if (option_ == kOptionExportName) co_return co_await handle_export_name(std::string(data));

    const bool takes_no_data =
        option_ == kOptionList || option_ == kOptionStartTls || option_ == kOptionStructuredReply;
    if (tls_policy_ == TlsPolicy::kRequired && option_ != kOptionStartTls) {
      add_reply(kReplyErrorTlsRequired, "this address requires TLS and a client certificate; use an nbds:// URI");
    } else if (takes_no_data && !data.empty()) {
      add_reply(kReplyErrorInvalid, "this option takes no data");
    } else if (option_ == kOptionList) {
      handle_list();
    } else if (option_ == kOptionStartTls) {
      handle_start_tls();
    } else if (option_ == kOptionStructuredReply) {
      result_.has_structured_replies = true;
      add_reply(kReplyAck);
    } else if (option_ == kOptionInfo || option_ == kOptionGo) {
      co_await handle_info(FieldReader(data));
    } else if (option_ == kOptionListMetaContext || option_ == kOptionSetMetaContext) {
      handle_meta_context(FieldReader(data));
    } else {
      add_reply(kReplyErrorUnsupported);
    }
    co_return {};
  }

  // This option has no error reply.
  Task<Status> handle_export_name(std::string name) {
    if (tls_policy_ == TlsPolicy::kRequired)
      co_return make_error(ErrorCode::kPermissionDenied, "NBD requires TLS here");
    CO_ASSIGN_OR_RETURN(OpenExport opened, co_await open_requested_export(catalog_, name));
    append_fields(output_, describe_export(opened));
    if ((client_flags_ & kFlagNoZeroes) == 0) output_.append(kExportNamePaddingBytes, '\0');
    co_await select_export(name, std::move(opened));
    co_return {};
  }

  void handle_list() {
    for (const std::string& name : catalog_.list_exports())
      add_reply(kReplyServer, encode_fields(Uint32(name.size())) + name);
    add_reply(kReplyAck);
  }

  void handle_start_tls() {
    if (tls_policy_ == TlsPolicy::kUnsupported) {
      add_reply(kReplyErrorPolicy, "this server has no TLS certificate");
    } else if ((client_flags_ & kFlagFixedNewstyle) == 0) {
      add_reply(kReplyErrorPolicy, "TLS requires fixed newstyle negotiation");
    } else if (tls_policy_ == TlsPolicy::kEstablished) {
      add_reply(kReplyErrorInvalid, "TLS is already established");
    } else {
      is_starting_tls_ = true;
      add_reply(kReplyAck);
    }
  }

  Task<> handle_info(FieldReader reader) {
    const std::string name(reader.read_string());
    std::set<uint32_t> requested_types;
    for (uint32_t count = reader.read_integer<Uint16>(); count > 0 && !reader.is_malformed(); --count) {
      requested_types.insert(reader.read_integer<Uint16>());
    }
    if (!reader.is_complete()) co_return add_reply(kReplyErrorInvalid, "malformed option");

    Result<OpenExport> opened = co_await open_requested_export(catalog_, name);
    if (!opened) {
      co_return add_reply(get_refusal_type(opened.error()),
                          truncate_string(opened.error().message, kMaximumStringBytes));
    }
    add_reply(kReplyInfo, encode_fields(Uint16(kInfoExport), describe_export(*opened)));
    add_reply(kReplyInfo, encode_fields(Uint16(kInfoBlockSize), Uint32(kMinimumBlockBytes),
                                        Uint32(kPreferredBlockBytes), Uint32(kMaximumPayloadBytes)));
    if (requested_types.contains(kInfoName)) add_reply(kReplyInfo, encode_fields(Uint16(kInfoName)) + name);
    if (requested_types.contains(kInfoDescription)) {
      add_reply(kReplyInfo, encode_fields(Uint16(kInfoDescription)) + format_description(*opened));
    }
    add_reply(kReplyAck);
    if (option_ == kOptionGo) co_await select_export(name, std::move(*opened));
  }

  void handle_meta_context(FieldReader reader) {
    const bool is_list = option_ == kOptionListMetaContext;
    if (!is_list) context_export_name_.reset();
    const std::string_view export_name = reader.read_string();
    uint32_t query_count = reader.read_integer<Uint32>();
    bool is_matched = is_list && query_count == 0;
    for (; query_count > 0 && !reader.is_malformed(); --query_count) {
      const std::string_view query = reader.read_string();
      is_matched |= query == kAllocationContextName || (is_list && query == "base:");
    }
    if (!reader.is_complete()) return add_reply(kReplyErrorInvalid, "malformed option");
    if (!is_list && !result_.has_structured_replies) {
      return add_reply(kReplyErrorInvalid, "negotiate structured replies first");
    }
    if (is_matched) {
      add_reply(kReplyMetaContext,
                encode_fields(Uint32(is_list ? 0 : kAllocationContextId)).append(kAllocationContextName));
      if (!is_list) context_export_name_ = export_name;
    }
    add_reply(kReplyAck);
  }

  ExportDescription describe_export(const OpenExport& opened) const {
    uint16_t flags = kFlagHasFlags | kFlagSendFlush | kFlagSendFua | kFlagSendTrim | kFlagSendWriteZeroes;
    if (result_.has_structured_replies) flags |= kFlagSendDontFragment;
    // See ConnectionRegistry::revoke_remote_writers.
    if (opened.attachment.id != 0 || !connection_.is_remote()) flags |= kFlagCanMultiConnection;
    return {.size_bytes = opened.device->get_size(), .flags = flags};
  }

  Task<> select_export(std::string name, OpenExport opened) {
    result_.device = std::move(opened.device);
    result_.name = std::move(opened.name);
    result_.has_allocation_context = context_export_name_ == name;
    co_await result_.device->attach_client(connection_, opened.attachment);
  }

  void add_reply(OptionReplyType type, std::string_view data = {}) {
    append_fields(output_, OptionReplyHeader{.option = option_, .type = type, .length = data.size()});
    output_ += data;
  }

  ClientConnection& connection_;
  ExportCatalog& catalog_;
  const uint32_t client_flags_;
  const TlsPolicy tls_policy_;
  uint32_t option_ = 0;  // The one being answered.
  std::string output_;
  std::optional<std::string> context_export_name_;  // The export for which base:allocation was selected.
  bool is_starting_tls_ = false;
  NegotiatedExport result_;
};

}  // namespace

Task<Result<uint32_t>> exchange_greeting(ByteStream& stream) {
  Greeting greeting;
  CO_RETURN_IF_ERROR(co_await write_bytes(stream, get_object_bytes(greeting)));
  Uint32 client_flags = 0;
  CO_RETURN_IF_ERROR(co_await read_exactly(stream, get_mutable_object_bytes(client_flags)));
  if ((client_flags & ~uint32_t{greeting.flags}) != 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "unknown NBD client_flags={:#x}", client_flags.value());
  }
  co_return client_flags.value();
}

Task<Result<std::optional<NegotiatedExport>>> negotiate_options(ByteStream& stream, ClientConnection& connection,
                                                                ExportCatalog& catalog, uint32_t client_flags,
                                                                TlsPolicy tls_policy) {
  Negotiation negotiation(connection, catalog, client_flags, tls_policy);
  co_return co_await negotiation.run(stream);
}

}  // namespace tidemark::nbd
