// A primary's requests to the witnesses of its stream, and its choice of them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "recovery/copy/recorded_stream.h"
#include "recovery/witness/witness.pb.h"

namespace tidemark {

// Lives for one view. Every `progress` must be committed in that view.
//
// A reply counts only if its request was sent while the copy set listed the witness, and no transaction that removes it
// could still commit. Such a transaction has a checkpoint at or after every position that was sent before it.
class WitnessLinks {
 public:
  // `answered` is notified after each reply or failure, and `plan_changed` if that may change plan_witnesses.
  WitnessLinks(const RecordedStream& stream, Signal& answered, Signal& plan_changed);

  // Sends `progress` to the fastest witness, and to the other one if that is late.
  void request_record(pb::CopyProgress progress);
  bool has_record(StreamPosition position) const { return recorded_position_ >= position; }
  // Of the fastest witness whose reply would count. Returns nullopt if there is none.
  std::optional<Duration> find_expected_latency() const;

  // Sends `progress` to each witness that has had no request for a second, and to candidates if witnesses are missing.
  void probe_appliances(const pb::CopyProgress& progress);
  // Returns the listed witnesses that are still suitable, and then candidates that have stored a record.
  std::vector<std::string> plan_witnesses() const;
  // Call it before sending a transaction that stores `witnesses` if the copy set still has `revision`.
  void begin_proposal(int64_t revision, const std::vector<std::string>& witnesses);

 private:
  struct Link {
    enum class State : uint8_t { kUntested, kWorking, kFailed };

    State state = State::kUntested;
    Duration average_latency{};
    std::multiset<MonotonicTime> pending_send_times;
    std::optional<MonotonicTime> last_send_time;
    std::optional<StreamPosition> counted_position;  // Of the last request whose reply counts.
    int64_t removal_revision = 0;                    // Of the copy set from which its removal was proposed.
  };

  const Link& get_link(const std::string& name) const;
  bool is_suitable(const std::string& name) const;
  std::vector<std::string> list_candidates() const;
  bool is_counted(const Versioned<pb::CopySet>& copy_set, const std::string& name) const;
  Duration estimate_latency(const std::string& name) const;
  std::optional<std::string> find_fastest_witness() const;
  bool has_unrecorded_request() const;
  void send_requested_progress();
  Task<> call_witness(std::string name, pb::CopyProgress progress);
  Task<> hedge_late_requests();

  const RecordedStream& stream_;
  Signal& answered_;
  Signal& plan_changed_;
  std::map<std::string, Link> links_;  // By appliance. Entries are never removed.
  pb::CopyProgress requested_progress_;
  std::optional<StreamPosition> recorded_position_;
  Signal record_requested_;
  TaskScope tasks_;
};

}  // namespace tidemark
