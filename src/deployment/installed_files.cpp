#include "deployment/installed_files.h"

#include <toml++/toml.h>

#include <array>
#include <set>
#include <sstream>

#include "certificates/authority.h"
#include "certificates/authority_file.h"

namespace tidemark::deployment {
namespace {

constexpr const char* kBaseSuffix = ".generated";
// Versions before 0.5.0 left no record of what they generated. These keys then follow the inventory, and others stay.
constexpr std::array kTopologyKeys = {"name",
                                      "tls",
                                      "listen_address",
                                      "address",
                                      "wan_address",
                                      "api_address",
                                      "etcd_endpoints",
                                      "remote_appliances",
                                      "appliances",
                                      "source_endpoints",
                                      "recovery_endpoints"};

using Notes = std::vector<std::string>;

bool are_equal(const toml::node* left, const toml::node* right) {
  if (left == nullptr || right == nullptr) return left == right;
  const auto wrap_node = [](const toml::node& node) {
    toml::array array;
    node.visit([&](const auto& value) { array.push_back(value); });
    return array;
  };
  return wrap_node(*left) == wrap_node(*right);
}

// Applies the changes from `base` to `generated` to `installed`.
void merge_values(const toml::table& base, const toml::table& generated, toml::table& installed,
                  const std::string& location, Notes& notes) {
  std::set<std::string> keys;
  for (const toml::table* table : {&base, &generated}) {
    for (const auto& [key, value] : *table) keys.emplace(key.str());
  }
  keys.erase("volume");
  for (const std::string& key : keys) {
    const toml::node* value = generated.get(key);
    if (are_equal(value, installed.get(key))) continue;
    if (are_equal(value, base.get(key))) {
      notes.push_back(fmt::format("{} keeps its own {}", location, key));
      continue;
    }
    if (!location.ends_with("client.toml"))
      notes.push_back(fmt::format("{} has a new {}, which takes effect when the daemon is restarted", location, key));
    if (value == nullptr) {
      installed.erase(key);
    } else {
      value->visit([&](const auto& typed_value) { installed.insert_or_assign(key, typed_value); });
    }
  }
}

toml::table* find_volume(toml::table& config, const toml::table& volume, std::string_view key = "name") {
  toml::array* volumes = config["volume"].as_array();
  for (size_t index = 0; volumes != nullptr && index < volumes->size(); ++index) {
    toml::table* candidate = volumes->at(index).as_table();
    if (candidate != nullptr && are_equal(candidate->get(key), volume.get(key))) return candidate;
  }
  return nullptr;
}

// It removes no volume, because that would end its protection.
void merge_volumes(toml::table& base, const toml::table& generated, toml::table& installed, const std::string& location,
                   Notes& notes) {
  const toml::array* volumes = generated["volume"].as_array();
  for (size_t index = 0; volumes != nullptr && index < volumes->size(); ++index) {
    const toml::table* volume = volumes->at(index).as_table();
    if (volume == nullptr) continue;
    const toml::table* base_volume = find_volume(base, *volume);
    const std::string name = (*volume)["name"].value_or("");
    if (toml::table* installed_volume = find_volume(installed, *volume)) {
      merge_values(base_volume != nullptr ? *base_volume : *volume, *volume, *installed_volume,
                   fmt::format("volume={} in {}", name, location), notes);
    } else if (base_volume != nullptr) {
      notes.push_back(fmt::format("{} still lacks volume={}, which was deleted from it", location, name));
    } else if (const toml::table* same_file = find_volume(installed, *volume, "path")) {
      // A protected volume's state file has its name, so only the operator can rename it.
      notes.push_back(fmt::format(
          "{} keeps the name {} for the path of volume={}; to rename it, remove it from its group and edit that file",
          location, (*same_file)["name"].value_or(""), name));
    } else {
      if (!installed["volume"].is_array()) installed.insert_or_assign("volume", toml::array());
      installed["volume"].as_array()->push_back(*volume);
    }
  }
}

Result<toml::table> read_table(const Path& path) {
  try {
    return toml::parse_file(path.native());
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.native(), error.source().begin.line,
                      error.description());
  }
}

Result<std::string> merge_configuration(const Path& generated_path, const Path& installed_path, Notes& notes) {
  if (!is_existing_path(installed_path)) return read_text_file(generated_path);
  ASSIGN_OR_RETURN(const toml::table generated, read_table(generated_path));
  ASSIGN_OR_RETURN(const toml::table installed, read_table(installed_path));
  toml::table base = generated;
  if (const Path base_path = installed_path.native() + kBaseSuffix; is_existing_path(base_path)) {
    ASSIGN_OR_RETURN(base, read_table(base_path));
    base.erase("cache_size");  // Version 0.5.0 generated it. It is now the operator's.
    // Version 0.6.0 generated its default, which is removed. Another value is the operator's.
    if (!are_equal(base.get("grant_timeout"), installed.get("grant_timeout"))) base.erase("grant_timeout");
  } else {
    for (const char* key : kTopologyKeys) base.erase(key);
    base.erase("volume");
    // Only an appliance's follows the inventory.
    if (generated.contains("site")) base.erase("nbd_address");
  }
  toml::table merged = installed;
  merge_values(base, generated, merged, installed_path, notes);
  merge_volumes(base, generated, merged, installed_path, notes);
  // Formatting loses comments and the order of keys.
  if (merged == installed) return read_text_file(installed_path);
  if (merged == generated) return read_text_file(generated_path);
  std::ostringstream text;
  text << toml::toml_formatter(merged, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

Result<std::string> merge_authority(const Path& generated_path, const Path& installed_path) {
  ASSIGN_OR_RETURN(const std::string generated, read_text_file(generated_path));
  std::string installed;
  if (is_existing_path(installed_path)) {
    ASSIGN_OR_RETURN(installed, read_text_file(installed_path));
  }
  Result<std::string> merged = merge_authority_files(generated, installed);
  if (merged) return merged;
  return make_error(merged.error().code, "cannot replace path={}: {}", installed_path.native(), merged.error().message);
}

Result<bool> is_renewed(const TlsFiles& generated, const TlsFiles& installed) {
  if (!is_existing_path(installed.certificate_path) || !is_existing_path(installed.key_path)) return false;
  ASSIGN_OR_RETURN(const std::string authority, merge_authority(generated.authority_path, installed.authority_path));
  ASSIGN_OR_RETURN(const std::string generated_text, read_text_file(generated.certificate_path));
  ASSIGN_OR_RETURN(const std::string installed_text, read_text_file(installed.certificate_path));
  ASSIGN_OR_RETURN(const CertificateState generated_state, inspect_certificate(generated_text, authority));
  const Result<CertificateState> state = inspect_certificate(installed_text, authority);
  return state && state->is_issued_by_authority && !state->is_revoked &&
         std::pair(state->start_time, state->expiry_time) >
             std::pair(generated_state.start_time, generated_state.expiry_time);
}

Result<std::string> merge_file(const Path& generated_path, const Path& installed_path, Notes& notes) {
  const std::string name = generated_path.stem();
  if (generated_path.extension() == ".toml") return merge_configuration(generated_path, installed_path, notes);
  if (name == kAuthorityName || name == kEtcdAuthorityName) return merge_authority(generated_path, installed_path);
  ASSIGN_OR_RETURN(const bool keeps_installed, is_renewed(get_certificate_paths(generated_path.parent_path(), name),
                                                          get_certificate_paths(installed_path.parent_path(), name)));
  if (keeps_installed) notes.push_back(fmt::format("{} stays, because it is newer", installed_path.native()));
  return read_text_file(keeps_installed ? installed_path : generated_path);
}

}  // namespace

Result<Notes> merge_installed_files(const Path& generated_directory, const Path& installed_directory,
                                    const Path& output_directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, PosixFileSystem().list_directory(generated_directory));
  RETURN_IF_ERROR(create_private_directory(output_directory));
  Notes notes;
  for (const std::string& name : names) {
    const bool is_configuration = name.ends_with(".toml");
    if (!is_configuration && !name.ends_with(".crt") && !name.ends_with(".key")) continue;
    ASSIGN_OR_RETURN(const std::string text, merge_file(generated_directory / name, installed_directory / name, notes));
    RETURN_IF_ERROR(write_text_file(output_directory / name, text));
    if (!is_configuration) continue;
    ASSIGN_OR_RETURN(const toml::table merged, read_table(output_directory / name));
    const char* record_name = name == "appliance-reverse.toml" ? "data_directory-reverse" : "data_directory";
    if (const auto data_directory = merged["data_directory"].value<std::string>())
      RETURN_IF_ERROR(
          write_text_file(output_directory / record_name, (installed_directory / *data_directory).native()));
    ASSIGN_OR_RETURN(const std::string generated_text, read_text_file(generated_directory / name));
    RETURN_IF_ERROR(write_text_file(output_directory / (name + kBaseSuffix), generated_text));
  }
  return notes;
}

}  // namespace tidemark::deployment
