// Compresses the large values of a control store. The records of a large group repeat its host names and stream ids
// once per pin, and would otherwise exceed etcd's request limit.
#pragma once

#include "control/store/control_store.h"

namespace tidemark {

// Returns `value`, or a zero byte and a zstd frame if it is large. No protobuf message begins with a zero byte.
std::string encode_store_value(std::string value);
Result<std::string> decode_store_value(std::string stored_value);

class CompressingStore final : public ControlStore {
 public:
  // `store` must outlive this object.
  explicit CompressingStore(ControlStore& store) : store_(store) {}

  Task<Result<StoreSnapshot>> read_prefix(std::string prefix) override;
  Task<Result<int64_t>> commit(Transaction transaction) override;
  Task<Result<StoreSnapshot>> wait_for_changes(int64_t after_revision) override;

 private:
  ControlStore& store_;
};

}  // namespace tidemark
