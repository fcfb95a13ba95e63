#include "control/catalog/catalog_importer.h"

#include <set>

#include "control/catalog/site_epoch.h"
#include "control/copy_sets.h"

namespace tidemark {
namespace {

// A third of etcd's limit for a request. A larger value gets a transaction of its own.
constexpr size_t kTransactionBytes = size_t{512} << 10;
constexpr Duration kCommitTimeout = 30s;
constexpr Duration kCatalogImporterRetryDelay = 100ms;

// Omits the key of the specification.
std::set<std::string> list_group_keys(const RecordReader& records, const pb::GroupSpec& spec) {
  const pb::GroupCatalog catalog = export_group_catalog(records, spec);
  std::set<std::string> keys{kLeaderPrefix + spec.name()};
  for (const auto& [key, value] : encode_catalog_records(catalog)) keys.insert(key);
  for (const pb::GroupCatalog::Stream& stream : catalog.streams())
    std::ranges::move(records.list_keys(get_lost_copy_key(stream.id(), "")), std::inserter(keys, keys.end()));
  keys.erase(kGroupPrefix + spec.name());
  return keys;
}

}  // namespace

Task<Status> CatalogImporter::begin_import(const StoreSnapshot& snapshot) {
  const RecordReader records(snapshot);
  const StoreEntry store_id = records.find_entry(kStoreIdKey).value_or(StoreEntry());
  TIDEMARK_CHECK(store_id.revision != 0, "the snapshot lacks key={}", kStoreIdKey);
  initial_record_ = records.read_value<pb::SiteRecord>(kSiteRecordKey);
  record_revision_ = records.get_key_revision(kSiteRecordKey);
  store_guard_ = {get_store_guard_key(store_id.value), store_id.revision};
  std::vector<Transaction::Write> fence{{kStoreIdKey, store_id.value}, {store_guard_.key, ""}};
  CO_RETURN_IF_ERROR(co_await commit_import_step(std::move(fence)));
  store_guard_.revision = record_revision_;
  const MonotonicTime deadline = runtime_.get_monotonic_time() + kCommitTimeout;
  Result<StoreSnapshot> content = co_await store_.read_prefix("");
  while (!content && runtime_.get_monotonic_time() < deadline) {
    co_await sleep_for(runtime_, kCatalogImporterRetryDelay);
    content = co_await store_.read_prefix("");
  }
  CO_ASSIGN_OR_RETURN(initial_snapshot_, std::move(content));
  co_return Status();
}

Task<Status> CatalogImporter::import_group(const pb::GroupCatalog& catalog) {
  const RecordReader initial_records = get_initial_records();
  const std::string spec_key = kGroupPrefix + catalog.spec().name();
  const auto previous_spec = initial_records.read_value<pb::GroupSpec>(spec_key);
  std::set<std::string> previous_keys = list_group_keys(initial_records, catalog.spec());
  if (!previous_spec.name().empty()) {
    previous_keys.merge(list_group_keys(initial_records, previous_spec));
    // After an interruption, a mixture of two catalogs must not count as a group.
    if (previous_spec.id() != catalog.spec().id() || initial_record_.epoch() != catalog.site_epoch() ||
        compute_catalog_revision(initial_records, previous_spec) != catalog.revision()) {
      CO_RETURN_IF_ERROR(co_await commit_writes(std::vector(1, make_delete(spec_key))));
    }
  }
  std::vector<Transaction::Write> writes;
  for (auto& [key, value] : encode_catalog_records(catalog)) {
    previous_keys.erase(key);
    const std::optional<StoreEntry> entry = initial_records.find_entry(key);
    if (key != spec_key && (!entry || entry->value != value)) writes.push_back({key, std::move(value)});
  }
  std::ranges::transform(previous_keys, std::back_inserter(writes), make_delete);
  writes.push_back(make_put(spec_key, catalog.spec()));
  co_return co_await commit_writes(std::move(writes));
}

Task<Status> CatalogImporter::remove_group(const pb::GroupSpec& spec) {
  std::vector<Transaction::Write> writes;
  std::ranges::transform(list_group_keys(get_initial_records(), spec), std::back_inserter(writes), make_delete);
  writes.push_back(make_delete(kGroupPrefix + spec.name()));
  return commit_writes(std::move(writes));
}

Task<Status> CatalogImporter::commit_writes(std::vector<Transaction::Write> writes) {
  std::vector<Transaction::Write> batch;
  size_t batch_bytes = 0;
  for (Transaction::Write& write : writes) {
    const size_t write_bytes = write.key.size() + (write.value ? write.value->size() : 0);
    const bool is_full =
        batch.size() + 1 == kMaximumTransactionOperations || batch_bytes + write_bytes > kTransactionBytes;
    if (is_full && !batch.empty()) {
      CO_RETURN_IF_ERROR(co_await commit_import_step(std::exchange(batch, {})));
      batch_bytes = 0;
    }
    batch_bytes += write_bytes;
    batch.push_back(std::move(write));
  }
  if (batch.empty()) co_return Status();
  co_return co_await commit_import_step(std::move(batch));
}

Task<Status> CatalogImporter::finish_import(pb::SiteRecord record) {
  record.clear_import_id();
  return commit_with_record({}, std::move(record));
}

Task<Status> CatalogImporter::commit_import_step(std::vector<Transaction::Write> writes) {
  pb::SiteRecord record = initial_record_;
  record.set_import_id(runtime_.generate_random() | 1);
  return commit_with_record(std::move(writes), std::move(record));
}

Task<Status> CatalogImporter::commit_with_record(std::vector<Transaction::Write> writes, pb::SiteRecord record) {
  const std::string value = record.SerializeAsString();
  writes.push_back({kSiteRecordKey, value});
  const Transaction transaction{{store_guard_, {kSiteRecordKey, record_revision_}}, std::move(writes)};
  const MonotonicTime deadline = runtime_.get_monotonic_time() + kCommitTimeout;
  while (true) {
    Result<int64_t> revision = co_await store_.commit(transaction);
    // An earlier attempt may have committed.
    if (has_error_code(revision, ErrorCode::kConflict)) {
      const Result<StoreSnapshot> stored = co_await store_.read_prefix(kSiteRecordKey);
      if (stored && (stored->entries.empty() || stored->entries.front().value != value))
        co_return make_error(ErrorCode::kConflict, "another import has begun, or etcd was replaced");
      revision = stored ? Result<int64_t>(stored->entries.front().revision) : std::unexpected(stored.error());
    }
    if (revision) {
      record_revision_ = *revision;
      co_return Status();
    }
    if (!is_retryable(revision.error()) || runtime_.get_monotonic_time() >= deadline)
      co_return std::unexpected(revision.error());
    co_await sleep_for(runtime_, kCatalogImporterRetryDelay);
  }
}

}  // namespace tidemark
