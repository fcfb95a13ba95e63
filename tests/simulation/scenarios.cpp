#include "simulation/scenarios.h"

#include "simulation/admin_scenarios.h"
#include "simulation/archive_fork_scenario.h"
#include "simulation/archive_scenario.h"
#include "simulation/backfill_scenarios.h"
#include "simulation/catch_up_scenario.h"
#include "simulation/command_guard_scenario.h"
#include "simulation/compaction_scenario.h"
#include "simulation/concurrent_commands_scenario.h"
#include "simulation/delay_scenarios.h"
#include "simulation/disk_liveness_scenario.h"
#include "simulation/fault_scenarios.h"
#include "simulation/faults.h"
#include "simulation/fitness_scenarios.h"
#include "simulation/gap_cause_scenario.h"
#include "simulation/grant_scenarios.h"
#include "simulation/healing_scenarios.h"
#include "simulation/host_scenarios.h"
#include "simulation/image_revocation_scenario.h"
#include "simulation/interrupted_write_scenario.h"
#include "simulation/large_group_scenario.h"
#include "simulation/late_command_scenario.h"
#include "simulation/leadership_scenario.h"
#include "simulation/link_cut_scenarios.h"
#include "simulation/lost_block_scenario.h"
#include "simulation/lost_stream_scenario.h"
#include "simulation/old_etcd.h"
#include "simulation/operator_sequence_scenario.h"
#include "simulation/ordering_scenarios.h"
#include "simulation/partial_rollback_scenario.h"
#include "simulation/random_schedule.h"
#include "simulation/readiness_scenario.h"
#include "simulation/rebuild_scenario.h"
#include "simulation/replacement_scenarios.h"
#include "simulation/retention_scenario.h"
#include "simulation/source_etcd_scenarios.h"
#include "simulation/stale_disk_scenarios.h"
#include "simulation/stale_volume_scenario.h"
#include "simulation/switchover_scenario.h"
#include "simulation/synchronous_floor_scenario.h"
#include "simulation/thinning_scenarios.h"
#include "simulation/undo_point_scenario.h"
#include "simulation/workflow_scenarios.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

void keep_settings(Settings& /*settings*/, SeededRandom& /*random*/) {}

void configure_random(Settings& settings, SeededRandom& random) {
  settings.faults = draw_subset(random, list_fault_names());
  settings.workflows = draw_subset(random, list_workflow_names());
  settings.spill_bytes = draw_spill_bytes(random);
  // A coarse block must fit into the buffer, as it does by far with the real limit.
  if (settings.buffer_bytes >= 4 * kMebibyte && random.draw_boolean()) settings.dirty_bitmap_bytes = 160;
  if (random.draw_boolean(0.2)) settings.appliance_buffer_bytes = random.draw_choice({64 * kKibibyte, 512 * kKibibyte});
  if (random.draw_boolean(0.2)) settings.reconnect_probability = 0.05;
  if (random.draw_boolean(0.15)) add_second_group(settings, random);
  settings.pacing_factor = random.draw_choice<uint32_t>({1, 1, 1, 2, 8});
  if (random.draw_boolean(0.2)) limit_watermark_rate(settings, random);
  if (settings.pacing_factor > 1 && random.draw_boolean()) {
    // Most faults and workflows then begin while the group is idle.
    settings.worker_count = 1;
    settings.mean_burst_interval = 12s;
    settings.mean_fault_interval = 12s;
    settings.active_duration = 1min;
    settings.lag_limit = 10s;
  }
}

void configure_unbalanced_site(Settings& settings, SeededRandom& random) {
  configure_random(settings, random);
  add_second_group(settings, random);
  settings.source_appliance_count = std::max<size_t>(settings.source_appliance_count, 2);
}

void configure_archive(Settings& settings, SeededRandom& random) {
  configure_random(settings, random);
  settings.active_duration = random.draw_duration(15s, 40s);
  if (random.draw_boolean()) settings.journal_size_bytes = kMebibyte;
}

