#include "io/tls/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <map>
#include <mutex>

#include "base/cpu_yield.h"
#include "base/log.h"
#include "base/scope_exit.h"
#include "base/units.h"
#include "io/tls/certificate_trust.h"

namespace tidemark {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kTransferBytes = 256 * kKibibyte;
// RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key.
constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;
// The AES-GCM provider handles only the records of TLS 1.3. ChaCha20 needs no key update, which TLS 1.2 lacks.
constexpr const char* kTls12Ciphers = "ECDHE-ECDSA-CHACHA20-POLY1305:ECDHE-RSA-CHACHA20-POLY1305";

// A stream holds a buffer only while it has ciphertext, and the streams of a thread pass one spare buffer per direction
// among them. It stays in the CPU's cache, and an idle connection has none.
thread_local Buffer spare_input_buffer;
thread_local std::vector<uint8_t> spare_output_buffer;

// The streams whose handshake has finished. A stream can move to another thread.
struct StreamRegistry {
  struct Entry {
    const TlsCredentials* credentials = nullptr;
    int descriptor = -1;
  };

  std::mutex mutex;
  std::map<const TlsStream*, Entry> streams;
};

StreamRegistry& get_stream_registry() {
  static auto* const registry = new StreamRegistry;  // Threads may outlive static objects.
  return *registry;
}

}  // namespace

std::string take_tls_error_reason() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::system_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown error";
}

TlsStream::TlsStream(std::unique_ptr<Socket> socket, Runtime* handshake_runtime)
    : socket_(std::move(socket)), handshake_runtime_(handshake_runtime), session_(nullptr, SSL_free) {}

// RFC 8446, section 6: a connection ends with close_notify, or with the alert that a failed read has produced.
TlsStream::~TlsStream() {
  {
    const std::lock_guard lock(get_stream_registry().mutex);
    get_stream_registry().streams.erase(this);
  }
  if (!session_ || is_record_incomplete_) return;
  if (SSL_is_init_finished(session_.get()) == 1) SSL_shutdown(session_.get());
  ERR_clear_error();
  if (!unsent_output_.empty()) socket_->try_write(unsent_output_);
}

void TlsStream::shut_down_untrusted_streams(const TlsCredentials& credentials) {
  const std::lock_guard lock(get_stream_registry().mutex);
  for (const auto& [stream, entry] : get_stream_registry().streams) {
    if (entry.credentials != &credentials || stream->is_peer_trusted(credentials)) continue;
    spdlog::warn("untrusted_connection_closed peer={}", stream->socket_->get_peer_address());
    shutdown(entry.descriptor, SHUT_RDWR);
  }
}

Status TlsStream::register_stream(const TlsCredentials& credentials) {
  // The handshake has verified the peer under the credentials with which it began.
  if (credentials.get_context() != SSL_get_SSL_CTX(session_.get()) && !is_peer_trusted(credentials)) {
    return make_error(ErrorCode::kPermissionDenied, "the certificate of peer={} is no longer trusted",
                      socket_->get_peer_address());
  }
  const std::lock_guard lock(get_stream_registry().mutex);
  get_stream_registry().streams[this] = {&credentials, socket_->get_descriptor()};
  return {};
}

bool TlsStream::is_peer_trusted(const TlsCredentials& credentials) const {
  return !has_peer_certificate() || is_certificate_trusted(credentials, SSL_get0_peer_certificate(session_.get()),
                                                           SSL_get_peer_cert_chain(session_.get()));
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
  ByteSpan& input = static_cast<TlsStream*>(BIO_get_data(bio))->unread_input_;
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
  std::vector<uint8_t>& output = static_cast<TlsStream*>(BIO_get_data(bio))->unsent_output_;
  if (output.empty()) output.swap(spare_output_buffer);
  const ByteSpan bytes = to_bytes({source, size});
  output.insert(output.end(), bytes.begin(), bytes.end());
  *byte_count = size;
  return 1;
}

Status TlsStream::create_session(const TlsCredentials& credentials, int verify_mode) {
  ASSIGN_OR_RETURN(SSL_CTX* const context, credentials.get_context());
  session_.reset(SSL_new(context));
  BIO* bio = session_ ? BIO_new(get_buffer_method()) : nullptr;
  if (bio == nullptr) return make_session_error(SSL_ERROR_SSL);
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
  co_return co_await run_handshake(credentials);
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
  co_return co_await run_handshake(credentials);
}

Result<bool> TlsStream::advance_handshake() {
  ERR_clear_error();
  const int ssl_error = SSL_get_error(session_.get(), SSL_do_handshake(session_.get()));
  if (ssl_error != SSL_ERROR_NONE && ssl_error != SSL_ERROR_WANT_READ) return make_session_error(ssl_error);
  return ssl_error == SSL_ERROR_NONE;
}

// A cancellation waits for a running job, and detaches a queued one from this stream.
Task<Result<bool>> TlsStream::advance_handshake_in_job() {
  struct JobTarget {
    std::mutex mutex;
    TlsStream* stream = nullptr;
  };
  const auto target = std::make_shared<JobTarget>();
  target->stream = this;
  const ScopeExit detach_job([target] {
    const std::lock_guard lock(target->mutex);
    target->stream = nullptr;
  });
  co_return co_await run_job(*handshake_runtime_, [target]() -> Result<bool> {
    const std::lock_guard lock(target->mutex);
    if (target->stream == nullptr) return false;
    return target->stream->advance_handshake();
  });
}

