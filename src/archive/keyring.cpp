#include "archive/keyring.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <boost/algorithm/hex.hpp>
#include <cstring>

#include "base/buffer.h"

namespace tidemark::archive {

Key generate_key() {
  Key key{};
  const int status = RAND_priv_bytes(key.data(), key.size());
  TIDEMARK_CHECK(status == 1, "RAND_priv_bytes returned status={}", status);
  return key;
}

std::string format_key(const Key& key) { return fmt::format("{:02x}\n", fmt::join(key, "")); }

Result<Key> parse_key(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  std::string digits(text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  std::erase_if(digits, [](unsigned char character) { return std::isspace(character) != 0; });
  Key key{};
  if (!std::ranges::all_of(digits, [](unsigned char character) { return std::isxdigit(character) != 0; })) {
    return make_error(ErrorCode::kInvalidArgument, "the archive key has a character that is not a hexadecimal digit");
  }
  if (digits.size() != 2 * key.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the archive key has digit_count={}; expected {}", digits.size(),
                      2 * key.size());
  }
  boost::algorithm::unhex(digits, key.begin());
  return key;
}

Key derive_key(const Key& key, std::string_view purpose) {
  Key derived{};
  const uint8_t* result =
      HMAC(EVP_sha256(), key.data(), key.size(), to_bytes(purpose).data(), purpose.size(), derived.data(), nullptr);
  TIDEMARK_CHECK(result != nullptr, "HMAC failed for purpose={}", purpose);
  return derived;
}

uint64_t compute_key_id(const Key& key) {
  uint64_t key_id = 0;
  std::memcpy(&key_id, derive_key(key, "identifier").data(), sizeof key_id);
  return key_id;
}

Keyring::Keyring(std::vector<Key> keys) : keys_(std::move(keys)) {
  std::ranges::transform(keys_, std::back_inserter(key_ids_), compute_key_id);
}

const Key* Keyring::find_key(uint64_t key_id) const {
  const auto match = std::ranges::find(key_ids_, key_id);
  return match == key_ids_.end() ? nullptr : &keys_[match - key_ids_.begin()];
}

}  // namespace tidemark::archive
