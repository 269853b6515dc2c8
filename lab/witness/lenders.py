"""Two agencies offer, accept, recall and command one vehicle at the same time, as it crosses.

Each sends whatever it likes, allowed or not, but only once its last command has an outcome. After
an unknown one it leaves that vehicle alone. So the history shows which of its commands applied.
"""

from random import Random

from .clients import GatewayUser
from .processes import Process
from .stage import Stage

FIRST_SEED = 97_100


class _Party(GatewayUser):
    def meddle(self, vehicle: int, verb: str, offer_to: str) -> str:
        """Gives the outcome."""
        fields = {"offer": {"agency": offer_to}, "drive": self.motion()}.get(verb, {})
        outcome = self.send((verb, vehicle, fields))[0]["outcome"]
        if self.rng.random() < 0.2:
            self.read(f"entities/{vehicle}?handoffs=0", entity=vehicle)
        return outcome


class Lender(_Party):
    def __init__(self, stage: Stage, rng: Random, gateway: Process) -> None:
        super().__init__(stage, rng, "lender", gateway)
        self.vehicle: int | None = None

    def act(self) -> None:
        if (vehicle := self.vehicle) is None:
            x, y = self.corner()
            spawn = {"kind": "vehicle", "at": {"x_m": x - 10, "y_m": y - 10}}
            self.vehicle = self.send(("spawn", None, spawn))[0]["entity"]
            return
        verb = self.rng.choice(["offer", "offer", "recall", "set", "drive"])
        offer_to = self.world.agencies[self.rng.choice([1, 1, 1, 2])]
        if self.meddle(vehicle, verb, offer_to) == "unknown" or self.rng.random() < 0.01:
            self.vehicle = None
            self.retire(vehicle)


class Borrower(_Party):
    def __init__(self, stage: Stage, rng: Random, gateway: Process, lender: Lender) -> None:
        super().__init__(stage, rng, "borrower", gateway)
        self.lender = lender
        self.given_up: int | None = None
        self.commanded: list[int] = []

    def act(self) -> None:
        vehicle = self.lender.vehicle
        if vehicle is None or vehicle == self.given_up:
            return
        verb = self.rng.choice(["accept", "set"] * 3 + ["drive", "recall", "offer", "retire"])
        outcome = self.meddle(vehicle, verb, self.world.agencies[2])
        if outcome == "unknown":
            self.given_up = vehicle
        elif (verb, outcome) == ("set", "applied") and vehicle not in self.commanded:
            self.commanded.append(vehicle)
