#include "coordinator/workflows/failover_planner.h"

#include <gmock/gmock.h>

#include "coordinator/workflows/newer_points.h"
#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

using namespace failover_step;
using testing::ElementsAre;
using testing::HasSubstr;
using Intent = pb::FailoverIntent;

const uint64_t kBaseTerm = get_generation_base(1);

// Two hosts whose newest offered point is 1.10, in a failover that has fenced them with generation 1.
class FailoverPlannerTest : public HistoryFixture {
 protected:
  FailoverPlannerTest() {
    for (const StreamId stream_id : {1, 2}) {
      add_stream(stream_id).add_volumes()->set_name(fmt::format("volume{}", stream_id));
      cover_range(stream_id, 1, 1, 10);
    }
    spec.set_generation(1);
    intent_.set_phase(Intent::PHASE_FENCING);
  }

  // Throws if the step has another type.
  template <typename Step>
  Step plan_step() const {
    return std::get<Step>(plan_failover_step(get_snapshot(), progress_, WallTime()));
  }

  void add_synchronous_writes() {
    add_session(1, 1, 14);
    add_session(2, 1, 17);
  }

  void set_target(const ImageCut& cut) {
    *intent_.mutable_target_cut() = cut.encode();
    set_pin(retention, cut.build_pin(kFailoverPin));
  }

  ImageCut select_point(uint64_t index) const {
    return ImageCut::select_offered(get_snapshot(), make_point(1, index)).value();
  }

  // Serves 1.10 in generation 1, while host1 has replicated a write up to 1.30.
  void serve_before_newer_write() {
    *summaries[1].mutable_state_write_gsn() = to_proto(Gsn{1, 25});
    append_write(1, 1, 25);
    cover_range(1, 1, 1, 30);
    for (const StreamId stream_id : {1, 2}) {
      summaries[stream_id].set_state_epoch(1);
      append_write(stream_id, kBaseTerm, 1);
      cover_range(stream_id, kBaseTerm, 1, 1);
    }
    spec.set_serving_site(pb::SERVING_SITE_RECOVERY);
    state.set_served_generation(1);
  }

  // A stream that `cut` lacks has the index 0.
  static std::vector<uint64_t> list_indexes(const ImageCut& cut) {
    return {cut.find_stream_gsn(1).value_or(Gsn()).index, cut.find_stream_gsn(2).value_or(Gsn()).index};
  }

  Intent& intent_ = *state.mutable_failover();
  FailoverProgress progress_{.unfenced_hosts = HostSet()};
};

TEST_F(FailoverPlannerTest, StartsAGenerationOnlyAfterASuccessfulDrain) {
  intent_.set_phase(Intent::PHASE_DRAINING);
  intent_.add_excluded_hosts("host2");
  EXPECT_THAT(plan_step<DrainSource>().hosts, ElementsAre("host1"));
  progress_.drained_point = make_error(ErrorCode::kTimeout, "no confirmation");
  EXPECT_EQ(plan_step<CancelFailover>().error.message, "no confirmation");
  progress_.drained_point = make_point(1, 9);
  EXPECT_EQ(plan_step<StartGeneration>().drained_gsn, (Gsn{1, 9}));
}

TEST_F(FailoverPlannerTest, DoesNotRequireTheFenceOfAnExcludedHost) {
  progress_ = {};
  intent_.add_excluded_hosts("host2");
  EXPECT_THAT(plan_step<FenceStreams>().stream_ids, ElementsAre(1));
  EXPECT_THAT(plan_step<FenceStreams>().optional_stream_ids, ElementsAre(2));
}

TEST_F(FailoverPlannerTest, UndoesAPartialRollbackInAGenerationOfItsOwnAttempt) {
  state.add_partly_restored_volume_ids(1);
  intent_.set_phase(choose_fenced_phase(state));
  EXPECT_FALSE(plan_step<StartGeneration>().drained_gsn);
  progress_ = {.has_started_generation = true};
  EXPECT_THAT(plan_step<FenceStreams>().stream_ids, ElementsAre(1, 2));
  progress_.unfenced_hosts = {"host2"};
  EXPECT_THAT(plan_step<UndoPartialRollback>().unfenced_hosts, ElementsAre("host2"));
}

