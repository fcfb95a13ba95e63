#include "recovery_site.h"

#include "base/log.h"
#include "io/network/cluster_version.h"

namespace tidemark {
namespace {

ApplianceConfig make_config(const std::string& name, const std::string& data_directory, uint64_t buffer_bytes) {
  const std::string address = name + ":1";
  return {.name = name,
          .site = Site::kRecovery,
          .data_directory = data_directory,
          .listen_address = address,
          .address = address,
          .wan_address = address,
          .buffer_bytes = buffer_bytes};
}

Task<ReplyResult<pb::RequestGrant>> grant_gsns(Runtime& runtime, Duration delay, Gsn& last_grant,
                                               pb::RequestGrant request) {
  if (delay > Duration::zero()) co_await sleep_for(runtime, delay);
  pb::RequestGrant::Reply reply;
  *reply.mutable_first()->mutable_gsn() = to_proto(Gsn{last_grant.term, last_grant.index + 1});
  reply.set_term_id(1);
  last_grant.index += request.count();
  co_return reply;
}

Task<ReplyResult<pb::WaitForActivity>> hold_request(Runtime& runtime, pb::WaitForActivity request) {
  co_await sleep_for(runtime, Duration(request.hold_us()));
  co_return pb::WaitForActivity::Reply();
}

}  // namespace

RecoverySiteTest::Process::Process(RecoverySiteTest& site, MemoryFileSystem& disk, const std::string& name)
    : runtime(site.world_, disk, {.name = name, .site = "recovery"}),
      store(site.etcd_.create_client(runtime)),
      context(runtime, make_config(name, kDataDirectory, site.buffer_bytes_), *store) {
  runtime.get_cluster_version().raise_storage_version(site.cluster_version_);
}

RecoverySiteTest::Process::~Process() {
  runtime.kill();
  context.dispatcher.cancel_handlers();
}

void RecoverySiteTest::SetUp() {
  spdlog::set_level(std::getenv("TIDEMARK_TEST_LOG") != nullptr ? spdlog::level::info : spdlog::level::off);
  spec_.set_name(kGroup);
  spec_.set_id(kGroupId);
  spec_.mutable_settings()->set_journal_size_bytes(kMebibyte);
  pb::StreamSpec& stream = *spec_.add_streams();
  stream.set_id(kStreamId);
  pb::VolumeSpec& volume = *stream.add_volumes();
  volume.set_id(kVolumeId);
  volume.set_name("volume0");
  volume.add_sizes()->set_bytes(kBlockCount * kBlockBytes);
  for (const char* name : {"a", "b", "c"}) start_node(name);
  wait_for_condition("registration", [&] { return etcd_.read_prefix(kAppliancePrefix).entries.size() == 3; });
  set_placement({"a", "b"});
  wait_for_members("a", {"a", "b"});
  ASSERT_TRUE(open_epoch(1));
}

void RecoverySiteTest::start_node(const std::string& name) {
  Node& node = get_node(name);
  node.process = std::make_unique<Process>(*this, node.disk, name);
  add_sequencer_handlers(*node.process);
  ASSERT_TRUE(node.process->server.listen(name + ":1"));
}

void RecoverySiteTest::add_sequencer_handlers(Process& process) {
  RpcDispatcher& dispatcher = process.context.dispatcher;
  dispatcher.add_handler<pb::RequestGrant>(
      Access::kAppliances, [this, &process](pb::RequestGrant request, CallContext&) {
        return grant_gsns(process.runtime, std::exchange(next_grant_delay_, {}), last_grant_, std::move(request));
      });
  dispatcher.add_handler<pb::WaitForActivity>(Access::kAppliances,
                                              [&process](pb::WaitForActivity request, CallContext&) {
                                                return hold_request(process.runtime, std::move(request));
                                              });
}

void RecoverySiteTest::crash_node(const std::string& name) {
  get_node(name).process.reset();
  get_node(name).disk.lose_power();
}

MemoryFileSystem::Snapshot RecoverySiteTest::save_disk(const std::string& name) {
  return get_node(name).disk.take_snapshot(kDataDirectory);
}

void RecoverySiteTest::replace_disk(const std::string& name, const MemoryFileSystem::Snapshot& snapshot) {
  MemoryFileSystem& disk = get_node(name).disk;
  ASSERT_TRUE(disk.remove_path(kDataDirectory));
  if (snapshot) disk.restore_snapshot(kDataDirectory, snapshot);
}

void RecoverySiteTest::restart_on_disks(const SavedDisks& disks) {
  for (const auto& [name, disk] : disks) crash_node(name);
  for (const auto& [name, disk] : disks) {
    replace_disk(name, disk);
    start_node(name);
  }
}

size_t RecoverySiteTest::corrupt_block(const std::string& name, uint64_t version) {
  MemoryFileSystem& disk = get_node(name).disk;
  const Buffer pattern = make_block(version).get_slice(0, 64);
  size_t match_count = 0;
  for (const std::string& path : disk.list_files(kDataDirectory)) {
    const auto file = disk.open_file(path, OpenMode::kExisting).value();
    const Buffer content = Buffer::allocate(file->get_attributes()->size_bytes);
    EXPECT_TRUE(file->read(0, content.get_span()));
    const size_t offset = to_text(content.get_span()).find(to_text(pattern.get_span()));
    if (offset == std::string_view::npos) continue;
    disk.flip_bit(path, offset + 100);
    ++match_count;
  }
  return match_count;
}

void RecoverySiteTest::put_value(const std::string& key, const google::protobuf::Message& value) {
  ASSERT_TRUE(etcd_.commit({{}, {make_put(key, value)}}));
}

void RecoverySiteTest::delete_value(const std::string& key) { ASSERT_TRUE(etcd_.commit({{}, {make_delete(key)}})); }

void RecoverySiteTest::set_placement(const std::vector<std::string>& appliances) {
  spec_.mutable_streams(0)->mutable_appliances()->Assign(appliances.begin(), appliances.end());
  put_value(kGroupPrefix + kGroup, spec_);
}

void RecoverySiteTest::move_copies(const std::vector<std::string>& placement) {
  spec_.set_revision(spec_.revision() + 1);
  set_placement(placement);
  wait_for_members(placement.front(), placement);
}

void RecoverySiteTest::declare_lost(const std::string& name) {
  put_value(kLostCopyPrefix + format_id(kStreamId) + "/" + name, pb::CopySet());
  for (const StreamId child_id : list_child_ids()) put_value(get_lost_copy_key(child_id, name), pb::CopySet());
}

void RecoverySiteTest::trim_log(const std::vector<Gsn>& pins) {
  pb::Retention retention;
  *retention.mutable_trim_cut()->mutable_point() = to_proto(get_last_gsn());
  for (const Gsn pin : pins) *retention.add_pins()->mutable_cut()->mutable_point() = to_proto(pin);
  put_value(kRetentionPrefix + kGroup, retention);
  const std::string primary = get_copy_set().primary();
  wait_for_condition("trimming", [&] { return get_report(primary).log_bytes() < kMebibyte / 4; });
}

pb::CopySet RecoverySiteTest::get_copy_set(StreamId stream_id) const {
  pb::CopySet copy_set;
  for (const StoreEntry& entry : etcd_.read_prefix(kCopySetPrefix + format_id(stream_id)).entries)
    copy_set.ParseFromString(entry.value);
  return copy_set;
}

std::vector<StreamId> RecoverySiteTest::list_child_ids() const {
  std::vector<StreamId> child_ids;
  for (const StoreEntry& entry : etcd_.read_prefix(kImagePrefix).entries) {
    const auto image = parse_message<pb::ImageRecord>(to_bytes(entry.value)).value();
    const StreamId child_id = ChildStream{kStreamId, image.id()}.compute_id();
    if (!image.is_revoked() && get_copy_set(child_id).view() != 0) child_ids.push_back(child_id);
  }
  return child_ids;
}

bool RecoverySiteTest::has_event(const std::string& kind) const {
  return std::ranges::any_of(etcd_.read_prefix(kEventPrefix).entries, [&](const StoreEntry& entry) {
    return parse_message<pb::Event>(to_bytes(entry.value))->kind() == kind;
  });
}

pb::WatchCopies::Reply::Copy RecoverySiteTest::get_report(const std::string& name) {
  pb::WatchCopies request;
  request.set_group(kGroup);
  const auto reply = run_task(get_client(name).call(request, 1s));
  return reply && reply->copies_size() == 1 ? reply->copies(0) : pb::WatchCopies::Reply::Copy();
}

void RecoverySiteTest::wait_for_condition(const std::string& description, const std::function<bool()>& condition) {
  const Duration deadline = world_.scheduler.get_time() + kTimeout;
  while (!condition()) {
    ASSERT_LT(world_.scheduler.get_time().count(), deadline.count())
        << "timeout waiting for " << description << " with " << get_copy_set().ShortDebugString();
    world_.scheduler.run_for(20ms);
  }
}

void RecoverySiteTest::wait_for_members(const std::string& primary, const std::vector<std::string>& members) {
  wait_for_condition(fmt::format("primary={} members={}", primary, fmt::join(members, ",")), [&] {
    const auto has_members = [&](StreamId stream_id) {
      const pb::CopySet copy_set = get_copy_set(stream_id);
      return copy_set.primary() == primary && std::ranges::equal(copy_set.in_sync(), members);
    };
    const auto is_in_sync = [&](const std::string& name) {
      const pb::WatchCopies::Reply::Copy report = get_report(name);
      return report.is_in_sync() && !report.has_unsynced_child();
    };
    return has_members(kStreamId) && std::ranges::all_of(list_child_ids(), has_members) &&
           get_report(primary).has_summary() && std::ranges::all_of(members, is_in_sync);
  });
}

void RecoverySiteTest::wait_for_problem(const std::string& name, const std::string& text) {
  wait_for_condition("problem=" + text, [&] { return get_report(name).problem().contains(text); });
}

Buffer RecoverySiteTest::make_block(uint64_t version) {
  Buffer block = Buffer::allocate_zeros(kBlockBytes);
  SeededRandom random(version);
  if (version != 0) std::ranges::generate(block.get_span(), [&] { return static_cast<uint8_t>(random.draw_bits()); });
  return block;
}

ReplyResult<pb::OpenEpoch> RecoverySiteTest::open_epoch(uint64_t epoch) {
  pb::OpenEpoch request;
  request.set_epoch(epoch);
  position_ = {epoch, 0};
  return run_task(call_primary(request));
}

Batch RecoverySiteTest::make_batch(uint32_t sync_revision) {
  ++last_index_;
  BatchBuilder builder;
  builder.add_write({get_last_gsn()}, kVolumeId, last_index_ % kBlockCount * kBlockBytes, make_block(last_index_));
  BatchHeader header{.sync_revision = sync_revision,
                     .stream_id = kStreamId,
                     .epoch = position_.epoch,
                     .sequence = ++position_.sequence};
  set_watermark(header, {{kTerm, 1}}, {get_last_gsn()});
  return builder.build(header);
}

Task<ReplyResult<pb::AppendBatch>> RecoverySiteTest::append_batch(const Batch& batch, Duration timeout) {
  return call_primary(pb::AppendBatch(), {batch.get_bytes()}, timeout);
}

void RecoverySiteTest::write_blocks(size_t write_count) {
  for (size_t write_index = 0; write_index < write_count; ++write_index) {
    const auto reply = run_task(append_batch(make_batch()));
    ASSERT_TRUE(reply) << reply.error().message;
  }
}

std::string RecoverySiteTest::make_image(Gsn gsn) {
  std::string image(kBlockCount * kBlockBytes, '\0');
  for (uint64_t index = gsn.index; index > 0 && index + kBlockCount > gsn.index; --index) {
    image.replace(index % kBlockCount * kBlockBytes, kBlockBytes, to_text(make_block(index).get_span()));
  }
  return image;
}

void RecoverySiteTest::expect_copies(size_t copy_count, Gsn at) {
  pb::HashExtents request;
  request.set_volume_id(kVolumeId);
  *request.mutable_at() = to_proto(at);
  *request.add_extents() = to_proto(Extent{0, kBlockCount * kBlockBytes});
  request.set_block_bytes(kBlockCount * kBlockBytes);
  request.set_from_every_copy(true);
  const auto reply = run_task(call_primary(request));
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(reply->copies_size(), copy_count);
  const ContentHash expected_hash = compute_content_hash(to_bytes(make_image(at)));
  for (const auto& copy : reply->copies()) {
    EXPECT_EQ(copy.hashes(), to_text(expected_hash)) << "appliance=" << copy.appliance();
  }
}

void RecoverySiteTest::create_image(const std::string& image_id, Gsn point) {
  pb::ImageRecord image;
  image.set_id(image_id);
  image.set_group(kGroup);
  *image.mutable_point()->mutable_gsn() = to_proto(point);
  image.add_stream_ids(kStreamId);
  put_value(kImagePrefix + image_id, image);
}

void RecoverySiteTest::fail_over(uint32_t generation, Gsn target) {
  const uint64_t base = get_generation_base(generation);
  ASSERT_TRUE(open_epoch(base));
  pb::BeginGeneration request;
  request.set_generation(generation);
  *request.mutable_first_point()->mutable_gsn() = to_proto(Gsn{base, 1});
  *request.mutable_target() = to_proto(target);
  ASSERT_TRUE(run_task(call_primary(request)));
  last_grant_ = {base + 1, 0};
  pb::LeaderRecord leader;
  leader.set_appliance("c");
  put_value(kLeaderPrefix + kGroup, leader);
  spec_.set_generation(generation);
  spec_.set_serving_site(pb::SERVING_SITE_RECOVERY);
  put_value(kGroupPrefix + kGroup, spec_);
}

std::unique_ptr<BlockDevice> RecoverySiteTest::open_device(const std::string& name, const std::string& export_name) {
  auto device = run_task(get_node(name).process->service.open_export(export_name));
  TIDEMARK_CHECK(device.has_value(), "export={}: {}", export_name, device.error().message);
  return std::move(*device);
}

std::string RecoverySiteTest::read_volume(BlockDevice& device) {
  const Result<Buffer> data = run_task(device.read({0, device.get_size()}));
  return data ? std::string(to_text(data->get_span())) : data.error().message;
}

}  // namespace tidemark
