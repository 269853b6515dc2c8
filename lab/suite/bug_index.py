"""Writes journal/bugs/README.md from the title and the state of each bug's own file."""

import re
from dataclasses import dataclass
from pathlib import Path

FOLDER = Path(__file__).resolve().parents[2] / "journal" / "bugs"
INDEX = FOLDER / "README.md"
STANDING = FOLDER / "standing.txt"
HEAD = """\
# One file for each bug

Each file says how a bug showed, what caused it, how it was fixed and which tests show it.
A bug's name is a letter for its area and a number. Bugs from before `b7cb232` are together in
[bugs.md](../bugs.md), and [another page](../bugs-at-format-10.md) has the leads that were
open at format 10.

`make bug-index` writes this page from `standing.txt`, and from each file's title and its line
`**State:**`. Do not edit it.
"""


@dataclass(frozen=True, order=True)
class Bug:
    area: str
    number: int
    file: str
    title: str
    state: str

    @staticmethod
    def read(path: Path) -> "Bug":
        text = path.read_text()
        name = re.match(r"([A-Z])(\d+)-", path.name)
        title = re.match(r"# [A-Z]\d+[^.:\n]*[.:] (.+)", text)
        state = re.search(r"^\*\*State:\*\* (.+)", text, re.MULTILINE)
        if not (name and title and state):
            raise SystemExit(f"{path}: expected X1-words.md, `# X1. Title` and a line `**State:**`")
        return Bug(name[1], int(name[2]), path.name, title[1], state[1])

    @property
    def heading(self) -> str:
        if self.state.startswith("limit"):
            return "Limits"
        if self.state.startswith(("not a bug", "not reproduced")):
            return "Not bugs, or not reproduced"
        is_fixed = self.state.startswith("fixed")
        if is_fixed and not re.search(r"\b(in part|open|but|except|unless)\b", self.state):
            return "Fixed"
        return "Open, wholly or in part"


def index() -> str:
    bugs = sorted(Bug.read(it) for it in FOLDER.glob("*.md") if it != INDEX)
    lines = [HEAD, STANDING.read_text()]
    for heading in ("Open, wholly or in part", "Limits", "Not bugs, or not reproduced", "Fixed"):
        listed = [it for it in bugs if it.heading == heading]
        if listed:
            lines += [f"## {heading}\n"]
            lines += [f"- [{it.area}{it.number}]({it.file}): {it.title}" for it in listed] + [""]
    return "\n".join(lines)


if __name__ == "__main__":
    INDEX.write_text(index())
