#include "archive/object_format.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <cstring>

#include "base/checksum.h"
#include "base/object_bytes.h"
#include "base/units.h"
#include "protocol/compression.h"

namespace tidemark::archive {
namespace {

constexpr uint32_t kObjectMagic = 0x52414d54;  // "TMAR"
constexpr uint32_t kObjectVersion = 1;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;
constexpr uint32_t kMaximumContentBytes = kGibibyte;

struct ObjectHeader {
  uint32_t compute_checksum() const {
    return compute_crc32c(get_object_bytes(*this).first(offsetof(ObjectHeader, checksum)));
  }

  uint32_t magic = kObjectMagic;
  uint32_t version = kObjectVersion;
  uint64_t key_id = 0;
  uint32_t reserved = 0;
  uint32_t checksum = 0;  // Distinguishes damage from another key or version.
};

// Encrypted together with the block's bytes.
struct BlockHeader {
  uint32_t content_bytes = 0;
  uint32_t codec = 0;
};

constexpr size_t kBlockOverheadBytes = kNonceBytes + sizeof(BlockHeader) + kTagBytes;

Key derive_cipher_key(const Key& key, const std::string& object_key) {
  return derive_key(key, fmt::format("object {} {}", kObjectVersion, object_key));
}

// AES-256-GCM of one block, with the block's offset as associated data.
class BlockCipher {
 public:
  BlockCipher(const Key& key, const uint8_t* nonce, uint64_t offset, bool is_encrypting) {
    check_call(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, key.data(), nonce, is_encrypting ? 1 : 0));
    transform_bytes(get_object_bytes(offset), nullptr);
  }

  void transform_bytes(ByteSpan source, uint8_t* destination) {
    int length = 0;
    if (source.empty()) return;
    check_call(EVP_CipherUpdate(context_.get(), destination, &length, source.data(), static_cast<int>(source.size())));
  }
  void write_tag(uint8_t* destination) {
    check_call(finish_cipher());
    check_call(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, destination));
  }
  bool verify_tag(ByteSpan tag) {
    check_call(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, const_cast<uint8_t*>(tag.data())));
    return finish_cipher() == 1;
  }
  static void check_call(int status) { TIDEMARK_CHECK(status == 1, "an OpenSSL call returned status={}", status); }

 private:
  int finish_cipher() {
    int length = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &length);
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

}  // namespace

EncodedBlock make_uncompressed_block(BufferChain content) {
  const auto content_bytes = static_cast<uint32_t>(get_total_size(content));
  return {std::move(content), Codec::kNone, content_bytes};
}

EncodedBlock compress_block(const Buffer& content) {
  const Buffer compressed = Buffer::allocate(content.size());
  const size_t size = compress_bytes(Codec::kZstd, content.get_span(), compressed.get_span());
  if (size == 0) return make_uncompressed_block({content});
  return {{compressed.get_slice(0, size)}, Codec::kZstd, static_cast<uint32_t>(content.size())};
}

EncodedBlock encode_message_block(const google::protobuf::MessageLite& message) {
  return compress_block(Buffer::copy_from(to_bytes(message.SerializeAsString())));
}

ObjectBuilder::ObjectBuilder(const Keyring& keyring, std::string object_key)
    : object_key_(std::move(object_key)),
      key_id_(keyring.get_newest_key_id()),
      cipher_key_(derive_cipher_key(keyring.get_newest_key(), object_key_)),
      size_bytes_(sizeof(ObjectHeader)) {
  ObjectHeader header{.key_id = key_id_};
  header.checksum = header.compute_checksum();
  content_.push_back(Buffer::copy_from(get_object_bytes(header)));
}

