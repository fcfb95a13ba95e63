// The trim cut and the pins that one copy applies: the mirror's, or later ones from the primary.
#pragma once

#include <set>
#include <vector>

#include "recovery/copy/recorded_stream.h"

namespace tidemark {

// Runtime thread only.
class CopyRetention {
 public:
  // `stream` must outlive it.
  explicit CopyRetention(const RecordedStream& stream) : stream_(stream) {}

  // This stream's part of the group's pb::Retention. Two calls without a suspension between them see one value. A child
  // stream has no pins, and its trim cut is kMaximumGsn.
  pb::StreamRetention get_stream_retention() const;
  Gsn get_trim_cut() const;
  std::set<Gsn> list_pins() const;
  std::set<Gsn> list_pins_except_kept_points() const;
  pb::Retention::Adoption get_adoption() const;
  // Whether a copy with `floor_gsn` has trimmed past the group's trim point, which a restored etcd has set back.
  bool has_lost_trim(Gsn floor_gsn) const;
  // Whether a restart may have lost the image at `gsn`; see control/copy_restarts.h.
  bool may_have_lost(Gsn gsn) const;

  // The primary forwards its retention while this appliance does not reach etcd. It replaces the mirror's until that
  // has its revision. Returns false, and ignores `retention`, unless it is later than the last forwarded one.
  bool update_forwarded_retention(const pb::StreamRetention& retention);
  bool has_forwarded_retention() const { return forwarded_retention_.revision() != 0; }
  void clear_forwarded_retention() { forwarded_retention_.Clear(); }

 private:
  Versioned<pb::Retention> get_group_retention() const;
  // Returns nullptr unless the primary has sent a later retention than the mirror's.
  const pb::StreamRetention* find_forwarded_retention() const;
  std::vector<const pb::Retention::Pin*> list_stream_pins(const pb::Retention& retention) const;

  const RecordedStream& stream_;
  pb::StreamRetention forwarded_retention_;
};

}  // namespace tidemark
