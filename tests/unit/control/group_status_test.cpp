#include "control/monitoring/group_status.h"

#include <gmock/gmock.h>

#include "protocol/gsn.h"

namespace tidemark {
namespace {

// A healthy asynchronous group with one host and a lag limit of 30 s.
class GroupStatusTest : public testing::Test {
 protected:
  GroupStatusTest() {
    spec.mutable_settings()->set_lag_limit_us(Duration(30s).count());
    pb::StreamSpec& stream = *spec.add_streams();
    stream.set_id(1);
    stream.set_host("host0");
    host.set_name("host0");
    host.set_presence(pb::SourceReport::PRESENCE_ATTACHED);
    host.mutable_report()->add_streams()->set_id(1);
    *observation.recovery->mutable_latest_point() = to_proto(Point{{1, 5}, {}});
    observation.recovery->set_is_failover_ready(true);
  }

  Json get_status() const { return build_group_status(spec, observation); }

  pb::GroupSpec spec;
  GroupObservation observation{.source = pb::SourceReport(), .recovery = pb::RecoveryReport()};
  pb::SourceReport::Host& host = *observation.source->add_hosts();
};

TEST_F(GroupStatusTest, ShowsAHealthyGroupWithoutReasons) {
  const Json status = get_status();
  EXPECT_EQ(status["state"], "replicating");
  EXPECT_EQ(status["lagging"], false);
  EXPECT_EQ(status["latest_point"], "1.5");
  EXPECT_TRUE(status["reasons"].empty());
}

TEST_F(GroupStatusTest, NamesAStoppedHostWhileTheLagIsUnknown) {
  host.set_presence(pb::SourceReport::PRESENCE_DETACHED);
  EXPECT_TRUE(get_status()["reasons"].empty());
  observation.recovery->set_point_age_us(-1);
  EXPECT_THAT(get_status()["reasons"].dump(), testing::HasSubstr("host host0 is stopped"));
}

// A standby direction without a point, whose recovery site reports that the other direction is active.
class PassiveDirectionStatusTest : public GroupStatusTest {
 protected:
  PassiveDirectionStatusTest() {
    spec.mutable_pairing()->set_is_standby(true);
    observation.recovery.emplace().add_failover_errors("no offered point is known");
    observation.recovery->set_details_json(R"({"passive": true})");
  }
};

TEST_F(PassiveDirectionStatusTest, HealthIsUnknownAtBothSites) {
  for (const Site site : {Site::kSource, Site::kRecovery}) {
    observation.site = site;
    EXPECT_EQ(get_status()["health"], "unknown");
    EXPECT_TRUE(get_status()["failover_errors"].empty());
  }
}

TEST_F(PassiveDirectionStatusTest, IsCriticalUnlessTheOtherDirectionIsActive) {
  observation.recovery->set_details_json(R"({"passive": false})");
  EXPECT_EQ(get_status()["health"], "critical");
}

TEST_F(PassiveDirectionStatusTest, IsCriticalInASiteConflict) {
  observation.recovery->set_details_json(R"({"passive": true, "site_conflict": true})");
  EXPECT_EQ(get_status()["health"], "critical");
}

TEST_F(PassiveDirectionStatusTest, IsCriticalAfterATakeover) {
  observation.source->set_takeover_id(1);
  EXPECT_EQ(get_status()["health"], "critical");
}

TEST_F(PassiveDirectionStatusTest, IsCriticalAfterAnActivation) {
  observation.source->mutable_activation()->set_epoch(1);
  EXPECT_EQ(get_status()["health"], "critical");
}

TEST_F(PassiveDirectionStatusTest, IsCriticalWithAnOutdatedRecoveryReport) {
  observation.remote_silence = 10s;
  EXPECT_EQ(get_status()["health"], "critical");
}

TEST_F(GroupStatusTest, LagIsUnknownAfterAFailbackUntilItsGenerationHasAPoint) {
  spec.set_generation(2);
  *observation.recovery->mutable_latest_point() = to_proto(Point{{get_generation_base(1) + 1, 5}, {}});
  EXPECT_EQ(get_status()["lagging"], true);
  *observation.recovery->mutable_latest_point() = to_proto(Point{{get_generation_base(2) + 1, 1}, {}});
  EXPECT_EQ(get_status()["lagging"], false);
}

TEST_F(GroupStatusTest, CountsSilenceAsLagAtBothSites) {
  for (const Site site : {Site::kSource, Site::kRecovery}) {
    observation.site = site;
    observation.remote_silence = 20s;
    EXPECT_EQ(get_status()["lagging"], false);
    observation.remote_silence = 29500ms;
    EXPECT_EQ(get_status()["lagging"], true);
  }
}

TEST_F(GroupStatusTest, DoesNotCountThePacingOfReportsAsSilence) {
  observation.extra_report_interval = 1750ms;
  for (const Site site : {Site::kSource, Site::kRecovery}) {
    observation.site = site;
    observation.remote_silence = 3s;
    EXPECT_EQ(get_status()["lag_seconds"], 0.0);
    EXPECT_EQ(get_status()["health"], "ok");
    observation.remote_silence = 4s;
    EXPECT_EQ(get_status()["lag_seconds"], 4.0);
    EXPECT_THAT(get_status()["reasons"].dump(), testing::HasSubstr("no report from"));
  }
}

TEST_F(GroupStatusTest, CountsSilenceBeyondAShortLagLimit) {
  spec.mutable_settings()->set_lag_limit_us(Duration(500ms).count());
  for (const Site site : {Site::kSource, Site::kRecovery}) {
    observation.site = site;
    observation.remote_silence = 300ms;
    EXPECT_EQ(get_status()["lagging"], false);
    observation.remote_silence = 600ms;
    EXPECT_EQ(get_status()["lagging"], true);
  }
}

TEST_F(GroupStatusTest, AddsTheSilenceOfAHostToThatOfTheSourceSite) {
  spec.mutable_settings()->set_lag_limit_us(Duration(2s).count());
  observation.site = Site::kRecovery;
  observation.remote_silence = 1200ms;
  EXPECT_EQ(get_status()["lag_seconds"], 0.0);
  host.set_silence_us(Duration(1200ms).count());
  EXPECT_EQ(get_status()["lagging"], true);
}

TEST_F(GroupStatusTest, AddsSilenceToTheLastReportedLag) {
  observation.site = Site::kRecovery;
  observation.source->set_lag_us(Duration(20s).count());
  observation.remote_silence = 10s;
  EXPECT_EQ(get_status()["lag_seconds"], 30.0);
}

TEST_F(GroupStatusTest, CountsAStalledPointAsLagEvenIfTheHostsReportNone) {
  observation.recovery->set_point_age_us(Duration(40s).count());
  EXPECT_EQ(get_status()["lag_seconds"], 40.0);
  observation.recovery->set_point_age_us(-1);
  EXPECT_EQ(get_status()["lagging"], true);
}

TEST_F(GroupStatusTest, NeverShowsUnknownLagAsHealthy) {
  observation.site = Site::kRecovery;
  observation.source.reset();
  EXPECT_TRUE(get_status()["lag_seconds"].is_null());
  EXPECT_EQ(get_status()["lagging"], true);
}

TEST_F(GroupStatusTest, IsProtectedOnlyWithCurrentEvidenceThatAFailoverWorks) {
  EXPECT_EQ(get_status()["health"], "ok");
  observation.remote_silence = 2s;
  EXPECT_TRUE(get_status()["failover_ready"].is_null());
  observation.remote_silence = 0s;
  observation.recovery->set_is_failover_ready(false);
  EXPECT_EQ(get_status()["health"], "warning");
  observation.recovery->add_failover_errors("no quorum");
  EXPECT_EQ(get_status()["health"], "critical");
  EXPECT_EQ(get_status()["reasons"], Json::array({"a failover is impossible: no quorum"}));
}

TEST_F(GroupStatusTest, AgesTheHostReportsOfASilentSourceSite) {
  observation.site = Site::kRecovery;
  host.mutable_report()->set_lag_us(Duration(500ms).count());
  EXPECT_EQ(get_status()["hosts"][0]["presence"], "attached");
  observation.remote_silence = 60s;
  const Json entry = get_status()["hosts"][0];
  EXPECT_EQ(entry["presence"], "unknown");
  EXPECT_EQ(entry["report_age_seconds"], 60.0);
  EXPECT_EQ(entry["lag_seconds"], 60.5);
}

TEST_F(GroupStatusTest, NamesTheCauseOfABacklog) {
  spec.mutable_settings()->set_bandwidth_limit_bytes_per_second(kMebibyte);
  observation.source->set_lag_us(Duration(40s).count());
  host.mutable_report()->set_lag_us(Duration(40s).count());
  host.mutable_report()->mutable_streams(0)->set_buffered_bytes(40 * kMebibyte);
  EXPECT_THAT(get_status()["reasons"].dump(),
              testing::ContainsRegex("40 MiB of writes on host0 wait.*bandwidth_limit=1 MiB/s"));
}

TEST_F(GroupStatusTest, SaysThatSynchronousWritesWaitForTheLink) {
  observation.source->set_mode(pb::MODE_SYNC);
  observation.source->set_mode_revision(4);
  (*observation.recovery->mutable_sync_revisions())[1] = 4;
  observation.remote_silence = 5s;
  EXPECT_THAT(get_status()["reasons"].dump(), testing::HasSubstr("synchronous writes wait"));
}

TEST_F(GroupStatusTest, WarnsOfAHostThatStaysStopped) {
  host.set_presence(pb::SourceReport::PRESENCE_DETACHED);
  host.set_stopped_us(Duration(1min).count());
  EXPECT_EQ(get_status()["health"], "ok");
  host.set_stopped_us(Duration(6min).count());
  EXPECT_EQ(get_status()["health"], "warning");
  EXPECT_THAT(get_status()["warnings"].dump(), testing::HasSubstr("host0"));
}

TEST_F(GroupStatusTest, NamesASilentHost) {
  host.set_presence(pb::SourceReport::PRESENCE_SILENT);
  EXPECT_THAT(get_status()["reasons"].dump(), testing::HasSubstr("host0"));
}

TEST_F(GroupStatusTest, IgnoresTheStateOfAJoiningStream) {
  host.mutable_report()->mutable_streams(0)->set_state(pb::STREAM_STATE_TRACKING);
  EXPECT_EQ(get_status()["state"], "tracking");
  spec.mutable_streams(0)->set_is_joining(true);
  EXPECT_EQ(get_status()["state"], "replicating");
}

TEST_F(GroupStatusTest, ReportsSyncOnlyWithACommittedSessionOfTheCurrentRevision) {
  observation.source->set_mode(pb::MODE_SYNC);
  observation.source->set_mode_revision(4);
  (*observation.recovery->mutable_sync_revisions())[1] = 2;
  EXPECT_EQ(get_status()["mode"], "sync_pending");
  (*observation.recovery->mutable_sync_revisions())[1] = 4;
  EXPECT_EQ(get_status()["mode"], "sync");
}

}  // namespace
}  // namespace tidemark
