find_package(GTest REQUIRED)

# The simulated runtime, shared by the unit tests and the simulation.
file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
add_library(tidemark_test_support STATIC ${support_sources})
group_unity_sources(tidemark_test_support)
target_include_directories(tidemark_test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(tidemark_test_support PUBLIC tidemark_io tidemark_protocol)

file(GLOB simulation_sources CONFIGURE_DEPENDS simulation/*.cpp)
list(FILTER simulation_sources EXCLUDE REGEX "/main\\.cpp$")
add_library(tidemark_simulation STATIC ${simulation_sources})
group_unity_sources(tidemark_simulation)
target_link_libraries(tidemark_simulation PUBLIC tidemark_appliance tidemark_next_release tidemark_splitter
                                                 tidemark_test_support)
target_link_options(tidemark_simulation INTERFACE LINKER:--wrap=RAND_priv_bytes) # See seed_run.cpp.
add_executable(tidemark-simulation simulation/main.cpp)
target_link_libraries(tidemark-simulation PRIVATE tidemark_simulation)
if(TARGET PkgConfig::JEMALLOC)
  target_link_libraries(tidemark-simulation PRIVATE PkgConfig::JEMALLOC)
endif()
# Every entry of kScenarios is a test, except those that take minutes.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS simulation/scenarios.cpp)
file(STRINGS simulation/scenarios.cpp scenarios REGEX "^    {\"[a-z0-9_]+\", ")
list(TRANSFORM scenarios REPLACE "^    {\"([a-z0-9_]+).*" "\\1")
list(REMOVE_ITEM scenarios count_limits large_group large_host many_hosts retention_24h)
foreach(scenario ${scenarios})
  add_test(NAME simulation_${scenario} COMMAND tidemark-simulation --scenario ${scenario} --seeds 1..16 --jobs 1)
endforeach()

add_test(NAME simulation_damaged_headers
         COMMAND tidemark-simulation --faults double_damage,bit_flip --workflows failover,image --seeds 641..648 --jobs 1)
foreach(scenario count_limits large_group large_host many_hosts)
  add_test(NAME simulation_${scenario} COMMAND tidemark-simulation --scenario ${scenario} --seeds 1..1 --jobs 1)
endforeach()

# tests/unit/<module> becomes the executable <module>_test.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module ${modules})
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cpp)
  add_executable(${module}_test ${sources})
  group_unity_sources(${module}_test)
  target_link_libraries(${module}_test PRIVATE tidemark_${module} tidemark_test_support GTest::gmock_main)
  add_test(NAME ${module}_test COMMAND ${module}_test)
endforeach()

# The longest tests start first, so that none of them runs alone at the end.
set(long_scenarios asynchronous_compaction_pacing compaction_debt compaction_pacing lost_loaded_appliance retention_5m
                   returning_appliance slow_appliance_link slow_catch_up slow_enforced_transfer slow_returning_link
                   stalling_sequencer stopped_host_warning thinning_burst unbalanced_site)
list(TRANSFORM long_scenarios PREPEND simulation_ OUTPUT_VARIABLE long_tests)
set_tests_properties(${long_tests} archive_test journal_test splitter_test PROPERTIES COST 100)

# These tests use real sockets with TLS, and control_test also starts etcd.
target_link_libraries(attach_test PRIVATE tidemark_certificates)
target_link_libraries(control_test PRIVATE tidemark_cluster)
target_link_libraries(io_test PRIVATE tidemark_certificates)
target_link_libraries(nbd_test PRIVATE tidemark_certificates)
target_link_libraries(object_store_test PRIVATE tidemark_certificates)
target_compile_definitions(object_store_test PRIVATE TIDEMARK_S3_SERVER="${PROJECT_BINARY_DIR}/s3-server/bin/minio")
target_link_libraries(sequencer_test PRIVATE tidemark_certificates)
pkg_check_modules(LIBNBD REQUIRED IMPORTED_TARGET libnbd)
target_link_libraries(nbd_test PRIVATE PkgConfig::LIBNBD)

add_subdirectory(broken_ordering)
add_subdirectory(next_release)
add_subdirectory(skewed_clock)

add_subdirectory(fuzz)

target_compile_definitions(journal_test PRIVATE
                           TIDEMARK_SAMPLES_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/unit/journal/samples")
