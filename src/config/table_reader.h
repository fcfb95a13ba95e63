// Typed access to a TOML file, with errors that name the file, line and key.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tidemark {

// Converts a string value to its canonical form, or explains what is wrong with it.
using TextConverter = std::function<Result<std::string>(const std::string&)>;

enum class KeyPresence : uint8_t { kRequired, kOptional };

template <typename T>
struct ValueRange {
  T minimum;
  T maximum;
};

// Reads one table. A read that fails, or whose key is absent, leaves `target` unchanged. Errors are collected, and
// read_file returns them together. A key that nothing reads is an error.
class TableReader {
 public:
  using Visitor = std::function<void(TableReader&)>;

  static Status read_file(const std::string& path, const Visitor& visitor);

  void read_text(std::string_view key, std::string& target, KeyPresence presence, const TextConverter& converter);
  // Accepts a string or an integer, which `converter` receives as text. Returns nullopt if it is absent or invalid.
  std::optional<std::string> read_scalar(std::string_view key, const TextConverter& converter);
  // Accepts an array of strings or one string. A required list must not be empty.
  void read_list(std::string_view key, std::vector<std::string>& target, KeyPresence presence,
                 const TextConverter& converter);
  void read_path(std::string_view key, std::string& target, KeyPresence presence);
  void read_flag(std::string_view key, bool& target);
  void read_count(std::string_view key, uint32_t& target, ValueRange<uint32_t> range);
  void read_size(std::string_view key, uint64_t& target, ValueRange<uint64_t> range);
  void read_rate(std::string_view key, uint64_t& target, ValueRange<uint64_t> range);
  void read_duration(std::string_view key, Duration& target, ValueRange<Duration> range);
  void read_required_table(std::string_view key, const Visitor& visitor);
  void read_table_array(std::string_view key, const Visitor& visitor);

  // Makes `path` absolute, relative to the file's directory.
  Result<std::string> resolve_path(const std::string& path) const;
  // Returns "FILE:LINE" of `key`, or of its element `index` if it is an array, or of this table if it is absent.
  std::string get_location(std::string_view key, size_t index = 0) const;
  // Reports the line of `key` or, if it is absent, of this table.
  void add_error(std::string_view key, std::string_view problem);

 private:
  struct Document {
    std::string path;
    std::filesystem::path directory;
    std::vector<std::string> errors;
  };

  TableReader(Document& document, const toml::table& table, std::string key_prefix)
      : document_(document), table_(table), key_prefix_(std::move(key_prefix)) {}

  void visit_table(const Visitor& visitor);
  const toml::node* find_node(std::string_view key, KeyPresence presence);
  std::optional<std::string> convert_node(std::string_view key, const toml::node& node, const TextConverter& converter);
  template <typename T, typename Parser, typename Formatter>
  void read_quantity(std::string_view key, T& target, ValueRange<T> range, Parser parse, Formatter format);
  void add_error_at(const toml::node& node, std::string_view key, std::string_view problem);

  Document& document_;
  const toml::table& table_;
  std::string key_prefix_;
  std::set<std::string, std::less<>> known_keys_;
};

}  // namespace tidemark
