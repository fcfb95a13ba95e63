#include "control/catalog/record_reader.h"

#include <algorithm>

namespace tidemark {

std::optional<StoreEntry> RecordReader::find_entry(const std::string& key) const {
  if (mirror_ != nullptr) return mirror_->find_encoded_entry(key);
  const auto entry = std::ranges::lower_bound(snapshot_->entries, key, {}, &StoreEntry::key);
  return entry != snapshot_->entries.end() && entry->key == key ? std::optional(*entry) : std::nullopt;
}

int64_t RecordReader::get_key_revision(const std::string& key) const {
  return mirror_ != nullptr ? mirror_->get_key_revision(key) : find_entry(key).value_or(StoreEntry()).revision;
}

std::vector<std::string> RecordReader::list_keys(const std::string& prefix) const {
  if (mirror_ != nullptr) return mirror_->list_keys(prefix);
  std::vector<std::string> keys;
  for (auto entry = std::ranges::lower_bound(snapshot_->entries, prefix, {}, &StoreEntry::key);
       entry != snapshot_->entries.end() && entry->key.starts_with(prefix); ++entry) {
    keys.push_back(entry->key);
  }
  return keys;
}

}  // namespace tidemark
