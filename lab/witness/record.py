"""The record of a run: one JSON object on each line, each with its `kind` and the time `at`."""

import json
import threading
import time
from collections import Counter, defaultdict


class Recorder:
    def __init__(self, path):
        self._file = path.open("w", buffering=1)
        self.counts = Counter()  # of the entries, by kind
        self._lock = threading.Lock()
        self._began = time.monotonic()

    def now(self):
        """Seconds since the run began. All times in the record are from this one clock."""
        return round(time.monotonic() - self._began, 4)

    def add(self, kind, **fields):
        line = json.dumps({"kind": kind, "at": self.now(), **fields})
        with self._lock:
            self.counts[kind] += 1
            self._file.write(line + "\n")

    def note(self, text):
        """Something that was done to the world, for whoever reads the record."""
        self.add("note", text=text, utc=time.strftime("%H:%M:%S", time.gmtime()))

    def fail(self, text):
        """The witness itself went wrong, so this run shows nothing to have held."""
        self.add("failure", text=text)

    def complain(self, promise, text):
        """A promise that was seen to break during the run."""
        self.add("complaint", promise=promise, text=text)


def read(path):
    """The entries of a record, by kind, each in the order in which they were added.

    A last line that was cut short is given as an entry of the kind `failure`.
    """
    record = defaultdict(list)
    with open(path) as lines:
        for line in lines:
            is_whole = line.endswith("\n")
            entry = json.loads(line) if is_whole else {"kind": "failure", "text": "a line is cut"}
            record[entry["kind"]].append(entry)
    return record
