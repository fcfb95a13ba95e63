#include "control/pairing/pair_view.h"

#include "control/store/keys.h"
#include "protocol/pair_epoch.h"
#include "source/source.pb.h"

namespace tidemark {

std::optional<PairView> find_pair_view(const ControlMirror& mirror, Site role, const std::string& group) {
  const auto spec = mirror.get_value<pb::GroupSpec>(kGroupPrefix + group);
  if (spec->revision() == 0) return std::nullopt;
  bool is_active = !spec->pairing().is_standby();
  if (role == Site::kSource) {
    const auto ordering = mirror.get_value<pb::OrderingRecord>(kOrderingPrefix + group);
    is_active = !is_standby(*spec, ordering->activation()) || is_takeover_pending(*spec, ordering->takeover_id());
  }
  const uint32_t epoch = get_pair_epoch(*spec) - (is_active ? 0 : 1);
  return PairView{spec->has_pairing(), get_epoch_direction(epoch), epoch};
}

}  // namespace tidemark
