#include "coordinator/spec_recovery.h"

#include "base/log.h"
#include "control/spec_query.pb.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kQueryTimeout = 4s;

bool is_replicating(const pb::GroupSpec& spec) {
  return spec.serving_site() == pb::SERVING_SITE_SOURCE && !spec.has_restore() && !spec.is_quiesced();
}

}  // namespace

bool has_lost_spec_changes(const GroupContext& group) {
  return group.source_spec_revision > group.store.get_spec()->revision();
}

Task<Status> skip_lost_generations(GroupContext& group) {
  const auto spec = group.store.get_spec();
  uint32_t generation = 0;
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream.id())) {
      generation = std::max(generation, get_generation(summary->position().epoch()));
    }
  }
  if (generation <= spec->generation()) co_return Status();
  spdlog::warn("lost_generations_skipped group={} generation={}", group.get_name(), generation);
  co_return co_await group.store.commit_change([generation](GroupDraft& draft) -> Status {
    if (generation > draft.spec->generation()) draft.spec.edit_value().set_generation(generation + 1);
    return {};
  });
}

Task<Status> recover_lost_spec(GroupContext& group) {
  if (!has_lost_spec_changes(group)) co_return Status();
  pb::GetGroupSpec request;
  request.set_group(group.get_name());
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await group.appliance.router.get_site_route(Site::kSource).call(request, kQueryTimeout));
  bool is_adopted = false;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    pb::GroupSpec spec = reply.spec();
    is_adopted = spec.id() == draft.spec->id() && spec.revision() > draft.spec->revision() && is_replicating(spec) &&
                 is_replicating(*draft.spec);
    if (!is_adopted) return {};
    // The copies are where the backup has them.
    for (pb::StreamSpec& stream : *spec.mutable_streams()) {
      if (const pb::StreamSpec* stored = find_stream(*draft.spec, stream.id()))
        *stream.mutable_appliances() = stored->appliances();
    }
    draft.spec.edit_value() = std::move(spec);
    return {};
  }));
  if (is_adopted) {
    group.record_event(
        "specification_recovered",
        fmt::format("the recovery site had lost changes of the group, and has adopted revision={} from the source site",
                    reply.spec().revision()));
  }
  co_return Status();
}

}  // namespace tidemark::coordinator
