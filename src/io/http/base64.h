// Base64 with padding, as in RFC 4648.
#pragma once

#include <openssl/evp.h>

#include <string>
#include <vector>

#include "base/buffer.h"

namespace tidemark {

inline std::string encode_base64(std::string_view bytes) {
  std::vector<uint8_t> text((bytes.size() + 2) / 3 * 4 + 1);
  const int length = EVP_EncodeBlock(text.data(), to_bytes(bytes).data(), static_cast<int>(bytes.size()));
  return {text.begin(), text.begin() + length};
}

}  // namespace tidemark
