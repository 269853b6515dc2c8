"""Whoever takes a stopped gateway's port gets nothing that works, and is not believed.

Any user of the machine can take it, with no right to read the tokens' folder.
"""

import base64
import contextlib
import hashlib
import hmac
import itertools
import json
import os
import signal
import socket
import socketserver
import ssl
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import baton
import pytest
from baton import Metres
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from playwright.sync_api import Error, expect

from conftest import IN_SOFTWARE, MAP, PATIENCE_S, eventually, free_ports, need
from test_tokens import fetch


@pytest.fixture
def listen():
    return ("--web", MAP, "--listen", f"127.0.0.1:{free_ports()}")


@pytest.fixture(params=["without TLS", "with another gateway's certificate"])
def impostor(request, world, tmp_path):
    """Takes a gateway's port, and yields the first words of each caller that it gets to hear."""
    tls = None
    if request.param != "without TLS":
        other = world.gateway("--tokens", tmp_path / "theirs")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(other.certificate, other.tokens / "tls.key")
        tls.set_alpn_protocols(["h2", "http/1.1"])

    @contextlib.contextmanager
    def take_the_port_of(gateway):
        callers, heard = [], []

        class Listener(socketserver.BaseRequestHandler):
            def handle(self):
                callers.append(self.client_address)
                self.request.settimeout(PATIENCE_S)
                with contextlib.suppress(OSError):
                    line = tls.wrap_socket(self.request, server_side=True) if tls else self.request
                    words = line.recv(1 << 16)
                    if words and (tls or not words.startswith(b"\x16\x03")):
                        heard.append(words)

        class Server(socketserver.ThreadingTCPServer):
            allow_reuse_address = True

        with Server(("127.0.0.1", urlsplit(gateway.url).port), Listener) as server:
            threading.Thread(target=server.serve_forever).start()
            try:
                yield callers
            finally:
                server.shutdown()
        assert callers, "the impostor was never called"
        assert heard == [], "a caller went beyond the handshake"

    return take_the_port_of


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
@pytest.mark.parametrize("is_given", [False, True])
def test_python_tells_an_impostor_nothing_and_believes_none(world, listen, impostor, how, is_given):
    first = world.gateway(*listen)
    given = {"token": first.token("command"), "ca_file": first.certificate} if is_given else {}
    with baton.connect(first.address, **given) as ours:
        watch, patient = ours.watch(patience_s=0), ours.watch(patience_s=2)
        next(watch), next(patient)
        first.child.send_signal(how)
        first.child.wait(PATIENCE_S)
        with impostor(first) as callers:
            for call in [
                lambda: list(watch),
                lambda: list(patient),
                lambda: ours.spawn("fire", Metres(5, 5)),
                ours.tick_due,
                lambda: ours.find(7),
                lambda: baton.connect(first.address, **given),
            ]:
                with pytest.raises(baton.UnavailableError):
                    call()
            eventually(lambda: tick_due_or_none(ours) or callers, "Python to connect again")


def tick_due_or_none(gateway):
    with contextlib.suppress(baton.BatonError):
        return [gateway.tick_due()]


def test_curl_and_gdal_tell_an_impostor_nothing(world, listen, impostor):
    first = world.gateway(*listen)
    url = first.url_for("view") + "/v1/regions.geojson"
    env = {**os.environ, "CURL_CA_BUNDLE": first.certificate, "no_proxy": "*"}

    def successes():
        tools = [[need("curl"), "--fail", url], [need("ogrinfo"), "-ro", url]]
        done = [subprocess.run(it, env=env, capture_output=True, check=False) for it in tools]
        return [it.returncode == 0 for it in done]

    assert successes() == [True, True]
    first.kill()
    with impostor(first):
        assert successes() == [False, False]
    world.gateway(*listen)
    assert successes() == [True, True]


def test_an_impostor_that_keeps_a_connection_and_relays_it_to_the_next_run_reads_nothing(
    world, listen
):
    first = world.gateway(*listen)
    address, overheard = ("127.0.0.1", urlsplit(first.url).port), bytearray()

    def copy(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                overheard.extend(data)
                sink.sendall(data)

    first.kill()
    with socket.create_server(address) as port:
        caller, (kept, _) = socket.create_connection(address, PATIENCE_S), port.accept()
    world.gateway(*listen)
    with kept, socket.create_connection(address) as onward:
        for ends in [(kept, onward), (onward, kept)]:
            threading.Thread(target=copy, args=ends, daemon=True).start()
        with first.trust().wrap_socket(caller, server_hostname="localhost") as line:
            bearer = f"Authorization: Bearer {first.token('view')}"
            line.sendall(f"GET /v1/world HTTP/1.0\r\n{bearer}\r\n\r\n".encode())
            assert b"200 OK" in line.recv(100)
    assert overheard and first.token("view").encode() not in overheard


def test_a_bookmark_outlasts_a_restart_and_is_worthless_to_an_impostor(
    world, listen, impostor, page
):
    first = world.gateway(*listen)
    key = x509.load_pem_x509_certificate(first.certificate.read_bytes()).public_key()
    pin = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo))
    trusting = f"--ignore-certificate-errors-spki-list={base64.b64encode(pin.digest()).decode()}"
    browser = page.context.browser.browser_type.launch(
        executable_path=need(os.environ.get("CHROMIUM", "chromium")), args=[*IN_SOFTWARE, trusting]
    )
    wall = browser.new_page()
    wall.goto(first.map_link, timeout=PATIENCE_S * 1000)
    expect(wall.locator(".headline")).to_have_text("All regions live")
    first.kill()
    with impostor(first):
        expect(wall.locator(".headline")).to_have_text("No contact with the gateway")
        with pytest.raises(Error, match="net::ERR_"):
            browser.new_page().goto(first.map_link)
    world.gateway(*listen)
    expect(wall.locator(".headline")).to_have_text("All regions live")


