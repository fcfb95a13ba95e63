#include "rpc/message.h"

namespace tidemark {

Buffer serialize_message(const google::protobuf::Message& message) {
  Buffer bytes = Buffer::allocate(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(bytes.data());
  return bytes;
}

}  // namespace tidemark
