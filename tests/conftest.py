"""Real servers and gateways, run from the built program, for tests that use third-party clients.

`world` and `gateway` are shared by a module's tests. A test that stops servers, or wants another
map, makes its own with `make_world`. `BATON` names the program, which has `baton-lab` beside it;
the default is the debug build.
"""

from __future__ import annotations

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import pytest
import trustme
from playwright.sync_api import Page, expect, sync_playwright

ROOT = Path(__file__).resolve().parent.parent
BATON = os.environ.get("BATON") or str(ROOT / "target" / "debug" / "baton")
BATON_LAB = str(Path(shutil.which(BATON) or BATON).with_name("baton-lab"))
MAP = ROOT / "web" / "dist"
SCREENS = {
    "desk": {"viewport": {"width": 1280, "height": 800}},
    "tablet": {"viewport": {"width": 768, "height": 1024}, "has_touch": True, "is_mobile": True},
}
IN_SOFTWARE = ["--use-angle=swiftshader", "--enable-unsafe-swiftshader"]
# Long, because it bounds only how long a failing test takes.
PATIENCE_S = 60
PORT_BLOCK = 64
PORT_CLAIMS = contextlib.ExitStack()

T = TypeVar("T")


@pytest.fixture(scope="session", autouse=True)
def own_state_folder(tmp_path_factory: pytest.TempPathFactory) -> None:
    """Gateways link to their tokens from here, and not from the home of whoever runs the tests."""
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))
    os.environ.pop("BATON_TOKEN", None)
    os.environ.pop("BATON_CA_FILE", None)


def eventually(check: Callable[[], T | None], what: str) -> T:
    """The first result of `check` that is true."""
    deadline = time.monotonic() + PATIENCE_S
    while not (result := check()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return result


def need(program: str) -> str:
    """The path of a third-party program. Without it the test is skipped, or in CI fails."""
    if path := shutil.which(program):
        return path
    return lacking(f"{program} is not installed")


def lacking(what: str) -> NoReturn:
    (pytest.fail if os.environ.get("CI") else pytest.skip)(what)


class Process:
    """A `baton` command that runs until it is stopped, and never outlives the tests."""

    def __init__(self, log: Path, *arguments: object, under=()) -> None:
        self.log, self.said = log, ""
        with log.open("a") as errors:
            self.child = subprocess.Popen(
                [*under, BATON, *map(str, arguments), "--until-end-of-input"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
                text=True,
            )

    def line(self) -> str:
        assert self.child.stdout
        line = self.child.stdout.readline()
        assert line, f"it did not start: {self.log.read_text()}"
        self.said += line
        return line.strip()

    def pause(self) -> None:
        self.child.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.child.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        self.child.kill()
        self.child.communicate()


class Gateway(Process):
    """`url` is for HTTP, `address` for gRPC, and `cot` the host and port of `--cot`."""

    def __init__(self, log: Path, *arguments: object) -> None:
        anywhere = [] if "--listen" in arguments else ["--listen", "127.0.0.1:0"]
        super().__init__(log, "gateway", *anywhere, *arguments)
        self.url = self.line().split()[-1]
        self.address = self.url.partition("://")[2]
        if "--cot" in arguments:
            host, _, port = self.line().split()[-1].partition(":")
            self.cot = (host, int(port))
        self.tokens = Path(self.line().removeprefix("its tokens are in "))
        self.certificate = self.tokens / "certificate.pem"
        while not (last := self.line()).startswith("the live map: "):
            pass
        links = Path(last.removeprefix("the live map: its links are in ")).read_text()
        self.printed_links = dict(map(str.split, links.splitlines()))

    def connect(self, timeout: float = PATIENCE_S) -> ssl.SSLSocket:
        plain = socket.create_connection(self.address.split(":"), timeout)
        return self.trust().wrap_socket(plain, server_hostname="127.0.0.1")

    def trust(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.certificate)

    def token(self, role: str) -> str:
        return (self.tokens / f"{role}.token").read_text().strip()

    def url_for(self, role: str) -> str:
        """With the token as a password, for curl and GDAL."""
        return self.url.replace("://", f"://baton:{self.token(role)}@")

    @property
    def map_link(self) -> str:
        return f"{self.url}/#token={self.token('view')}"

    def open(self, path: str, body: object = None, role: str = "view", **more: str) -> Any:
        data = None if body is None else json.dumps(body).encode()
        token = self.token(role if body is None else "command")
        headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
        request = urllib.request.Request(self.url + path, data, headers | more)
        direct = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.trust())
        )
        return direct.open(request, timeout=PATIENCE_S)

    def json(self, path: str, body: object = None, role: str = "view") -> Any:
        """A GET, or with a body a POST."""
        with self.open(path, body, role) as response:
            return json.load(response)

    def send(self, **order: object) -> int:
        """Applies one command, such as `retire={"id": 7}`, and returns its entity's id."""
        return self.json("/v1/command", order)["id"]

    def spawn(self, kind: str, x_m: float, y_m: float, **more: object) -> int:
        return self.send(spawn={"kind": kind, "at": {"x_m": x_m, "y_m": y_m}, **more})


