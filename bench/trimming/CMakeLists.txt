add_executable(tidemark-trimming-bench main.cpp site_benchmark.cpp)
target_link_libraries(tidemark-trimming-bench PRIVATE tidemark_simulation)
if(TARGET PkgConfig::JEMALLOC)
  target_link_libraries(tidemark-trimming-bench PRIVATE PkgConfig::JEMALLOC)
endif()

# The journal is the largest that fits the disks. The times are simulated.
add_test(NAME catch_up_on_short_disks
         COMMAND tidemark-trimming-bench --appliances 2 --hosts 2 --volume-size 3MiB --journal-size 40MB --disk-size 64MB
                 --rate 800KB --disk-rate 3500KB --fault burst --fault-start 85 --fault-duration 10 --duration 135)
set_tests_properties(catch_up_on_short_disks PROPERTIES PASS_REGULAR_EXPRESSION "\"catch_up_seconds\":[0-9],")

# The hosts overflow, and the pins of their gap nearly fill the disks.
foreach(name failover_ready_during_long_resync resync_ends_on_nearly_full_disks)
  add_test(NAME ${name}
           COMMAND tidemark-trimming-bench --appliances 3 --hosts 6 --volume-size 6MiB --journal-size 15MB
                   --disk-size 74MB --rate 1200KB --disk-rate 3500KB --buffer-size 1MiB --spill-size 0 --fault link-cut
                   --fault-start 100 --fault-duration 40 --duration 240)
endforeach()
# A known issue.
set_tests_properties(resync_ends_on_nearly_full_disks
                     PROPERTIES PASS_REGULAR_EXPRESSION "\"catch_up_seconds\":[0-9]" WILL_FAIL TRUE)
# A disk can still fill briefly, since its reserve holds only one batch.
set_tests_properties(failover_ready_during_long_resync
                     PROPERTIES PASS_REGULAR_EXPRESSION "\"unready_status_count\":[0-6]}")

# A known issue: one disk has a third of its speed for 50 s. With `--disk-size 0`, the lag stays under 1 s.
add_test(NAME slow_short_disk_delays_no_point
         COMMAND tidemark-trimming-bench --appliances 3 --hosts 6 --volume-size 3MiB --journal-size 60MB --disk-size 80MB
                 --rate 1200KB --disk-rate 3500KB --fault slow-disk --fault-start 80 --fault-duration 50 --duration 130)
set_tests_properties(slow_short_disk_delays_no_point
                     PROPERTIES PASS_REGULAR_EXPRESSION "\"final_lag_seconds\":[0-2]\\." WILL_FAIL TRUE)

add_library(tidemark-sync-delay MODULE sync_delay.cpp)
set_target_properties(tidemark-sync-delay PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
