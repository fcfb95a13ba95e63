// The format_*_config functions of config_file.h.
#include <toml++/toml.h>

#include <sstream>

#include "config/config_file.h"

namespace tidemark {
namespace {

std::string quote_text(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string format_text_line(std::string_view key, const std::string& value) {
  return value.empty() ? "" : fmt::format("{} = {}\n", key, quote_text(value));
}

std::string format_list_line(std::string_view key, std::vector<std::string> values) {
  for (std::string& value : values) value = quote_text(value);
  return fmt::format("{} = [{}]\n", key, fmt::join(values, ", "));
}

std::string format_optional_list_line(std::string_view key, const std::vector<std::string>& values) {
  return values.empty() ? "" : format_list_line(key, values);
}

std::string format_pairing_lines(const auto& config) {
  return (config.direction == Direction::kReverse ? "direction = \"reverse\"\n" : "") +
         format_optional_list_line("paired_appliances", config.paired_appliances);
}

// Unlike format_size and format_duration, these do not round.
std::string format_exact_size(uint64_t bytes) {
  return bytes % kMebibyte == 0 ? fmt::format("{}MiB", bytes / kMebibyte) : std::to_string(bytes);
}
std::string format_exact_duration(Duration duration) {
  return duration % 1ms == 0ms ? fmt::format("{}ms", duration / 1ms) : fmt::format("{}us", duration / 1us);
}

std::string format_tls_table(const TlsFiles& tls) {
  return "\n[tls]\n" + format_text_line("authority", tls.authority_path) +
         format_text_line("certificate", tls.certificate_path) + format_text_line("key", tls.key_path);
}

std::string format_volume_table(const VolumeConfig& volume) {
  return "\n[[volume]]\n" + format_text_line("name", volume.name) + format_text_line("path", volume.path) +
         format_text_line("state_path", volume.state_path) + (volume.is_write_through ? "write_through = true\n" : "") +
         (volume.sector_bytes != 0 ? fmt::format("sector_size = {}\n", volume.sector_bytes) : "");
}

}  // namespace

std::string format_splitter_config(const SplitterConfig& config) {
  std::string text = format_text_line("name", config.name);
  text += format_text_line("data_directory", config.data_directory);
  text += format_text_line("nbd_address", config.nbd_address);
  text += format_list_line("appliances", config.appliances);
  text += format_pairing_lines(config);
  text += format_text_line("buffer_size", format_exact_size(config.buffer_bytes));
  text += format_text_line("runtime_directory", config.runtime_directory);
  if (!config.machine_id.empty()) text += format_text_line("machine_id", config.machine_id);
  if (config.spill_bytes) text += format_text_line("spill_size", format_exact_size(*config.spill_bytes));
  if (const uint64_t rate = config.background_verify_bytes_per_second;
      rate != SplitterConfig().background_verify_bytes_per_second) {
    text += format_text_line("background_verify_rate", format_exact_size(rate) + "/s");
  }
  text += format_text_line("compression_stage",
                           config.compression_stage == CompressionStage::kRelay ? "relay" : "splitter");
  if (config.grant_timeout != SplitterConfig().grant_timeout)
    text += format_text_line("grant_timeout", format_exact_duration(config.grant_timeout));
  text += format_tls_table(config.tls);
  for (const VolumeConfig& volume : config.volumes) text += format_volume_table(volume);
  return text;
}

std::string format_appliance_config(const ApplianceConfig& config) {
  std::string text = format_text_line("name", config.name);
  text += format_text_line("site", std::string(get_site_name(get_location(config.direction, config.site))));
  text += format_text_line("data_directory", config.data_directory);
  text += format_text_line("runtime_directory", config.runtime_directory);
  text += format_text_line("listen_address", config.listen_address);
  text += format_text_line("address", config.address);
  text += format_text_line("wan_address", config.wan_address);
  text += format_text_line("api_address", config.api_address);
  text += format_text_line("nbd_address", config.nbd_address);
  text += format_list_line("etcd_endpoints", config.etcd_endpoints);
  text += format_list_line("remote_appliances", config.remote_appliances);
  text += format_pairing_lines(config);
  text += fmt::format("wan_connections = {}\n", config.wan_connection_count);
  text += format_text_line("buffer_size", format_exact_size(config.buffer_bytes));
  text += format_text_line("archive_key_file", config.archive_key_path);
  text += format_text_line("s3_settings_file", config.s3_settings_path);
  if (config.cache_bytes != 0) text += format_text_line("cache_size", format_exact_size(config.cache_bytes));
  if (config.initial_cluster_version != 0) {
    text += fmt::format("initial_cluster_version = {}\n", config.initial_cluster_version);
  }
  return text + format_tls_table(config.tls);
}

std::string format_client_config(const ClientConfig& config) {
  return format_list_line("source_endpoints", config.source_endpoints) +
         format_list_line("recovery_endpoints", config.recovery_endpoints) +
         format_optional_list_line("reverse_source_endpoints", config.reverse_source_endpoints) +
         format_optional_list_line("reverse_recovery_endpoints", config.reverse_recovery_endpoints) +
         format_tls_table(config.tls);
}

}  // namespace tidemark
