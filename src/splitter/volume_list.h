// Keeps each configured volume open on the files that its paths name. It maintains `volumes` and `open_errors` of the
// HostContext.
#pragma once

#include "splitter/host_context.h"

namespace tidemark::splitter {

// Each volume is opened and inspected in a task of its own, so hung storage delays no other one. If a file appears,
// returns or is replaced, its volume is closed and opened again, with all the checks of a start after a crash.
class VolumeList {
 public:
  struct Callbacks {
    std::function<void(std::vector<LocalVolume*>)> on_open;
    std::function<void(LocalVolume&)> on_close;  // The volume must leave its stream.
    std::function<void()> on_inspection;
  };

  VolumeList(HostContext& host, Callbacks callbacks) : host_(host), callbacks_(std::move(callbacks)) {}

  // Opens the new volumes and inspects the others, for a bounded time. Only an error of the configuration is returned.
  Task<Status> add_volumes(std::vector<VolumeConfig> configs);
  // Returns after inspections that began after the call, or after a bounded time.
  Task<> refresh_volumes();

  pb::HostInventory build_inventory() const;

 private:
  struct Entry {
    Entry(VolumeList& list, VolumeConfig volume_config);

    VolumeConfig config;
    bool is_configured = true;  // Otherwise it stays open until the splitter stops.
    std::unique_ptr<LocalVolume> unpublished;
    Signal file_locked;
    GroupCommit refreshes;
  };

  Task<> refresh_periodically();
  Task<Status> refresh_entry(Entry& entry);
  Task<> close_volume(LocalVolume& volume);
  Task<Status> open_volume(Entry& entry);
  void publish_volumes();
  void set_open_error(const std::string& name, std::string_view cause);

  HostContext& host_;
  Callbacks callbacks_;
  uint32_t addition_count_ = 0;  // Of add_volumes calls in progress, whose volumes are published together.
  std::map<std::string, Entry> entries_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
