// The streams of one group on a host.
#pragma once

#include "splitter/stream.h"

namespace tidemark::splitter {

// It owns the streams. Only a mutable set can create or destroy one.
class StreamSet {
 public:
  // Each stream gets `dependencies` and `callbacks`.
  StreamSet(HostContext& host, StreamWriter::Dependencies dependencies, Stream::Callbacks callbacks)
      : host_(host), dependencies_(dependencies), callbacks_(std::move(callbacks)) {}

  // A new stream gets its mode and role from `record`.
  Stream& find_or_create_stream(StreamId stream_id, const pb::GroupRecord& record);
  void remove_stream(StreamId stream_id) { streams_.erase(stream_id); }

  bool has_stream(StreamId stream_id) const { return streams_.contains(stream_id); }
  Stream& get_stream(StreamId stream_id) const { return *streams_.at(stream_id); }
  // Both are ordered by stream identifier.
  std::vector<Stream*> list_streams() const;
  std::vector<StreamVolume*> list_volumes() const;

 private:
  HostContext& host_;
  StreamWriter::Dependencies dependencies_;
  Stream::Callbacks callbacks_;
  std::map<StreamId, std::unique_ptr<Stream>> streams_;
};

}  // namespace tidemark::splitter
