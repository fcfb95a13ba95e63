#include "io/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <boost/container/small_vector.hpp>

#include "base/units.h"

namespace tidemark {
namespace {

constexpr size_t kTransferBytes = 256 * kKibibyte;
// Unlike AES-GCM, ChaCha20 needs no key update, which TLS 1.2 lacks.
constexpr const char* kTls12Ciphers = "ECDHE-ECDSA-CHACHA20-POLY1305:ECDHE-RSA-CHACHA20-POLY1305";

// A stream holds a buffer only while it has ciphertext, and the streams of a thread pass one spare buffer per direction
// among them. It stays in the CPU's cache, and an idle connection has none.
thread_local Buffer spare_input_buffer;
thread_local tls::OutputBuffer spare_output_buffer;

}  // namespace

std::string take_tls_error_reason() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::system_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown error";
}

TlsStream::TlsStream(std::unique_ptr<Socket> socket) : socket_(std::move(socket)), session_(nullptr, SSL_free) {}

// RFC 8446, section 6: a connection ends with close_notify, or with the alert that a failed read has produced.
TlsStream::~TlsStream() {
  if (!session_ || is_record_incomplete_) return;
  append_closing_alert();
  if (!unsent_output_.empty()) socket_->try_write({unsent_output_.data(), unsent_output_.size()});
}

void TlsStream::append_closing_alert() {
  if (records_) return records_->append_closing_alert(unsent_output_);
  if (SSL_is_init_finished(session_.get()) == 1) SSL_shutdown(session_.get());
  ERR_clear_error();
}

// `line` is "LABEL CLIENT_RANDOM SECRET", with hexadecimal values.
void TlsStream::receive_secret(const SSL* session, const char* line) {
  const std::string_view text(line);
  const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  auto* const stream = static_cast<TlsStream*>(SSL_get_app_data(session));
  if (stream == nullptr || (!is_client_secret && !text.starts_with("SERVER_TRAFFIC_SECRET_0 "))) return;
  const bool is_read_secret = is_client_secret == (SSL_is_server(session) == 1);
  tls::TrafficSecret& secret = (is_read_secret ? stream->read_secret_ : stream->write_secret_).emplace();
  size_t byte_count = 0;
  OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &byte_count, line + text.rfind(' ') + 1, '\0');
  TIDEMARK_CHECK(byte_count == secret.size(), "the traffic secret has size_bytes={}", byte_count);
}

// OpenSSL has used neither secret yet: it sends no tickets, and does not read ahead.
void TlsStream::start_record_layer() {
  if (SSL_version(session_.get()) != TLS1_3_VERSION) return;
  TIDEMARK_CHECK(read_secret_ && write_secret_ && SSL_has_pending(session_.get()) == 0 &&
                     SSL_CIPHER_get_id(SSL_get_current_cipher(session_.get())) == TLS1_3_CK_AES_128_GCM_SHA256,
                 "unexpected state after the handshake with peer={}", socket_->get_peer_address());
  records_.emplace(*read_secret_, *write_secret_);
  OPENSSL_cleanse(read_secret_->data(), read_secret_->size());
  OPENSSL_cleanse(write_secret_->data(), write_secret_->size());
  read_secret_ = write_secret_ = std::nullopt;
}

const BIO_METHOD* TlsStream::get_buffer_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsStream");
    BIO_meth_set_read_ex(result, read_ciphertext);
    BIO_meth_set_write_ex(result, write_ciphertext);
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return result;
  }();
  return method;
}

int TlsStream::read_ciphertext(BIO* bio, char* destination, size_t capacity, size_t* byte_count) {
  MutableByteSpan& input = static_cast<TlsStream*>(BIO_get_data(bio))->unread_input_;
  BIO_clear_retry_flags(bio);
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return 0;
  }
  *byte_count = std::min(capacity, input.size());
  std::memcpy(destination, input.data(), *byte_count);
  input = input.subspan(*byte_count);
  return 1;
}

int TlsStream::write_ciphertext(BIO* bio, const char* source, size_t size, size_t* byte_count) {
  tls::OutputBuffer& output = static_cast<TlsStream*>(BIO_get_data(bio))->acquire_output_buffer();
  const ByteSpan bytes = to_bytes({source, size});
  output.insert(output.end(), bytes.begin(), bytes.end());
  *byte_count = size;
  return 1;
}

tls::OutputBuffer& TlsStream::acquire_output_buffer() {
  if (unsent_output_.empty()) unsent_output_.swap(spare_output_buffer);
  return unsent_output_;
}

