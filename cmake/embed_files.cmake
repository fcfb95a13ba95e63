# Writes OUTPUT, a C++ source that defines find_web_asset (src/api/web_assets.h) for the files in DIRECTORY.
# Run with cmake -DDIRECTORY=... -DOUTPUT=... -P.
file(GLOB names RELATIVE ${DIRECTORY} ${DIRECTORY}/*)
set(source "#include \"api/web_assets.h\"\n\nusing namespace std::string_view_literals;\n\n")
string(APPEND source "std::optional<std::string_view> tidemark::find_web_asset(std::string_view file_name) {\n")
foreach(name ${names})
  file(READ ${DIRECTORY}/${name} content HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" content "${content}")
  string(APPEND source "  if (file_name == \"${name}\") return \"${content}\"sv;\n")
endforeach()
file(WRITE ${OUTPUT} "${source}  return std::nullopt;\n}\n")
