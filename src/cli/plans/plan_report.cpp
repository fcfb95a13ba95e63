#include "cli/plans/plan_report.h"

#include <boost/algorithm/string/replace.hpp>
#include <pugixml.hpp>
#include <sstream>

#include "cli/operation_command.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

constexpr const char* kReportStyle =
    "body{font-family:sans-serif;margin:2em}table{border-collapse:collapse}"
    "td,th{border:1px solid #999;padding:.3em "
    ".6em;text-align:left}pre{white-space:pre-wrap;background:#eee;padding:.6em}";

const std::vector<std::pair<std::string, const char*>> kStepColumns = {
    {"tier", "Tier"},
    {"step", "Step"},
    {"group", "Group"},
    {"ok", "Succeeded"},
    {"duration_seconds", "Duration"},
    {"point", "Point"},
    {"time", "Time of the point"},
    {"maximum_data_loss_seconds", "Data loss, at most"}};

Json list_step_rows(const Json& report) {
  Json rows = Json::array();
  for (const Json& step : report.at("steps")) rows.emplace_back(step.value("result", Json::object())).update(step);
  return rows;
}

void append_element(pugi::xml_node parent, const char* name, const std::string& text) {
  const std::string printable = boost::replace_all_copy(boost::replace_all_copy(text, "\r\n", "\n"), "\t", "    ");
  parent.append_child(name).text().set(replace_control_characters(printable).c_str());
}

std::string format_html(const Json& report) {
  pugi::xml_document document;
  pugi::xml_node html = document.append_child("html");
  html.append_attribute("lang") = "en";
  const std::string title = fmt::format("Recovery plan {}: the {} {}", report.value("plan", ""),
                                        report.value("action", ""), report.at("ok") == true ? "succeeded" : "failed");
  pugi::xml_node head = html.append_child("head");
  head.append_child("meta").append_attribute("charset") = "utf-8";
  append_element(head, "title", title);
  append_element(head, "style", kReportStyle);
  pugi::xml_node body = html.append_child("body");
  append_element(body, "h1", title);
  append_element(
      body, "p",
      fmt::format("Run by {}, from {} to {}. {}", report.value("run_by", "an unknown user"),
                  report.value("start_time", ""), report.value("end_time", ""), report.value("failure", "")));
  pugi::xml_node table = body.append_child("table");
  const pugi::xml_node header = table.append_child("tr");
  for (const auto& [field, label] : kStepColumns) append_element(header, "th", label);
  for (const Json& row : list_step_rows(report)) {
    const pugi::xml_node cells = table.append_child("tr");
    for (const auto& [field, label] : kStepColumns)
      append_element(cells, "td", format_value(field, row.value(field, Json())));
    const std::string command = row.contains("command") ? fmt::format("$ {}\n", row.value("command", "")) : "";
    const std::string details =
        fmt::format("{}{}{}{}", command, row.value("output", ""), format_warnings(row), row.value("error", ""));
    if (details.empty()) continue;
    append_element(body, "h2",
                   fmt::format("{}: {} {}", row.value("tier", ""), row.value("step", ""), row.value("group", "")));
    append_element(body, "pre", details);
  }
  std::ostringstream text;
  document.save(text, " ", pugi::format_indent | pugi::format_no_declaration);
  return "<!DOCTYPE html>\n" + text.str();
}

}  // namespace

std::string format_plan_report(const Json& report) {
  std::vector<std::string> fields;
  std::ranges::transform(kStepColumns, std::back_inserter(fields), [](const auto& column) { return column.first; });
  const Json rows = list_step_rows(report);
  std::string text = format_table(rows, fields);
  for (const Json& row : rows) text += format_warnings(row);
  return text +
         (report.at("ok") == true ? "The plan succeeded."
                                  : "The plan failed: " + format_value("", report.at("failure"))) +
         '\n';
}

Status write_plan_report(const Json& report, Path path) {
  if (path.extension() == ".html" || path.extension() == ".json") path.replace_extension();
  RETURN_IF_ERROR(write_text_file(path.string() + ".json", serialize_json(report) + '\n'));
  return write_text_file(path.string() + ".html", format_html(report));
}

}  // namespace tidemark::cli
