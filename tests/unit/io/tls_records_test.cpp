#include "io/tls_records.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

namespace tidemark::tls {
namespace {

using namespace std::string_literals;

constexpr TrafficSecret kClientSecret{1};
constexpr TrafficSecret kServerSecret{2};

class TlsRecordsTest : public testing::Test {
 protected:
  void send_data(std::string_view text) { client.append_application_data(std::array{to_bytes(text)}, wire); }

  // `plaintext` includes the content type and any padding. Do not combine it with send_data.
  void send_raw_record(std::string_view plaintext) {
    const size_t length = plaintext.size() + AesGcm::kTagBytes;
    const std::array<uint8_t, 5> header{23, 3, 3, static_cast<uint8_t>(length >> 8), static_cast<uint8_t>(length)};
    wire.insert(wire.end(), header.begin(), header.end());
    wire.resize(wire.size() + length);
    raw_key.get_cipher().encrypt_message(raw_key.take_nonce(), header, std::array{to_bytes(plaintext)},
                                         &wire[wire.size() - length]);
  }

  // Returns the application data that a new server reads from `bytes`.
  static Result<std::string> receive_data(OutputBuffer bytes, size_t destination_bytes = 0) {
    RecordLayer server(kClientSecret, kServerSecret);
    std::vector<uint8_t> destination(destination_bytes);
    std::string text;
    for (MutableByteSpan input(bytes.data(), bytes.size()); RecordLayer::has_record(input);) {
      ASSIGN_OR_RETURN(const ByteSpan content, server.read_record(input, destination));
      text += to_text(content);
    }
    return text;
  }

  RecordLayer client{kServerSecret, kClientSecret, /*records_per_key=*/3};
  TrafficKey raw_key{kClientSecret};
  OutputBuffer wire;
};

TEST_F(TlsRecordsTest, DeliversRecordsAcrossKeyUpdatesInPlaceAndInTheDestination) {
  std::string expected;
  size_t record_count = 0;
  for (size_t size = 0; size <= kMaximumContentBytes; size += size < 1024 ? 1 : 512, ++record_count) {
    const std::string text(size, static_cast<char>(size));
    send_data(text);
    expected += text;
  }
  EXPECT_EQ(wire.size(), expected.size() + 22 * record_count + 27 * ((record_count - 1) / 3));
  EXPECT_TRUE(receive_data(wire).value() == expected);
  EXPECT_TRUE(receive_data(wire, 700).value() == expected);
}

TEST_F(TlsRecordsTest, DeliversNothingOfAChangedRecord) {
  send_data("payload");
  for (uint8_t& byte : wire) {
    byte ^= 1;
    EXPECT_EQ(receive_data(wire).value_or(""), "");
    byte ^= 1;
  }
}

TEST_F(TlsRecordsTest, RefusesAReplayedRecord) {
  send_data("payload");
  const OutputBuffer record = wire;
  wire.insert(wire.end(), record.begin(), record.end());
  EXPECT_EQ(receive_data(wire).error().message, "bad record mac");
}

TEST_F(TlsRecordsTest, AcceptsPaddingTicketsAndFragmentedHandshakeMessages) {
  send_raw_record("one\x17\0\0\0"s);
  send_raw_record("\x04\0\0\x02T\x16"s);
  send_raw_record("T\x18\0\x16"s);
  send_raw_record("\0\x01\0\x16"s);
  raw_key.advance_secret();
  send_raw_record("two\x17");
  EXPECT_EQ(receive_data(wire).value(), "onetwo");
}

TEST_F(TlsRecordsTest, CloseNotifyEndsTheStream) {
  client.append_closing_alert(wire);
  EXPECT_EQ(receive_data(wire).error().code, ErrorCode::kUnavailable);
}

class InvalidRecordTest : public TlsRecordsTest, public testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Plaintexts, InvalidRecordTest,
                         testing::Values(""s, "\0\0"s, "\x01\x14"s, "\x16"s, "\x02\x15"s, "\x02\x28\x15"s,
                                         "\x0d\0\0\0\x16"s, "\x04\xff\xff\xff\x16"s, "\x18\0\0\0\x16"s,
                                         "\x18\0\0\x01\x02\x16"s, "\x18\0\0\x01\0\x04\x16"s));

TEST_P(InvalidRecordTest, IsRefused) {
  send_raw_record(GetParam());
  EXPECT_TRUE(has_error_code(receive_data(wire), ErrorCode::kPermissionDenied));
}

TEST_F(TlsRecordsTest, RefusesAnOversizedRecordAtItsHeader) {
  send_raw_record(std::string(kMaximumContentBytes + 2, '\x17'));
  wire.resize(SSL3_RT_HEADER_LENGTH);
  EXPECT_EQ(receive_data(wire).error().message, "record overflow");
}

}  // namespace
}  // namespace tidemark::tls
