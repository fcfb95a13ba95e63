#include "coordinator/archiving/archive_reads.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kReservationDuration = 1min;
// For the transaction that pins the cut.
constexpr Duration kReservationMargin = 20s;

}  // namespace

void ArchiveReads::reserve_cut(pb::ImageCut cut, HostSet excluded_hosts, MonotonicTime now) {
  std::erase_if(reservations_, [now](const auto& entry) { return entry.second.end_time < now; });
  const Gsn gsn = from_proto(cut.point().gsn());
  reservations_[{gsn, std::move(excluded_hosts)}] = {std::move(cut), now + kReservationDuration};
}

const pb::ImageCut* ArchiveReads::find_reserved_cut(Gsn gsn, const HostSet& excluded_hosts, MonotonicTime now) const {
  const auto entry = reservations_.find({gsn, excluded_hosts});
  return entry == reservations_.end() || entry->second.end_time < now + kReservationMargin ? nullptr
                                                                                           : &entry->second.cut;
}

std::vector<pb::Cut> ArchiveReads::list_kept_cuts(const pb::Retention& retention, MonotonicTime now) const {
  std::vector<pb::Cut> cuts;
  for (const auto& [key, reservation] : reservations_) {
    if (reservation.end_time >= now) cuts.push_back(reservation.cut.cut());
  }
  for (const pb::Retention::Pin& pin : retention.archived_pins()) cuts.push_back(pin.cut());
  return cuts;
}

}  // namespace tidemark::coordinator
