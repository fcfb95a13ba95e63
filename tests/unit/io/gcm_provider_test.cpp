#include "io/tls/gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <random>

namespace tidemark {
namespace {

using Bytes = std::vector<uint8_t>;

struct Record {
  bool operator==(const Record&) const = default;

  Bytes key;
  Bytes nonce;
  Bytes associated_data;
  Bytes payload;
  Bytes tag;
};

Record generate_record(size_t payload_bytes) {
  std::mt19937 generator(payload_bytes);
  Record record{Bytes(16), Bytes(12), Bytes(5), Bytes(payload_bytes), Bytes(16)};
  for (Bytes* field : {&record.key, &record.nonce, &record.associated_data, &record.payload}) {
    std::ranges::generate(*field, std::ref(generator));
  }
  return record;
}

// Returns nullopt if the cipher refuses the record.
std::optional<Record> apply_cipher(const char* property_query, bool is_encrypting, Record record) {
  const std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher(
      EVP_CIPHER_fetch(nullptr, "AES-128-GCM", property_query), EVP_CIPHER_free);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  int length = 0;
  const bool is_accepted =
      EVP_CipherInit_ex(context, cipher.get(), nullptr, record.key.data(), record.nonce.data(), is_encrypting) == 1 &&
      (is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, record.tag.data()) == 1) &&
      EVP_CipherUpdate(context, nullptr, &length, record.associated_data.data(), record.associated_data.size()) == 1 &&
      EVP_CipherUpdate(context, record.payload.data(), &length, record.payload.data(), record.payload.size()) == 1 &&
      EVP_CipherFinal_ex(context, nullptr, &length) == 1 &&
      (!is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, record.tag.data()) == 1);
  return is_accepted ? std::optional(std::move(record)) : std::nullopt;
}

TEST(GcmProviderTest, AgreesWithOpenSslForEveryRecordSize) {
  for (size_t payload_bytes = 1; payload_bytes <= 16385; ++payload_bytes) {
    const Record plaintext = generate_record(payload_bytes);
    const Record expected = apply_cipher("provider=default", true, plaintext).value();
    ASSERT_TRUE(apply_cipher(load_gcm_provider(), true, plaintext) == expected) << payload_bytes;
    ASSERT_TRUE(apply_cipher(load_gcm_provider(), false, expected).value().payload == plaintext.payload)
        << payload_bytes;
  }
}

TEST(GcmProviderTest, RefusesARecordWithAnyByteChanged) {
  Record record = apply_cipher(load_gcm_provider(), true, generate_record(1000)).value();
  for (Bytes* field : {&record.key, &record.nonce, &record.associated_data, &record.payload, &record.tag}) {
    for (uint8_t& byte : *field) {
      byte ^= 1;
      ASSERT_FALSE(apply_cipher(load_gcm_provider(), false, record));
      byte ^= 1;
    }
  }
}

}  // namespace
}  // namespace tidemark
