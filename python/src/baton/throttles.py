"""Which agencies are being held back by a quota."""

from dataclasses import dataclass

from .v1 import world_pb2


@dataclass(frozen=True)
class Throttle:
    """An agency has met one of its quotas in a region in the last five seconds."""

    agency: str
    region: int
    quota: str
    """Its key in the world file, such as `motion_bytes_per_s`."""
    advice: str
    """What it does to the agency, and how to raise it."""

    def __str__(self) -> str:
        return f"{self.agency} has met {self.quota} in region {self.region}. {self.advice}"


def decode_throttles(status: world_pb2.Status) -> list[Throttle]:
    return [
        Throttle(each.agency, region.region, each.quota, each.advice)
        for region in status.regions
        for each in region.throttled
    ]
