// What a primary knows about one backup. It does no I/O: BackupLink reports events and acts on the answers.
//
//   kDisconnected -> kAligning -> kCatchingUp -> kJoining -> kCurrent
//
// The end of a session leads from every state to kDisconnected.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "protocol/gsn.h"

namespace tidemark {

class BackupProgress {
 public:
  enum class State : uint8_t {
    kDisconnected,
    kAligning,    // The backup truncates what the primary lacks.
    kCatchingUp,  // It receives committed batches.
    kJoining,     // Commits wait for it.
    kCurrent,     // It has confirmed that it holds everything that is committed.
  };
  struct Acknowledgement {
    StreamPosition position;
    uint64_t barrier = 0;
  };

  BackupProgress(MonotonicTime now, bool is_member) : is_member_(is_member), last_progress_time_(now) {}

  // A member is in the in-sync set or partial, or a transaction that adds it may still commit.
  void set_member(bool is_member) { is_member_ = is_member; }
  void begin_session();
  // The backup's log cannot be continued, or not soon enough. That outlasts sessions, until `begin_new_log`.
  void require_new_log() { needs_new_log_ = true; }
  void begin_new_log();
  void begin_catch_up();
  // The next message reaches the committed position. Joining begins once that has been so for `admission_delay`.
  void record_head_reached(MonotonicTime now, Duration admission_delay);
  // Returns what the reply to a message that ends at `end_position` will acknowledge.
  Acknowledgement record_message(StreamPosition end_position, StreamPosition committed_position,
                                 uint64_t requested_barrier);
  void record_reply(MonotonicTime now, Acknowledgement acknowledgement);
  void end_session(MonotonicTime now, std::string error);

  State get_state() const { return session_.state; }
  bool needs_new_log() const { return needs_new_log_; }
  bool is_member() const { return is_member_; }
  bool has_joined() const { return session_.state >= State::kJoining; }
  // Whether commits wait for this backup.
  bool is_required() const { return is_member_ || has_joined(); }
  // Zero unless the state is kCurrent.
  Duration get_current_duration(MonotonicTime now) const;
  Duration get_silence(MonotonicTime now) const { return now - last_progress_time_; }
  uint64_t get_sent_barrier() const { return session_.sent_barrier; }
  const Acknowledgement& get_acknowledgement() const { return session_.acknowledgement; }
  const std::string& get_last_error() const { return last_error_; }
  // Whether a session has failed, and the time for a reconnection has passed.
  bool has_failed(MonotonicTime now) const;
  // Returns why commits should stop waiting for the backup, or nullopt. `is_alive` is from the failure detector, and
  // `write_latency` from the backup's last reply.
  std::optional<std::string> find_removal_reason(MonotonicTime now, bool is_alive, Duration write_latency = {},
                                                 bool is_site_overloaded = false) const;

 private:
  struct Session {
    State state = State::kDisconnected;
    uint64_t sent_barrier = 0;
    Acknowledgement acknowledgement;
    // The first and last time of an uninterrupted series of calls of record_head_reached.
    MonotonicTime first_head_time;
    std::optional<MonotonicTime> last_head_time;
    MonotonicTime current_time;  // When it entered kCurrent.
  };

  void change_state(State expected_state, State next_state);
  void check_invariants() const;

  Session session_;
  bool is_member_;
  bool needs_new_log_ = false;
  MonotonicTime last_progress_time_;           // When it became required, or last acknowledged after joining.
  std::optional<MonotonicTime> failure_time_;  // Of the first failure since it was last current.
  std::string last_error_;
};

}  // namespace tidemark
