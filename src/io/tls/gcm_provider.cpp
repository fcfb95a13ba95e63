#include "io/tls/gcm_provider.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/check.h"

namespace tidemark {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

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

// Accepts the calls of TLS 1.3's record layer, in this order for each record, and fails any others: set the nonce, pass
// the associated data in one call, process the payload, finish.
struct Cipher {
  enum class Phase : uint8_t { kNeedsNonce, kNeedsAssociatedData, kProcessing, kFinished };

  ~Cipher() { OPENSSL_cleanse(this, sizeof(*this)); }

  alignas(64) gcm_key_data key{};
  gcm_context_data state{};
  std::array<uint8_t, kNonceBytes> nonce{};
  std::array<uint8_t, kTagBytes> tag{};  // Computed when encrypting, expected when decrypting.
  Phase phase = Phase::kNeedsNonce;
  bool is_encrypting = false;
  bool has_key = false;
  bool has_expected_tag = false;
};

void* create_cipher(void* /*provider*/) { return new Cipher(); }
void destroy_cipher(Cipher* cipher) { delete cipher; }

int set_cipher_parameters(Cipher* cipher, const OSSL_PARAM* parameters) {
  if (const OSSL_PARAM* parameter = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_IVLEN)) {
    size_t nonce_bytes = 0;
    if (OSSL_PARAM_get_size_t(parameter, &nonce_bytes) != 1 || nonce_bytes != kNonceBytes) return 0;
  }
  if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (cipher->is_encrypting || tag->data == nullptr || tag->data_size != kTagBytes) return 0;
    std::copy_n(static_cast<const uint8_t*>(tag->data), kTagBytes, cipher->tag.begin());
    cipher->has_expected_tag = true;
  }
  return 1;
}

bool report_size(OSSL_PARAM* parameters, const char* name, size_t value) {
  OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, name);
  return parameter == nullptr || OSSL_PARAM_set_size_t(parameter, value) == 1;
}

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  return report_size(parameters, OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE) &&
         report_size(parameters, OSSL_CIPHER_PARAM_AEAD, 1) &&
         report_size(parameters, OSSL_CIPHER_PARAM_CUSTOM_IV, 1) &&
         report_size(parameters, OSSL_CIPHER_PARAM_BLOCK_SIZE, 1) &&
         report_size(parameters, OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes) &&
         report_size(parameters, OSSL_CIPHER_PARAM_IVLEN, kNonceBytes);
}

int get_cipher_parameters(Cipher* cipher, OSSL_PARAM* parameters) {
  if (OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    return cipher->is_encrypting && cipher->phase == Cipher::Phase::kFinished &&
           OSSL_PARAM_set_octet_string(tag, cipher->tag.data(), kTagBytes) == 1;
  }
  return report_size(parameters, OSSL_CIPHER_PARAM_IVLEN, kNonceBytes) &&
         report_size(parameters, OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes);
}

// `key` and `nonce` may each be null.
template <bool IsEncrypting>
int initialize_cipher(Cipher* cipher, const uint8_t* key, size_t key_bytes, const uint8_t* nonce, size_t nonce_bytes,
                      const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_bytes != kKeyBytes) || (nonce != nullptr && nonce_bytes != kNonceBytes)) return 0;
  cipher->is_encrypting = IsEncrypting;
  cipher->has_expected_tag = false;
  cipher->phase = nonce != nullptr ? Cipher::Phase::kNeedsAssociatedData : Cipher::Phase::kNeedsNonce;
  if (nonce != nullptr) std::copy_n(nonce, kNonceBytes, cipher->nonce.begin());
  if (key != nullptr) {
    IMB_AES128_GCM_PRE(get_manager(), key, &cipher->key);
    cipher->has_key = true;
  }
  return set_cipher_parameters(cipher, parameters);
}

// Without `output`, `input` is the associated data.
int update_cipher(Cipher* cipher, uint8_t* output, size_t* output_bytes, size_t output_capacity, const uint8_t* input,
                  size_t input_bytes) {
  if (output == nullptr) {
    if (!cipher->has_key || cipher->phase != Cipher::Phase::kNeedsAssociatedData) return 0;
    IMB_AES128_GCM_INIT(get_manager(), &cipher->key, &cipher->state, cipher->nonce.data(), input, input_bytes);
    cipher->phase = Cipher::Phase::kProcessing;
  } else if (cipher->phase != Cipher::Phase::kProcessing || output_capacity < input_bytes) {
    return 0;
  } else if (cipher->is_encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(get_manager(), &cipher->key, &cipher->state, output, input, input_bytes);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(get_manager(), &cipher->key, &cipher->state, output, input, input_bytes);
  }
  *output_bytes = input_bytes;
  return 1;
}

int finish_cipher(Cipher* cipher, uint8_t* /*output*/, size_t* output_bytes, size_t /*output_capacity*/) {
  if (cipher->phase != Cipher::Phase::kProcessing) return 0;
  cipher->phase = Cipher::Phase::kFinished;
  *output_bytes = 0;
  if (cipher->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &cipher->key, &cipher->state, cipher->tag.data(), kTagBytes);
    return 1;
  }
  std::array<uint8_t, kTagBytes> tag{};
  IMB_AES128_GCM_DEC_FINALIZE(get_manager(), &cipher->key, &cipher->state, tag.data(), kTagBytes);
  return cipher->has_expected_tag && CRYPTO_memcmp(tag.data(), cipher->tag.data(), kTagBytes) == 0;
}

template <typename Function>
OSSL_DISPATCH create_entry(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query_algorithms(void* /*provider*/, int operation_id, int* is_uncacheable) {
  static const std::array functions = {
      create_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      create_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      create_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
      create_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
      create_entry(OSSL_FUNC_CIPHER_UPDATE, update_cipher),
      create_entry(OSSL_FUNC_CIPHER_FINAL, finish_cipher),
      create_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      create_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
      create_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
      OSSL_DISPATCH{},
  };
  static const std::array algorithms = {
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=tidemark", functions.data(), nullptr}, OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation_id == OSSL_OP_CIPHER ? algorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider) {
  static const std::array functions = {create_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_algorithms),
                                       OSSL_DISPATCH{}};
  *provider_functions = functions.data();
  *provider = nullptr;
  return 1;
}

}  // namespace

const char* load_gcm_provider() {
  // Its destructor runs before OpenSSL's exit handler, which was registered earlier.
  static const std::unique_ptr<OSSL_PROVIDER, decltype(&OSSL_PROVIDER_unload)> provider(
      OSSL_PROVIDER_add_builtin(nullptr, "tidemark", initialize_provider) == 1
          ? OSSL_PROVIDER_try_load(nullptr, "tidemark", /*retain_fallbacks=*/1)
          : nullptr,
      OSSL_PROVIDER_unload);
  TIDEMARK_CHECK(provider != nullptr, "cannot load the AES-GCM provider");
  return "?provider=tidemark";
}

}  // namespace tidemark

#else

const char* tidemark::load_gcm_provider() { return nullptr; }

#endif