void configure_archived_restores(Settings& settings, SeededRandom& random) {
  configure_archive(settings, random);
  settings.journal_size_bytes = kMebibyte;
  settings.workflows = {"failover", "rollback", "image"};
  settings.prefers_old_targets = true;
}

void configure_fast_trimming(Settings& settings, SeededRandom& /*random*/) {
  settings.journal_size_bytes = kMebibyte;
  settings.retention = 24h;
  settings.buffer_bytes = 16 * kMebibyte;
  settings.worker_count = 3;
  settings.mean_burst_interval = 100ms;
}

void configure_two_groups(Settings& settings, SeededRandom& random) {
  configure_random(settings, random);
  add_second_group(settings, random);
}

// A few of `faults` at a high rate, with most workflows and a light load, which makes a seed cheap.
void configure_concentrated_faults(Settings& settings, SeededRandom& random, const NameSet& faults) {
  configure_random(settings, random);
  settings.faults.clear();
  for (uint64_t count = random.draw_between(2, 5); count > 0; --count)
    settings.faults.insert(random.draw_element(faults));
  settings.workflows.merge(draw_subset(random, list_workflow_names()));
  settings.aligns_faults = true;
  settings.mean_fault_interval = random.draw_choice<Duration>({200ms, 500ms, 1s});
  settings.mean_burst_interval = random.draw_choice<Duration>({200ms, 800ms});
  settings.mean_check_interval = random.draw_choice<Duration>({100ms, 500ms});
  settings.active_duration = random.draw_duration(10s, 25s);
}

void configure_control_race(Settings& settings, SeededRandom& random) {
  configure_concentrated_faults(settings, random,
                                {"clean_stop", "delayed_call", "etcd_down", "etcd_error", "kill", "link_down",
                                 "lost_etcd", "message", "partition", "split_site", "suspend"});
}

void configure_concurrent_commands(Settings& settings, SeededRandom& random) {
  configure_control_race(settings, random);
  settings.second_group_volumes.clear();
  settings.mean_fault_interval = random.draw_choice<Duration>({1s, 4s, 20s});
  settings.workflows = {"remove_volume"};  // No check may then exclude a host.
}

void configure_storage_race(Settings& settings, SeededRandom& random) {
  configure_concentrated_faults(
      settings, random,
      {"bit_flip", "delayed_call", "disk_error", "disk_full", "double_damage", "kill", "lost_disk", "lost_witness",
       "partition", "power_loss", "site_power_loss", "slow_disk", "suspend"});
  settings.journal_size_bytes = random.draw_choice({kMebibyte, 100 * kGibibyte});
  settings.retention = random.draw_choice<Duration>({1s, 2s, 24h});
}

// Clients disconnect with writes in flight, and overwrite and read the same blocks through their next connection.
void configure_reconnecting_clients(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, settings.host_count);
  settings.reconnect_probability = random.draw_choice({0.02, 0.2, 0.5});
  settings.overlap_probability = 0.8;
  settings.read_percentage = 35;
  settings.faults = draw_subset(random, {"delayed_call", "kill", "link_down", "message", "partition", "power_loss",
                                         "reset", "slow_disk", "suspend"});
  settings.workflows = draw_subset(random, {"failover", "image", "mode", "rollback"});
  settings.workflows.insert(random.draw_choice<std::string>({"failover", "image"}));
}

void configure_overflow(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, settings.host_count);
  settings.is_synchronous = false;
  settings.buffer_bytes = 128 * kKibibyte;
  settings.mean_burst_interval = 80ms;
}

void configure_dirty_mark_race(Settings& settings, SeededRandom& random) {
  configure_overflow(settings, random);
  settings.overlap_probability = 0.8;
  settings.faults = {"link_down", "slow_link", "slow_disk", "message"};
}

