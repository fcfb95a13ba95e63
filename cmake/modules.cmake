# Defines the library tidemark_<name> from src/<name>. The other arguments are its dependencies.
function(add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.cpp)
  add_library(tidemark_${name} STATIC ${sources})
  target_include_directories(tidemark_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(tidemark_${name} PUBLIC ${ARGN})
  group_unity_sources(tidemark_${name})
endfunction()

# Defines a library from every .proto file under src. src/a/b.proto is included as "a/b.pb.h".
function(add_message_library target)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.proto)
  foreach(schema ${schemas})
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${schema})
    string(REGEX REPLACE "\\.proto$" "" stem ${stem})
    add_custom_command(
      OUTPUT ${output_directory}/${stem}.pb.cc ${output_directory}/${stem}.pb.h
      COMMAND protobuf::protoc --cpp_out=${output_directory} -I ${PROJECT_SOURCE_DIR}/src ${schema}
      DEPENDS ${schema})
    list(APPEND sources ${output_directory}/${stem}.pb.cc)
  endforeach()
  add_library(${target} STATIC ${sources})
  target_include_directories(${target} SYSTEM PUBLIC ${output_directory})
  target_link_libraries(${target} PUBLIC protobuf::libprotobuf)
endfunction()

# Adds the files of web/ to `target`.
function(embed_web_assets target)
  set(script ${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake)
  set(output ${PROJECT_BINARY_DIR}/generated/web_assets.cc)
  file(GLOB assets CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
  add_custom_command(
    OUTPUT ${output}
    COMMAND ${CMAKE_COMMAND} -DDIRECTORY=${PROJECT_SOURCE_DIR}/web -DOUTPUT=${output} -P ${script}
    DEPENDS ${script} ${assets})
  target_sources(${target} PRIVATE ${output})
endfunction()
