// Random operations and faults on an archived stream, compared with the reference model.
#include "archive/log_queries.h"
#include "archive_harness.h"
#include "protocol/stream_summary.h"

namespace tidemark::archive {
namespace {

class ArchiveModelTest : public testing::TestWithParam<int>, protected ArchiveHarness {
 protected:
  ArchiveModelTest() : ArchiveHarness(GetParam(), GetParam() % 4 == 0 ? SpanLimits() : kSmallLimits) {}

  const SpanGraph& get_graph() const { return writer->get_view()->graph; }
  Gsn get_archived_gsn() const { return from_proto(writer->get_view()->stream.summary().highest_gsn()); }

  std::vector<Gsn> list_readable_gsns(const SpanGraph& graph) const {
    std::vector<Gsn> gsns{Gsn()};
    for (const Point& label : model.list_labels()) {
      if (graph.is_readable(label.gsn)) gsns.push_back(label.gsn);
    }
    return gsns;
  }

  Gsn draw_gsn_between(Gsn first, Gsn last) {
    std::vector<Gsn> gsns{last};
    for (const Point& label : model.list_labels()) {
      if (label.gsn >= first && label.gsn <= last) gsns.push_back(label.gsn);
    }
    return random.draw_element(gsns);
  }

  Gsn draw_readable_gsn() {
    const std::vector<Gsn> gsns = list_readable_gsns(get_graph());
    return random.draw_element(gsns);
  }

  Task<> append_new_batches() {
    for (uint64_t count = random.draw_between(1, 8); count > 0; --count) {
      model.generate_batch(random.draw_boolean(0.02) ? std::optional(draw_readable_gsn()) : std::nullopt);
    }
    std::vector<Batch> batches;
    pb::StreamSummary summary;
    for (const auto& entry : model.get_batches()) {
      apply_batch(summary, entry.batch);
      if (from_proto(summary.position()) > from_proto(writer->get_view()->stream.summary().position())) {
        batches.push_back(entry.batch);
      }
    }
    if (random.draw_boolean(0.03)) {
      std::ignore = co_await writer->restart_log(1, summary);
    } else {
      std::ignore = co_await writer->append_batches(std::move(batches));
    }
  }

  Task<> add_random_snapshot() {
    const Gsn archived_gsn = get_archived_gsn();
    const Gsn since = random.draw_boolean() ? Gsn() : draw_readable_gsn();
    ModelSource source(model,
                       get_graph().is_readable(archived_gsn) ? draw_gsn_between(since, archived_gsn) : archived_gsn);
    source.before_call = [&] {
      if (random.draw_boolean(0.05)) source.at = draw_gsn_between(source.at, archived_gsn);
    };
    std::ignore = co_await writer->add_snapshot(source, kVolumeIds, since, source.at);
  }

  Task<> expire_random_spans() {
    floor_gsn = draw_gsn_between(floor_gsn, get_archived_gsn());
    kept_gsns = {draw_readable_gsn(), draw_readable_gsn()};
    std::erase_if(promised_gsns, [&](Gsn gsn) { return gsn < floor_gsn && !kept_gsns.contains(gsn); });
    std::ignore = co_await writer->expire_spans(floor_gsn, kept_gsns);
  }

  template <typename T>
  static Task<> ignore_result(Task<T> task) {
    std::ignore = co_await std::move(task);
  }

  // The operations overlap, and a crash may interrupt them.
  void run_random_operations() {
    bucket.faults = {.maximum_latency = 20ms, .request_loss_probability = 0.05, .reply_loss_probability = 0.05};
    if (random.draw_boolean(0.05)) bucket.faults.reply_loss_probability = 0.9;
    const bool crashes = random.draw_boolean(0.1);
    {
      TaskScope operations;
      if (random.draw_boolean(get_graph().is_readable(get_archived_gsn()) ? 0.06 : 0.5)) {
        operations.spawn(add_random_snapshot());
      }
      if (random.draw_boolean(0.05)) operations.spawn(expire_random_spans());
      if (random.draw_boolean(0.3)) operations.spawn(ignore_result(writer->delete_garbage()));
      if (random.draw_boolean(0.7)) operations.spawn(ignore_result(writer->merge_next_logs()));
      operations.spawn(append_new_batches());
      if (deposed_writer && random.draw_boolean(0.3)) operations.spawn(ignore_result(deposed_writer->delete_garbage()));
      world.scheduler.run_until([&] { return operations.is_empty(); }, crashes ? random.draw_duration(0ms, 80ms) : 1h);
    }
    const bool may_be_fenced = std::exchange(bucket.faults, {}).reply_loss_probability > 0.5;
    if (crashes || may_be_fenced) {
      deposed_writer = std::move(writer);
      open_writer();
    }
  }

