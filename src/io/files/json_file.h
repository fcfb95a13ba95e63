// Typed JSON in small files. The calls block.
#pragma once

#include <nlohmann/json.hpp>

#include "io/files/local_files.h"

namespace tidemark {

template <typename T>
Result<T> parse_json_text(const std::string& text, std::string_view source_description) {
  try {
    return nlohmann::json::parse(text).get<T>();
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruption, "cannot parse {}: {}", source_description, error.what());
  }
}

template <typename T>
Result<T> read_json_file(const Path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  return parse_json_text<T>(text, path.native());
}

inline Status write_json_file(const Path& path, const nlohmann::json& document) {
  return write_text_file(path, document.dump(2) + '\n');
}

}  // namespace tidemark
