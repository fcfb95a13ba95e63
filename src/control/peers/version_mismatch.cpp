#include "control/peers/version_mismatch.h"

namespace tidemark {
namespace {

std::string describe_mismatch(const IncompatiblePeer& peer) {
  return fmt::format("{} ({})", kVersionMismatchProblem, peer.error);
}

}  // namespace

std::optional<std::string> find_version_mismatch(const ApplianceContext& context, const std::string& node) {
  for (const IncompatiblePeer& peer : context.runtime.get_network().list_incompatible_peers()) {
    if (peer.identity.name == node) return describe_mismatch(peer);
  }
  return std::nullopt;
}

std::optional<std::string> find_remote_version_mismatch(const ApplianceContext& context) {
  for (const IncompatiblePeer& peer : context.runtime.get_network().list_incompatible_peers()) {
    if (peer.identity.role == Role::kAppliance &&
        context.mirror.get_key_revision(kAppliancePrefix + peer.identity.name) == 0)
      return fmt::format("appliance {} {}", peer.identity.name, describe_mismatch(peer));
  }
  return std::nullopt;
}

}  // namespace tidemark
