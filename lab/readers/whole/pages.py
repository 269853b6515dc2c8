"""Many map pages, each asking what web/src/model/picture.ts asks, over TLS."""

import asyncio
import json
import math
import multiprocessing
import random
import ssl
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from ..questions import Box, Figures, check, spread
from ..stage import Gateway
from . import tiles
from .meter import Meter
from .world import REGION_M, World

PAGES = 500
PAGES_IN_A_PROCESS = 64
# How wide a screen is, and how many in ten are such. A district's entities are a sample.
SCREENS = {"town": (1_900, 6), "district": (4_000, 2), "world": (0, 2)}
SCREEN_PX = 1_600
LIMIT = 40_000
# Half of the pages look at one of so many places, and the others anywhere.
HOT_SPOTS = 6
# The pages open within the first. With the whole world, their regions load within the second.
OPENING_S = 5
LOADING_S = 40
CHECKED_IN = 16
# Those are checked when the timing ends, and at these steps back from then.
CHECK_EVERY_S = 60
SNAPSHOT_PATIENCE_S = 60
# A sample's rule was made from one of the counts of this time.
SAMPLE_TICKS = 35 * tiles.TICK_HZ


@dataclass
class Page:
    screen: str
    box: Box
    is_checked: bool
    received: int = 0
    counts: Counter[str] = field(default_factory=Counter)
    times_ms: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    views: list[bytes] = field(default_factory=list)
    # By the place of the view that has the same tick.
    snapshots: dict[int, bytes] = field(default_factory=dict)


@dataclass(frozen=True)
class Run:
    gateway: Gateway
    world: World
    # An older gateway has only whole views and statuses.
    sends_changes: bool
    timed_from: float
    until: float

    def is_timed(self) -> bool:
        return self.timed_from <= time.time() < self.until


class Line:
    """One HTTP/1.1 connection, which counts the bytes that it gets while they are timed."""

    def __init__(self, run: Run, page: Page, trust: ssl.SSLContext) -> None:
        self.run, self.page, self.trust = run, page, trust
        self.head = f"Host: localhost\r\nAuthorization: Bearer {run.gateway.token()}\r\n"
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def get(self, path: str, header: str = "") -> tuple[dict[str, str], bytes | None]:
        """There is no body if the gateway has refused."""
        self.streams = reader, writer = self.streams or await asyncio.open_connection(
            "127.0.0.1", self.run.gateway.port, ssl=self.trust, server_hostname="localhost"
        )
        began = time.time()
        ask = f"GET {path} HTTP/1.1\r\n{self.head}Accept-Encoding: gzip\r\n{header}\r\n"
        writer.write(ask.encode())
        head = (await reader.readuntil(b"\r\n\r\n")).decode()
        status, *lines = head.strip().split("\r\n")
        headers = dict(line.split(": ", 1) for line in lines)
        body = bytearray(await reader.readexactly(int(headers.get("content-length", 0))))
        while "transfer-encoding" in headers:
            chunk = await reader.readexactly(int(await reader.readline(), 16) + 2)
            body += chunk[:-2]
            if len(chunk) == 2:
                break
        is_refused = status.split()[1] >= "400"
        if self.run.is_timed():
            self.page.received += len(head) + len(body)
            self.page.counts["refused"] += is_refused
            self.page.times_ms[path.split("?")[0]].append(1e3 * (time.time() - began))
        return headers, None if is_refused else bytes(body)


def plain(headers: dict[str, str], body: bytes, most: int = 0) -> bytes:
    return zlib.decompressobj(31).decompress(body, most) if "content-encoding" in headers else body


