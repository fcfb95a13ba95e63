// The secret keys of an archive.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidemark::archive {

using Key = std::array<uint8_t, 32>;

Key generate_key();
// The text form is 64 hexadecimal digits. Parsing ignores case, white space and a byte order mark.
std::string format_key(const Key& key);
Result<Key> parse_key(std::string_view text);
// Returns an independent key for each `purpose`.
Key derive_key(const Key& key, std::string_view purpose);
// The identifier reveals nothing about the key.
uint64_t compute_key_id(const Key& key);

// Immutable.
class Keyring {
 public:
  // `keys` is not empty, and has the oldest first.
  explicit Keyring(std::vector<Key> keys);

  const std::vector<Key>& get_keys() const { return keys_; }
  // New objects use the newest key.
  const Key& get_newest_key() const { return keys_.back(); }
  uint64_t get_newest_key_id() const { return key_ids_.back(); }
  // Returns nullptr for an unknown `key_id`.
  const Key* find_key(uint64_t key_id) const;

 private:
  std::vector<Key> keys_;
  std::vector<uint64_t> key_ids_;
};

}  // namespace tidemark::archive