TEST_F(FailoverPlannerTest, ServesTheFinalCutAndHoldsNothing) {
  add_synchronous_writes();
  const auto step = plan_step<ResolveCut>();
  EXPECT_THAT(list_indexes(step.served), ElementsAre(14, 17));
  EXPECT_EQ(step.reported_point.gsn, (Gsn{kBaseTerm, 1}));
  EXPECT_GT(step.first_point.time, make_point(1, 17).time);
  EXPECT_FALSE(step.undo_cut || step.excluded_cut || step.incomplete_cut);
}

TEST_F(FailoverPlannerTest, HoldsTheFinalCutThatATargetAbandons) {
  set_target(select_point(10));
  EXPECT_FALSE(plan_step<ResolveCut>().undo_cut);
  add_synchronous_writes();
  const auto step = plan_step<ResolveCut>();
  EXPECT_THAT(list_indexes(step.served), ElementsAre(10, 10));
  EXPECT_THAT(list_indexes(step.undo_cut.value()), ElementsAre(14, 17));
  EXPECT_EQ(step.undo_cut.value().get_point(), (Point{{kBaseTerm, 0}, make_point(1, 17).time}));
}

TEST_F(FailoverPlannerTest, HoldsTheNewestPointIfTheFinalCutIsTrimmed) {
  set_target(select_point(5));
  add_synchronous_writes();
  append_write(1, 1, 50);
  trim_to(make_point(1, 40));
  remove_pins(retention, pb::PIN_OWNER_SESSION_END);
  EXPECT_THAT(list_indexes(plan_step<ResolveCut>().undo_cut.value()), ElementsAre(10, 10));
}

TEST_F(FailoverPlannerTest, ServesAHeldFinalCutUnlessAnIncludedHostHasLostIt) {
  add_synchronous_writes();
  set_target(plan_step<ResolveCut>().served);
  spec.set_generation(2);
  EXPECT_THAT(list_indexes(plan_step<ResolveCut>().served), ElementsAre(14, 17));
  EXPECT_EQ(plan_step<ResolveCut>().reported_point.gsn, (Gsn{kBaseTerm, 0}));
  retention.mutable_pins(0)->add_excluded_hosts("host2");
  EXPECT_THAT(plan_step<CancelFailover>().error.message, HasSubstr("--exclude-host host2"));
  intent_.add_excluded_hosts("host2");
  EXPECT_THAT(list_indexes(plan_step<ResolveCut>().served), ElementsAre(14, 0));
}

TEST_F(FailoverPlannerTest, HoldsTheFinalCutOfAnExcludedHostOnlyIfItIsFenced) {
  add_synchronous_writes();
  intent_.add_excluded_hosts("host2");
  EXPECT_THAT(list_indexes(plan_step<ResolveCut>().served), ElementsAre(14, 0));
  EXPECT_THAT(list_indexes(plan_step<ResolveCut>().excluded_cut.value()), ElementsAre(14, 17));
  progress_.unfenced_hosts = {"host2"};
  EXPECT_FALSE(plan_step<ResolveCut>().excluded_cut);
}

TEST_F(FailoverPlannerTest, HoldsTheNewerPointOfAHostThatOutlastedAnother) {
  append_write(1, 1, 25);
  cover_range(1, 1, 1, 30);
  const auto step = plan_step<ResolveCut>();
  ASSERT_EQ(step.newer_holds.size(), 1);
  EXPECT_THAT(list_indexes(step.newer_holds[0].cut), ElementsAre(30, 0));
}

