"""Relative links in the Markdown files, and the documentation paths that other files mention."""

import re

from harness.commands import REPOSITORY_DIRECTORY

SOURCE_DIRECTORY_NAMES = ["bench", "docs", "journal", "packaging", "scripts", "src", "tests", "tools", "web"]


def list_markdown_files():
    patterns = ["*.md", "docs/**/*.md", "journal/*.md"]
    return [path for pattern in patterns for path in REPOSITORY_DIRECTORY.glob(pattern)]


def read_without_code_blocks(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    """Returns the anchors that GitHub derives from the headings."""
    headings = re.findall(r"^#+ (.+)$", read_without_code_blocks(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_relative_links(path):
    """Returns each link's target path and anchor. The anchor may be empty."""
    links = re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", read_without_code_blocks(path))
    return [((path.parent / (target or path.name)).resolve(), anchor) for target, anchor in links]


def test_relative_links_and_anchors_resolve():
    broken_links = [
        f"{path}: {target}#{anchor}"
        for path in list_markdown_files()
        for target, anchor in list_relative_links(path)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert not broken_links, "\n".join(broken_links)


def test_index_links_to_every_page():
    index = (REPOSITORY_DIRECTORY / "docs" / "README.md").resolve()
    linked_pages = {target for target, _ in list_relative_links(index)}
    assert set(index.parent.rglob("*.md")) - linked_pages == {index}


def test_mentioned_pages_exist():
    paths = [path for name in SOURCE_DIRECTORY_NAMES for path in (REPOSITORY_DIRECTORY / name).rglob("*")]
    missing_pages = [
        f"{path}: {page}"
        for path in paths
        if path.is_file() and "__pycache__" not in path.parts
        for page in re.findall(r"(?<![\w/])(?:docs|journal)/[\w/-]+\.md", path.read_text(errors="ignore"))
        if not (REPOSITORY_DIRECTORY / page).exists()
    ]
    assert not missing_pages, "\n".join(missing_pages)