void configure_zero_race(Settings& settings, SeededRandom& random) {
  configure_dirty_mark_race(settings, random);
  settings.zeros_probability = 0.5;
  settings.faults.insert("kill");
}

void configure_large_volumes(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, settings.host_count, 6 * 1024 * kGibibyte);
  settings.faults = {"kill", "power_loss", "link_down"};
  settings.workflows = {"image", "rollback", "failover", "grow_volume"};
}

void configure_trim_race(Settings& settings, SeededRandom& random) {
  settings.journal_size_bytes = kMebibyte;
  settings.retention = random.draw_choice<Duration>({1s, 24h});
  settings.mean_burst_interval = 80ms;
  settings.mean_check_interval = 200ms;
  settings.faults = draw_subset(random, {"kill", "power_loss", "lost_disk", "link_down", "slow_disk", "etcd_error"});
  settings.workflows = {"image", "bookmark", "rollback"};
}

void configure_synchronous_failover(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, settings.host_count);
  settings.is_synchronous = random.draw_boolean(0.8);
  settings.faults =
      draw_subset(random, {"link_down", "kill", "power_loss", "partition", "suspend", "clean_stop", "message"});
  settings.workflows = {"failover"};
  settings.mean_burst_interval = 40ms;
}

// The faults that decide coverage, at a high rate and with frequent checks.
void configure_coverage(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, random.draw_between(2, 3));
  settings.source_appliance_count = 2;
  settings.is_synchronous = false;
  settings.mean_burst_interval = 40ms;
  settings.mean_check_interval = 100ms;
  settings.faults =
      draw_subset(random, {"kill", "partition", "suspend", "message", "slow_disk", "disk_error", "etcd_error"});
  settings.faults.insert(random.draw_choice<std::string>({"clean_stop", "partition", "message"}));
}

void configure_spilling(Settings& settings, SeededRandom& random) {
  configure_overflow(settings, random);
  settings.spill_bytes = random.draw_choice({256 * kKibibyte, 64 * kMebibyte});
  settings.mean_burst_interval = 40ms;
  settings.faults =
      draw_subset(random, {"kill", "power_loss", "clean_stop", "disk_error", "slow_disk", "message", "spill_disk"});
  settings.faults.insert(random.draw_choice<std::string>({"link_down", "spill_restart", "spill_restart"}));
  settings.mean_fault_interval = random.draw_choice<Duration>({2s, 4s});
  if (random.draw_boolean()) settings.workflows = draw_subset(random, list_workflow_names());
}

void configure_full_appliances(Settings& settings, SeededRandom& random) {
  settings.buffer_bytes = 4 * kMebibyte;
  settings.appliance_buffer_bytes = 64 * kKibibyte;
  settings.mean_burst_interval = 40ms;
  settings.faults = draw_subset(random, {"link_down", "reset", "kill"});
  settings.faults.insert("message");
}

void configure_handshakes(Settings& settings, SeededRandom& /*random*/) {
  settings.active_duration = 5min;
  // A host outside the group has no handshake, and needs minutes for the events that the schedule counts.
  settings.volumes.back().is_initially_protected = true;
}

void configure_source_failures(Settings& settings, SeededRandom& random) {
  settings.source_appliance_count = random.draw_between(2, 3);
  settings.is_synchronous = false;
  settings.buffer_bytes = 64 * kMebibyte;
  settings.maximum_job_delay = 200us;
}

void configure_isolated_coordinator(Settings& settings, SeededRandom& random) {
  configure_source_failures(settings, random);
  set_host_count(settings, random, 3);
  settings.active_duration = 30s;
  // The normal lag over the slowest link is near the smallest limit.
  if (settings.wan_latency >= 100ms) settings.lag_limit = 5s;
}

void configure_several_hosts(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, random.draw_between(2, 3));
}

void configure_spare_appliance(Settings& settings, SeededRandom& /*random*/) {
  settings.recovery_appliance_count = 3;
  settings.journal_copies = 2;
}

