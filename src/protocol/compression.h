// Per-record compression of batches. Thread-safe.
#pragma once

#include "protocol/batch.h"

namespace tidemark {

// Returns the compressed size, or 0 if the result does not fit in `destination`. `codec` must not be kNone.
size_t compress_bytes(Codec codec, ByteSpan source, MutableByteSpan destination);
// Returns whether `source` decompresses to exactly the size of `destination`.
bool decompress_bytes(Codec codec, ByteSpan source, MutableByteSpan destination);

// Whether compress_batch would store `record` compressed. `codec` must not be kNone.
bool is_compressible(const Record& record, Codec codec);
// Returns `batch` with each data record compressed where that saves space, and with kCompressionDoneFlag. Checksums of
// the uncompressed data are preserved, so corruption before or during compression is detected when a record is decoded.
Batch compress_batch(const Batch& batch, Codec codec);
// Equals compress_batch(builder.build(header), codec), but reads each record once, and the result retains little more
// memory than its size. `codec` must not be kNone.
Batch build_compressed_batch(const BatchBuilder& builder, const BatchHeader& header, Codec codec);
// The same bytes in several buffers, which saves a copy.
BufferChain encode_compressed_batch(const BatchBuilder& builder, BatchHeader header, Codec codec);

// Writes the `record.header.length` uncompressed bytes of a data record to `destination` and verifies data_checksum.
Status decode_record(const Record& record, MutableByteSpan destination);

}  // namespace tidemark
