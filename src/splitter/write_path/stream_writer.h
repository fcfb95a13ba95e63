// Turns one stream's writes into numbered records, batches and watermarks, and tracks the blocks that it could not
// record.
#pragma once

#include <deque>

#include "protocol/batch.h"
#include "splitter/shipping/batch_assembler.h"
#include "splitter/shipping/lag_tracker.h"
#include "splitter/shipping/send_horizon.h"
#include "splitter/write_path/acknowledgement_queue.h"
#include "splitter/write_path/coverage_tracker.h"
#include "splitter/write_path/grant_pipeline.h"
#include "splitter/write_path/write_admission.h"

namespace tidemark::splitter {

// The first grant request that follows the receipt of a write, in the pipeline of the stream that had its volume then.
struct WriteAnnouncement {
  StreamId stream_id = 0;
  uint64_t first_request_number = 0;
};

// A write is recorded after it has succeeded locally, so the order of records is the order on the local disk, and no
// watermark can pass a failed write. Every write and record gets a ticket, which ascends in that order.
class StreamWriter final : public GrantConsumer {
 public:
  // The group's components, which must outlive the writer.
  struct Dependencies {
    GrantPipeline& pipeline;
    LagTracker& lag;
    const SendHorizon& send_horizon;
    const WriteAdmission& admission;
  };

  StreamWriter(HostContext& host, Dependencies dependencies, StreamId stream_id);
  ~StreamWriter() override;

  StreamId get_stream_id() const { return stream_id_; }
  const WriteAdmission& get_admission() const { return admission_; }
  const WatermarkPacing& get_pacing() const { return pipeline_.get_pacing(); }
  // The group's newest point that the coordinator has reported.
  Gsn get_offered_point() const { return lag_.get_offered_point(); }
  Gsn get_group_committed_gsn() const { return lag_.get_committed_gsn(); }

  StreamVolume& add_volume(LocalVolume& volume);
  void remove_volume(StreamVolume& member);
  const std::vector<StreamVolume*>& list_volumes() const { return members_; }
  // Those of list_volumes, less the refused ones while is_incomplete.
  const std::vector<StreamVolume*>& list_recorded_volumes() const { return recorded_members_; }
  // Until stop_recording, the stream lacks its refused and missing volumes. It then has sync sessions, but sends no
  // watermark. `is_provisional`: an absent volume may be.
  void set_incomplete(bool is_provisional);
  bool is_incomplete() const { return is_incomplete_; }
  // If `has_history_loss`, the next batch with a GSN gets kHistoryLossFlag.
  void set_history_loss(bool has_history_loss) { has_history_loss_ = has_history_loss; }

  // Until this call, writes are tracked as dirty blocks.
  void start_recording(uint64_t epoch);
  // The recovery site has opened the epoch, after every earlier batch that it will get. `highest_gsn` is the
  // stream's at that time.
  void start_sending(Duration round_trip, Gsn highest_gsn);
  // The first that this epoch was granted, or zero.
  Gsn get_first_gsn() const { return first_gsn_; }
  bool has_open_epoch() const { return sender_ && sender_->has_started(); }
  // Null unless the stream records.
  const std::shared_ptr<BatchQueue>& get_queue() const { return queue_; }
  uint64_t get_spilled_bytes() const { return queue_ ? queue_->get_spilled_bytes() : 0; }
  // Discards the uncommitted records and marks their blocks dirty.
  void stop_recording();
  bool is_recording() const { return sender_.has_value(); }
  // The recovery site refused a batch or the spill was discarded, so the epoch must be replaced.
  bool is_rejected() const { return is_rejected_; }
  bool is_stalled() const { return sender_ && sender_->is_stalled(); }
  bool has_lost_data() const { return sender_ && sender_->has_lost_data(); }

  void set_mode(pb::Mode mode, uint32_t revision, uint32_t session_revision);
  // For compression in the splitter.
  void set_codec(Codec codec) { codec_ = codec; }
  // Pausing applies only while the stream acknowledges asynchronously.
  void set_paused(bool is_paused);
  bool is_paused() const { return is_pause_requested_ && acknowledgements_->is_asynchronous(); }
  // While a restore suspends the stream, it has no open range, so no sync session begins. `keeps_range_open` exempts a
  // stream that does not resync meanwhile.
  void set_suspended(bool is_suspended, bool keeps_range_open = false);
  bool keeps_range_open() const { return keeps_range_open_; }
  // The next range waits for the blocks that a rollback has overwritten with keeps_range_open.
  bool is_resyncing_rollback() const { return rollback_range_number_ > range_count_; }
  bool is_suspended() const { return is_suspended_; }
  // A standby's stream resyncs its volumes, but opens no range, because they are no consistent cut.
  void set_standby(bool is_standby);
  bool is_standby() const { return is_standby_; }
  // No point includes a joining stream, so its initial copy is no lag.
  void set_joining(bool is_joining) { is_joining_ = is_joining; }
  bool is_joining() const { return is_joining_; }
  // No point includes the stream, and no report of this process has let the recovery site admit it.
  bool is_before_admission() const { return is_joining_ && !has_committed_range(); }
  uint64_t get_state_counter() const { return state_counter_; }
  // The value for later batches; it must be durable in every volume's state.
  void raise_state_counter(uint64_t state_counter) { state_counter_ = std::max(state_counter_, state_counter); }
  void set_gap_reason(pb::GapReason reason) { coverage_.set_gap_reason(reason); }

