"""The promises may rest only on tests that exist."""

import re

from conftest import ROOT


def test_every_test_that_the_guarantees_name_exists() -> None:
    page = (ROOT / "docs/reference/promise-tests.md").read_text()
    named = set(re.findall(r"`(\w+_[a-z0-9_]+)`", page))
    files = [*ROOT.glob("crates/**/*.rs"), *ROOT.glob("tests/compat/*.py")]
    defined = {it for file in files for it in re.findall(r"(?:fn|def) (\w+)", file.read_text())}
    defined |= {file.stem for file in ROOT.glob("tests/known/*.py")}
    assert named and {it for it in named if it.islower()} - defined == set()
