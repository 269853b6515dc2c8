"""The command line of `baton-sumo`."""

import argparse
import math
import os
import re
import signal
import sys
import time
from contextlib import closing
from pathlib import Path
from typing import NoReturn

from ..clock import Time
from ..errors import BatonError, UnavailableError
from ..gateway import Gateway, connect
from .notices import say, warn

try:
    from .bridge import Bridge
    from .ground import extent
    from .scenario import Scenario, ScenarioError
except ModuleNotFoundError as missing:
    sys.exit(f"error: {missing.name} is not installed: install this package with its extra `sumo`")
except ImportError as broken:
    sys.exit(f"error: libsumo needs a library that docs/sumo.md names: {broken}")

# A gateway that was started just before the bridge may not be listening yet.
CONNECT_S = 15
QUIET = ["--verbose=false", "--duration-log.statistics=false", "--print-options=false"]


def seconds(text: str) -> float:
    if not math.isfinite(float(text)):
        raise ValueError(text)
    return float(text)


def metres(text: str) -> float:
    if not 0 <= float(text) <= 1_000:
        raise argparse.ArgumentTypeError("give 0 to 1000 metres")
    return float(text)


def name(text: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9_-]{1,32}", text):
        raise argparse.ArgumentTypeError("give 1 to 32 letters, digits, `-` or `_`")
    return text


def arguments(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="baton-sumo",
        description="Let a SUMO scenario drive entities, by the exercise's clock.",
        epilog="Whatever follows `--` is given to SUMO. See docs/sumo.md.",
    )
    add = parser.add_mutually_exclusive_group(required=True).add_argument
    add("scenario", nargs="?", type=Path, help="its .sumocfg file")
    add("--clear", action="store_true", help="only remove the entities that a bridge has left")
    add = parser.add_mutually_exclusive_group().add_argument
    add("--extent", action="store_true", help="only print the options that `baton init` needs")
    add("--from-now", action="store_true", help="begin the scenario now, and not with the exercise")
    add("--offset", type=seconds, metavar="S", help="SUMO's time at the start of the exercise")
    add = parser.add_argument
    add("--gateway", metavar="HOST:PORT", help="[default: $BATON_GATEWAY, or localhost:8400]")
    add("--name", type=name, default="sumo", help="what its keys begin with [default: sumo]")
    add(
        "--tolerance-m",
        type=metres,
        default=0.25,
        metavar="M",
        help="leave out a report that the last one foretells this well [default: 0.25]",
    )
    ours = words.index("--") if "--" in words else len(words)
    args = parser.parse_args(words[:ours], argparse.Namespace(for_sumo=words[ours + 1 :]))
    if args.clear and args.extent:
        parser.error("--extent needs a scenario")
    return args


def connect_soon(address: str | None) -> Gateway:
    give_up = time.monotonic() + CONNECT_S
    while time.monotonic() < give_up:
        try:
            return connect(address)
        except UnavailableError:
            warn(UnavailableError, "waiting for the gateway")
            time.sleep(0.5)
    return connect(address)


def tell_of_a_wait(now: Time) -> None:
    if now.phase != "running":
        say(f"the world is {now.phase.replace('_', ' ')}: waiting for its clock")


def play(scenario: Scenario, gateway: Gateway, args: argparse.Namespace) -> None:
    bridge = Bridge(gateway, args.name, args.tolerance_m)
    tell_of_a_wait(began := bridge.now())
    offset_s = scenario.next_time_s if args.offset is None else args.offset
    if args.from_now:
        bridge.wait_for_a_region()
        offset_s -= math.ceil(bridge.wait_for(0) / gateway.world.tick_hz)
    say(f"playing as {gateway.world.agency}, with --offset={offset_s:.12g}")
    if bridge.play(scenario, offset_s) < began.tick:
        raise ScenarioError(
            f"the scenario ends before the exercise's present, which is {began.exercise}: "
            "give --from-now to play it from its beginning"
        )
    say("the scenario has ended")


def run(args: argparse.Namespace) -> None:
    if args.clear:
        with connect_soon(args.gateway) as gateway:
            bridge = Bridge(gateway, args.name, args.tolerance_m)
            tell_of_a_wait(bridge.now())
            bridge.clear()
    elif args.extent:
        with closing(Scenario(args.scenario, [*QUIET, *args.for_sumo])) as scenario:
            print(extent(scenario))
    else:
        with (
            closing(Scenario(args.scenario, args.for_sumo)) as scenario,
            connect_soon(args.gateway) as gateway,
        ):
            play(scenario, gateway, args)


def stop(*_: object) -> NoReturn:
    """Leaves at once. An exception could land inside gRPC, and leave its lock held for good."""
    try:
        Scenario.close()
        # The signal may have come in the middle of a write to `sys.stderr`.
        os.write(2, b"stopped. Its entities stay: start it again to go on, or give --clear\n")
    finally:
        os._exit(0)


def main() -> None:
    args = arguments(sys.argv[1:])
    signal.signal(signal.SIGTERM, stop)
    # A shell has its background jobs ignore Ctrl-C.
    if signal.getsignal(signal.SIGINT) != signal.SIG_IGN:
        signal.signal(signal.SIGINT, stop)
    try:
        run(args)
    except (BatonError, ScenarioError, OSError) as error:
        sys.exit(f"error: {error}")