Status TlsStream::create_session(const TlsCredentials& credentials, int verify_mode) {
  ASSIGN_OR_RETURN(SSL_CTX* const context, credentials.get_context());
  session_.reset(SSL_new(context));
  BIO* bio = session_ ? BIO_new(get_buffer_method()) : nullptr;
  if (bio == nullptr) return make_session_error(SSL_ERROR_SSL);
  SSL_set_app_data(session_.get(), this);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  SSL_set_verify(session_.get(), verify_mode, nullptr);
  return {};
}

Task<Status> TlsStream::run_client_handshake(const TlsCredentials& credentials,
                                             std::optional<std::string> expected_host) {
  CO_RETURN_IF_ERROR(create_session(credentials, SSL_VERIFY_PEER));
  if (expected_host && SSL_set1_host(session_.get(), expected_host->c_str()) != 1) {
    co_return make_session_error(SSL_ERROR_SSL);
  }
  SSL_set_connect_state(session_.get());
  co_return co_await run_handshake();
}

Task<Status> TlsStream::run_server_handshake(const TlsCredentials& credentials, ClientCertificate client_certificate,
                                             TlsVersions versions) {
  const int requirement = client_certificate == ClientCertificate::kRequired ? SSL_VERIFY_FAIL_IF_NO_PEER_CERT : 0;
  CO_RETURN_IF_ERROR(create_session(credentials, SSL_VERIFY_PEER | requirement));
  if (versions == TlsVersions::kFrom12 && (SSL_set_min_proto_version(session_.get(), TLS1_2_VERSION) != 1 ||
                                           SSL_set_cipher_list(session_.get(), kTls12Ciphers) != 1)) {
    co_return make_session_error(SSL_ERROR_SSL);
  }
  SSL_set_accept_state(session_.get());
  co_return co_await run_handshake();
}

Task<Status> TlsStream::run_handshake() {
  while (true) {
    ERR_clear_error();
    const int ssl_error = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
    if (ssl_error != SSL_ERROR_NONE && ssl_error != SSL_ERROR_WANT_READ) {
      const std::unexpected<Error> error = make_session_error(ssl_error);
      // The alert tells the peer the cause.
      std::ignore = co_await send_ciphertext();
      co_return error;
    }
    if (ssl_error == SSL_ERROR_NONE) start_record_layer();
    CO_RETURN_IF_ERROR(co_await send_ciphertext());
    if (ssl_error == SSL_ERROR_NONE) co_return {};
    CO_RETURN_IF_ERROR(co_await receive_ciphertext());
  }
}

Task<Result<size_t>> TlsStream::read_some(MutableByteSpan destination) {
  while (true) {
    Result<size_t> byte_count = records_ ? decrypt_records(destination) : decrypt_with_openssl(destination);
    if (!byte_count || *byte_count > 0) co_return byte_count;
    CO_RETURN_IF_ERROR(co_await receive_ciphertext());
  }
}

Result<size_t> TlsStream::decrypt_records(MutableByteSpan destination) {
  size_t filled_bytes = 0;
  while (filled_bytes < destination.size()) {
    const MutableByteSpan unfilled = destination.subspan(filled_bytes);
    if (unread_plaintext_.empty()) {
      if (!tls::RecordLayer::has_record(unread_input_)) break;
      const Result<ByteSpan> content = records_->read_record(unread_input_, unfilled);
      if (!content) break;
      unread_plaintext_ = *content;
    }
    const size_t byte_count = std::min(unread_plaintext_.size(), unfilled.size());
    if (unread_plaintext_.data() != unfilled.data()) std::copy_n(unread_plaintext_.data(), byte_count, unfilled.data());
    unread_plaintext_ = unread_plaintext_.subspan(byte_count);
    filled_bytes += byte_count;
  }
  if (filled_bytes == 0 && records_->get_read_error()) return add_peer_address(*records_->get_read_error());
  return filled_bytes;
}

Result<size_t> TlsStream::decrypt_with_openssl(MutableByteSpan destination) {
  size_t byte_count = 0;
  if (unread_input_.empty() && SSL_pending(session_.get()) == 0) return 0;
  const int result = SSL_read_ex(session_.get(), destination.data(), destination.size(), &byte_count);
  if (result == 1) return byte_count;
  // Unlike SSL_get_error, this does not depend on the thread's error queue being empty.
  if (!SSL_want_read(session_.get())) return make_session_error(SSL_get_error(session_.get(), result));
  return 0;
}