template <int kRetentionMinutes>
void configure_retention(Settings& settings, SeededRandom& random) {
  settings = {.source_appliance_count = 1, .retention = std::chrono::minutes(kRetentionMinutes), .worker_count = 1};
  set_host_count(settings, random, 2);
  settings.active_duration = 3 * settings.retention;
  settings.mean_burst_interval = settings.retention / 200;
}

template <ModeChangeStep kStep>
Task<> fail_over_at(Simulation& simulation) {
  return fail_over_during_mode_change(simulation, kStep);
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"random", configure_random, run_random_schedule},
    {"archive", configure_archive, run_archive},
    {"archived_restores", configure_archived_restores, run_archive},
    {"two_groups", configure_two_groups, run_random_schedule},
    {"control_race", configure_control_race, run_random_schedule},
    {"storage_race", configure_storage_race, run_schedule_and_cut_power},
    {"concurrent_commands", configure_concurrent_commands, run_concurrent_commands},
    {"operator_sequence", configure_operator_sequence, run_operator_sequence},
    {"reconnecting_clients", configure_reconnecting_clients, run_random_schedule},
    {"interrupted_writes", configure_interrupted_writes, interrupt_export_writes},
    {"coverage", configure_coverage, run_random_schedule},
    {"dirty_mark_race", configure_dirty_mark_race, run_random_schedule},
    {"spilling", configure_spilling, run_random_schedule},
    {"zero_race", configure_zero_race, run_random_schedule},
    {"full_appliances", configure_full_appliances, run_random_schedule},
    {"large_volumes", configure_large_volumes, run_random_schedule},
    {"compaction_debt", configure_compaction_debt, overload_compaction},
    {"compaction_pacing", configure_compaction_pacing, overload_compaction_on_smallest_disks},
    {"asynchronous_compaction_pacing", configure_asynchronous_compaction_pacing, overload_compaction_on_smallest_disks},
    {"thinning_burst", configure_thinning_burst, outrun_thinning},
    {"full_disks_in_gap", configure_full_disks_in_gap, fill_disks_during_gap},
    {"disk_liveness", configure_disk_liveness, impair_disk_during_trimming},
    {"thinning_race", configure_thinning, race_with_thinning},
    {"thinning_limits", configure_thinning, limit_thinned_history},
    {"thinning_lag", configure_thinning_with_lagging_host, thin_with_lagging_host},
    {"uneven_catch_up", configure_uneven_catch_up, interrupt_uneven_catch_up},
    {"catch_up_fault", configure_catch_up_fault, lose_coordinator_during_catch_up},
    {"trimmed_catch_up", configure_uneven_catch_up, catch_up_below_trim_point},
    {"trim_race", configure_trim_race, run_random_schedule},
    {"sync_failover", configure_synchronous_failover, run_random_schedule},
    {"handshake_restart", configure_handshakes, interrupt_handshakes},
    {"interrupted_resync", configure_overflow, interrupt_resyncs},
    {"failover_during_resync", configure_overflow, fail_over_during_resync},
    {"source_failure", configure_source_failures, fail_source_appliances},
    {"slow_sequencer", configure_grant_faults, slow_down_sequencer},
    {"stalling_sequencer", configure_grant_faults, stall_sequencer_repeatedly},
    {"busy_sequencer", configure_busy_sequencer, overload_each_sequencer},
    {"many_hosts", configure_many_hosts, restart_many_hosts},
    {"paced_idle_group", configure_paced_group, wake_idle_group},
    {"paced_degraded_group", configure_paced_site, lose_appliance_of_idle_group},
    {"distant_sequencer", configure_distant_sequencer, delay_every_grant},
    {"gap_causes", configure_gap_causes, check_gap_causes},
    {"stalling_successors", configure_grant_faults, stall_each_sequencer},
    {"slow_candidates", configure_busy_sequencer, elect_among_slow_candidates},
    {"sequencer_handover", configure_grant_faults, restart_sequencer_cleanly},
    {"noisy_network", configure_grant_faults, add_network_noise},
    {"unbalanced_site", configure_unbalanced_site, run_unbalanced_schedule},
    {"split_site", configure_split_site, split_site},
    {"isolated_coordinator", configure_isolated_coordinator, isolate_source_coordinator},
    {"deposed_proxy", configure_deposed_coordinator, return_host_past_deposed_coordinator},
    {"deposed_sequencer", configure_deposed_coordinator, return_host_to_deposed_coordinator},
    {"late_batch", configure_late_batch, deliver_late_batch},
    {"sync_restart", configure_synchronous_restart, restart_synchronous_host},
    {"unconfirmed_view", configure_lost_fence, delay_backups_after_failover},
    {"lost_fence", configure_lost_fence, lose_primary_after_fence},
    {"final_point_leaving", configure_final_point, fail_over_at<ModeChangeStep::kLeaving>},
    {"final_point_cancelled", configure_final_point, fail_over_at<ModeChangeStep::kCancelled>},
    {"final_point_restarted", configure_final_point, fail_over_at<ModeChangeStep::kRestarted>},
    {"final_point_reentering", configure_final_point, fail_over_at<ModeChangeStep::kReentering>},
    {"stalled_rollback", configure_final_point, fail_over_during_stalled_rollback},
    {"restarted_rollback", configure_final_point, fail_over_during_rollback_attempts},
    {"delayed_report", configure_delayed_report, delay_host_report},
    {"delayed_source_report", configure_delayed_report, delay_source_report},
    {"repeated_rollback", configure_repeated_rollback, repeat_rollback_attempt},
    {"restarted_host_lag", configure_restarted_host_lag, stop_restarted_host},
    {"deposed_command", configure_deposed_command, resume_through_deposed_coordinator},
    {"deposed_failover", configure_deposed_command, depose_coordinator_during_failover},
    {"delayed_trim", configure_delayed_trim, delay_trim_commit},
    {"delayed_space_report", configure_delayed_space_report, delay_space_report},
    {"partial_link", configure_spare_appliance, cut_link_of_one_appliance},
    {"replaced_etcd", configure_replaced_etcd, replace_source_etcd},
    {"replaced_etcd_failover", configure_final_point, fail_over_after_etcd_loss},
    {"unrecorded_mode", configure_synchronous_restart, lose_etcd_before_mode_is_recorded},
    {"lost_volume_expiry", configure_lost_volume_expiry, lose_expiry_of_removed_volume},
    {"empty_etcd_hold", keep_settings, read_held_image_during_empty_etcd},
    {"trimmed_resolution", configure_fast_trimming, trim_resolved_points},
    {"restored_deployment", configure_archiving_deployment, restore_archiving_deployment},
    {"temporary_gaps", configure_fast_trimming, list_temporary_gaps},
    {"empty_etcd_rotation", keep_settings, rotate_key_during_empty_etcd},
    {"key_rotation", keep_settings, rotate_and_lose_keys},
    {"lost_terms", keep_settings, lose_terms},
    {"stale_release", configure_stale_release, restart_host_at_stale_appliance},
    {"failed_accept", keep_settings, fail_volume_acceptance},
    {"stopped_host_warning", configure_retention<5>, stop_host_for_minutes},
    {"stopped_host", configure_several_hosts, stop_and_silence_host},
    {"link_cut_restart", configure_link_cut, restart_during_link_cut},
    {"link_cut_late_start", configure_link_cut, start_late_during_link_cut},
    {"link_cut_crash", configure_link_cut, crash_during_link_cut},
    {"link_cut_latest_point", configure_paced_link_cut, lose_sequencer_at_link_cut},
    {"link_cut_mode", configure_link_cut, change_mode_during_link_cut},
    {"link_cut_failover", configure_link_cut, fail_over_during_link_cut},
    {"link_cut_old_disk", configure_link_cut, start_old_disk_during_link_cut},
    {"old_volume", keep_settings, replace_host_volume},
    {"stale_volume", keep_settings, restore_stale_volume},
    {"rewritten_volume", configure_rewritten_volume, restore_rewritten_volume},
    {"marked_volume", configure_marked_volume, restore_marked_volume},
    {"rolled_back_volume", configure_rolled_back_volume, restore_rolled_back_volume},
    {"erased_volume", keep_settings, erase_compared_volume},
    {"dropped_write_snapshot", configure_synchronous_restart, restore_dropped_write},
    {"failed_start_sync", keep_settings, fail_sync_at_start},
    {"lost_appliance", configure_spare_appliance, lose_appliance},
    {"rebuild_under_load", configure_rebuild_under_load, rebuild_under_load},
    {"backfill_history", configure_backfill, change_history_during_backfill},
    {"backfill_crashes", configure_backfill, crash_during_backfill},
    {"backfill_source_down", configure_backfill, stop_last_complete_copy},
    {"backfill_source_lost", configure_backfill, lose_last_complete_copy},
    {"standby_restores", configure_standby_restores, change_history_beside_standby},
    {"backfill_from_archive", configure_backfill, backfill_from_archive},
    {"oversized_journal", configure_rebuild_under_load, exceed_journal_size},
    {"returning_appliance", configure_healing, cut_off_loaded_appliance},
    {"slow_disk", configure_healing, slow_down_loaded_disk},
    {"slow_appliance_link", configure_healing, slow_down_loaded_link},
    {"slow_single_queue_link", configure_healing, slow_down_single_queue_link},
    {"lost_loaded_appliance", configure_healing, lose_loaded_appliance},
    {"slow_catch_up", configure_healing, outrun_catch_up},
    {"slow_enforced_transfer", configure_single_transfer, enforce_transfer_to_slow_disk},
    {"overloaded_site", configure_healing, overload_every_disk},
    {"overloaded_cpus", configure_many_streams, overload_every_cpu},
    {"overloaded_single_cpu", configure_many_streams, overload_single_cpu},
    {"unevenly_overloaded_site", configure_many_streams, overload_disks_unevenly},
    {"slow_returning_link", configure_single_transfer, return_with_slow_link},
    {"noisy_site", configure_healing, pause_loaded_appliances},
    {"stalling_disks", configure_healing, stall_loaded_disks},
    {"rates_after_link_cut", configure_healing, estimate_rates_across_link_cut},
    {"appliance_pair_cut", configure_fitness, cut_appliance_pair},
    {"source_coordinator_link_cut", configure_two_source_appliances, cut_link_of_source_coordinator},
    {"incoming_link_cut", configure_fitness, cut_incoming_link},
    {"unfit_appliance", configure_fitness, impair_copy_holder},
    {"unusable_spare_disk", configure_two_spare_appliances, drain_beside_unusable_disk},
    {"returning_full_appliance", configure_two_spare_appliances, return_with_full_disk},
    {"pause_after_isolation", configure_two_spare_appliances, pause_backup_after_isolation},
    {"unserved_failover", configure_fitness, fail_over_without_grants},
    {"failover_readiness", configure_failover_readiness, check_failover_readiness},
    {"declared_lost", configure_spare_appliance, declare_appliance_lost},
    {"lost_blocks", configure_lost_blocks, corrupt_only_copy},
    {"lost_history", keep_settings, lose_every_copy},
    {"lost_new_stream", configure_lost_new_stream, lose_new_stream},
    {"stale_pin", configure_stale_disks, lose_pinned_point},
    {"stale_failover", configure_stale_disks, lose_failover_target},
    {"stale_rollback", configure_stale_disks, lose_rollback_target},
    {"lost_rollback", configure_stale_disks, lose_history_during_rollback},
    {"expired_copy", configure_expired_copy, salvage_expired_copy},
    {"stale_served_point", configure_stale_disks, lose_served_point},
    {"stale_stopped_host", configure_stale_disks, lose_stopped_host_watermarks},
    {"stale_sync_tail", configure_stale_synchronous_tail, lose_synchronous_tail},
    {"witnessed_sync_tail", configure_witnessed_synchronous_tail, lose_synchronous_tail},
    {"undo_point", configure_undo_point, roll_back_with_backlog},
    {"partial_rollback", configure_partial_rollback, roll_back_some_volumes},
    {"partial_rollback_points", configure_asynchronous_partial_rollback, roll_back_some_volumes},
    {"excluded_tail", configure_excluded_tail, exclude_host_without_copy},
    {"synchronous_floor", configure_synchronous_floor, fail_over_with_returned_host},
    {"late_write_stop", configure_late_write_stop, start_host_before_write_stop},
    {"etcd_restore_during_exchange", configure_restored_mode, restore_etcd_during_exchange},
    {"reused_assignment_version", configure_restored_mode, reuse_assignment_version},
    {"lost_source_term", configure_lost_source_term, lose_source_term},
    {"failover_timeout", configure_failover_timeout, delay_serving_after_failover},
    {"lost_write_stop_vote", configure_lost_write_stop_vote, lose_write_stop_vote},
    {"switchover", configure_switchovers, move_between_sites},
    {"site_loss", configure_site_losses, move_between_sites},
    {"takeover", configure_takeovers, move_between_sites},
    {"takeover_vote", configure_takeover_votes, move_between_sites},
    {"outdated_failover", configure_outdated_failovers, move_between_sites},
    {"unreported_activation", configure_unreported_activations, move_between_sites},
    {"standby_disks", configure_standby_disks, move_between_sites},
    {"both_directions", configure_both_directions, move_between_sites},
    {"random_standby", configure_random_standby, move_between_sites},
    {"late_retry", keep_settings, repeat_deleted_creations},
    {"lost_rollback_phase", configure_late_write_stop, lose_rollback_phase},
    {"late_command", configure_late_commands, delay_commands},
    {"command_guard", keep_settings, guard_connected_clients},
    {"count_limits", configure_count_limits, reach_count_limits},
    {"large_group", configure_large_group, fail_over_large_group},
    {"large_host", configure_large_host, crash_large_host},
    {"failback_rounds", configure_failback_rounds, fail_back_under_load},
    {"unequal_data", keep_settings, modify_production_directly},
    {"retention_5m", configure_retention<5>, run_past_retention},
    {"retention_24h", configure_retention<24 * 60>, run_past_retention},
});

}  // namespace

