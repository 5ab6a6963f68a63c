"""Every link between pages leads somewhere, and every page that the code names exists."""

import re
from pathlib import Path

from conftest import ROOT

PATTERNS = [
    "*.md",
    "docs/**/*.md",
    "journal/**/*.md",
    # No `**` here: installed clients and build folders have READMEs of their own.
    "programs/*/README.md",
    "tests/*/README.md",
    "tests/compat/bots/README.md",
]
PAGES = [page for pattern in PATTERNS for page in ROOT.glob(pattern)]


def prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.S | re.M)


def anchors(page: Path) -> set[str]:
    """As GitHub makes them."""
    titles = re.findall(r"^#+ (.*)", prose(page), re.M)
    names = [re.sub(r"[^\w\- ]", "", it.lower()).replace(" ", "-") for it in titles]
    return {*names, *(f"{it}-{n}" for it in names for n in range(1, names.count(it)))}


def test_every_link_has_its_file_and_heading() -> None:
    links = [
        (page, page.parent / path if path else page, anchor)
        for page in PAGES
        for path, anchor in re.findall(r"\]\((?!\w+://)([^)#\s]*)#?([^)\s]*)\)", prose(page))
    ]
    broken = [
        f"{page.relative_to(ROOT)}: {target.name}#{anchor}"
        for page, target, anchor in links
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert links and not broken, "\n".join(broken)


def test_every_page_that_the_code_names_exists() -> None:
    patterns = ["crates/**/*.rs", "deploy/*.yml", "examples/*.py", "tests/*/*.py"]
    texts = [file.read_text() for pattern in patterns for file in ROOT.glob(pattern)]
    named = {it for text in texts for it in re.findall(r"docs/[\w/-]+\.md", text)}
    assert named and {it for it in named if not (ROOT / it).exists()} == set()
