#include "splitter/group/group_record_store.h"

#include <google/protobuf/util/message_differencer.h>

#include "base/run_all.h"
#include "protocol/group_spec.h"

namespace tidemark::splitter {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr Duration kStoreRetryDelay = 200ms;
constexpr Duration kStoreTimeout = 1s;

Task<Status> store_volume_record(LocalVolume& volume, uint64_t version) {
  CO_RETURN_IF_ERROR(co_await volume.get_store().persist_state());
  if (StreamVolume* member = volume.membership; member != nullptr && member->stored_record_version < version) {
    member->stored_record_version = version;
    const pb::GroupRecord& record = volume.get_state().group();
    if (record.version() == version) member->stored_restrictions = get_restrictions(record);
  }
  co_return Status();
}

Task<Status> wait_for_any_copy(Runtime& runtime, std::function<bool()> has_copy) {
  co_await sleep_for(runtime, kStoreTimeout);
  while (!has_copy()) co_await sleep_for(runtime, kStoreRetryDelay);
  co_return make_error(ErrorCode::kTimeout, "a state file was not stored within timeout_ms={}", kStoreTimeout / 1ms);
}

}  // namespace

void GroupRecordStore::replace_record(const pb::GroupRecord& volume_record) {
  const uint64_t version = std::max(volume_record.version(), record_.version()) + 1;
  const pb::GroupRecord previous = std::exchange(record_, volume_record);
  if (previous.restore_id() == volume_record.restore_id())
    *record_.mutable_restored_volume_ids() = previous.restored_volume_ids();
  stored_record_ = record_;
  record_.set_version(version);
}

void GroupRecordStore::merge_restored_volume(const LocalVolume& volume) {
  const pb::GroupRecord& volume_record = volume.get_state().group();
  const VolumeId volume_id = volume.get_state().volume_id();
  for (pb::GroupRecord* record : {&record_, &stored_record_}) {
    if (record->restore_id() == volume_record.restore_id() &&
        is_volume_restored(volume_record.restored_volume_ids(), volume_id) &&
        !is_volume_restored(record->restored_volume_ids(), volume_id)) {
      record->add_restored_volume_ids(volume_id);
    }
  }
}

void GroupRecordStore::propagate_asynchronous_mode() {
  if (stored_record_.mode() != pb::MODE_ASYNC) return;
  for (StreamVolume* member : streams_.list_volumes()) {
    if (member->volume.get_state().group().mode_revision() >= stored_record_.mode_revision()) continue;
    pb::GroupRecord record = member->volume.get_state().group();
    record.set_mode(pb::MODE_ASYNC);
    record.set_mode_revision(stored_record_.mode_revision());
    record.set_session_revision(stored_record_.session_revision());
    member->stored_restrictions &= get_restrictions(record);
    member->volume.get_store().set_group_record(std::move(record));
    member->volume.get_trust().finish_repair();
  }
}

Task<Status> GroupRecordStore::store_record() {
  if (!MessageDifferencer::Equals(record_, stored_record_) && !MessageDifferencer::Equals(record_, storing_record_)) {
    record_.set_version(record_.version() + 1);
    record_.set_epoch(std::max(record_.epoch(), epoch_));
  }
  const pb::GroupRecord record = storing_record_ = record_;
  const auto is_restored = [&record](const StreamVolume* member) {
    return record.restore_id() != 0 && is_volume_restored(record.restored_volume_ids(), member->id);
  };
  const bool has_other_stream = !std::ranges::all_of(
      streams_.list_streams(), [](Stream* stream) { return stream->get_writer().is_before_admission(); });
  const auto is_stored_in_background = [&](const StreamVolume* member) {
    return has_other_stream && member->writer.is_before_admission() && !is_restored(member);
  };
  std::vector<Task<Status>> stores;
  for (StreamVolume* member : streams_.list_volumes()) {
    if (member->stored_record_version == record.version()) continue;
    member->volume.get_store().set_group_record(make_volume_record(record, member->id));
    member->stored_restrictions &= get_restrictions(record);
    if (!is_stored_in_background(member))
      stores.push_back(run_in_scope(tasks_, store_volume_record(member->volume, record.version())));
  }
  const auto has_record = [&record](const StreamVolume* member) {
    return member->stored_record_version >= record.version();
  };
  const auto has_copy = [&] {
    return std::ranges::any_of(streams_.list_volumes(), [&](StreamVolume* member) {
      return has_record(member) && !member->volume.get_store().is_memory_only();
    });
  };
  const Status status = co_await wait_for_first(run_all(std::move(stores)), wait_for_any_copy(runtime_, has_copy));
  // A start may find only this volume, and a restore could not overwrite it.
  const auto needs_record = [&](const StreamVolume* member) {
    const bool lacks_restriction = (get_restrictions(record) & ~member->stored_restrictions) != 0;
    return !has_record(member) && !is_stored_in_background(member) && (is_restored(member) || lacks_restriction);
  };
  if (!status && (!has_copy() || std::ranges::any_of(streams_.list_volumes(), needs_record))) co_return status;
  if (record.version() >= stored_record_.version()) stored_record_ = record;
  if (!std::ranges::all_of(streams_.list_volumes(), has_record) && store_retries_.is_empty())
    store_retries_.spawn(retry_record_stores());
  co_return Status();
}

// Each state in memory has the record already.
Task<> GroupRecordStore::retry_record_stores() {
  for (bool is_complete = false; !is_complete;) {
    co_await sleep_for(runtime_, kStoreRetryDelay);
    std::vector<Task<Status>> stores;
    for (const StreamVolume* member : streams_.list_volumes()) {
      // Otherwise it was adopted since, and the next assignment stores it.
      const uint64_t version = stored_record_.version();
      if (member->stored_record_version != version &&
          MessageDifferencer::Equals(member->volume.get_state().group(),
                                     make_volume_record(stored_record_, member->id))) {
        stores.push_back(store_volume_record(member->volume, version));
      }
    }
    is_complete = stores.empty();
    std::ignore = co_await run_all(std::move(stores));
  }
}

Task<Status> GroupRecordStore::store_detachment() {
  record_.set_is_detached(true);
  while (true) {
    const Status status = co_await store_record();
    if (!has_error_code(status, ErrorCode::kTimeout)) co_return status;
  }
}

Task<> GroupRecordStore::store_record_until_durable() {
  while (!co_await store_record()) co_await sleep_for(runtime_, kStoreRetryDelay);
}

}  // namespace tidemark::splitter
