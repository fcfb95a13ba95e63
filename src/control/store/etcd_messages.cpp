#include "control/store/etcd_messages.h"

#include <openssl/evp.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/buffer.h"
#include "io/http/base64.h"

namespace tidemark {
namespace {

using nlohmann::json;

constexpr std::string_view kKeyNamespace = "/tidemark/";
constexpr int kGrpcInvalidArgument = 3;
constexpr int kGrpcResourceExhausted = 8;

std::string encode_key(std::string_view key) { return encode_base64(std::string(kKeyNamespace).append(key)); }

std::string read_bytes_field(const json& object, const char* name) {
  const std::string text = object.value(name, "");
  std::vector<uint8_t> bytes(text.size() / 4 * 3 + 1);
  const int padded_length = EVP_DecodeBlock(bytes.data(), to_bytes(text).data(), static_cast<int>(text.size()));
  const int length = padded_length - text.ends_with("=") - text.ends_with("==");
  if (length < 0) throw std::invalid_argument("invalid base64");
  return {bytes.begin(), bytes.begin() + length};
}

int64_t read_integer_field(const json& object, const char* name) {
  return std::stoll(object.at(name).get<std::string>());
}

const json& get_array_field(const json& object, const char* name) {
  static const json empty_array = json::array();
  return object.contains(name) ? object.at(name) : empty_array;
}

StoreEntry read_entry(const json& object) {
  return {.key = read_bytes_field(object, "key").substr(kKeyNamespace.size()),
          .value = read_bytes_field(object, "value"),
          .revision = read_integer_field(object, "mod_revision")};
}

json create_prefix_range(std::string_view prefix) {
  // The first key after all keys with the prefix.
  std::string end = std::string(kKeyNamespace).append(prefix);
  end.erase(end.find_last_not_of('\xff') + 1);
  ++end.back();
  return {{"key", encode_key(prefix)}, {"range_end", encode_base64(end)}};
}

json create_write_operation(const Transaction::Write& write) {
  if (!write.value) return {{"request_delete_range", {{"key", encode_key(write.key)}}}};
  return {{"request_put", {{"key", encode_key(write.key)}, {"value", encode_base64(*write.value)}}}};
}

template <typename Decoder>
std::invoke_result_t<Decoder, const json&> decode_reply(std::string_view text, Decoder decoder) {
  try {
    return decoder(json::parse(text));
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kUnavailable, "malformed reply from etcd: {}", exception.what());
  }
}

}  // namespace

std::string encode_range_request(const RangeRequest& request) {
  json range = create_prefix_range(request.prefix);
  range["key"] = encode_key(request.first_key);
  range["limit"] = std::to_string(request.key_limit);
  range["revision"] = std::to_string(request.revision);
  return range.dump();
}

Result<RangePage> decode_range_reply(std::string_view text) {
  return decode_reply(text, [](const json& reply) -> Result<RangePage> {
    RangePage page{{.revision = read_integer_field(reply.at("header"), "revision")}, reply.value("more", false)};
    for (const json& entry : get_array_field(reply, "kvs")) page.snapshot.entries.push_back(read_entry(entry));
    if (page.has_more_keys && page.snapshot.entries.empty()) throw std::invalid_argument("an empty page has more=true");
    return page;
  });
}

std::string encode_transaction_request(const Transaction& transaction) {
  json comparisons = json::array();
  for (const Transaction::Condition& condition : transaction.conditions) {
    comparisons.push_back({{"key", encode_key(condition.key)},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(condition.revision)}});
  }
  json operations = json::array();
  for (const Transaction::Write& write : transaction.writes) operations.push_back(create_write_operation(write));
  // etcd evaluates a transaction without operations on the member's own, possibly stale, state. A read makes it
  // linearizable.
  if (operations.empty()) operations.push_back({{"request_range", {{"key", encode_key("")}}}});
  return json{{"compare", comparisons}, {"success", operations}}.dump();
}

Result<int64_t> decode_transaction_reply(std::string_view text) {
  return decode_reply(text, [](const json& reply) -> Result<int64_t> {
    const int64_t revision = read_integer_field(reply.at("header"), "revision");
    if (reply.value("succeeded", false)) return revision;
    return make_error(ErrorCode::kConflict, "a condition of the transaction failed at revision={}", revision);
  });
}

Result<std::vector<std::string>> decode_member_list_reply(std::string_view text) {
  return decode_reply(text, [](const json& reply) -> Result<std::vector<std::string>> {
    std::vector<std::string> urls;
    for (const json& member : get_array_field(reply, "members")) {
      for (const json& url : get_array_field(member, "clientURLs")) urls.push_back(url.get<std::string>());
    }
    return urls;
  });
}

std::string encode_watch_request(int64_t after_revision) {
  json request = create_prefix_range("");
  // One revision early: a watch that starts exactly at the compaction revision silently misses its deletions.
  request["start_revision"] = std::to_string(std::max<int64_t>(after_revision, 1));
  return json{{"create_request", request}}.dump();
}

Result<StoreSnapshot> decode_watch_reply(std::string_view text, int64_t after_revision) {
  return decode_reply(text, [text, after_revision](const json& reply) -> Result<StoreSnapshot> {
    if (!reply.contains("result") || reply.at("result").value("canceled", false)) {
      return make_error(ErrorCode::kUnavailable, "etcd ended the watch after revision={}: {}", after_revision, text);
    }
    StoreSnapshot changes;
    for (const json& event : get_array_field(reply.at("result"), "events")) {
      StoreEntry entry = read_entry(event.at("kv"));
      if (entry.revision <= after_revision) continue;
      entry.is_deleted = event.value("type", "PUT") == "DELETE";
      changes.revision = entry.revision;
      changes.entries.push_back(std::move(entry));
    }
    return changes;
  });
}

Error decode_error_reply(int http_status, std::string_view text) {
  const Status status = decode_reply(text, [](const json& reply) -> Status {
    // Such a request is refused before it is proposed. After any other error it may still commit.
    const bool is_invalid = reply.at("code") == kGrpcInvalidArgument ||
                            (reply.at("code") == kGrpcResourceExhausted &&
                             reply.value("message", "").contains("received message larger than max"));
    return make_error(is_invalid ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable, "{}",
                      reply.value("message", ""));
  });
  return {status.error().code,
          fmt::format("etcd replied with http_status={}: {}", http_status, status.error().message)};
}

}  // namespace tidemark
