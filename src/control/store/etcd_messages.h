// The JSON messages of etcd 3.4's gateway.
//
// The gateway ignores unknown fields, so a misspelled one changes a request silently. It encodes bytes as base64 and
// 64-bit integers as strings, and omits fields that have their default value. A malformed reply is kUnavailable.
#pragma once

#include <string>
#include <string_view>

#include "control/store/control_store.h"

namespace tidemark {

struct RangeRequest {
  std::string prefix;
  std::string first_key;  // Starts with `prefix`.
  size_t key_limit = 0;
  int64_t revision = 0;  // 0 reads the current one.
};

struct RangePage {
  StoreSnapshot snapshot;  // Its revision is the store's current one, not that of the request.
  bool has_more_keys = false;
};

std::string encode_range_request(const RangeRequest& request);
Result<RangePage> decode_range_reply(std::string_view text);

std::string encode_transaction_request(const Transaction& transaction);
// Returns the store's revision, or kConflict.
Result<int64_t> decode_transaction_reply(std::string_view text);

std::string encode_watch_request(int64_t after_revision);
// Returns the modifications after `after_revision` in one line of a watch stream; there may be none.
Result<StoreSnapshot> decode_watch_reply(std::string_view text, int64_t after_revision);

// Returns the client URLs of every member that has started.
Result<std::vector<std::string>> decode_member_list_reply(std::string_view text);

// Converts a reply whose HTTP status is not 200.
Error decode_error_reply(int http_status, std::string_view text);

}  // namespace tidemark
