#include "splitter/group/stream_set.h"

namespace tidemark::splitter {

Stream& StreamSet::find_or_create_stream(StreamId stream_id, const pb::GroupRecord& record) {
  std::unique_ptr<Stream>& stream = streams_[stream_id];
  if (!stream) stream = std::make_unique<Stream>(host_, dependencies_, callbacks_, stream_id, record);
  return *stream;
}

std::vector<Stream*> StreamSet::list_streams() const {
  std::vector<Stream*> streams;
  streams.reserve(streams_.size());
  for (const auto& [stream_id, stream] : streams_) streams.push_back(stream.get());
  return streams;
}

std::vector<StreamVolume*> StreamSet::list_volumes() const {
  std::vector<StreamVolume*> members;
  for (const auto& [stream_id, stream] : streams_) {
    std::ranges::copy(stream->get_writer().list_volumes(), std::back_inserter(members));
  }
  return members;
}

}  // namespace tidemark::splitter