Task<Status> TlsStream::run_handshake(const TlsCredentials& credentials) {
  while (true) {
    Result<bool> is_finished;
    if (handshake_runtime_ == nullptr) {
      is_finished = advance_handshake();
    } else {
      is_finished = co_await advance_handshake_in_job();
    }
    if (!is_finished) {
      // The alert tells the peer the cause.
      std::ignore = co_await send_ciphertext();
      co_return std::unexpected(is_finished.error());
    }
    CO_RETURN_IF_ERROR(co_await send_ciphertext());
    if (*is_finished) co_return register_stream(credentials);
    CO_RETURN_IF_ERROR(co_await receive_ciphertext());
  }
}

Task<Result<size_t>> TlsStream::read_some(MutableByteSpan destination) {
  while (true) {
    size_t byte_count = 0;
    if (!unread_input_.empty() || SSL_pending(session_.get()) > 0) {
      yield_cpu_if_due();
      const int result = SSL_read_ex(session_.get(), destination.data(), destination.size(), &byte_count);
      if (result == 1) co_return byte_count;
      // Unlike SSL_get_error, this does not depend on the thread's error queue being empty.
      if (!SSL_want_read(session_.get())) co_return make_session_error(SSL_get_error(session_.get(), result));
    }
    CO_RETURN_IF_ERROR(co_await receive_ciphertext());
  }
}

Task<Status> TlsStream::write_all(std::span<const ByteSpan> parts) {
  for (ByteSpan part : parts) {
    while (!part.empty()) {
      const ByteSpan piece = part.first(std::min(part.size(), kRecordBytes - partial_record_.size()));
      part = part.subspan(piece.size());
      if (piece.size() == kRecordBytes) {
        CO_RETURN_IF_ERROR(encrypt_record(piece));
      } else {
        partial_record_.insert(partial_record_.end(), piece.begin(), piece.end());
        if (partial_record_.size() < kRecordBytes) continue;
        CO_RETURN_IF_ERROR(encrypt_record(partial_record_));
      }
      if (unsent_output_.size() >= kTransferBytes) CO_RETURN_IF_ERROR(co_await send_ciphertext());
    }
  }
  if (!partial_record_.empty()) CO_RETURN_IF_ERROR(encrypt_record(partial_record_));
  co_return co_await send_ciphertext();
}

Status TlsStream::encrypt_record(ByteSpan plaintext) {
  if (++record_count_ % kRecordsPerKey == 0 && SSL_version(session_.get()) == TLS1_3_VERSION) {
    SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  }
  size_t byte_count = 0;
  yield_cpu_if_due();
  const int result = SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &byte_count);
  partial_record_.clear();
  if (result != 1) return make_session_error(SSL_get_error(session_.get(), result));
  return {};
}

Task<Status> TlsStream::send_close_notification() {
  SSL_shutdown(session_.get());
  ERR_clear_error();
  return send_ciphertext();
}

Task<Status> TlsStream::receive_ciphertext() {
  while (unread_input_.empty()) {
    if (!input_buffer_.empty()) spare_input_buffer = std::exchange(input_buffer_, {});
    co_await socket_->wait_until_readable();
    input_buffer_ =
        spare_input_buffer.empty() ? Buffer::allocate(kTransferBytes) : std::exchange(spare_input_buffer, {});
    CO_ASSIGN_OR_RETURN(const size_t byte_count, socket_->try_read(input_buffer_.get_span()));
    unread_input_ = input_buffer_.get_span().first(byte_count);
  }
  co_return {};
}

Task<Status> TlsStream::send_ciphertext() {
  // A concurrent read may append an alert to unsent_output_.
  std::vector<uint8_t> output = std::exchange(unsent_output_, {});
  is_record_incomplete_ = true;
  const Status status = co_await write_bytes(*socket_, output);
  is_record_incomplete_ = !status;
  output.clear();
  if (output.capacity() > spare_output_buffer.capacity()) output.swap(spare_output_buffer);
  co_return status;
}

bool TlsStream::has_peer_certificate() const { return SSL_get0_peer_certificate(session_.get()) != nullptr; }

std::string TlsStream::encode_peer_certificate() const {
  uint8_t* bytes = nullptr;
  const int length = has_peer_certificate() ? i2d_X509(SSL_get0_peer_certificate(session_.get()), &bytes) : 0;
  std::string encoded(bytes, bytes + std::max(length, 0));
  OPENSSL_free(bytes);
  return encoded;
}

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
  if (ssl_error == SSL_ERROR_ZERO_RETURN) {
    return make_error(ErrorCode::kUnavailable, "TLS session with peer={} was closed", socket_->get_peer_address());
  }
  const long verify_result = session_ ? SSL_get_verify_result(session_.get()) : X509_V_OK;
  if (verify_result != X509_V_OK) reason += fmt::format(" ({})", X509_verify_cert_error_string(verify_result));
  return make_error(ErrorCode::kPermissionDenied, "TLS with peer={} failed: {}", socket_->get_peer_address(), reason);
}

}  // namespace tidemark
