#include "api/write_listing.h"

#include "base/units.h"
#include "control/admin/listing_limits.h"

namespace tidemark {
namespace {

constexpr uint64_t kPageWriteCount = 10'000;

}  // namespace

Task<HttpResponse> list_writes_in_pages(std::function<Task<Result<Json>>(AdminRequest)> execute_operation,
                                        AdminRequest request) {
  const uint64_t limit = parse_count(request.get_argument("limit")).value_or(0);
  // The coordinator refuses an invalid limit.
  if (limit <= kPageWriteCount || limit > kMaximumListedWriteCount) {
    co_return encode_result(co_await execute_operation(std::move(request)));
  }
  HttpResponse response = encode_result(Json::object());
  response.body = R"({"writes":[)";
  Json last_write;
  bool is_incomplete = false;
  for (uint64_t write_count = 0; write_count < limit;) {
    // A later page begins with the last write of the previous one, unless trimming has passed that meanwhile.
    const uint64_t overlap_count = write_count == 0 ? 0 : 1;
    const uint64_t page_limit = std::min(kPageWriteCount, limit - write_count) + overlap_count;
    request.arguments["limit"] = std::to_string(page_limit);
    const Result<Json> page = co_await execute_operation(request);
    if (!page) co_return encode_result(page);
    const Json& writes = page->at("writes");
    const bool has_lost_overlap = overlap_count != 0 && (writes.empty() || writes.front() != last_write);
    is_incomplete |= has_lost_overlap || page->contains("warnings");
    if (has_lost_overlap) break;
    for (size_t index = overlap_count; index < writes.size(); ++index) {
      response.body += (write_count++ == 0 ? "" : ",") + serialize_json(writes[index]);
    }
    if (writes.size() < page_limit) break;
    last_write = writes.back();
    request.arguments["after"] = writes[writes.size() - 2].at("point");
  }
  response.body += is_incomplete ? fmt::format(R"(],"warnings":["{}"])", kIncompleteListingWarning) : "]";
  response.body += "}\n";
  co_return response;
}

}  // namespace tidemark
