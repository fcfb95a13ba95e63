// Beast's parsers and serializers on a ByteStream. Private to src/io.
#pragma once

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "io/http/http_message.h"
#include "io/network/byte_stream.h"

namespace tidemark {

namespace http = boost::beast::http;

class HttpTransport {
 public:
  explicit HttpTransport(ByteStream& stream) : stream_(stream) {}

  bool has_buffered_input() const { return input_.size() > 0; }

  Task<Status> receive_input() {
    const auto space = input_.prepare(kReadBytes);
    CO_ASSIGN_OR_RETURN(const size_t byte_count,
                        co_await stream_.read_some({static_cast<uint8_t*>(space.data()), space.size()}));
    input_.commit(byte_count);
    co_return {};
  }

  void discard_input() { input_.clear(); }

  // Feeds `parser` until `is_complete()`. Malformed input is kInvalidArgument, and oversized input kLimitExceeded.
  template <typename Parser, typename Predicate>
  Task<Status> parse_until(Parser& parser, Predicate is_complete) {
    while (!is_complete()) {
      boost::system::error_code error = http::error::need_more;
      if (has_buffered_input()) input_.consume(parser.put(input_.data(), error));
      if (error == http::error::need_more && input_.size() < kMaximumUnparsedBytes) {
        CO_RETURN_IF_ERROR(co_await receive_input());
      } else if (error == http::error::header_limit || error == http::error::body_limit) {
        co_return make_error(ErrorCode::kLimitExceeded, "HTTP {}", error.message());
      } else if (error) {
        co_return make_error(ErrorCode::kInvalidArgument, "malformed HTTP message: {}", error.message());
      }
    }
    co_return {};
  }

  template <bool IsRequest>
  Task<Status> write_message(const http::header<IsRequest>& header, std::string_view body) {
    std::ostringstream header_text;
    header_text << header;
    const std::array<ByteSpan, 2> parts = {to_bytes(header_text.view()), to_bytes(body)};
    co_return co_await stream_.write_all(parts);
  }

 private:
  static constexpr size_t kReadBytes = size_t{16} << 10;
  // Beast does not limit chunk headers and trailers.
  static constexpr size_t kMaximumUnparsedBytes = size_t{64} << 10;

  ByteStream& stream_;
  boost::beast::flat_buffer input_;
};

inline HttpHeaders read_http_headers(const http::fields& fields) {
  HttpHeaders headers;
  for (const auto& field : fields) headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
  return headers;
}

}  // namespace tidemark
