// An archive object: a header, then blocks that are each compressed, encrypted and authenticated. It does no I/O.
#pragma once

#include "archive/archive.pb.h"
#include "archive/keyring.h"
#include "protocol/batch.h"

namespace tidemark::archive {

// The content of a block before its encryption.
struct EncodedBlock {
  BufferChain bytes;
  Codec codec = Codec::kNone;
  uint32_t content_bytes = 0;
};

EncodedBlock make_uncompressed_block(BufferChain content);
// Leaves `content` uncompressed if that is smaller.
EncodedBlock compress_block(const Buffer& content);
EncodedBlock encode_message_block(const google::protobuf::MessageLite& message);

class ObjectBuilder {
 public:
  // The blocks are valid only under `object_key`.
  ObjectBuilder(const Keyring& keyring, std::string object_key);

  // The result lacks the object's version.
  pb::BlockReference add_block(const EncodedBlock& block);

  const std::string& get_object_key() const { return object_key_; }
  const BufferChain& get_content() const { return content_; }
  uint64_t get_size() const { return size_bytes_; }

 private:
  std::string object_key_;
  uint64_t key_id_;
  Key cipher_key_;
  BufferChain content_;
  uint64_t size_bytes_ = 0;
};

// Returns the block's content. kUnknownKey if `keyring` lacks its key, and kCorruption if it is not authentic.
Result<Buffer> open_block(const Keyring& keyring, const pb::BlockReference& reference, ByteSpan block);
// Returns the key identifier in the header of `object`, which nothing authenticates.
Result<uint64_t> parse_key_id(const std::string& object_key, ByteSpan object);
// Like open_block, for a whole object that has one block.
Result<Buffer> open_only_block(const Keyring& keyring, const std::string& object_key, ByteSpan object);

// Whether a read has failed because an object is missing or not authentic.
inline bool is_damage(const Error& error) {
  return error.code == ErrorCode::kCorruption || error.code == ErrorCode::kNotFound;
}

template <typename Message>
Result<Message> parse_message(const Buffer& content) {
  Message message;
  if (message.ParseFromArray(content.data(), static_cast<int>(content.size()))) return message;
  return make_error(ErrorCode::kCorruption, "an archive block is not a valid {}", message.GetTypeName());
}

}  // namespace tidemark::archive
