// The files of web/, which the build embeds (cmake/embed_files.cmake).
#pragma once

#include <optional>
#include <string_view>

namespace tidemark {

std::optional<std::string_view> find_web_asset(std::string_view file_name);

}  // namespace tidemark
