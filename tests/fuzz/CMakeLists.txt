# <name>_fuzzer.cpp becomes a libFuzzer executable. scripts/fuzz builds and runs them.
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
foreach(source ${sources})
  cmake_path(GET source STEM target)
  add_executable(${target} EXCLUDE_FROM_ALL ${source})
  target_link_options(${target} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${target} PRIVATE tidemark_journal tidemark_nbd tidemark_rpc tidemark_test_support)
endforeach()
