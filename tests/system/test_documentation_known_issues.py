"""The correspondence between docs/known-issues.md and the tests that are expected to fail."""

import importlib
import re

from harness.commands import REPOSITORY_DIRECTORY


def read_page(name):
    return (REPOSITORY_DIRECTORY / "docs" / name).read_text()


def list_entries():
    """Returns the test names of each entry of known-issues.md, by the entry's title."""
    entries = re.findall(r"^\*\*(.+?)\*\*(.*?)(?=\n\n|\Z)", read_page("known-issues.md"), re.MULTILINE | re.DOTALL)
    return {
        title: re.findall(r"`(\w+)`", "".join(re.findall(r"\bTests?\b[\w ]*:(.*)", text, re.DOTALL)))
        for title, text in entries
    }


def has_xfail_mark(function):
    """Also returns True if only one parameter set of `function` has the mark."""
    marks = getattr(function, "pytestmark", [])
    parameter_sets = [value for mark in marks if mark.name == "parametrize" for value in mark.args[1]]
    parameter_marks = [mark for parameter_set in parameter_sets for mark in getattr(parameter_set, "marks", [])]
    return any(mark.name == "xfail" for mark in marks + parameter_marks)


def list_expected_system_failures():
    paths = (REPOSITORY_DIRECTORY / "tests" / "system").glob("test_*.py")
    return {
        name
        for path in paths
        for name, function in vars(importlib.import_module(path.stem)).items()
        if name.startswith("test_") and has_xfail_mark(function)
    }


def list_expected_unit_failures():
    test_pattern = re.compile(r"^TEST(?:_[FP])?\(\w+,\s+(\w+)\) \{$(.*?)^\}$", re.MULTILINE | re.DOTALL)
    return {
        name
        for path in (REPOSITORY_DIRECTORY / "tests" / "unit").rglob("*.cpp")
        for name, body in test_pattern.findall(path.read_text())
        if "EXPECT_NONFATAL_FAILURE" in body
    }


def list_expected_benchmark_failures():
    text = (REPOSITORY_DIRECTORY / "bench" / "trimming" / "CMakeLists.txt").read_text()
    return set(re.findall(r"set_tests_properties\((\w+)[^)]*WILL_FAIL", text))


def list_expected_failures():
    return list_expected_system_failures() | list_expected_unit_failures() | list_expected_benchmark_failures()


def test_every_known_issue_names_a_test():
    entries = list_entries()
    assert entries
    assert not [title for title, test_names in entries.items() if not test_names]


def test_tests_of_known_issues_are_expected_to_fail():
    documented_names = {name for test_names in list_entries().values() for name in test_names}
    assert documented_names - list_expected_failures() == set()


def test_every_expected_failure_is_documented():
    documented_names = set(re.findall(r"`(\w+)`", read_page("known-issues.md") + read_page("fault-model.md")))
    assert list_expected_failures() - documented_names == set()