def run_of(gateway):
    with fetch(gateway.url + "/v1/world", {}) as refusal:
        return json.load(refusal).get("run", "")


def keyed_hash(secret, text):
    return hmac.digest(secret.encode(), text.encode(), "sha256").hex()


def assert_worthless(secrets, *gateways):
    assert secrets, "the impostor was never called"
    for gateway, secret in itertools.product(gateways, secrets):
        with fetch(gateway.url + "/v1/world", {"Authorization": secret}) as answer:
            assert answer.status == 401


def stolen_from(link, page):
    """Opens a link while an impostor has its port, and gives what the impostor's page can read."""

    class Impostor(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b"<html></html>")

    with ThreadingHTTPServer(("127.0.0.1", urlsplit(link).port), Impostor) as impostor:
        threading.Thread(target=impostor.serve_forever).start()
        try:
            page.goto("about:blank")
            page.goto(link)
            return {"Bearer " + page.evaluate("location.hash").partition("=")[2]}
        finally:
            impostor.shutdown()


def test_the_printed_link_opens_the_map_and_is_worthless_to_a_later_impostor(world, listen, page):
    first = world.gateway(*listen)
    link = first.printed_links["control"]
    assert urlsplit(link).netloc != first.address
    page.goto(link)
    expect(page.locator(".region.live")).to_have_count(4)
    page.reload()
    expect(page.locator(".region.live")).to_have_count(4)
    assert link.partition("=")[2] not in page.url
    first.kill()
    expect(page.locator(".notice")).to_contain_text("This link ends when its gateway stops")
    assert_worthless(stolen_from(link, page), world.gateway(*listen))


def test_the_printed_links_port_is_picked_anew_at_each_start(world, listen):
    """Else an impostor could keep a browser's connection to it, or leave a worker there."""
    ports = set()
    for _ in range(3):
        gateway = world.gateway(*listen)
        ports.add(urlsplit(gateway.printed_links["view"]).port)
        gateway.kill()
    assert len(ports) > 1


def test_a_tool_that_is_set_up_for_http_gives_its_token_away_as_the_options_help_says(world):
    assert "gives its token to whoever has the port" in " ".join(
        world.run("gateway", "--help").split()
    )
    gateway = world.gateway("--allow-plain-tokens", "--listen", f"127.0.0.1:{free_ports()}")
    gateway.kill()
    token, url = gateway.token("view"), f"http://{gateway.address}/v1/world"
    curl = [need("curl"), "-s", "--noproxy", "*", "-m", str(PATIENCE_S), "--oauth2-bearer", token]
    with socket.create_server(("127.0.0.1", urlsplit(url).port)) as port:
        port.settimeout(PATIENCE_S)
        with subprocess.Popen([*curl, url]), port.accept()[0] as line:
            assert token.encode() in line.recv(1 << 16)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue K22")
def test_a_token_that_was_made_ten_years_ago_is_refused(world, tmp_path):
    first = world.gateway("--tokens", tmp_path / "tokens")
    first.kill()
    token, then = first.token("view"), time.time() - 10 * 365 * 86_400
    os.utime(first.tokens / "view.token", (then, then))
    again = world.gateway("--tokens", first.tokens)
    curl = [need("curl"), "-sf", "--noproxy", "*", "--cacert", again.certificate]
    asked = [*curl, "--oauth2-bearer", token, f"{again.url}/v1/world"]
    assert subprocess.call(asked, timeout=PATIENCE_S), "known issue K22: tokens do not expire"


def test_without_tls_the_map_neither_asks_for_a_token_nor_opens_with_one(world, listen, page):
    gateway = world.gateway(*listen)
    for start in [gateway.printed_links["view"].partition("#")[0], f"http://{gateway.address}/"]:
        for fragment in ["", "#pass=of-an-earlier-run", f"#token={gateway.token('view')}"]:
            page.goto("about:blank")
            page.goto(start + fragment)
            expect(page.locator(".notice")).to_contain_text("that the gateway printed")
            expect(page.locator("input")).to_have_count(0)


