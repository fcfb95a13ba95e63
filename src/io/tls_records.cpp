#include "io/tls_records.h"

#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <boost/container/small_vector.hpp>
#include <boost/endian/conversion.hpp>

namespace tidemark::tls {
namespace {

constexpr size_t kHeaderBytes = SSL3_RT_HEADER_LENGTH;
constexpr size_t kLengthOffset = 3;
// Section 5.4: padding counts against the content's limit.
constexpr size_t kMaximumCiphertextBytes = kMaximumContentBytes + 1 + AesGcm::kTagBytes;
// The limit of a NewSessionTicket message, rounded up.
constexpr size_t kMaximumHandshakeMessageBytes = size_t{129} << 10;

// HKDF-Expand-Label of section 7.1 with an empty context. An output of at most one hash is a single HMAC.
template <typename Output>
void expand_label(const TrafficSecret& secret, std::string_view label, Output& output) {
  static_assert(sizeof(Output) <= sizeof(TrafficSecret));
  const std::string full_label = "tls13 " + std::string(label);
  const std::string input =
      std::string{0, sizeof(Output), static_cast<char>(full_label.size())} + full_label + std::string{0, 1};
  TrafficSecret block{};
  TIDEMARK_CHECK(HMAC(EVP_sha256(), secret.data(), sizeof(secret), to_bytes(input).data(), input.size(), block.data(),
                      nullptr) != nullptr,
                 "HMAC failed for label={}", label);
  std::copy_n(block.begin(), output.size(), output.begin());
  OPENSSL_cleanse(block.data(), block.size());
}

size_t get_ciphertext_bytes(ByteSpan header) { return boost::endian::load_big_u16(&header[kLengthOffset]); }

}  // namespace

TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TrafficKey::derive_key() {
  AesGcm::Key key{};
  expand_label(secret_, "key", key);
  expand_label(secret_, "iv", initialization_vector_);
  cipher_.emplace(key);
  OPENSSL_cleanse(key.data(), key.size());
  record_count_ = 0;
}

void TrafficKey::advance_secret() {
  expand_label(secret_, "traffic upd", secret_);
  derive_key();
}

AesGcm::Nonce TrafficKey::take_nonce() {
  AesGcm::Nonce nonce = initialization_vector_;
  uint8_t* const counter = &nonce[nonce.size() - sizeof(record_count_)];
  boost::endian::store_big_u64(counter, boost::endian::load_big_u64(counter) ^ record_count_++);
  return nonce;
}

void RecordLayer::append_application_data(std::span<const ByteSpan> parts, OutputBuffer& output) {
  if (std::exchange(is_key_update_requested_, false) || write_key_.get_record_count() >= records_per_key_) {
    constexpr std::array<uint8_t, 5> kKeyUpdate{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
    append_record(SSL3_RT_HANDSHAKE, std::array{ByteSpan(kKeyUpdate)}, output);
    write_key_.advance_secret();
  }
  append_record(SSL3_RT_APPLICATION_DATA, parts, output);
}

void RecordLayer::append_closing_alert(OutputBuffer& output) {
  const std::optional<uint8_t> description = std::exchange(closing_alert_, std::nullopt);
  if (!description) return;
  const uint8_t level = description == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  const std::array alert{level, *description};
  append_record(SSL3_RT_ALERT, std::array{ByteSpan(alert)}, output);
}

void RecordLayer::append_record(uint8_t content_type, std::span<const ByteSpan> parts, OutputBuffer& output) {
  boost::container::small_vector<ByteSpan, 8> plaintext(parts.begin(), parts.end());
  plaintext.emplace_back(&content_type, 1);
  size_t ciphertext_bytes = AesGcm::kTagBytes;
  for (const ByteSpan part : plaintext) ciphertext_bytes += part.size();
  TIDEMARK_CHECK(ciphertext_bytes <= kMaximumCiphertextBytes, "ciphertext_bytes={}", ciphertext_bytes);
  const size_t offset = output.size();
  output.resize(offset + kHeaderBytes + ciphertext_bytes, boost::container::default_init);
  uint8_t* const header = &output[offset];
  header[0] = SSL3_RT_APPLICATION_DATA;
  boost::endian::store_big_u16(header + 1, TLS1_2_VERSION);
  boost::endian::store_big_u16(header + kLengthOffset, static_cast<uint16_t>(ciphertext_bytes));
  write_key_.get_cipher().encrypt_message(write_key_.take_nonce(), {header, kHeaderBytes},
                                          {plaintext.data(), plaintext.size()}, header + kHeaderBytes);
}

bool RecordLayer::has_record(ByteSpan input) {
  if (input.size() < kHeaderBytes) return false;
  const size_t ciphertext_bytes = get_ciphertext_bytes(input);
  return ciphertext_bytes > kMaximumCiphertextBytes || input.size() >= kHeaderBytes + ciphertext_bytes;
}

Result<ByteSpan> RecordLayer::read_record(MutableByteSpan& input, MutableByteSpan destination) {
  if (read_error_) return std::unexpected(*read_error_);
  const ByteSpan header = input.first(kHeaderBytes);
  const size_t ciphertext_bytes = get_ciphertext_bytes(header);
  if (header[0] != SSL3_RT_APPLICATION_DATA) return refuse_input(SSL_AD_UNEXPECTED_MESSAGE);
  if (ciphertext_bytes > kMaximumCiphertextBytes) return refuse_input(SSL_AD_RECORD_OVERFLOW);
  if (ciphertext_bytes <= AesGcm::kTagBytes) return refuse_input(SSL_AD_BAD_RECORD_MAC);
  const MutableByteSpan ciphertext = input.subspan(kHeaderBytes, ciphertext_bytes);
  input = input.subspan(kHeaderBytes + ciphertext_bytes);

  size_t plaintext_bytes = ciphertext_bytes - AesGcm::kTagBytes;
  uint8_t* const plaintext = plaintext_bytes <= destination.size() ? destination.data() : ciphertext.data();
  if (!read_key_.get_cipher().decrypt_message(read_key_.take_nonce(), header, ciphertext, plaintext))
    return refuse_input(SSL_AD_BAD_RECORD_MAC);
  // Zeros may follow the content type as padding.
  while (plaintext_bytes > 1 && plaintext[plaintext_bytes - 1] == 0) --plaintext_bytes;
  const uint8_t content_type = plaintext[plaintext_bytes - 1];
  const ByteSpan content(plaintext, plaintext_bytes - 1);

  if (content_type == SSL3_RT_APPLICATION_DATA && handshake_bytes_.empty()) return content;
  if (content_type == SSL3_RT_ALERT) return receive_alert(content);
  if (content_type != SSL3_RT_HANDSHAKE || content.empty()) return refuse_input(SSL_AD_UNEXPECTED_MESSAGE);
  RETURN_IF_ERROR(receive_handshake_bytes(content));
  return ByteSpan();
}

// Sessions are never resumed, so tickets are ignored.
Status RecordLayer::receive_handshake_bytes(ByteSpan content) {
  handshake_bytes_.insert(handshake_bytes_.end(), content.begin(), content.end());
  ByteSpan unread(handshake_bytes_);
  while (unread.size() >= SSL3_HM_HEADER_LENGTH) {
    const uint8_t message_type = unread[0];
    const size_t body_bytes = boost::endian::load_big_u24(&unread[1]);
    if (body_bytes > kMaximumHandshakeMessageBytes) return refuse_input(SSL_AD_DECODE_ERROR);
    if (unread.size() < SSL3_HM_HEADER_LENGTH + body_bytes) break;
    const ByteSpan body = unread.subspan(SSL3_HM_HEADER_LENGTH, body_bytes);
    unread = unread.subspan(SSL3_HM_HEADER_LENGTH + body_bytes);
    if (message_type == SSL3_MT_NEWSESSION_TICKET) continue;
    // Section 5.1: a change of the key ends its record.
    if (message_type != SSL3_MT_KEY_UPDATE || !unread.empty()) return refuse_input(SSL_AD_UNEXPECTED_MESSAGE);
    if (body.size() != 1) return refuse_input(SSL_AD_DECODE_ERROR);
    if (body[0] > SSL_KEY_UPDATE_REQUESTED) return refuse_input(SSL_AD_ILLEGAL_PARAMETER);
    is_key_update_requested_ |= body[0] == SSL_KEY_UPDATE_REQUESTED;
    read_key_.advance_secret();
  }
  handshake_bytes_.erase(handshake_bytes_.begin(), handshake_bytes_.end() - std::ssize(unread));
  return {};
}

std::unexpected<Error> RecordLayer::receive_alert(ByteSpan content) {
  if (content.size() != 2) return refuse_input(SSL_AD_DECODE_ERROR);
  const bool is_closure = content[1] == SSL_AD_CLOSE_NOTIFY || content[1] == SSL_AD_USER_CANCELLED;
  if (!is_closure) closing_alert_.reset();
  // OpenSSL has a reason string for each alert, but no description for those of TLS 1.3.
  const char* reason = ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + content[1]));
  read_error_ = Error{is_closure ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                      reason != nullptr ? reason : fmt::format("alert number {}", content[1])};
  return std::unexpected(*read_error_);
}

std::unexpected<Error> RecordLayer::refuse_input(uint8_t alert) {
  if (closing_alert_) closing_alert_ = alert;
  read_error_ = Error{ErrorCode::kPermissionDenied, SSL_alert_desc_string_long(alert)};
  return std::unexpected(*read_error_);
}

}  // namespace tidemark::tls
