// TLS over a socket.
#pragma once

#include <openssl/bio.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/execution/runtime.h"
#include "io/network/socket.h"
#include "io/tls/tls_credentials.h"

namespace tidemark {

// Returns the first reason in this thread's OpenSSL error queue, and clears the queue.
std::string take_tls_error_reason();

enum class ClientCertificate : uint8_t { kRequired, kOptional };
enum class TlsVersions : uint8_t { kOnly13, kFrom12 };

// OpenSSL reads and writes memory buffers, so that one system call carries many records. Every certificate that the
// peer presents is verified against the authority; TLS failures are kPermissionDenied.
class TlsStream final : public ByteStream {
 public:
  // With `handshake_runtime`, the handshake's milliseconds of computation run on its worker threads.
  explicit TlsStream(std::unique_ptr<Socket> socket, Runtime* handshake_runtime = nullptr);
  // Sends the closing alert if the socket accepts it at once.
  ~TlsStream() override;

  // Shuts down the streams of `credentials` whose peer those no longer trust. Call it on their thread after a reload.
  static void shut_down_untrusted_streams(const TlsCredentials& credentials);

  // Call one of these first, with credentials that outlive the stream. If `expected_host` is given, the server's
  // certificate must name it. A server's refusal of the client's certificate fails the client's first read, not its
  // handshake.
  Task<Status> run_client_handshake(const TlsCredentials& credentials, std::optional<std::string> expected_host);
  Task<Status> run_server_handshake(const TlsCredentials& credentials, ClientCertificate client_certificate,
                                    TlsVersions versions = TlsVersions::kOnly13);

  Task<Result<size_t>> read_some(MutableByteSpan destination) override;
  Task<Status> write_all(std::span<const ByteSpan> parts) override;
  void shut_down() override { socket_->shut_down(); }
  // Sends close_notify. Nothing may be written afterwards.
  Task<Status> send_close_notification();

  bool has_peer_certificate() const;
  // Returns it in DER form, or an empty string.
  std::string encode_peer_certificate() const;
  Result<PeerIdentity> get_peer_identity() const;
  // kPermissionDenied unless the peer's certificate has the appliance role.
  Status verify_peer_is_appliance() const;
  Socket& get_socket() { return *socket_; }

 private:
  static const BIO_METHOD* get_buffer_method();
  static int read_ciphertext(BIO* bio, char* destination, size_t capacity, size_t* byte_count);
  static int write_ciphertext(BIO* bio, const char* source, size_t size, size_t* byte_count);

  Status create_session(const TlsCredentials& credentials, int verify_mode);
  Task<Status> run_handshake(const TlsCredentials& credentials);
  Status register_stream(const TlsCredentials& credentials);
  bool is_peer_trusted(const TlsCredentials& credentials) const;
  // These two return false if they need more ciphertext.
  Result<bool> advance_handshake();
  Task<Result<bool>> advance_handshake_in_job();
  Status encrypt_record(ByteSpan plaintext);
  Task<Status> receive_ciphertext();
  Task<Status> send_ciphertext();
  std::unexpected<Error> make_session_error(int ssl_error) const;

  std::unique_ptr<Socket> socket_;
  Runtime* handshake_runtime_;
  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  Buffer input_buffer_;
  ByteSpan unread_input_;                // Within input_buffer_.
  std::vector<uint8_t> partial_record_;  // Plaintext, gathered from small parts.
  std::vector<uint8_t> unsent_output_;
  uint64_t record_count_ = 0;
  bool is_record_incomplete_ = false;  // A write to the socket is in progress, has failed or was cancelled.
};

}  // namespace tidemark