  // The write path. Outside asynchronous mode, a write waits until it can become a record before it starts.
  bool must_wait_for_buffer() const {
    return !acknowledgements_->is_asynchronous() &&
           (!is_recording() || (host_.buffer.is_full() && !may_exceed_buffer()));
  }
  // Another group's records can fill the buffer for as long as that group stalls.
  bool may_exceed_buffer() const { return !acknowledgements_->is_asynchronous() && get_buffered_bytes() == 0; }
  // Requests a write's GSN before the local write, unless the write will probably be dropped.
  std::optional<WriteAnnouncement> announce_write(const StreamVolume& member);
  // Returns the write's ticket. The caller fails a write that WriteAdmission::find_client_refusal refuses.
  uint64_t record_write(StreamVolume& member, LocalWrite write, std::optional<WriteAnnouncement> announcement,
                        MonotonicTime now);
  const std::shared_ptr<AcknowledgementQueue>& get_acknowledgements() const { return acknowledgements_; }
  uint64_t get_write_count() const { return write_count_; }
  // A client gets a successful reply for the write that was recorded at `record_time`.
  void note_acknowledged_write(MonotonicTime record_time) {
    last_write_time_ = std::max(last_write_time_.value_or(record_time), record_time);
  }
  // When the newest write that this process has acknowledged was recorded.
  std::optional<MonotonicTime> get_last_write_time() const { return last_write_time_; }
  // The recovery site had not fenced the stream at this time. It is MonotonicTime::min() if none is known.
  MonotonicTime get_unfenced_time() const {
    return sender_ ? sender_->get_committed_send_time() : MonotonicTime::min();
  }
  // A standby has written `extent`, or has failed to.
  void note_copied_write(StreamVolume& member, Extent extent);
  void fail_pending_writes(const Error& error) { acknowledgements_->fail(last_ticket_, error); }

  // These two close the range until a resync has handled the blocks.
  void mark_dirty(StreamVolume& member, Extent extent, pb::GapReason reason);
  void mark_unverified(StreamVolume& member, const ExtentSet& extents, pb::GapReason reason);
  // mark_dirty for a restore. With keeps_range_open, the range continues with the volume's earlier content.
  void mark_overwritten(StreamVolume& member, Extent extent);
  // For a stream without an open epoch, which sends these blocks instead of comparing them.
  ExtentSet take_unverified_extents(StreamVolume& member);
  // For marked blocks whose content no client has written; see VolumeTrust::note_unreplicated_content.
  void note_unreplicated_content(StreamVolume& member, Extent range);
  // Acknowledged writes from `time` on may be missing from every point before the next range.
  void note_unprotected_write(MonotonicTime time) { unprotected_time_ = std::min(unprotected_time_, time); }

  // A restore has made every volume equal to the stream's image, so no block needs a resync.
  void note_restored(pb::GapReason reason);

  // Ends StreamVolume::served_size_bytes where it is no longer needed.
  void publish_grown_sizes();

  // No range opens between these two calls, nor before the records added until then have GSNs.
  void begin_resync_read() { ++resync_read_count_; }
  void end_resync_read();
  // These two require is_recording.
  void add_resync_record(StreamVolume& member, LocalWrite write);
  void add_revert_record(Gsn target);
  // Requests the GSN that opens a range, if one may open.
  void request_opening();

  // See WriteLog::set_sent_gsn.
  void log_sent_gsn(Gsn gsn);
  // Sends what has been collected, without lingering.
  void seal_batch();
  // Waits until the records added so far are committed. kUnavailable if the epoch ends first.
  Task<Status> wait_for_commit();

  // The stream has every write that was applied locally.
  bool is_clean() const;
  bool has_committed_every_block() const {
    return is_recording() && is_clean() && committed_ticket_ >= last_queued_ticket_;
  }
  // A range is open and committed, as is every record.
  bool is_drained() const;
  bool has_uncommitted_batches() const { return queue_ && !queue_->is_empty(); }
  // Writes wait for a sync session, which begins only once the batches from before the change of mode have committed.
  // A stop can store those until then.
  bool has_asynchronous_backlog() const { return committed_position_.sequence < last_asynchronous_sequence_; }
  // Blocks were marked, and no later range is committed yet.
  bool is_resync_pending() const { return committed_range_number_ < resync_range_number_; }
  bool has_committed_range() const { return committed_range_number_ != 0; }
  StreamPosition get_committed_position() const { return committed_position_; }
  // The committed image is the same at every GSN from this one on.
  Gsn get_committed_gsn() const { return committed_gsn_; }
  // Of the last committed watermark.
  Gsn get_covered_gsn() const { return covered_gsn_; }
  // When the oldest write outside every range was acknowledged; MonotonicTime::max() if there is none.
  MonotonicTime get_unprotected_time() const {
    return is_joining_ || is_standby_ ? MonotonicTime::max() : unprotected_time_;
  }
  MonotonicTime get_last_drop_time() const { return last_drop_time_; }
  uint64_t get_buffered_bytes() const;
  // The bytes that wait for GSNs, for their batch to be sealed, or for the window.
  uint64_t get_unsent_bytes() const {
    return charge_.get_bytes() + (sender_ ? batches_->get_charged_bytes() + queue_->get_unsent_bytes() : 0);
  }
  Duration get_credit_wait() const { return sender_ ? sender_->get_credit_wait() : 0us; }
  Duration get_network_round_trip() const { return sender_ ? sender_->get_network_round_trip() : 0us; }
  uint64_t get_window_bytes() const { return sender_ ? sender_->get_window_bytes() : 0; }

