"""Compares a machine's clock with the judge's. A driver's error would come off every figure."""

import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

TRIPS = 60
STAMPS = struct.Struct("!dd")


@dataclass(frozen=True, order=True)
class Reading:
    trip_ms: float
    # How far this machine is behind. It is right to within half of the trip.
    behind_ms: float


def tell(link: socket.socket, now: Callable[[], float] = time.time) -> None:
    """Answers each question with the time, for as long as the process lives."""
    while True:
        question, asker = link.recvfrom(STAMPS.size)
        with suppress(struct.error):
            link.sendto(STAMPS.pack(STAMPS.unpack(question)[0], now()), asker)


def compare(host: str, port: int, deadline: float) -> Reading:
    """By the fastest of many round trips. It waits for a judge that has yet to start."""
    readings: list[Reading] = []
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.settimeout(1)
        while len(readings) < TRIPS:
            if time.time() > deadline:
                raise SystemExit(f"the judge at {host}:{port} has not told the time by the start")
            with suppress(TimeoutError):
                link.sendto(STAMPS.pack(time.time(), 0), (host, port))
                # An answer carries its question's time, so a late one is only a slow trip.
                (asked, told), now = STAMPS.unpack(link.recv(STAMPS.size)), time.time()
                readings.append(Reading(1e3 * (now - asked), 1e3 * (told - (asked + now) / 2)))
    return min(readings)


def step(reading: Reading) -> None:
    time.clock_settime(time.CLOCK_REALTIME, time.time() + reading.behind_ms / 1e3)
