// The texts in HostReport.Stream.problem on which the recovery site acts. Each follows "volume=NAME ".
#pragma once

#include <string_view>

namespace tidemark {

inline constexpr std::string_view kForeignVolumeProblem =
    "still belongs to another stream; if `group list` shows its earlier group, delete that, or else remove the volume "
    "from this one";
inline constexpr std::string_view kRemovedVolumeProblem =
    "has left the group, whose specification is from before that; if this lasts while the link is up, run `tidemark "
    "volume remove` again";

}  // namespace tidemark
