// Runs an NBD connection on mostly well-formed options and requests with arbitrary fields, mixed with raw bytes.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/input_stream.h"
#include "nbd/nbd_protocol.h"
#include "nbd/nbd_transmission.h"
#include "support/memory_export_catalog.h"
#include "support/simulated_runtime.h"

namespace tidemark::nbd {
namespace {

constexpr uint64_t kExportBytes = 16 * MemoryExportCatalog::kBlockBytes;

// Returns a value up to `typical_maximum`, and sometimes any value.
template <typename T>
T consume_value(FuzzedDataProvider& provider, T typical_maximum) {
  const bool is_typical = provider.ConsumeIntegralInRange(0, 7) != 7;
  return is_typical ? provider.ConsumeIntegralInRange<T>(0, typical_maximum) : provider.ConsumeIntegral<T>();
}

void append_string(std::string& bytes, std::string_view text) {
  append_fields(bytes, Uint32(text.size()));
  bytes += text;
}

void append_option(std::string& bytes, FuzzedDataProvider& provider) {
  const auto option = consume_value<uint32_t>(provider, kOptionSetMetaContext);
  std::string data;
  if (provider.ConsumeBool()) {
    data = provider.ConsumeRandomLengthString();
  } else if (option == kOptionExportName) {
    data = "disk";
  } else if (option == kOptionInfo || option == kOptionGo) {
    append_string(data, "disk");
    append_fields(data, Uint16(1), Uint16(consume_value<uint16_t>(provider, kInfoBlockSize)));
  } else if (option == kOptionListMetaContext || option == kOptionSetMetaContext) {
    append_string(data, "disk");
    append_fields(data, Uint32(1));
    append_string(data, kAllocationContextName);
  }
  append_fields(bytes, OptionHeader{kOptionMagic, option, data.size()});
  bytes += data;
}

void append_request(std::string& bytes, FuzzedDataProvider& provider) {
  const Request request{.magic = kRequestMagic,
                        .flags = consume_value<uint16_t>(provider, kCommandFlagRequestOne),
                        .command = consume_value<uint16_t>(provider, kCommandBlockStatus),
                        .cookie = 0,
                        .offset = consume_value<uint64_t>(provider, kExportBytes),
                        .length = consume_value<uint32_t>(provider, kExportBytes)};
  append_fields(bytes, request);
  if (request.command == kCommandWrite) bytes.append(std::min<size_t>(request.length, kExportBytes), 'x');
}

std::string generate_client_bytes(FuzzedDataProvider& provider) {
  std::string bytes;
  append_fields(bytes, Uint32(consume_value<uint32_t>(provider, kFlagFixedNewstyle | kFlagNoZeroes)));
  for (int count = provider.ConsumeIntegralInRange(1, 6); count > 0; --count) append_option(bytes, provider);
  for (int count = provider.ConsumeIntegralInRange(0, 20); count > 0; --count) append_request(bytes, provider);
  return bytes + provider.ConsumeRemainingBytesAsString();
}

Task<Status> serve_connection(Runtime& runtime, ByteStream& stream, ExportCatalog& catalog, TlsPolicy tls_policy) {
  CO_ASSIGN_OR_RETURN(const uint32_t client_flags, co_await exchange_greeting(stream));
  StreamConnection connection(stream, nullptr);
  CO_ASSIGN_OR_RETURN(auto session, co_await negotiate_options(stream, connection, catalog, client_flags, tls_policy));
  if (!session) co_return {};
  TIDEMARK_CHECK(tls_policy != TlsPolicy::kRequired, "an export was opened without TLS");
  TransmissionContext context(runtime, {.connection_bytes = kExportBytes, .total_bytes = kExportBytes});
  co_return co_await serve_requests(context, stream, connection, std::move(*session));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  const TlsPolicy tls_policy = provider.PickValueInArray(
      {TlsPolicy::kUnsupported, TlsPolicy::kOptional, TlsPolicy::kRequired, TlsPolicy::kEstablished});
  const size_t maximum_read_bytes = provider.PickValueInArray<size_t>({SIZE_MAX, 5000, 27});
  InputStream stream(generate_client_bytes(provider), maximum_read_bytes);

  SimulatedWorld world;
  MemoryFileSystem file_system;
  SimulatedRuntime runtime(world, file_system);
  MemoryExportCatalog catalog(kExportBytes);
  std::ignore = world.scheduler.run_until_complete(serve_connection(runtime, stream, catalog, tls_policy));
  TIDEMARK_CHECK(catalog.open_count == 0, "open_count={}", catalog.open_count);
  return 0;
}

}  // namespace tidemark::nbd
