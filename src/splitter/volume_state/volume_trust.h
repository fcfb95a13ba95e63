// The state machine that decides whether a volume is served and replicated. It does no I/O.
//
//   State         The volume's content                                            Served  Replicated
//   kUnprotected  is not tracked.                                                 yes     no
//   kNew          has no recorded relation to the stream.                         yes     after a comparison
//   kUnknown      should equal the stream outside its marks, without evidence.    yes     after a comparison
//   kProvisional  matches all evidence, and is being compared in the background.  yes     with kProvisionalFlag
//   kKnown        equals the stream's newest image outside its marks.             yes     yes
//   kOverwriting  is being restored, and equals no point.                         no      no
//   kRefused      contradicts the evidence, or its restore was abandoned.         no      no
//
//   Event               From                           To
//   protect             any without a group            kNew, or kRefused if it is partly overwritten
//   start               kKnown, kProvisional           the same, kProvisional or kUnknown, by the Evidence
//   finish_comparison   kUnknown, kProvisional         kKnown
//   adopt_epoch         kNew; any after a lost history kKnown
//   begin_overwrite     any that is served             kOverwriting
//   confirm_rollback    kOverwriting                   the state before it
//   abandon_overwrite   kOverwriting                   kRefused
//   refuse, check_*     any                            kRefused
//   finish_replacement  any but kUnprotected           kKnown
//   unprotect           any                            kUnprotected; kRefused from kRefused and kOverwriting
#pragma once

#include <optional>

#include "base/extent_set.h"
#include "protocol/gsn.h"
#include "protocol/stream.pb.h"
#include "splitter/volume_state.pb.h"

namespace tidemark::splitter {

enum class TrustState : uint8_t { kUnprotected, kNew, kUnknown, kProvisional, kKnown, kOverwriting, kRefused };

// What a start has found out about a volume that it does not refuse.
enum class Evidence : uint8_t {
  kUnchanged,  // It is the file that a clean stop left.
  kMatching,   // It has its recent writes, but so has an old copy in which they changed nothing.
  kMissing,
};

// It is the only writer of pb::VolumeState's `trust`, `generation`, `history_id`, `committed_position` and
// `state_counter`. The caller stores the state before it acts on a transition that permits something.
class VolumeTrust {
 public:
  explicit VolumeTrust(pb::VolumeState& state) : state_(state) {}

  TrustState get_state() const;
  // The state that applies apart from a restore and a refusal.
  TrustState get_baseline() const;
  const std::string& get_refusal_cause() const { return refusal_cause_; }

  // Continues from a state that was loaded, which may be one of version 0.3.0.
  void resume();
  void start(Evidence evidence, bool has_marks);
  void note_unconfirmed_marks() { edit_trust().set_has_unconfirmed_marks(true); }
  // The state is from the valid slot, and the damaged one may have followed it.
  void note_damaged_slot();
  bool may_lack_last_store() const {
    return state_.state_counter() != 0 && state_.trust().damaged_slot_counter() == state_.state_counter();
  }
  // These two return the state that must replace the current one.
  pb::VolumeState protect();
  pb::VolumeState unprotect(bool has_file);

  // The refusal lasts until the next start, which examines the file again.
  void refuse(std::string cause);
  // A comparison has found that the volume lacks a replicated write.
  void refuse_difference(std::string cause);

  // Refuses the volume, and returns false, if it has missed a failback.
  bool check_restore_generation(uint32_t restore_generation);
  // Refuses the volume if its state is older than the stream. `sent_gsn` is from the write log.
  void check_epoch(const pb::StreamSummary& summary, std::optional<Gsn> sent_gsn);
  // Whether check_epoch would refuse the volume.
  bool is_stale(const pb::StreamSummary& summary, std::optional<Gsn> sent_gsn) const;
  // Returns why the stream's newest image may differ from the volume outside its marks, if it may.
  std::optional<pb::GapReason> find_history_change(const pb::OpenEpoch::Reply& reply) const;
  // Call this before adopt_epoch. Returns whether the journal of `reply` has lost committed batches, and has no batch
  // with kHistoryLossFlag since. The journal once had `offered_gsn`, which may be zero.
  bool update_history_loss(const pb::OpenEpoch::Reply& reply, Gsn offered_gsn);
  // The volume will be recorded in the epoch of `reply`. After a history change, the caller marks all of it.
  void adopt_epoch(const pb::OpenEpoch::Reply& reply);
  // Ignores a position of another epoch than the adopted one.
  void advance_committed_position(StreamPosition position);
  void advance_state_counter(uint64_t state_counter);

  void advance_comparison(uint64_t next_offset);
  void finish_comparison();
  // From now on, the stream's points are wrong if the volume is an old disk. It has none before adopt_epoch.
  void note_unconfirmed_points();
  bool must_withdraw_points() const { return state_.trust().points() == Trust::POINTS_INVALID; }
  void finish_withdrawal();

  // The previous process may have acknowledged only committed writes, and left others in the marked regions.
  // Clients must wait meanwhile.
  bool is_awaiting_repair() const { return repair_.has_value(); }
  // Whether it did, so that the stream and not the volume decides the content of those regions.
  bool is_repairable(const pb::OpenEpoch::Reply& reply) const;
  // A failover fails the pending writes and leaves them readable. So only a volume that may be an old disk is still
  // repaired afterwards, and its marked regions must not be read until then.
  bool needs_repair_after_failover() const { return repair_ && state_.trust().has_unconfirmed_marks(); }
  // Returns the part of `marked_extents` that the repair may overwrite.
  ExtentSet get_repair_extents(ExtentSet marked_extents, const pb::StreamSummary& summary) const;
  // `range` has content that a sync session lacks until its resync ends, so no repair may overwrite it meanwhile.
  // `highest_gsn` is the highest that the host has received, if the stream is recording.
  void note_unreplicated_content(Extent range, std::optional<Gsn> highest_gsn);
  // The stream has committed all of it.
  void clear_unreplicated_content() { edit_trust().clear_unreplicated_range(); }
  void finish_repair() { repair_.reset(); }

  // Returns whether the state has changed.
  bool begin_overwrite();
  // The volume equals the rollback's target, which the stream's images up to `committed_gsn` may lack. It stays
  // kOverwriting, because the rollback can still fail on another host.
  void finish_rollback(uint64_t restore_id, Gsn committed_gsn);
  // `restore_id` has succeeded for the whole group.
  void confirm_rollback(uint64_t restore_id);
  // The volume leaves the standby role without an activation. The refusal lasts until its replacement.
  void refuse_standby_copy();
  // Does nothing unless the state is kOverwriting.
  void abandon_overwrite();
  // An operator or a failback has made the content the source of the stream after `gsn`.
  void finish_replacement(Gsn gsn, uint32_t generation);

 private:
  using Trust = pb::VolumeState::Trust;

  struct Repair {
    uint32_t session_revision = 0;
    Extent range;  // The volume may grow later.
  };

  Trust& edit_trust() { return *state_.mutable_trust(); }
  void require_baseline(std::initializer_list<TrustState> baselines, std::string_view event) const;
  bool has_unreplicated_content(const pb::StreamSummary& summary) const;
  void migrate_flags();
  void refuse_stale_state(std::string_view detail);
  std::string detect_stale_state(const pb::StreamSummary& summary, std::optional<Gsn> sent_gsn) const;

  pb::VolumeState& state_;
  std::string refusal_cause_;
  std::optional<Repair> repair_;
};

}  // namespace tidemark::splitter
