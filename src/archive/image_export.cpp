#include "archive/image_export.h"

#include <roaring/roaring.hh>

#include "archive/frame.h"
#include "archive/image_pieces.h"
#include "base/run_all.h"
#include "journal/frames/format.h"

namespace tidemark::archive {
namespace {

constexpr size_t kFramesPerTransfer = 16;
constexpr size_t kConcurrentTransferCount = 32;

// The writes of one layer that the image needs. One that is needed whole takes about two bytes at most.
class RecordSelection {
 public:
  // `pieces` are as in a Resolution. Later calls for one volume have higher offsets.
  void add_pieces(std::span<const Piece> pieces) {
    for (const auto& [extent, record, is_whole_write] : pieces) {
      selected_[get_bitmap_key(record.gsn)].add(static_cast<uint32_t>(record.gsn.index));
      if (!is_whole_write) journal::append_extent(partial_writes_[record.gsn], extent);
    }
  }

  bool has_record_between(Gsn first, Gsn last) const {
    for (auto entry = selected_.lower_bound(get_bitmap_key(first));
         entry != selected_.end() && entry->first <= get_bitmap_key(last); ++entry) {
      auto iterator = entry->second.begin();
      if (entry->first == get_bitmap_key(first)) iterator.equalorlarger(static_cast<uint32_t>(first.index));
      if (iterator != entry->second.end()) return Gsn{entry->first.term, entry->first.index + *iterator} <= last;
    }
    return false;
  }

  std::vector<Extent> list_needed_extents(Gsn gsn, Extent record_extent) const {
    if (!has_record_between(gsn, gsn)) return {};
    const auto entry = partial_writes_.find(gsn);
    if (entry == partial_writes_.end()) return {record_extent};
    std::vector<Extent> extents;
    for (const Extent extent : entry->second) {
      if (extent.overlaps(record_extent)) extents.push_back(journal::intersect_extents(extent, record_extent));
    }
    return extents;
  }

 private:
  static Gsn get_bitmap_key(Gsn gsn) { return {gsn.term, gsn.index >> 32 << 32}; }

  std::map<Gsn, Roaring> selected_;
  std::map<Gsn, std::vector<Extent>> partial_writes_;
};

using Selections = std::vector<RecordSelection>;  // One per layer.

Task<Result<std::shared_ptr<const Selections>>> select_records(Archive archive, std::vector<ImageLayer> layers,
                                                               std::set<VolumeId> volume_ids, ExtentSet extents) {
  const auto selections = std::make_shared<Selections>(layers.size());
  for (const VolumeId volume_id : volume_ids) {
    for (ExtentSet rest = extents; !rest.is_empty();) {
      CO_ASSIGN_OR_RETURN(const Resolution resolution, co_await resolve_extents(archive, layers, volume_id, rest));
      for (size_t index = 0; index < layers.size(); ++index) {
        (*selections)[index].add_pieces(resolution.pieces_by_layer[index]);
      }
      rest.remove(Extent{0, resolution.end_offset});
    }
  }
  co_return selections;
}

using Frames = std::vector<std::shared_ptr<const Frame>>;
using SelectionPointer = std::shared_ptr<const RecordSelection>;
using FrameConsumer = std::function<Task<Status>(Frames, SelectionPointer)>;

Status write_records(const Frames& frames, const RecordSelection& selection, const WriteConsumer& consume_write) {
  std::vector<uint8_t> data;
  for (const auto& frame : frames) {
    for (const Batch& batch : frame->batches) {
      for (const Record& record : batch.list_records()) {
        const RecordHeader& header = record.header;
        const auto extents =
            selection.list_needed_extents({batch.get_header().term, header.index}, header.get_extent());
        if (!extents.empty()) RETURN_IF_ERROR(decode_piece_record(record, data));
        for (const auto [offset, length] : extents) {
          RETURN_IF_ERROR(
              consume_write(header.volume_id, offset, ByteSpan(data).subspan(offset - header.offset, length)));
        }
      }
    }
  }
  return {};
}

Task<Status> write_records_in_job(Runtime& runtime, WriteConsumer consume_write, Frames frames,
                                  SelectionPointer selection) {
  co_return co_await run_job(runtime, [=] { return write_records(frames, *selection, consume_write); });
}

Task<Status> collect_contents(Runtime& runtime, ContentConsumer consume_contents, Frames frames,
                              SelectionPointer selection) {
  const auto contents = std::make_shared<std::vector<ExtentContent>>();
  const auto add_content = [contents](VolumeId, uint64_t offset, ByteSpan data) {
    contents->push_back({{offset, data.size()}, Buffer::copy_from(data)});
    return Status();
  };
  CO_RETURN_IF_ERROR(co_await write_records_in_job(runtime, add_content, std::move(frames), std::move(selection)));
  co_return co_await consume_contents(std::move(*contents));
}

class Exporter {
 public:
  Exporter(Archive archive, const std::vector<ImageLayer>& layers, std::shared_ptr<const Selections> selections,
           FrameConsumer consume_frames)
      : archive_(std::move(archive)), selections_(std::move(selections)), consume_frames_(std::move(consume_frames)) {
    for (size_t index = 0; index < layers.size(); ++index) {
      cursors_.emplace_back(archive_, layers[index].span->frames(), Caching::kBypass,
                            [&selection = (*selections_)[index]](const Tree& tree, const Tree*) {
                              return selection.has_record_between(from_proto(tree.first_gsn()),
                                                                  from_proto(tree.last_label().gsn()));
                            });
    }
  }

