#include "io/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

namespace tidemark {

#ifdef __x86_64__

namespace {

// The GCM functions only read the manager, which selects them for this CPU.
IMB_MGR* get_manager() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* result = alloc_mb_mgr(0);
    TIDEMARK_CHECK(result != nullptr, "alloc_mb_mgr failed");
    init_mb_mgr_auto(result, nullptr);
    TIDEMARK_CHECK(imb_get_errno(result) == 0, "init_mb_mgr_auto: {}", imb_get_strerror(imb_get_errno(result)));
    return result;
  }();
  return manager;
}

}  // namespace

struct AesGcm::State {
  ~State() { OPENSSL_cleanse(this, sizeof(*this)); }

  alignas(64) gcm_key_data key{};
  gcm_context_data context{};
  IMB_MGR* manager = get_manager();
};

AesGcm::AesGcm(const Key& key) : state_(std::make_unique<State>()) {
  IMB_AES128_GCM_PRE(state_->manager, key.data(), &state_->key);
}

void AesGcm::encrypt_message(const Nonce& nonce, ByteSpan associated_data, std::span<const ByteSpan> plaintext,
                             uint8_t* output) {
  auto& [key, context, manager] = *state_;
  IMB_AES128_GCM_INIT(manager, &key, &context, nonce.data(), associated_data.data(), associated_data.size());
  for (const ByteSpan part : plaintext) {
    IMB_AES128_GCM_ENC_UPDATE(manager, &key, &context, output, part.data(), part.size());
    output += part.size();
  }
  IMB_AES128_GCM_ENC_FINALIZE(manager, &key, &context, output, kTagBytes);
}

bool AesGcm::decrypt_message(const Nonce& nonce, ByteSpan associated_data, ByteSpan ciphertext, uint8_t* output) {
  auto& [key, context, manager] = *state_;
  const size_t byte_count = ciphertext.size() - kTagBytes;
  std::array<uint8_t, kTagBytes> tag{};
  IMB_AES128_GCM_DEC(manager, &key, &context, output, ciphertext.data(), byte_count, nonce.data(),
                     associated_data.data(), associated_data.size(), tag.data(), kTagBytes);
  return CRYPTO_memcmp(tag.data(), ciphertext.data() + byte_count, kTagBytes) == 0;
}

#else

struct AesGcm::State {
  bool start_message(bool is_encrypting, const Nonce& nonce, ByteSpan associated_data) const {
    return EVP_CipherInit_ex(context.get(), nullptr, nullptr, nullptr, nonce.data(), is_encrypting ? 1 : 0) == 1 &&
           process_bytes(associated_data, nullptr);
  }

  bool process_bytes(ByteSpan input, uint8_t* output) const {
    int byte_count = 0;
    return EVP_CipherUpdate(context.get(), output, &byte_count, input.data(), static_cast<int>(input.size())) == 1;
  }

  bool finish_message() const {
    int byte_count = 0;
    return EVP_CipherFinal_ex(context.get(), nullptr, &byte_count) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

AesGcm::AesGcm(const Key& key) : state_(std::make_unique<State>()) {
  TIDEMARK_CHECK(EVP_EncryptInit_ex(state_->context.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) == 1,
                 "cannot initialize AES-128-GCM");
}

void AesGcm::encrypt_message(const Nonce& nonce, ByteSpan associated_data, std::span<const ByteSpan> plaintext,
                             uint8_t* output) {
  bool is_successful = state_->start_message(true, nonce, associated_data);
  for (const ByteSpan part : plaintext) {
    is_successful &= state_->process_bytes(part, output);
    output += part.size();
  }
  TIDEMARK_CHECK(is_successful && state_->finish_message() &&
                     EVP_CIPHER_CTX_ctrl(state_->context.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, output) == 1,
                 "AES-128-GCM encryption failed");
}

bool AesGcm::decrypt_message(const Nonce& nonce, ByteSpan associated_data, ByteSpan ciphertext, uint8_t* output) {
  auto* const tag = const_cast<uint8_t*>(ciphertext.last(kTagBytes).data());
  return state_->start_message(false, nonce, associated_data) &&
         state_->process_bytes(ciphertext.first(ciphertext.size() - kTagBytes), output) &&
         EVP_CIPHER_CTX_ctrl(state_->context.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
         state_->finish_message();
}

#endif

AesGcm::~AesGcm() = default;

}  // namespace tidemark