class World:
    """By default 2 by 2 regions of 1 km, on four servers of agency-0 to agency-3."""

    def __init__(
        self, folder: Path, cleanup: contextlib.ExitStack, *options: object, waits: bool = False
    ) -> None:
        self.folder = folder / "world"
        self.cleanup = cleanup
        # Hundreds of megabytes, which pytest would keep for three runs. The logs stay.
        cleanup.callback(shutil.rmtree, self.folder / "data", ignore_errors=True)
        init = ["init", self.folder, "--port", free_ports(), *options]
        init += [] if "--origin" in options else ["--origin", "150.1,-33.5"]
        init += [] if waits or "--start" in options else ["--start", "now"]
        subprocess.run([BATON, *map(str, init)], check=True, stdout=subprocess.DEVNULL)
        self.servers: dict[int, Process] = {}
        self.start_servers()

    def start_servers(self) -> None:
        keys = sorted((self.folder / "keys").glob("*.server-*.key"))
        for server in [self.serve(key) for key in keys]:
            self.servers[int(server.line().split()[1])] = server

    def run(self, *arguments: object) -> str:
        """A `baton` command in the world's folder."""
        command = [BATON, *map(str, arguments)]
        return subprocess.check_output(command, cwd=self.folder, text=True)

    def go_on_as_a_branch(self, *options: object) -> None:
        """Stops the servers, and starts those of a branch from the end of the recording `kept`."""
        for server in self.servers.values():
            server.kill()
        self.run("branch", "kept", "again", "--world", ".", *options)
        self.folder /= "again"
        self.cleanup.callback(shutil.rmtree, self.folder / "data", ignore_errors=True)
        self.run("init-disks")
        self.start_servers()
        self.run("clock", "start")

    def serve(self, key: Path) -> Process:
        log = self.folder.parent / f"{key.stem}.log"
        server = Process(log, "serve", "--world", self.folder, "--key", key)
        self.cleanup.callback(server.kill)
        return server

    def gateway(self, *options: object, agency: str | None = "agency-0") -> Gateway:
        log = self.folder.parent / f"gateway-{random.getrandbits(32):08x}.log"
        patience = [] if "--timeout" in options else ["--timeout", PATIENCE_S]
        identity = ["--agency", agency] if agency else []
        gateway = Gateway(log, "--world", self.folder, *identity, *patience, *options)
        self.cleanup.callback(gateway.kill)
        return gateway


def free_ports(count: int = 16) -> int:
    """The first of a run of ports, below those that the system hands out by itself.

    They are claimed as `crates/setup/src/ports.rs` does it, until this file's tests have ended, so
    no test in another process takes one whose server has not started yet.
    """
    assert count < PORT_BLOCK
    while True:
        block = random.SystemRandom().randrange(192, 500) * PORT_BLOCK
        with contextlib.suppress(OSError), contextlib.ExitStack() as claim:
            claim.enter_context(socket.create_server(("127.0.0.1", block)))
            for port in range(block + 1, block + 1 + count):
                socket.create_server(("127.0.0.1", port)).close()
            PORT_CLAIMS.push(claim.pop_all())
            return block + 1


@pytest.fixture(scope="module", autouse=True)
def release_ports() -> Iterator[None]:
    with PORT_CLAIMS:
        yield


@pytest.fixture
def make_world(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., World]]:
    """Starts a world with these options of `baton init`, for one test."""
    with contextlib.ExitStack() as cleanup:
        yield lambda *options, **more: World(
            tmp_path_factory.mktemp("baton"), cleanup, *options, **more
        )


@pytest.fixture(scope="module")
def world(tmp_path_factory: pytest.TempPathFactory) -> Iterator[World]:
    with contextlib.ExitStack() as cleanup:
        yield World(tmp_path_factory.mktemp("baton"), cleanup)


@pytest.fixture(scope="module")
def gateway(world: World) -> Gateway:
    return world.gateway()


@pytest.fixture
def page(request: pytest.FixtureRequest) -> Iterator[Page]:
    """A tab in headless Chromium, which draws in software. An error on the page fails the test.

    It takes any certificate, as if each had been imported. `page.context.browser` gives others.
    """
    if not (MAP / "index.html").exists():
        lacking("the map is not built: run `make web`")
    browser = need(os.environ.get("CHROMIUM", "chromium"))
    screen = SCREENS[getattr(request, "param", "desk")]
    with sync_playwright() as playwright:
        chromium = playwright.chromium.launch(executable_path=browser, args=IN_SOFTWARE)
        tab = chromium.new_page(**screen, ignore_https_errors=True)
        tab.set_default_timeout(PATIENCE_S * 1000)
        expect.set_options(timeout=PATIENCE_S * 1000)
        errors = []
        tab.on("pageerror", lambda error: errors.append(error))
        yield tab
        # A route that is still fetching would fail when the browser closes.
        tab.unroute_all(behavior="ignoreErrors")
    assert errors == []


class Credentials:
    """A certificate for 127.0.0.1 that serves a gateway or a client alike."""

    def __init__(self, folder: Path) -> None:
        self.authority, self.certificate = folder / "ca.pem", folder / "cert.pem"
        self.key = folder / "key.pem"
        authority = trustme.CA()
        authority.cert_pem.write_to_path(self.authority)
        issued = authority.issue_cert("127.0.0.1")
        issued.cert_chain_pems[0].write_to_path(self.certificate)
        issued.private_key_pem.write_to_path(self.key)


@pytest.fixture
def credentials(tmp_path: Path) -> Credentials:
    return Credentials(tmp_path)
