// What all groups and streams of a splitter share.
#pragma once

#include <map>

#include "config/node_config.h"
#include "splitter/appliance_directory.h"
#include "splitter/local_volume.h"
#include "splitter/resync/verification_pacer.h"
#include "splitter/shipping/backlog_catalog.h"
#include "splitter/shipping/congestion_window.h"
#include "splitter/shipping/record_buffer.h"
#include "splitter/shipping/relay_pool.h"
#include "splitter/shipping/spill_store.h"
#include "splitter/standby/paired_journal.h"

namespace tidemark::splitter {

// Limits the bytes of the extents in concurrent requests to the recovery site.
struct RequestWindow {
  CongestionWindow congestion;
  Signal request_finished;
};

// Everything here outlives the groups and streams.
struct HostContext {
  LocalVolume* find_volume(const std::string& name) const {
    const auto volume = volumes.find(name);
    return volume == volumes.end() ? nullptr : volume->second.get();
  }

  Runtime& runtime;
  const SplitterConfig& config;
  RpcClientPool& clients;
  ApplianceDirectory& directory;
  RelayPool& relays;
  RecordBuffer buffer;
  SpillStore spill_store;
  BacklogCatalog backlogs{runtime, spill_store};
  std::shared_ptr<IntentPolicy> intent_policy = std::make_shared<IntentPolicy>(config.marked_chunk_bytes);
  std::map<std::string, std::unique_ptr<LocalVolume>> volumes;
  std::vector<std::unique_ptr<LocalVolume>> closed_volumes;  // Exports and streams can still refer to them.
  std::map<std::string, Error> open_errors;                  // Of the configured volumes that `volumes` lacks.
  RequestWindow read_window;                                 // For ReadExtents requests.
  PairedJournal paired_journal{runtime, clients};
  VerificationPacer verification_pacer{runtime, config.background_verify_bytes_per_second};
  // Notified when buffer space is released, and when the conditions for admitting a write change.
  Signal changed;
  bool is_stopping = false;
  bool is_duplicate = false;  // A group has refused this process, because another one has the host's name.
  const uint64_t process_id = runtime.generate_random() | 1;
};

}  // namespace tidemark::splitter
