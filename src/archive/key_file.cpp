#include "archive/key_file.h"

#include <ranges>

#include "base/units.h"
#include "io/files/local_files.h"

namespace tidemark::archive {
namespace {

constexpr uint64_t kMaximumKeyFileBytes = kMebibyte;
constexpr std::string_view kImportedKeyPrefix = "imported ";

Result<Buffer> read_content(File& file) {
  ASSIGN_OR_RETURN(const FileAttributes attributes, file.get_attributes());
  Buffer content = Buffer::allocate(std::min(attributes.size_bytes, kMaximumKeyFileBytes));
  RETURN_IF_ERROR(file.read(0, content.get_span()));
  return content;
}

struct KeyLine {
  Key key;
  bool is_imported = false;
};

// The first key may be wrapped. A later line without a key is from an interrupted append_key, so no archive uses it.
Result<std::vector<KeyLine>> parse_key_lines(std::string_view text, const std::string& path) {
  std::vector<KeyLine> lines;
  for (const auto line : std::views::split(text, '\n')) {
    const std::string_view entry(lines.empty() ? text.begin() : line.begin(), line.end());
    const bool is_imported = entry.starts_with(kImportedKeyPrefix);
    if (const Result<Key> key = parse_key(entry.substr(is_imported ? kImportedKeyPrefix.size() : 0)))
      lines.push_back({*key, is_imported});
  }
  if (!lines.empty()) return lines;
  return make_error(ErrorCode::kFailedPrecondition, "invalid key_file={}: {}", path, parse_key(text).error().message);
}

}  // namespace

Result<std::vector<Key>> parse_keys(std::string_view text, const std::string& path) {
  ASSIGN_OR_RETURN(const std::vector<KeyLine> lines, parse_key_lines(text, path));
  std::vector<Key> keys;
  for (const bool is_imported : {true, false}) {
    for (const KeyLine& line : lines) {
      if (line.is_imported != is_imported) continue;
      std::erase(keys, line.key);
      keys.push_back(line.key);
    }
  }
  return keys;
}

Status create_key_file(const std::string& path) {
  if (is_existing_path(path)) return make_error(ErrorCode::kAlreadyExists, "key_file={} exists", path);
  return write_text_file(path, format_key(generate_key()));
}

Result<std::vector<Key>> read_key_file(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::kReadOnly));
  ASSIGN_OR_RETURN(const Buffer content, read_content(*file));
  return parse_keys(to_text(content.get_span()), path);
}

Status append_key(FileSystem& file_system, const std::string& path, const Key& key, bool is_imported) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::kExisting));
  RETURN_IF_ERROR(file->lock_exclusively());
  ASSIGN_OR_RETURN(const Buffer content, read_content(*file));
  const std::string_view text = to_text(content.get_span());
  ASSIGN_OR_RETURN(const std::vector<KeyLine> lines, parse_key_lines(text, path));
  const auto has_key = [&](const KeyLine& line) { return line.key == key && (is_imported || !line.is_imported); };
  if (std::ranges::none_of(lines, has_key)) {
    const std::string line =
        (text.ends_with('\n') ? "" : "\n") + std::string(is_imported ? kImportedKeyPrefix : "") + format_key(key);
    if (text.size() + line.size() > kMaximumKeyFileBytes) {
      return make_error(ErrorCode::kLimitExceeded, "key_file={} has reached the limit of {} bytes", path,
                        kMaximumKeyFileBytes);
    }
    RETURN_IF_ERROR(file->write(text.size(), to_bytes(line)));
  }
  return file->sync();
}

}  // namespace tidemark::archive
