// An OpenSSL provider that implements AES-128-GCM with Intel's intel-ipsec-mb library, which exists only for x86-64.
//
// Debian 12's OpenSSL 3.0 does not use the VAES instructions, and every payload byte passes through AES-GCM six times.
// OpenSSL still runs the handshake, the key schedule and the record layer. journal/speed.md has the measurements.
#pragma once

namespace tidemark {

// Loads the provider once and returns the property query that prefers it. Returns nullptr, OpenSSL's default query, on
// other architectures. Thread-safe.
const char* load_gcm_provider();

}  // namespace tidemark