pb::BlockReference ObjectBuilder::add_block(const EncodedBlock& block) {
  TIDEMARK_CHECK(block.content_bytes <= kMaximumContentBytes, "content_bytes={}", block.content_bytes);
  const Buffer sealed = Buffer::allocate(get_total_size(block.bytes) + kBlockOverheadBytes);
  // A random nonce stays unique even if a restored machine repeats an object key with other bytes.
  BlockCipher::check_call(RAND_bytes(sealed.data(), kNonceBytes));
  BlockCipher cipher(cipher_key_, sealed.data(), size_bytes_, /*is_encrypting=*/true);
  uint8_t* cursor = sealed.data() + kNonceBytes;
  const auto encrypt_bytes = [&](ByteSpan bytes) {
    cipher.transform_bytes(bytes, std::exchange(cursor, cursor + bytes.size()));
  };
  encrypt_bytes(get_object_bytes(BlockHeader{block.content_bytes, std::to_underlying(block.codec)}));
  for (const Buffer& part : block.bytes) encrypt_bytes(part.get_span());
  cipher.write_tag(cursor);

  pb::BlockReference reference;
  reference.set_object_key(object_key_);
  reference.set_key_id(key_id_);
  reference.set_offset(size_bytes_);
  reference.set_length(sealed.size());
  content_.push_back(sealed);
  size_bytes_ += sealed.size();
  return reference;
}

Result<Buffer> open_block(const Keyring& keyring, const pb::BlockReference& reference, ByteSpan block) {
  const Key* key = keyring.find_key(reference.key_id());
  if (key == nullptr) {
    return make_error(ErrorCode::kUnknownKey, "object={} is encrypted with another key, key_id={:016x}",
                      reference.object_key(), reference.key_id());
  }
  const auto report_damage = [&] {
    return make_error(ErrorCode::kCorruption, "the block at offset={} of object={} is damaged or forged",
                      reference.offset(), reference.object_key());
  };
  if (block.size() != reference.length() || block.size() < kBlockOverheadBytes) return report_damage();
  const Buffer plaintext = Buffer::allocate(block.size() - kNonceBytes - kTagBytes);
  BlockCipher cipher(derive_cipher_key(*key, reference.object_key()), block.data(), reference.offset(),
                     /*is_encrypting=*/false);
  cipher.transform_bytes(block.subspan(kNonceBytes, plaintext.size()), plaintext.data());
  if (!cipher.verify_tag(block.last(kTagBytes))) return report_damage();

  BlockHeader header;
  std::memcpy(&header, plaintext.data(), sizeof header);
  Buffer stored = plaintext.get_suffix(sizeof header);
  const auto codec = static_cast<Codec>(header.codec);
  if (codec == Codec::kNone) return stored;
  if (header.content_bytes > kMaximumContentBytes) return report_damage();
  Buffer content = Buffer::allocate(header.content_bytes);
  if (!decompress_bytes(codec, stored.get_span(), content.get_span())) return report_damage();
  return content;
}

Result<uint64_t> parse_key_id(const std::string& object_key, ByteSpan object) {
  ObjectHeader header{.magic = 0};
  if (object.size() >= sizeof header) std::memcpy(&header, object.data(), sizeof header);
  if (header.magic != kObjectMagic || header.checksum != header.compute_checksum()) {
    return make_error(ErrorCode::kCorruption, "the header of object={} is damaged", object_key);
  }
  if (header.version != kObjectVersion) {
    return make_error(ErrorCode::kIncompatibleVersion, "object={} has version={}; this build supports version={}",
                      object_key, header.version, kObjectVersion);
  }
  return header.key_id;
}

Result<Buffer> open_only_block(const Keyring& keyring, const std::string& object_key, ByteSpan object) {
  ASSIGN_OR_RETURN(const uint64_t key_id, parse_key_id(object_key, object));
  pb::BlockReference reference;
  reference.set_object_key(object_key);
  reference.set_key_id(key_id);
  reference.set_offset(sizeof(ObjectHeader));
  reference.set_length(object.size() - sizeof(ObjectHeader));
  return open_block(keyring, reference, object.subspan(sizeof(ObjectHeader)));
}

}  // namespace tidemark::archive
