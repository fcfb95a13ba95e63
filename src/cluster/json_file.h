// The launcher's JSON files.
#pragma once

#include <nlohmann/json.hpp>

#include "io/local_files.h"

namespace tidemark::cluster {

template <typename T>
Result<T> read_json_file(const Path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  try {
    return nlohmann::json::parse(text).get<T>();
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruption, "cannot parse {}: {}", path.native(), error.what());
  }
}

inline Status write_json_file(const Path& path, const nlohmann::json& document) {
  return write_text_file(path, document.dump(2) + '\n');
}

}  // namespace tidemark::cluster
