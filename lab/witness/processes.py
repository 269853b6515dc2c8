"""Running `baton`: commands that end by themselves, and processes that are killed, frozen and
restarted.
"""

import json
import os
import re
import signal
import subprocess
import threading
import urllib.error
import urllib.request
from dataclasses import dataclass

HANG_S = 90
OUTCOME_UNKNOWN = 3  # the exit status for a command or a row that may have applied


@dataclass
class Ran:
    code: int
    lines: list
    error: str
    text: str

    @property
    def ok(self):
        return self.code == 0

    @property
    def value(self):
        return self.lines[-1] if self.lines else {}


class Baton:
    """The program under test, and the folder in which it runs."""

    def __init__(self, path, folder, record, isolated):
        self.path, self.folder, self.record, self.isolated = path, folder, record, isolated
        self.processes = []
        self.variables: dict[str, str] = {}
        self.clocks = None  # unless the parties have clocks of their own

    def popen(self, words, party=None, program=None, **streams):
        """`program` is the start of the command line, if that is not just `baton`."""
        env = {**os.environ, **self.variables, "XDG_STATE_HOME": str(self.folder / "state")}
        env |= self.clocks.variables(party) if self.clocks else {}
        group = party if self.isolated else None
        argv = [*(program or [self.path]), *map(str, words)]
        return subprocess.Popen(argv, cwd=self.folder, env=env, group=group, text=True, **streams)

    def run(self, line, party=None):
        """Runs a command to its end. One that hangs or crashes breaks promise 32."""
        child = self.popen(line.split(), party, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            out, error = child.communicate(timeout=HANG_S)
        except subprocess.TimeoutExpired:
            child.kill()
            out, error = child.communicate()
            error += f"\nit had not ended after {HANG_S} s"
        if child.returncode not in (0, 1, 2, 3):
            self.record.complain(
                32, f"`baton {line}` ended with {child.returncode}: {error[-300:]}"
            )
        lines = [json.loads(it) for it in out.splitlines() if it.startswith("{")]
        return Ran(child.returncode, lines, error.strip(), out)

    def must(self, line):
        ran = self.run(line)
        if not ran.ok:
            raise RuntimeError(f"`baton {line}` ended with {ran.code}: {ran.error}")
        return ran

    def kill_all(self):
        for process in self.processes:
            process.retire()


class Process:
    """A process that should run until we end it. Any thread may do anything to it at any time."""

    def __init__(self, baton, name, line, party=None, port=None, may_end=False):
        self.baton, self.name, self.line, self.party, self.port = baton, name, line, party, port
        self.may_end = may_end
        self.lock = threading.RLock()
        self.log = baton.folder / "logs" / f"{name}.log"
        self.starts = 0
        self.retired = False
        self._child = None
        baton.processes.append(self)

    def is_running(self):
        with self.lock:
            if self._child and self._child.poll() is not None:
                code, self._child = self._child.returncode, None
                if not (self.may_end and code in (0, 1, OUTCOME_UNKNOWN)):
                    last = self.log.read_text().strip().splitlines()[-1:]
                    self.baton.record.add("exit", name=self.name, code=code, last=last)
            return self._child is not None

    def start(self):
        with self.lock:
            if not self.retired and not self.is_running():
                with open(self.log, "a") as log:
                    self._child = self.baton.popen(
                        self.line.split(), self.party, stdout=log, stderr=log
                    )
                self.starts += 1

    def kill(self, how=signal.SIGKILL):
        with self.lock:
            if self.is_running():
                self._child.send_signal(how)
                self._child.wait()
                self._child = None

    def freeze(self, how=signal.SIGSTOP):
        with self.lock:
            if self.is_running():
                self._child.send_signal(how)

    def revive(self):
        self.freeze(signal.SIGCONT)
        self.start()

    def retire(self):
        self.retired = True
        self.kill()


class Server(Process):
    """A server on a machine of its own, which has only the first world file and its key."""

    def __init__(self, baton, number, agency, key, party, port, health_port):
        self.number, self.agency, self.health_port = number, agency, health_port
        self.home = baton.folder / f"machine-{number}"
        self.data = self.home / "data"
        self.files = f"--world machine-{number} --key {key} --data machine-{number}/data"
        line = f"serve {self.files} --metrics 127.0.0.1:{health_port}"
        super().__init__(baton, f"server-{number}", line, party, port)

    def page(self, name):
        try:
            return (
                urllib.request.urlopen(f"http://127.0.0.1:{self.health_port}/{name}", timeout=2)
                .read()
                .decode()
            )
        except urllib.error.HTTPError as error:
            return error.read().decode()
        except OSError as error:
            return str(error)

    def standings(self):
        """Each replica's: `catching_up`, `rejoining`, `doubtful`, `restoring` or `voting`."""
        return re.findall(r'region_standing\{.*standing="(\w+)"\} 1', self.page("metrics/all"))

    def is_healthy(self):
        return self.page("healthz").startswith("ok")
