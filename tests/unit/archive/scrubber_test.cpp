#include "archive/scrubber.h"

#include "archive/snapshot_plan.h"
#include "archive_harness.h"

namespace tidemark::archive {
namespace {

class ScrubberTest : public testing::Test, protected ArchiveHarness {
 protected:
  ScrubberTest() { append_commits(30); }

  void run_scrubber(Duration duration) {
    Scrubber scrubber(*archive, *writer);
    for (const Duration end_time = world.scheduler.get_time() + duration; world.scheduler.get_time() < end_time;) {
      if (!get_result(scrubber.run_next_step(0))) world.scheduler.run_for(1s);
    }
  }

  void run_requested_pass() {
    Scrubber scrubber(*archive, *writer);
    while (scrubber.get_completed_scrub_id() != 1) get_result(scrubber.run_next_step(1));
  }

  Buffer& get_content(const pb::BlockReference& block) {
    return bucket.versions.at({block.object_key(), block.object_version()}).content;
  }
  void flip_bit(const pb::BlockReference& block) { get_content(block).data()[block.offset()] ^= 1; }
  pb::BlockReference find_first_frame(const Span& span) {
    TreeCursor cursor(*archive, span.frames(), Caching::kBypass);
    return get_result(cursor.list_leaves(1)).at(0).block();
  }
  const SpanGraph& get_graph() const { return writer->get_view()->graph; }
};

TEST_F(ScrubberTest, MarksDamageUntilTheObjectIsIntactAgain) {
  for (int index = 0; index < 80; ++index) get_result(writer->append_batches(generate_batches(2)));
  const pb::BlockReference frame = find_first_frame(*get_graph().get_logs().front());
  flip_bit(frame);
  run_scrubber(1min);
  ASSERT_TRUE(read_view(*archive)->graph.has_damage());
  EXPECT_TRUE(get_graph().get_logs().front()->damage().contains(frame.object_key()));

  add_snapshot({}, find_missing_base(*writer->get_view()).value());
  expect_image(make_archive(key), model.get_highest_gsn());
  get_result(writer->expire_spans({}, {}));
  delete_all_garbage();
  flip_bit(frame);
  run_requested_pass();
  EXPECT_FALSE(read_view(*archive)->graph.has_damage());
  expect_image(make_archive(key), model.list_labels().front().gsn);
}

TEST_F(ScrubberTest, DamagedSnapshotIsWrittenAgainFromTheLog) {
  const Gsn parent_gsn = model.get_highest_gsn();
  add_snapshot({}, parent_gsn);
  append_commits(3);
  add_snapshot(parent_gsn, model.get_highest_gsn());
  flip_bit(find_first_frame(*get_graph().get_snapshots().begin()->second));
  run_requested_pass();
  expect_image(make_archive(key), model.get_highest_gsn());

  const std::set<Gsn> snapshot_gsns{parent_gsn, model.get_highest_gsn()};
  ASSERT_EQ(find_pending_snapshot(*writer->get_view(), snapshot_gsns), parent_gsn);
  add_snapshot(choose_snapshot_parent(*writer->get_view(), parent_gsn), parent_gsn);
  get_result(writer->expire_spans(model.get_highest_gsn(), snapshot_gsns));
  EXPECT_FALSE(get_graph().has_damage());
  for (const Gsn gsn : snapshot_gsns) expect_image(make_archive(key), gsn);
}

TEST_F(ScrubberTest, OldStreamIsReadRarelyAndAMissingObjectIsFoundWithinHours) {
  writer->get_scrub_progress().set_first_time_us(to_microseconds(runtime.get_wall_time() - 100 * 24h));
  run_requested_pass();
  bucket.read_bytes = 0;
  run_scrubber(7h);
  EXPECT_LT(bucket.read_bytes, bucket.measure_bytes() / 100);
  const pb::BlockReference frame = find_first_frame(*get_graph().get_logs().front());
  bucket.versions.erase({frame.object_key(), frame.object_version()});
  run_scrubber(7h);
  EXPECT_TRUE(get_graph().has_damage());
}

TEST_F(ScrubberTest, PassIsPacedAndContinuesUnderTheNextWriter) {
  while (bucket.measure_bytes() < 20 * kMebibyte) append_commits(50);
  bucket.read_bytes = 0;
  run_scrubber(15s);
  EXPECT_GT(bucket.read_bytes, 0);
  EXPECT_LT(bucket.read_bytes, 8 * kMebibyte);
  for (int writer_count = 0; writer->get_scrub_progress().completion_time_us() == 0; ++writer_count) {
    ASSERT_LT(writer_count, 20);
    get_result(writer->append_batches(generate_batches(1)));
    open_writer();
    run_scrubber(4s);
  }
  EXPECT_FALSE(get_graph().has_damage());
}

TEST_F(ScrubberTest, MissingCheckpointIsReplaced) {
  for (int index = 0; index < 80; ++index) get_result(writer->append_batches(generate_batches(2)));
  ASSERT_GT(std::erase_if(bucket.versions, [](const auto& entry) { return entry.first.key.contains("-checkpoint-"); }),
            0);
  run_requested_pass();
  expect_image(make_archive(key), model.get_highest_gsn());
}

TEST_F(ScrubberTest, CheckpointThatIsLostWithItsWriterIsReadFromItsCopy) {
  for (int index = 0; index < 80; ++index) get_result(writer->append_batches(generate_batches(2)));
  for (int loss_count = 0; loss_count < 2; ++loss_count) {
    delete_all_garbage();
    const auto is_checkpoint = [](const auto& entry) { return entry.first.key.contains("-checkpoint-"); };
    bucket.versions.erase(std::ranges::find_if(bucket.versions, is_checkpoint));
    archive.emplace(make_archive(key));
    expect_image(*archive, model.get_highest_gsn());
    open_writer();
    run_requested_pass();
  }
}

}  // namespace
}  // namespace tidemark::archive
