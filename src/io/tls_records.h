// The record protocol of TLS 1.3 after its handshake, for TLS_AES_128_GCM_SHA256 (RFC 8446, sections 4.6, 5 and 7).
//
// As with kernel TLS, OpenSSL runs the handshake and supplies the traffic secrets. Its own record layer copies every
// byte twice in each direction; see journal/host-path-cpu.md. These classes do no I/O.
#pragma once

#include <boost/container/vector.hpp>
#include <optional>

#include "base/result.h"
#include "io/aes_gcm.h"

namespace tidemark::tls {

inline constexpr size_t kMaximumContentBytes = size_t{1} << 14;

using TrafficSecret = std::array<uint8_t, 32>;
// Unlike std::vector, it can grow without initializing the new bytes.
using OutputBuffer = boost::container::vector<uint8_t>;

// The key and the record count of one direction.
class TrafficKey {
 public:
  explicit TrafficKey(const TrafficSecret& secret) : secret_(secret) { derive_key(); }
  ~TrafficKey();

  AesGcm& get_cipher() { return *cipher_; }
  uint64_t get_record_count() const { return record_count_; }
  AesGcm::Nonce take_nonce();
  void advance_secret();

 private:
  void derive_key();

  TrafficSecret secret_;
  std::optional<AesGcm> cipher_;
  AesGcm::Nonce initialization_vector_{};
  uint64_t record_count_ = 0;
};

class RecordLayer {
 public:
  // Section 5.5 allows 2^24.5.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

  RecordLayer(const TrafficSecret& read_secret, const TrafficSecret& write_secret,
              uint64_t records_per_key = kRecordsPerKey)
      : read_key_(read_secret), write_key_(write_secret), records_per_key_(records_per_key) {}

  // `parts` have at most kMaximumContentBytes in total.
  void append_application_data(std::span<const ByteSpan> parts, OutputBuffer& output);
  // Appends close_notify, or the alert for the error of read_record. Later calls append nothing.
  void append_closing_alert(OutputBuffer& output);

  // Whether `input` begins with a complete record, or with a header that read_record refuses.
  static bool has_record(ByteSpan input);
  // Removes the first record from `input`, which must have one, and returns its application data, if any. That is at
  // the start of `destination` if the record fits there, and otherwise in the bytes removed from `input`. close_notify
  // is kUnavailable and every other error kPermissionDenied. After an error, every call returns it.
  Result<ByteSpan> read_record(MutableByteSpan& input, MutableByteSpan destination);
  const std::optional<Error>& get_read_error() const { return read_error_; }

 private:
  void append_record(uint8_t content_type, std::span<const ByteSpan> parts, OutputBuffer& output);
  Status receive_handshake_bytes(ByteSpan content);
  std::unexpected<Error> receive_alert(ByteSpan content);
  std::unexpected<Error> refuse_input(uint8_t alert);

  TrafficKey read_key_;
  TrafficKey write_key_;
  uint64_t records_per_key_;
  std::vector<uint8_t> handshake_bytes_;  // Of an incomplete message.
  bool is_key_update_requested_ = false;
  std::optional<Error> read_error_;
  std::optional<uint8_t> closing_alert_ = 0;  // close_notify until an error; nullopt when none is to be sent.
};

}  // namespace tidemark::tls