TEST_F(FailoverPlannerTest, ReportsTheWritesThatAnOldDiskMakesUnusable) {
  add_synchronous_writes();
  *(*retention.mutable_adoptions())[2].mutable_highest_lost_gsn() = to_proto(Gsn{1, 20});
  const auto step = plan_step<ResolveCut>();
  EXPECT_THAT(list_indexes(step.served), ElementsAre(10, 10));
  EXPECT_THAT(step.truncated_hosts, ElementsAre("host2"));
  EXPECT_TRUE(step.incomplete_cut);
}

TEST_F(FailoverPlannerTest, CancelsAPlannedFailoverThatWouldLackADrainedWrite) {
  *intent_.mutable_drained_gsn() = to_proto(Gsn{1, 11});
  EXPECT_THAT(plan_step<CancelFailover>().error.message, HasSubstr("has lost point=1.11"));
  *intent_.mutable_drained_gsn() = to_proto(Gsn{1, 10});
  set_pin(retention, plan_step<ResolveCut>().served.build_pin(kFailoverPin));
  intent_.set_phase(Intent::PHASE_BEGINNING);
  spec.mutable_streams(1)->set_is_excluded(true);
  EXPECT_THAT(plan_step<CancelFailover>().error.message, HasSubstr("has lost point=1.10"));
}

TEST_F(FailoverPlannerTest, ResumedAttemptFencesAgainAndRevertsToThePinnedCut) {
  add_synchronous_writes();
  set_pin(retention, plan_step<ResolveCut>().served.build_pin(kFailoverPin));
  intent_.set_phase(Intent::PHASE_BEGINNING);
  progress_ = {};
  EXPECT_THAT(plan_step<FenceStreams>().stream_ids, ElementsAre(1, 2));
  progress_.unfenced_hosts.emplace();
  EXPECT_EQ(plan_step<BeginGeneration>().requests.at(1).target().index(), 17);
  retention.mutable_pins(0)->set_is_lost(true);
  EXPECT_EQ(plan_step<CancelFailover>().error.code, ErrorCode::kPointNotOffered);
  retention.mutable_pins(0)->set_is_lost(false);
  progress_.has_begun_generation = true;
  EXPECT_NO_THROW(plan_step<ServeVolumes>());
}

TEST_F(FailoverPlannerTest, LaterExclusionServesTheTrimmedNewerPointUntilAClientWrites) {
  serve_before_newer_write();
  state.mutable_newer_points()->set_generation(1);
  Pin served = select_point(10).build_pin(kServedPin);
  for (const StreamId stream_id : {1, 2})
    (*served.mutable_cut()->mutable_overrides())[stream_id] = served.cut().point();
  set_pin(retention, served);
  trim_to(make_point(kBaseTerm, 1));
  spec.set_generation(2);
  intent_.add_excluded_hosts("host2");
  EXPECT_THAT(list_indexes(plan_step<ResolveCut>().served), ElementsAre(30, 0));
  append_write(1, kBaseTerm + 1, 5);
  EXPECT_EQ(plan_step<ResolveCut>().served.get_base_gsn(), (Gsn{kBaseTerm, 1}));
  EXPECT_THAT(list_indexes(plan_step<ResolveCut>().unserved_cut.value()), ElementsAre(30, 0));
}

TEST_F(FailoverPlannerTest, ExclusionAfterAFailoverWithoutAnyRecordIsRefused) {
  serve_before_newer_write();
  EXPECT_EQ(check_unrecorded_newer_point(get_snapshot(), {"host1"}).value(), "");
  const Result<std::string> result = check_unrecorded_newer_point(get_snapshot(), {"host2"});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("`--at 1.30` to serve those, or `--at 4294967296.1` to keep"));
  set_pin(retention, select_point(10).build_pin(kFailbackBasePin));
  EXPECT_THAT(check_unrecorded_newer_point(get_snapshot(), {"host2"}).value(), HasSubstr("--at 1.30"));
}

}  // namespace
}  // namespace tidemark::coordinator