  Task<Status> transfer_layers() {
    std::vector<Task<Status>> tasks;
    tasks.reserve(cursors_.size());
    for (size_t index = 0; index < cursors_.size(); ++index) tasks.push_back(start_transfers(index));
    const Status listing_status = co_await run_all(std::move(tasks));
    co_await transfers_.wait_until_empty();
    co_return listing_status ? transfer_status_ : listing_status;
  }

 private:
  Task<Status> start_transfers(size_t layer_index) {
    while (transfer_status_) {
      CO_ASSIGN_OR_RETURN(std::vector<Tree> frames, co_await cursors_[layer_index].list_leaves(kFramesPerTransfer));
      if (frames.empty()) break;
      Semaphore::Reservation slot = co_await transfer_slots_.acquire();
      transfers_.spawn(run_transfer(layer_index, std::move(frames), std::move(slot)));
    }
    co_return Status();
  }

  Task<> run_transfer(size_t layer_index, std::vector<Tree> leaves, Semaphore::Reservation /*slot*/) {
    const Status status = co_await transfer_frames(layer_index, std::move(leaves));
    if (transfer_status_) transfer_status_ = status;
  }

  Task<Status> transfer_frames(size_t layer_index, std::vector<Tree> leaves) {
    CO_ASSIGN_OR_RETURN(const auto frames,
                        co_await read_blocks<Frame>(archive_, TreeCursor::list_references(leaves), Caching::kBypass));
    co_return co_await consume_frames_(frames, SelectionPointer(selections_, &(*selections_)[layer_index]));
  }

  const Archive archive_;
  const std::shared_ptr<const Selections> selections_;
  const FrameConsumer consume_frames_;
  std::vector<TreeCursor> cursors_;
  Status transfer_status_;
  Semaphore transfer_slots_{kConcurrentTransferCount};
  TaskScope transfers_;
};

}  // namespace

Task<Status> export_image(Archive archive, std::vector<ImageLayer> layers, std::set<VolumeId> volume_ids,
                          WriteConsumer consume_write) {
  CO_ASSIGN_OR_RETURN(auto selections, co_await select_records(archive, layers, std::move(volume_ids),
                                                               ExtentSet(journal::kWholeVolume)));
  Exporter exporter(archive, layers, std::move(selections),
                    std::bind_front(write_records_in_job, std::ref(archive.runtime), std::move(consume_write)));
  co_return co_await exporter.transfer_layers();
}

Task<Status> export_replaceable_image(Archive archive, std::string stream_directory,
                                      std::shared_ptr<const StreamView> view, Gsn at, std::set<VolumeId> volume_ids,
                                      WriteConsumer consume_write) {
  const auto get_span_id = [](const ImageLayer& layer) { return to_span_id(layer.span->id()); };
  while (true) {
    const std::vector<ImageLayer> layers = view->graph.find_layers(at).value();
    const Status status = co_await export_image(archive, layers, volume_ids, consume_write);
    if (!has_error_code(status, ErrorCode::kNotFound)) co_return status;
    const auto newer_view = co_await read_stream_view(archive, stream_directory);
    if (!newer_view) co_return status;
    const auto newer_layers = (*newer_view)->graph.find_layers(at);
    if (!newer_layers || std::ranges::equal(layers, *newer_layers, {}, get_span_id, get_span_id)) co_return status;
    view = *newer_view;
  }
}

Task<Status> export_extents(Archive archive, std::vector<ImageLayer> layers, VolumeId volume_id, ExtentSet extents,
                            ContentConsumer consume_contents) {
  CO_ASSIGN_OR_RETURN(auto selections, co_await select_records(archive, layers, {volume_id}, std::move(extents)));
  Exporter exporter(archive, layers, std::move(selections),
                    std::bind_front(collect_contents, std::ref(archive.runtime), std::move(consume_contents)));
  co_return co_await exporter.transfer_layers();
}

}  // namespace tidemark::archive