Task<Status> TlsStream::write_all(std::span<const ByteSpan> parts) {
  boost::container::small_vector<ByteSpan, 4> record_parts;
  size_t record_bytes = 0;
  for (ByteSpan part : parts) {
    while (!part.empty()) {
      record_parts.push_back(part.first(std::min(part.size(), tls::kMaximumContentBytes - record_bytes)));
      part = part.subspan(record_parts.back().size());
      record_bytes += record_parts.back().size();
      if (record_bytes < tls::kMaximumContentBytes) continue;
      CO_RETURN_IF_ERROR(encrypt_record({record_parts.data(), record_parts.size()}));
      record_parts.clear();
      record_bytes = 0;
      if (unsent_output_.size() >= kTransferBytes) CO_RETURN_IF_ERROR(co_await send_ciphertext());
    }
  }
  if (record_bytes > 0) CO_RETURN_IF_ERROR(encrypt_record({record_parts.data(), record_parts.size()}));
  co_return co_await send_ciphertext();
}

Status TlsStream::encrypt_record(std::span<const ByteSpan> parts) {
  if (records_) {
    records_->append_application_data(parts, acquire_output_buffer());
    return {};
  }
  for (const ByteSpan part : parts) {
    size_t byte_count = 0;
    const int result = SSL_write_ex(session_.get(), part.data(), part.size(), &byte_count);
    if (result != 1) return make_session_error(SSL_get_error(session_.get(), result));
  }
  return {};
}

Task<Status> TlsStream::send_close_notification() {
  append_closing_alert();
  return send_ciphertext();
}

// Appends to unread_input_, which holds less than one record.
Task<Status> TlsStream::receive_ciphertext() {
  for (size_t byte_count = 0; byte_count == 0;) {
    if (input_buffer_.size() == kTransferBytes) {
      spare_input_buffer =
          std::exchange(input_buffer_, unread_input_.empty() ? Buffer() : Buffer::copy_from(unread_input_));
      unread_input_ = input_buffer_.get_span();
    }
    co_await socket_->wait_until_readable();
    Buffer buffer =
        spare_input_buffer.empty() ? Buffer::allocate(kTransferBytes) : std::exchange(spare_input_buffer, {});
    std::ranges::copy(unread_input_, buffer.data());
    input_buffer_ = std::move(buffer);
    unread_input_ = input_buffer_.get_span().first(unread_input_.size());
    CO_ASSIGN_OR_RETURN(byte_count, socket_->try_read(input_buffer_.get_span().subspan(unread_input_.size())));
    unread_input_ = input_buffer_.get_span().first(unread_input_.size() + byte_count);
  }
  co_return {};
}

Task<Status> TlsStream::send_ciphertext() {
  // A concurrent read may append an alert to unsent_output_.
  tls::OutputBuffer output;
  output.swap(unsent_output_);
  is_record_incomplete_ = true;
  const ByteSpan bytes(output.data(), output.size());
  const Status status = co_await socket_->write_all({&bytes, 1});
  is_record_incomplete_ = !status;
  output.clear();
  if (output.capacity() > spare_output_buffer.capacity()) output.swap(spare_output_buffer);
  co_return status;
}

bool TlsStream::has_peer_certificate() const { return SSL_get0_peer_certificate(session_.get()) != nullptr; }

Result<PeerIdentity> TlsStream::get_peer_identity() const {
  if (!has_peer_certificate()) return make_error(ErrorCode::kPermissionDenied, "the peer presented no certificate");
  return read_certificate_identity(*SSL_get0_peer_certificate(session_.get()));
}

Status TlsStream::verify_peer_is_appliance() const {
  ASSIGN_OR_RETURN(const PeerIdentity peer, get_peer_identity());
  if (peer.role == Role::kAppliance) return {};
  return make_error(ErrorCode::kPermissionDenied, "the certificate of peer={} has role={}; expected appliance",
                    socket_->get_peer_address(), get_role_name(peer.role));
}

std::unexpected<Error> TlsStream::make_session_error(int ssl_error) const {
  std::string reason = take_tls_error_reason();
  if (ssl_error == SSL_ERROR_ZERO_RETURN) return add_peer_address({ErrorCode::kUnavailable, reason});
  const long verify_result = session_ ? SSL_get_verify_result(session_.get()) : X509_V_OK;
  if (verify_result != X509_V_OK) reason += fmt::format(" ({})", X509_verify_cert_error_string(verify_result));
  return add_peer_address({ErrorCode::kPermissionDenied, reason});
}

std::unexpected<Error> TlsStream::add_peer_address(const Error& error) const {
  if (error.code == ErrorCode::kUnavailable)
    return make_error(error.code, "TLS session with peer={} was closed", socket_->get_peer_address());
  return make_error(error.code, "TLS with peer={} failed: {}", socket_->get_peer_address(), error.message);
}

}  // namespace tidemark