  void verify_readable_intervals(const SpanGraph& graph) {
    const std::vector<GsnInterval> intervals = graph.list_readable_intervals();
    for (const Point& label : model.list_labels()) {
      for (const Gsn gsn : {label.gsn, get_next_gsn(label.gsn)}) {
        ASSERT_EQ(journal::is_in_intervals(intervals, gsn), graph.is_readable(gsn)) << format_gsn(gsn);
      }
    }
  }

  void verify_changed_extents(const std::shared_ptr<const StreamView>& view, Gsn since, Gsn at) {
    const ImageReader reader = get_value(ImageReader::open_image(*archive, view, at));
    const VolumeWindow& window = random.draw_element(kVolumeWindows);
    std::vector<uint8_t> image = model.compute_image(window, since);
    for (Extent range = window.extent; range.length != 0;) {
      const auto listing = get_result(since.is_zero() ? reader.list_data_extents(window.volume_id, range)
                                                      : reader.list_changed_extents(since, window.volume_id, range));
      for (const Extent extent : listing.extents) {
        const Buffer data = get_result(reader.read_extents(window.volume_id, {extent}));
        std::ranges::copy(data.get_span(), &image.at(extent.offset - window.extent.offset));
      }
      range = journal::make_extent(listing.next_offset, range.get_end());
    }
    EXPECT_TRUE(image == model.compute_image(window, at)) << format_gsn(since) << " " << format_gsn(at);
  }

  Gsn floor_gsn;
  std::set<Gsn> kept_gsns;
  std::set<Gsn> promised_gsns;  // They have been readable, and have not expired.
  std::unique_ptr<StreamWriter> deposed_writer;
};

TEST_P(ArchiveModelTest, ImagesStayExactAndReadableUntilTheyExpire) {
  size_t verified_count = 0;
  for (int step = 0; step < 120 && !HasFailure(); ++step) {
    run_random_operations();
    const auto view = read_view(*archive);
    for (const Gsn gsn : promised_gsns) ASSERT_TRUE(view->graph.is_readable(gsn)) << format_gsn(gsn);
    const std::vector<Gsn> gsns = list_readable_gsns(view->graph);
    promised_gsns.insert(gsns.begin(), gsns.end());
    if (step % 4 != 0) continue;
    verified_count += gsns.size() > 1 ? 1 : 0;
    verify_readable_intervals(view->graph);
    expect_image(make_archive(key), random.draw_element(gsns));
    verify_changed_extents(view, random.draw_boolean(0.2) ? Gsn() : random.draw_element(gsns),
                           random.draw_element(gsns));
  }
  EXPECT_GT(verified_count, 20);
}

TEST_P(ArchiveModelTest, FindsLabelsAndListsWrites) {
  append_commits(40);
  const std::vector<Point> labels = model.list_labels();
  for (int index = 0; index < 50; ++index) {
    const Point label = random.draw_element(labels);
    pb::FindLabel request;
    request.set_time_us(to_microseconds(label.time));
    if (index % 2 == 0) *request.mutable_gsn() = to_proto(label.gsn);
    const auto following = std::ranges::find_if(
        labels, [&](Point other) { return request.has_gsn() ? other.gsn > label.gsn : other.time > label.time; });
    const auto reply = get_result(find_label(*archive, writer->get_view(), request));
    EXPECT_EQ(from_proto(reply.following()), following == labels.end() ? Point() : *following);
    EXPECT_EQ(from_proto(reply.preceding()), following == labels.begin() ? Point() : following[-1]);

    pb::ListWrites listing;
    *listing.mutable_after() = to_proto(label.gsn);
    *listing.mutable_last() = to_proto(draw_gsn_between(label.gsn, kMaximumGsn));
    listing.set_limit(random.draw_between(1, 30));
    std::vector<std::tuple<Point, VolumeId, Extent>> expected;
    for (const auto& entry : model.get_batches()) {
      for (const auto& operation : entry.operations) {
        if (GsnInterval{label.gsn, from_proto(listing.last())}.contains(operation.point.gsn) && !operation.is_resync &&
            expected.size() < listing.limit()) {
          expected.emplace_back(operation.point, operation.volume_id, operation.extent);
        }
      }
    }
    const auto listed = get_result(list_writes(*archive, writer->get_view(), listing));
    EXPECT_TRUE(std::ranges::equal(listed.writes(), expected, {}, [](const pb::Write& write) {
      return std::tuple(from_proto(write.point()), write.volume_id(), from_proto(write.extent()));
    }));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArchiveModelTest, testing::Range(1, 41));

}  // namespace
}  // namespace tidemark::archive
