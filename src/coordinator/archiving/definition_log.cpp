#include "coordinator/archiving/definition_log.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/message_differencer.h>

#include "archive/key_store.h"
#include "archive/object_format.h"
#include "coordinator/archiving/archived_groups.h"

namespace tidemark::coordinator {
namespace {

// SerializeAsString orders the entries of a map randomly, which would vary the compressed size between simulated runs.
std::string serialize_definition(const pb::ArchivedGroup& definition) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream output(&stream);
    output.SetSerializationDeterministic(true);
    definition.SerializeToCodedStream(&output);
  }
  return bytes;
}

}  // namespace

Task<Result<DefinitionLog>> DefinitionLog::open_log(archive::Archive archive, uint64_t directory_id) {
  std::string directory = archive::get_definition_directory(archive::get_group_directory(directory_id));
  CO_ASSIGN_OR_RETURN(const archive::Commit commit, co_await read_commit_to_replace(archive, directory));
  CO_ASSIGN_OR_RETURN(auto definition, parse_group_definition(commit.content));
  co_return DefinitionLog(archive, std::move(directory), commit.sequence_number, std::move(definition));
}

bool DefinitionLog::needs_commit(const pb::ArchivedGroup& next) const {
  return is_definition_lost_ || !has_newest_key() ||
         !google::protobuf::util::MessageDifferencer::Equals(next, definition_);
}

Task<Status> DefinitionLog::commit_definition(pb::ArchivedGroup next) {
  if (sequence_number_ != 0 && !has_newest_key()) next.add_retained_numbers(sequence_number_);
  next.set_key_id(archive_.keyring->get_newest_key_id());
  CO_ASSIGN_OR_RETURN(sequence_number_,
                      co_await append_commit(archive_, directory_, sequence_number_, serialize_definition(next),
                                             lock_.choose_object_lock(archive_.runtime.get_wall_time())));
  definition_ = std::move(next);
  is_definition_lost_ = false;
  co_return Status();
}

archive::ObjectFilter DefinitionLog::make_needed_filter(uint64_t oldest_number) const {
  // The one before stays too, in case that one is damaged.
  return [lowest = std::max<uint64_t>(oldest_number, 1) - 1,
          retained = definition_.retained_numbers()](const std::string& key) {
    const uint64_t number = archive::parse_commit_key(key).value_or(lowest);
    return number >= lowest || std::ranges::count(retained, number) != 0;
  };
}

Task<Status> DefinitionLog::extend_lock(WallTime lock_end_time) {
  if (!lock_.begin_extension(lock_end_time, archive_.runtime.get_wall_time())) co_return Status();
  CO_RETURN_IF_ERROR(co_await archive::lock_keys(*archive_.store, lock_end_time));
  CO_RETURN_IF_ERROR(co_await archive::lock_needed_objects(*archive_.store, directory_,
                                                           make_needed_filter(sequence_number_), lock_end_time));
  lock_.finish_extension();
  co_return Status();
}

Task<Status> DefinitionLog::verify_definition() {
  CO_ASSIGN_OR_RETURN(const archive::Commit commit, co_await read_newest_commit(archive_, directory_));
  if (commit.sequence_number > sequence_number_)
    co_return make_error(ErrorCode::kStaleEpoch, "directory={} has another writer", directory_);
  is_definition_lost_ = commit.sequence_number < sequence_number_;
  co_return Status();
}

Task<Result<uint64_t>> DefinitionLog::delete_garbage(WallTime lock_start_time) {
  return archive::delete_unneeded_objects(*archive_.store, directory_,
                                          make_needed_filter(std::exchange(previous_pass_number_, sequence_number_)),
                                          lock_start_time);
}

}  // namespace tidemark::coordinator