std::span<const Scenario> list_scenarios() { return kScenarios; }

const Scenario& select_scenario(uint64_t seed) {
  constexpr auto kFrequentNames = std::to_array<std::string_view>(
      {"random", "operator_sequence", "operator_sequence", "reconnecting_clients", "random_standby"});
  constexpr auto kFeatureNames =
      std::to_array<std::string_view>({"archive", "archived_restores", "both_directions", "site_loss", "spilling",
                                       "standby_disks", "switchover", "takeover"});
  // Each seed of these takes minutes.
  constexpr auto kSlowNames = std::to_array<std::string_view>(
      {"count_limits", "large_group", "large_host", "retention_24h", "stopped_host_warning"});
  SeededRandom random(seed);
  if (random.draw_boolean(0.75)) {
    return *std::ranges::find(kScenarios, random.draw_element(kFrequentNames), &Scenario::name);
  }
  if (random.draw_boolean()) return *std::ranges::find(kScenarios, random.draw_element(kFeatureNames), &Scenario::name);
  const Scenario& scenario = random.draw_element(kScenarios);
  const bool is_skipped = std::ranges::count(kSlowNames, scenario.name) > 0 && random.draw_boolean(0.98);
  return is_skipped ? kScenarios.front() : scenario;
}

}  // namespace tidemark::simulation
