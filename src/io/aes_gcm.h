// AES-128-GCM. On x86-64 it uses intel-ipsec-mb, because Debian 12's OpenSSL 3.0 does not use the VAES instructions;
// journal/speed.md has the measurements.
#pragma once

#include <array>
#include <memory>

#include "base/buffer.h"

namespace tidemark {

class AesGcm {
 public:
  static constexpr size_t kTagBytes = 16;
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;

  explicit AesGcm(const Key& key);
  ~AesGcm();

  // Writes the encrypted concatenation of `plaintext`, and then the tag, to `output`.
  void encrypt_message(const Nonce& nonce, ByteSpan associated_data, std::span<const ByteSpan> plaintext,
                       uint8_t* output);
  // `ciphertext` ends with the tag. `output` is its first byte or does not overlap it. Returns whether the tag is
  // valid; otherwise the output must be discarded.
  [[nodiscard]] bool decrypt_message(const Nonce& nonce, ByteSpan associated_data, ByteSpan ciphertext,
                                     uint8_t* output);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidemark
