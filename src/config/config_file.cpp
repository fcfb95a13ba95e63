#include "config/config_file.h"

#include "base/log.h"
#include "base/release.h"
#include "config/common_keys.h"
#include "io/network/address.h"

namespace tidemark {
namespace {

constexpr ValueRange<uint64_t> kMemoryBytesRange{kMinimumMemoryBytes, kMaximumMemoryBytes};
// The minimum holds the largest batch.
constexpr ValueRange<uint64_t> kApplianceBufferBytesRange{64 * kMebibyte, kMaximumMemoryBytes};
constexpr ValueRange<Duration> kGrantTimeoutRange{kMinimumGrantTimeout, kMaximumGrantTimeout};
constexpr ValueRange<uint32_t> kWanConnectionCountRange{1, 64};

Result<std::string> convert_tcp_address(const std::string& address) {
  RETURN_IF_ERROR(parse_host_and_port(address));
  return address;
}

Result<std::string> convert_https_endpoint(const std::string& endpoint) {
  constexpr std::string_view kScheme = "https://";
  std::string address = endpoint.starts_with(kScheme) ? endpoint.substr(kScheme.size()) : endpoint;
  if (address.ends_with('/')) address.pop_back();
  if (address.contains('/')) {
    return make_error(ErrorCode::kInvalidArgument, R"(expected "HOST:PORT" or "https://HOST:PORT", got "{}")",
                      endpoint);
  }
  return convert_tcp_address(address);
}

void read_nbd_address(TableReader& reader, std::string& target, KeyPresence presence) {
  reader.read_text("nbd_address", target, presence, [&reader](const std::string& address) -> Result<std::string> {
    const std::optional<std::string> socket_path = get_unix_socket_path(address);
    if (!socket_path) return convert_tcp_address(address);
    ASSIGN_OR_RETURN(const std::string path, reader.resolve_path(*socket_path));
    return "unix:" + path;
  });
  if (is_wildcard_address(target)) {
    reader.add_error("nbd_address", "NBD URIs contain this address, so it must name one interface");
  }
}

void read_tls_files(TableReader& reader, TlsFiles& tls) {
  reader.read_required_table("tls", [&tls](TableReader& table) {
    table.read_path("authority", tls.authority_path, kRequired);
    table.read_path("certificate", tls.certificate_path, kRequired);
    table.read_path("key", tls.key_path, kRequired);
  });
}

void read_pairing(TableReader& reader, auto& config) {
  read_choice(reader, "direction", config.direction, kOptional,
              {{"forward", Direction::kForward}, {"reverse", Direction::kReverse}});
  reader.read_list("paired_appliances", config.paired_appliances,
                   config.direction == Direction::kReverse ? kRequired : kOptional, convert_tcp_address);
}

template <bool kExaminesFiles>
void read_splitter(TableReader& reader, SplitterConfig& config) {
  reader.read_text("name", config.name, kRequired, make_name_converter("host"));
  reader.read_path("data_directory", config.data_directory, kRequired);
  read_nbd_address(reader, config.nbd_address, kRequired);
  reader.read_list("appliances", config.appliances, kRequired, convert_tcp_address);
  read_pairing(reader, config);
  reader.read_size("buffer_size", config.buffer_bytes, kMemoryBytesRange);
  uint64_t spill_bytes = UINT64_MAX;
  reader.read_size("spill_size", spill_bytes, {0, kMaximumSpillBytes});
  if (spill_bytes != UINT64_MAX) config.spill_bytes = spill_bytes;
  reader.read_rate("background_verify_rate", config.background_verify_bytes_per_second, {0, kGibibyte});
  reader.read_path("runtime_directory", config.runtime_directory, kOptional);
  reader.read_text("machine_id", config.machine_id, kOptional, make_name_converter("machine"));
  bool defers_writes = false;
  reader.read_flag("defer_writes", defers_writes);
  if (defers_writes) {
    spdlog::warn(
        "obsolete_setting key=defer_writes: every write is in its volume when it is acknowledged; remove the key");
  }
  reader.read_duration("grant_timeout", config.grant_timeout, kGrantTimeoutRange);
  read_choice(reader, "compression_stage", config.compression_stage, kOptional,
              {{"relay", CompressionStage::kRelay}, {"splitter", CompressionStage::kSplitter}});
  read_tls_files(reader, config.tls);
  read_volumes(reader, config.volumes, kExaminesFiles);
}

void read_appliance_addresses(TableReader& reader, ApplianceConfig& config) {
  reader.read_text("listen_address", config.listen_address, kRequired, convert_tcp_address);
  config.address = config.listen_address;
  reader.read_text("address", config.address, kOptional, convert_tcp_address);
  config.wan_address = config.address;
  reader.read_text("wan_address", config.wan_address, kOptional, convert_tcp_address);
  if (is_wildcard_address(config.address) || is_wildcard_address(config.wan_address)) {
    reader.add_error(is_wildcard_address(config.address) ? "address" : "wan_address",
                     "other nodes cannot connect to a wildcard address; set the address at which they reach this one");
  }
  reader.read_text("api_address", config.api_address, kRequired, convert_tcp_address);
  read_nbd_address(reader, config.nbd_address, config.site == Site::kRecovery ? kRequired : kOptional);
}

void read_appliance(TableReader& reader, ApplianceConfig& config) {
  reader.read_text("name", config.name, kRequired, make_name_converter("appliance"));
  read_pairing(reader, config);
  Site location = Site::kSource;
  read_site(reader, location);
  config.site = get_site_role(config.direction, location);
  reader.read_path("data_directory", config.data_directory, kRequired);
  reader.read_path("runtime_directory", config.runtime_directory, kOptional);
  read_appliance_addresses(reader, config);
  reader.read_list("etcd_endpoints", config.etcd_endpoints, kRequired, convert_https_endpoint);
  reader.read_list("remote_appliances", config.remote_appliances, kRequired, convert_tcp_address);
  reader.read_count("wan_connections", config.wan_connection_count, kWanConnectionCountRange);
  reader.read_count("watermark_rate", config.watermark_rate, {1, 1'000'000});
  reader.read_size("buffer_size", config.buffer_bytes, kApplianceBufferBytesRange);
  reader.read_path("archive_key_file", config.archive_key_path, kOptional);
  reader.read_path("s3_settings_file", config.s3_settings_path, kOptional);
  reader.read_size("cache_size", config.cache_bytes, kMemoryBytesRange);
  reader.read_count("initial_cluster_version", config.initial_cluster_version,
                    {1, get_release().maximum_cluster_version});
  read_tls_files(reader, config.tls);
}

void read_client(TableReader& reader, ClientConfig& config) {
  reader.read_list("source_endpoints", config.source_endpoints, kOptional, convert_https_endpoint);
  reader.read_list("recovery_endpoints", config.recovery_endpoints,
                   config.source_endpoints.empty() ? kRequired : kOptional, convert_https_endpoint);
  reader.read_list("reverse_source_endpoints", config.reverse_source_endpoints, kOptional, convert_https_endpoint);
  reader.read_list("reverse_recovery_endpoints", config.reverse_recovery_endpoints, kOptional, convert_https_endpoint);
  read_tls_files(reader, config.tls);
}

template <typename Config>
Result<Config> load_config(const std::string& path, void (*read_keys)(TableReader&, Config&)) {
  Config config;
  RETURN_IF_ERROR(TableReader::read_file(path, [&](TableReader& reader) { read_keys(reader, config); }));
  return config;
}

}  // namespace

Result<SplitterConfig> load_splitter_config(const std::string& path) { return load_config(path, read_splitter<true>); }
Result<SplitterConfig> load_splitter_daemon_config(const std::string& path) {
  return load_config(path, read_splitter<false>);
}
Result<ApplianceConfig> load_appliance_config(const std::string& path) { return load_config(path, read_appliance); }
Result<ClientConfig> load_client_config(const std::string& path) { return load_config(path, read_client); }

}  // namespace tidemark
