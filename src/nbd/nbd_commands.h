// The validation and execution of single NBD requests.
#pragma once

#include <boost/container/static_vector.hpp>

#include "nbd/nbd_negotiation.h"
#include "nbd/nbd_protocol.h"

namespace tidemark::nbd {

struct Reply {
  boost::container::static_vector<uint8_t, sizeof(ChunkHeader) + sizeof(Uint64)> header;
  Buffer payload;
};

// A write beyond the end of the export is kNoSpace, and any other invalid request kInvalidArgument.
Status validate_request(const Request& request, const NegotiatedExport& session);

// Returns an upper bound on the payload bytes of the valid `request` and its reply.
uint64_t get_payload_bytes(const Request& request);

// A query has a reply with a payload: a read or a block status request. Every other request is a modification.
bool is_query(const Request& request);

// These two require a valid `request`. `payload` holds the data of a write.
Task<Reply> execute_query(Request request, const NegotiatedExport& session);
Task<Status> execute_modification(const Request& request, Buffer payload, BlockDevice& device);

Reply create_modification_reply(const Request& request, const Status& status, const NegotiatedExport& session);
Reply create_error_reply(const Request& request, const Error& error, const NegotiatedExport& session);

}  // namespace tidemark::nbd