async def look(run: Run, page: Page, trust: ssl.SSLContext) -> Page:
    box, tag, known_status, known_view = page.box, "", 0, ""
    shared = "Cache-Control: max-age=1\r\n" * run.sends_changes
    columns, rows = (range(a // REGION_M, -(-b // REGION_M)) for a, b in box.sides())
    regions = ",".join(str(y * run.world.side + x) for y in rows for x in columns)
    has_labels = (box.east - box.west) / REGION_M <= SCREEN_PX / 50

    async def world(line: Line) -> None:
        nonlocal tag
        headers, _ = await line.get("/v1/world", tag and f"If-None-Match: {tag}\r\n")
        tag = headers.get("etag", "")

    async def status(line: Line) -> None:
        nonlocal known_status
        path = f"/v1/status/changes?known={known_status}" + f"&region={regions}" * has_labels
        headers, body = await line.get(path if run.sends_changes else "/v1/status")
        if body and run.sends_changes:
            known_status = int(plain(headers, body, 40).split(b",")[0].split(b":")[1])

    async def changes(line: Line) -> None:
        nonlocal known_view
        headers, body = await line.get(f"/v1/view/changes?{box}&limit={LIMIT}&known={known_view}")
        if body:
            head = tiles.head_of(plain(headers, body, 2_000))
            known_view = head["known"]
            if run.is_timed():
                page.counts.update(it for it in ["stale", "loading"] if head[it])
                page.times_ms["age_of_view"].append(1e3 * time.time() - head["due_unix_ms"])
            page.views += [plain(headers, body)] if page.is_checked else []

    def asks(path: str, header: str = "") -> Callable[[Line], Awaitable[object]]:
        return lambda line: line.get(path, header)

    async def poll(every_s: float, ask: Callable[[Line], Awaitable[object]]) -> None:
        line = Line(run, page, trust)
        while (began := time.time()) < run.until:
            await ask(line)
            await asyncio.sleep(began + every_s - time.time())

    polls = [poll(1, world), poll(0.5, status), poll(1, asks("/v1/shapes.geojson?known=0", shared))]
    if page.screen == "world":
        cell_m = 2 ** math.ceil(math.log2((box.east - box.west) / SCREEN_PX * 6))
        cells = f"cell_m={cell_m}&max_age_s=60" if run.sends_changes else "columns=229&rows=129"
        polls.append(
            poll(1.5 if run.sends_changes else 1, asks(f"/v1/density?{box}&{cells}", shared))
        )
    elif run.sends_changes:
        polls.append(poll(0.25, changes))
    else:
        polls.append(poll(0.25, asks(f"/v1/view?{box}&limit={LIMIT}")))
        polls.append(poll(2, asks(f"/v1/entities.geojson?{box}&limit=600")))
    await asyncio.sleep(random.uniform(0, OPENING_S))
    snapshots = asyncio.create_task(take_snapshots(run, page, trust))
    with suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*polls), run.until + 5 - time.time())
    with suppress(TimeoutError):
        await asyncio.wait_for(snapshots, SNAPSHOT_PATIENCE_S)
    return page


def is_current(view: bytes) -> bool:
    head = tiles.head_of(view)
    return not head["stale"] + head["loading"]


async def take_snapshots(run: Run, page: Page, trust: ssl.SSLContext) -> None:
    """Each is asked for at once, since the servers may be gone by the time that views are drawn."""
    line = Line(run, Page(page.screen, page.box, is_checked=False), trust)
    steps = range(0, round(run.until - run.timed_from), CHECK_EVERY_S) if page.is_checked else []
    for due in sorted(run.until - step for step in steps):
        await asyncio.sleep(due - time.time())
        while time.time() < run.until and not any(map(is_current, page.views[-1:])):
            await asyncio.sleep(0.1)
        current = (n for n in reversed(range(len(page.views))) if is_current(page.views[n]))
        if (last := next(current, None)) is not None and last not in page.snapshots:
            tick = tiles.head_of(page.views[last])["tick"]
            _, body = await line.get(f"/v1/snapshot?{page.box}&tick={tick}")
            page.snapshots |= {last: body} if body else {}


def check_views(page: Page) -> None:
    screen, heads, drawn_when_counted = tiles.Screen(), [], 0
    for place, view in enumerate(page.views[: max(page.snapshots, default=-1) + 1]):
        screen.apply(view)
        heads.append(screen.head)
        if screen.head["sample_of"] not in [it["sample_of"] for it in heads[-2:-1]]:
            drawn_when_counted = len(screen.drawn())
        if place in page.snapshots:
            listed = json.loads(page.snapshots.pop(place))["entities"]
            truth = {it["id"]: (round(1e3 * it["x_m"]), round(1e3 * it["y_m"])) for it in listed}
            lately = [it for it in heads if it["tick"] + SAMPLE_TICKS >= screen.head["tick"]]
            whole = [it["sample_of"] for it in lately if it["sample_of"] and not it["loading"]]
            check_against(truth, screen, whole, page.box)
            if count := screen.head["sample_of"]:
                check_count(count, len(truth), len(screen.drawn()) / drawn_when_counted)
            page.counts["checks"] += 1
    page.counts["checked" if page.counts["checks"] else "unchecked"] += 1


