// Moves a group's sequencer to the next coordinator within its term, so that the move leaves no gap.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "control/appliance_context.h"
#include "control/peers/group_coordinator.h"
#include "protocol/host.pb.h"
#include "sequencer/sequencer.h"
#include "source/sequencer_transfer.pb.h"

namespace tidemark {

// A term's counter is a token: it is destroyed before its value is sent, and that value is sent once and never stored.
// So one process at most grants the term's GSNs at any time. If the reply is lost, the successor begins a new term.
class SequencerTransfers {
 public:
  explicit SequencerTransfers(ApplianceContext& context) : context_(context) {}

  // Takes the sequencer of a coordinator that is ending, for a limited time. No grant table may refer to it.
  void offer_sequencer(const std::string& group, std::unique_ptr<Sequencer> sequencer);
  // Destroys the offered sequencer of `group`, and returns its state for the appliance `successor`.
  ReplyResult<pb::ReleaseSequencer> release_sequencer(const std::string& group, const std::string& successor);
  // Returns the sequencer of the previous coordinator, or nullptr if that does not release one soon.
  Task<std::unique_ptr<Sequencer>> acquire_sequencer(Leadership leadership);

  // The group has returned to this appliance.
  void end_transfer(const std::string& group) { transfers_.erase(group); }
  bool is_transferring(const std::string& group) const { return transfers_.contains(group); }
  // For a host that has not learned of the successor yet. Requires is_transferring.
  Task<ReplyResult<pb::RequestGrant>> serve_grant(pb::RequestGrant request, std::string host);

 private:
  struct Transfer {
    std::unique_ptr<Sequencer> sequencer;  // Until its release.
    std::string successor;                 // From then on.
    std::unique_ptr<Timer> expiry_timer;
  };

  void set_expiry(const std::string& group, Duration lifetime);

  ApplianceContext& context_;
  std::map<std::string, Transfer> transfers_;  // By group.
};

}  // namespace tidemark
