#include "cli/configuration_check.h"

#include <openssl/ssl.h>
#include <unistd.h>

#include <filesystem>

#include "api/status_warnings.h"
#include "certificates/x509.h"
#include "cli/table.h"
#include "io/network/address.h"
#include "splitter/volume_state/state_file.h"

namespace tidemark::cli {
namespace {

using std::filesystem::file_type;

file_type get_file_type(const std::string& path) {
  std::error_code error;
  return std::filesystem::status(path, error).type();
}

// Accepts a missing path.
Status check_path(std::string_view key, const std::string& path, std::initializer_list<file_type> expected_types,
                  std::string_view expected_description) {
  const file_type type = get_file_type(path);
  if (type == file_type::not_found) return {};
  if (access(path.c_str(), R_OK | W_OK) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "this user cannot read and write {}={}: {}", key, path,
                      std::generic_category().message(errno));
  }
  if (std::ranges::count(expected_types, type) != 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}={} is not {}", key, path, expected_description);
}

// The daemon creates a missing state file, but not its directory.
Status check_file_can_be_created(std::string_view key, const std::string& path) {
  const std::filesystem::path directory = std::filesystem::path(path).parent_path();
  if (get_file_type(path) != file_type::not_found || access(directory.c_str(), W_OK | X_OK) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "this user cannot create {}={} in directory={}: {}", key, path,
                    directory.native(), std::generic_category().message(errno));
}

// It is only a warning, because systemd creates the packaged units' directories when it starts them.
void warn_of_unusable_directory(Json& result, std::string_view key, const std::filesystem::path& directory) {
  std::filesystem::path existing = directory;
  while (existing.has_relative_path() && get_file_type(existing) == file_type::not_found)
    existing = existing.parent_path();
  if (directory.empty() ||
      (get_file_type(existing) == file_type::directory && access(existing.c_str(), W_OK | X_OK) == 0))
    return;
  add_warning(
      result,
      fmt::format(
          "this user cannot write to or create directory={} of {}; unless systemd creates it, the daemon cannot use it",
          directory.native(), key));
}

void warn_of_unusable_directories(Json& result, const auto& config) {
  warn_of_unusable_directory(result, "data_directory", config.data_directory);
  warn_of_unusable_directory(result, "runtime_directory", config.runtime_directory);
  if (const std::optional<std::string> path = get_unix_socket_path(config.nbd_address))
    warn_of_unusable_directory(result, "nbd_address", std::filesystem::path(*path).parent_path());
}

Result<Json> check_node(SystemRuntime& runtime, const std::string& name, const TlsFiles& files,
                        const std::string& data_directory) {
  RETURN_IF_ERROR(verify_own_certificate(runtime, files));
  RETURN_IF_ERROR(check_path("data_directory", data_directory, {file_type::directory}, "a directory"));
  Json result = {{"ok", true}};
  add_expiry_warnings(result, {{name, runtime.get_credentials().get_expiry_time()}}, runtime.get_wall_time());
  return result;
}

Output create_check_output(const Json& result) {
  std::string text = "The configuration is valid.\n";
  for (const Json& warning : result.at("warnings")) text += fmt::format("warning: {}\n", format_value("", warning));
  return {result, text};
}

}  // namespace

Status verify_own_certificate(SystemRuntime& runtime, const TlsFiles& files) {
  ASSIGN_OR_RETURN(SSL_CTX* const context, runtime.get_credentials().get_context());
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  const std::unique_ptr<X509_STORE_CTX, Deleter<X509_STORE_CTX_free>> verification(X509_STORE_CTX_new());
  if (!verification || X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context),
                                           SSL_CTX_get0_certificate(context), chain) != 1) {
    return make_openssl_error("verify the certificate");
  }
  if (X509_verify_cert(verification.get()) == 1) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "peers will refuse certificate={} under authority={}: {}; run `tidemark certificate issue`",
                    files.certificate_path, files.authority_path,
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(verification.get())));
}

Result<Output> check_splitter_configuration(SystemRuntime& runtime, const SplitterConfig& config) {
  ASSIGN_OR_RETURN(Json result, check_node(runtime, config.name, config.tls, config.data_directory));
  for (const VolumeConfig& volume : config.volumes) {
    RETURN_IF_ERROR(
        check_path("path", volume.path, {file_type::regular, file_type::block}, "a regular file or a block device"));
    RETURN_IF_ERROR(check_path("state_path", volume.state_path, {file_type::regular}, "a regular file"));
    RETURN_IF_ERROR(splitter::StateFile(runtime.get_file_system(), volume.state_path).load());
    if (get_file_type(volume.path) == file_type::not_found) {
      add_warning(result, fmt::format("volume={} will not be served, because path={} does not exist", volume.name,
                                      volume.path));
    } else {
      RETURN_IF_ERROR(check_file_can_be_created("state_path", volume.state_path));
    }
  }
  warn_of_unusable_directories(result, config);
  return create_check_output(result);
}

Result<Output> check_appliance_configuration(SystemRuntime& runtime, const ApplianceConfig& config) {
  ASSIGN_OR_RETURN(Json result, check_node(runtime, config.name, config.tls, config.data_directory));
  warn_of_unusable_directories(result, config);
  return create_check_output(result);
}

}  // namespace tidemark::cli
