"""Shows that the witness can fail. It doctors a real record in one way at a time, and demands the
right complaint.

    python3 -m lab.witness.selftest FOLDER [--baton PATH]

With --baton it first plays a short, calm world into the folder. Without, it takes the record that
is there.
"""

import argparse
import contextlib
import io
import sys
import tempfile
import threading
from pathlib import Path
from types import SimpleNamespace

from . import record as records
from . import verdict
from .__main__ import play
from .doctorings import DOCTORINGS, OF_PYTHON, break_off
from .play import Play

# The world plays on until it has this many, so a busy machine gives as much to doctor.
COMMANDS_MIN = 1000


def _failure_of_a_thread(file):
    """The line that a run adds to its record when one of its threads fails."""
    run = SimpleNamespace(failures=[], record=records.Recorder(file))
    threading.excepthook = lambda failure: Play.on_failure(run, failure)
    Play.in_background(run, lambda: 1 / 0).join()
    return file.read_text()


def spoilt_records(text):
    """Records that show too little for a verdict, each with its name."""
    with tempfile.TemporaryDirectory() as folder:
        file, lines = Path(folder) / "record.jsonl", text.splitlines(keepends=True)
        texts = {
            "a thread failed": _failure_of_a_thread(file) + text,
            "it is cut in its last line": text[:-1],
            "it is cut in its export": text[: text.rindex('"rows": [[')],
            "it is cut before its last line": text[: text.rindex('{"kind": "end"')],
        }
        for kind in (
            "read",
            "update",
            "due",
            "dated",
            "audit",
            "damaged_audit",
            "custody",
            "branch",
        ):
            start = f'{{"kind": "{kind}"'
            texts[f"it has no {kind}"] = "".join(it for it in lines if not it.startswith(start))
        for name, spoilt in texts.items():
            file.write_text(spoilt)
            yield name, records.read(file)


def _passes(record):
    with contextlib.redirect_stdout(io.StringIO()):
        return verdict.report(record) == 0


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--baton")
    args = parser.parse_args()
    if args.baton:
        play(
            args.baton,
            args.folder,
            seed=1,
            seconds=12,
            only=["none", "nothing", "reports", "quitters", "densities"],
            with_splits=False,
            commands_min=COMMANDS_MIN,
            with_python=True,
        )
    file, missed = args.folder / "record.jsonl", 0
    before = verdict.judge(records.read(file))
    print(f"the record as it is breaks promises {sorted(before)}")
    has_python = any(it["watcher"] == "python" for it in records.read(file)["update"])
    if not has_python:
        print("SKIPPED the doctorings of the Python package's answers: the record has none")
    for doctor in DOCTORINGS + (OF_PYTHON if has_python else []):
        record = records.read(file)
        promise = doctor(record)
        new = [it for it in verdict.judge(record)[promise] if it not in before[promise]]
        print(
            f"{'caught' if new else 'MISSED'}: {doctor.__name__}, promise {promise}: "
            f"{new[0][1][:110] if new else ''}"
        )
        missed += not new
    if verdict.report(break_off(records.read(file))) == 0:
        print("MISSED: a run that broke off passes")
        missed += 1
    for name, record in spoilt_records(file.read_text()):
        # A busy machine may have broken a promise of time, which would hide a missing gap.
        is_caught = any(verdict.gaps(record)) and not _passes(record)
        print(f"{'caught' if is_caught else 'MISSED'}: no verdict if {name}")
        missed += not is_caught
    if gap := next(verdict.gaps(records.read(file)), None):
        print(f"MISSED: the record as it is gets no verdict: {gap}")
        missed += 1
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
