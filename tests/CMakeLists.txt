find_package(GTest REQUIRED)

# The simulated runtime, shared by the unit tests and the simulation.
file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
if(support_sources)
  add_library(tidemark_test_support STATIC ${support_sources})
  target_include_directories(tidemark_test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(tidemark_test_support PUBLIC tidemark_io)
else()
  add_library(tidemark_test_support INTERFACE)
endif()

# tests/unit/<module> becomes the executable <module>_test.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module ${modules})
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cpp)
  add_executable(${module}_test ${sources})
  target_link_libraries(${module}_test PRIVATE tidemark_${module} tidemark_test_support GTest::gmock_main)
  add_test(NAME ${module}_test COMMAND ${module}_test)
endforeach()

file(GLOB_RECURSE simulation_sources CONFIGURE_DEPENDS simulation/*.cpp)
if(simulation_sources)
  add_executable(tidemark-simulation ${simulation_sources})
  target_link_libraries(tidemark-simulation PRIVATE tidemark_appliance tidemark_splitter tidemark_test_support)
endif()