def check_against(truth: tiles.Places, screen: tiles.Screen, counts: list[int], box: Box) -> None:
    drawn = screen.drawn()
    if screen.head["sample_of"] is None:
        # One that has crossed to a region off the screen stays until its release is settled.
        check(drawn.items() >= truth.items(), f"the page of {box} lacks some")
        check(all(is_at_a_border(drawn[it]) for it in drawn.keys() - truth), "a page has too many")
    else:
        strays = [drawn[it] for it in drawn if drawn[it] != truth.get(it)]
        check(all(map(is_at_a_border, strays)), f"the page of {box} misplaces some")
        # Until it is taken again, a sample grows and shrinks with its crowd.
        sizes = [LIMIT, *(LIMIT * len(truth) / count for count in counts)]
        is_near = 0.95 * min(sizes) < len(drawn) < 1.05 * max(sizes)
        check(is_near, f"a sample of {len(truth)} has {len(drawn)}")


def check_count(count: int, truth: int, growth: float) -> None:
    """A count is up to five seconds old. Since then the sample has grown with its crowd."""
    least, most = sorted([truth, truth / growth])
    check(0.95 * least < count < 1.05 * most, f"a crowd of {truth} is said to be {count}")


def is_at_a_border(place_mm: tuple[int, int]) -> bool:
    return any((it + 1) % (1_000 * REGION_M) <= 1 for it in place_mm)


def look_all(run: Run, pages: list[Page]) -> list[Page]:
    async def together() -> list[Page]:
        trust = run.gateway.trust()
        return await asyncio.gather(*(look(run, page, trust) for page in pages))

    for page in asyncio.run(together()):
        if page.is_checked and page.screen != "world" and run.sends_changes:
            check_views(page)
        page.views, page.times_ms = [], dict(page.times_ms)
    return pages


def choose(world: World, count: int) -> list[Page]:
    dice = random.Random(count)
    spots = [
        (dice.uniform(0, world.side_m), dice.uniform(0, world.side_m)) for _ in range(HOT_SPOTS)
    ]
    screens = [name for name, (_, share) in SCREENS.items() for _ in range(share)]

    def page(number: int) -> Page:
        screen = screens[number % len(screens)]
        wide = min(SCREENS[screen][0] or 1e9, world.side_m) * dice.uniform(0.8, 1)
        x, y = (dice.uniform(0, world.side_m) for _ in range(2))
        if dice.random() < 0.5:
            x, y = (it + dice.gauss(0, 300) for it in dice.choice(spots))
        sides = [(x, wide), (y, wide * 9 / 16)]
        west, south = (int(min(max(at - it / 2, 0), world.side_m - it)) for at, it in sides)
        box = Box(west, south, west + int(wide), south + int(wide * 9 / 16))
        return Page(screen, box, is_checked=number % CHECKED_IN == 0)

    return [page(number) for number in range(count)]


def opening_s(world: World) -> float:
    """How long the pages are open before they are timed."""
    return OPENING_S + LOADING_S * math.sqrt(world.share)


def pages(gateway: Gateway, world: World, seconds: int) -> Figures:
    chosen = choose(world, round(PAGES * world.share))
    sends_changes = gateway.opener()("/v1/status/changes").status == 200
    start = time.time() + opening_s(world)
    processes = math.ceil(len(chosen) / PAGES_IN_A_PROCESS)
    run = Run(gateway, world, sends_changes, start, start + seconds)
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        looks = pool.map(partial(look_all, run), [chosen[n::processes] for n in range(processes)])
        time.sleep(start - time.time())
        meter = Meter(gateway)
        time.sleep(seconds)
        figures, done = meter.read(), [page for some in looks for page in some]
    for screen in SCREENS:
        rates = [8e-6 * it.received / seconds for it in done if it.screen == screen]
        figures[f"{screen}_mbit_per_s"] = spread(rates)
    for path in sorted({path for page in done for path in page.times_ms}):
        figures[f"{path}_ms"] = spread([ms for it in done for ms in it.times_ms.get(path, [])])
    return {"pages": len(done), **figures, **sum((it.counts for it in done), Counter[str]())}
