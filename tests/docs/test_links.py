"""Links in the repository lead somewhere, and the journal's index is whole."""

import re
from collections import Counter
from pathlib import Path
from subprocess import check_output
from urllib.parse import unquote, urlsplit

REPOSITORY = Path(__file__).resolve().parents[2]
FENCED = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
LINK = re.compile(r"\]\(([^)\s]+)[^)]*\)|^\[[^\]]+\]: +(\S+)", re.MULTILINE)
# A crate and a folder of the store are called `journal` too, so a path must end as a page does.
PAGE = re.compile(r"(?<![\w-])(?:journal|docs)/[\w/-]+\.md(?:#[\w-]+)?")


def files_with(text, *patterns):
    names = check_output(["git", "grep", "-FIlz", text, "--", *patterns], cwd=REPOSITORY, text=True)
    return [REPOSITORY / name for name in names.split("\0") if name]


def prose(page):
    return FENCED.sub("", page.read_text())


def links(page):
    found = LINK.findall(re.sub(r"`[^`\n]*`", "", prose(page)))
    return [inline or named for inline, named in found if not urlsplit(inline or named).scheme]


def anchors(page):
    """The names that GitHub gives to the page's headings."""
    headings = re.findall(r"^#+ +(.*\S)", LINK.sub("", prose(page)), re.MULTILINE)
    names = Counter(re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {f"{name}-{n}" if n else name for name, count in names.items() for n in range(count)}


def leads_somewhere(page, link):
    path, _, anchor = unquote(link).partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def dead_links(page):
    return [link for link in links(page) if not leads_somewhere(page, link)]


def test_only_dead_links_are_called_dead(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# A sink's `start`\n```sh\n# comment [a](fenced.md)\n```\n`b[0](code)` [c](https://example.org/c)\n"
        "[d](#a-sinks-start) [e](page.md#a-sinks-start) [f](gone.md) [g](page.md#comment)\n\n[h]: lost.md\n"
    )
    assert dead_links(page) == ["gone.md", "page.md#comment", "lost.md"]


def test_every_link_leads_somewhere():
    pages = files_with("]", "*.md")
    dead = [f"{page}: {link}" for page in pages for link in dead_links(page)]
    assert not dead, "\n".join(dead)


def test_every_page_that_source_names_exists():
    dead = [
        f"{file}: {path}"
        for file in files_with(".md", ":!*.md")
        for path in PAGE.findall(file.read_text())
        if not leads_somewhere(REPOSITORY / "README.md", path)
    ]
    assert not dead, "\n".join(dead)


def test_every_decision_and_measurement_is_in_the_index():
    journal = REPOSITORY / "journal"
    index = journal / "README.md"
    entries = set(journal.rglob("*.md")) - set(journal.glob("bugs/*/*.md")) - {index}
    missing = entries - {journal / link for link in links(index)}
    assert not missing, f"add a line to {index} for each of {sorted(map(str, missing))}"