def test_an_open_map_gives_an_impostor_nothing(world, gateway, listen, page):
    """`gateway` has the same tokens and another port."""
    first = world.gateway(*listen)
    link = first.printed_links["control"]
    page.goto(link)
    expect(page.locator(".headline")).to_have_text("All regions live")
    # What an impostor's page would find after a reload.
    heard = {f"Bearer {it}" for it in page.evaluate("Object.values(sessionStorage)")}
    asked = []
    lies = {path: first.json(path) for path in ["/v1/world", "/v1/status", "/v1/backdrop.geojson"]}
    # Another world might make it load its code again, and another alphabet a font.
    lies["/v1/world"] |= {"id": "0" * 64, "name": "\u0416"}
    run, token = run_of(first), link.partition("=")[2]
    first.kill()

    class Impostor(BaseHTTPRequestHandler):
        """It asks for another gateway's pass, and tries to leave things in the browser's cache.

        It is lent the link's secret for its proofs, to show that being believed gains it nothing.
        """

        def do_GET(self):
            heard.add(self.headers.get("Authorization", ""))
            asked.append(self.path)
            refusal = {"error": {"code": "unauthenticated", "message": ""}, "run": run_of(gateway)}
            self.send_response(200 if self.path in lies else 302 if self.path == "/demo" else 401)
            self.send_header("WWW-Authenticate", 'Basic realm="baton"')
            proven = f"proof of {run} for {self.headers.get('Baton-Challenge')}"
            self.send_header("Baton-Proof", keyed_hash(token, proven))
            self.send_header("Location", "/index.html")
            self.send_header("Cache-Control", "max-age=86400")
            self.end_headers()
            self.wfile.write(json.dumps(lies.get(self.path, refusal)).encode())

    with ThreadingHTTPServer(("127.0.0.1", urlsplit(link).port), Impostor) as impostor:
        threading.Thread(target=impostor.serve_forever).start()
        try:
            expect(page.locator("h1")).to_have_text("\u0416")
            eventually(lambda: sum("/v1/view" in it for it in asked) > 3, "the map to ask again")
        finally:
            impostor.shutdown()
    assert all(path.startswith(("/v1/", "/demo")) for path in asked)
    assert_worthless(heard, gateway, world.gateway(*listen))


def test_an_open_map_believes_no_answer_of_an_impostor(world, page):
    gateway = world.gateway("--web", MAP)
    page.goto(gateway.printed_links["view"])
    expect(page.locator(".headline")).to_have_text("All regions live")
    lie = gateway.json("/v1/world") | {"name": "Forged", "role": "control"}
    page.route("**/v1/world", lambda route: route.fulfill(json=lie))
    try:
        # It has laid itself out by the time that it asks again.
        for _ in range(4):
            with page.expect_response("**/v1/world"):
                pass
        assert page.title() != "Forged · Baton"
    finally:
        page.unroute_all(behavior="ignoreErrors")


def test_what_a_map_sends_an_impostor_does_not_help_it_to_be_believed(world, page):
    """It says that all is well, and tries the pass as the proof's key, and then an old proof."""
    gateway = world.gateway("--web", MAP)
    link = gateway.printed_links["view"]
    page.goto(link)
    expect(page.locator(".headline")).to_have_text("All regions live")
    with page.expect_response("**/v1/world") as overheard:
        pass
    paths = ["/v1/world", "/v1/status", "/v1/status/changes"]
    run, lies = run_of(gateway), {it: gateway.json(it) for it in paths}
    gateway.kill()
    lies["/v1/world"] |= {"name": "Forged", "role": "control"}
    old_proof, asked = overheard.value.headers.get("baton-proof", ""), []

    class Impostor(BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            sent = self.headers.get("Authorization", "").removeprefix("Bearer ")
            forged = keyed_hash(sent, f"proof of {run} for {self.headers.get('Baton-Challenge')}")
            self.send_response(200 if self.path.startswith("/v1/") else 404)
            self.send_header("Baton-Proof", forged if asked.count("/v1/world") < 3 else old_proof)
            self.end_headers()
            nothing = {"type": "FeatureCollection", "features": []}
            self.wfile.write(json.dumps(lies.get(urlsplit(self.path).path, nothing)).encode())

    with ThreadingHTTPServer(("127.0.0.1", urlsplit(link).port), Impostor) as impostor:
        threading.Thread(target=impostor.serve_forever).start()
        try:
            eventually(lambda: asked.count("/v1/world") > 4, "the map to ask again")
            assert page.title() == "baton · Baton"
            expect(page.locator(".region.live")).to_have_count(0)
        finally:
            impostor.shutdown()