  // Notified after a commit, and when recording starts, stops or is rejected.
  Signal& get_progress_signal() { return progress_; }
  // Notified after each client write and resync read.
  Signal& get_written_signal() { return written_; }
  // Notified when blocks are marked.
  Signal& get_marked_signal() { return marked_; }

  size_t get_unnumbered_count() const override { return unnumbered_.size(); }
  MonotonicTime get_oldest_waiting_time() const override;
  bool needs_opening_request() const override;
  void note_request(uint64_t request_number) override;
  uint32_t consume_grant(const Grant& grant, uint32_t used_count) override;
  void handle_round() override;
  void handle_grant_timeout() override;
  void handle_term_change() override;

 private:
  bool has_marked_blocks() const { return std::ranges::any_of(recorded_members_, &StreamVolume::prevents_range); }
  bool may_open_range() const;
  void close_range(pb::GapReason reason);
  void note_marked_blocks(pb::GapReason reason);
  // Requires a closed range.
  void release_unnumbered_writes();
  void begin_session_if_needed();

  std::optional<pb::GapReason> find_drop_reason(const StreamVolume& member, const LocalWrite& write) const;
  void queue_record(StreamRecord record, std::optional<WriteAnnouncement> announcement = std::nullopt);
  uint64_t get_numbered_ticket() const { return unnumbered_.empty() ? last_ticket_ : unnumbered_.front().ticket - 1; }

  bool has_unsent_content() const { return batches_ && (batches_->has_records() || coverage_.has_unsent_watermark()); }
  void send_batch();
  void handle_commit(const std::vector<QueuedBatch>& batches);
  void release_extents(const std::vector<RecordedExtent>& extents, bool is_discarded);

  HostContext& host_;
  GrantPipeline& pipeline_;
  LagTracker& lag_;
  const SendHorizon& send_horizon_;
  const WriteAdmission& admission_;
  StreamId stream_id_;
  Codec codec_ = Codec::kNone;
  std::deque<StreamVolume> volumes_;
  std::vector<StreamVolume*> members_;
  std::vector<StreamVolume*> recorded_members_;
  bool is_incomplete_ = false;
  bool has_provisional_absence_ = false;
  bool has_history_loss_ = false;
  CoverageTracker coverage_;
  std::shared_ptr<AcknowledgementQueue> acknowledgements_ = std::make_shared<AcknowledgementQueue>();
  bool is_pause_requested_ = false;
  bool is_suspended_ = false;
  bool keeps_range_open_ = false;
  bool is_standby_ = false;
  bool is_joining_ = false;
  bool is_rejected_ = false;
  uint64_t state_counter_ = 0;
  uint32_t resync_read_count_ = 0;

  uint64_t write_count_ = 0;
  std::optional<MonotonicTime> last_write_time_;
  uint64_t last_ticket_ = 0;
  uint64_t last_queued_ticket_ = 0;
  uint64_t committed_ticket_ = 0;
  std::deque<StreamRecord> unnumbered_;
  size_t released_count_ = 0;    // The first records of `unnumbered_` that need no GSN for their acknowledgement.
  RecordBuffer::Charge charge_;  // For `unnumbered_`.
  uint64_t term_ = 0;            // Of the last grant.
  uint64_t term_id_ = 0;

  StreamPosition committed_position_;
  uint64_t last_asynchronous_sequence_ = 0;
  Gsn first_gsn_;
  Gsn sealed_gsn_;  // Of the epoch's last batch with records.
  Gsn committed_gsn_;
  Gsn covered_gsn_;
  // Ranges are numbered from 1 in the order in which they open.
  uint64_t range_count_ = 0;
  uint64_t committed_range_number_ = 0;
  uint64_t resync_range_number_ = 0;
  uint64_t rollback_range_number_ = 0;
  MonotonicTime unprotected_time_ = MonotonicTime::max();
  MonotonicTime last_drop_time_ = MonotonicTime::min();
  Signal progress_;
  Signal written_;
  Signal marked_;
  // These three exist while the stream records.
  std::shared_ptr<BatchQueue> queue_;
  std::optional<BatchSender> sender_;
  std::optional<BatchAssembler> batches_;
};

}  // namespace tidemark::splitter
