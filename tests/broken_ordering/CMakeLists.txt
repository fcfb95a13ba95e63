# The product with a deliberately broken sequencer, for tests/system/test_broken_ordering.py.
set(grant_symbol _ZN8tidemark9Sequencer5grantEjb) # tidemark::Sequencer::grant(uint32_t, bool)
add_executable(tidemark-broken-ordering ${PROJECT_SOURCE_DIR}/src/main.cpp reordering_sequencer.cpp)
target_compile_definitions(tidemark-broken-ordering PRIVATE GRANT_SYMBOL="${grant_symbol}")
target_link_options(tidemark-broken-ordering PRIVATE LINKER:--wrap=${grant_symbol})
target_link_libraries(tidemark-broken-ordering PRIVATE tidemark_cli)
