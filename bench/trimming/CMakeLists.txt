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

add_library(tidemark-sync-delay MODULE sync_delay.cpp)
set_target_properties(tidemark-sync-delay PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
