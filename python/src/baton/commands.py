"""What an agency tells the world to do, and what it hears back. Each takes effect at most once."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import KW_ONLY, dataclass

from .entities import Kind, encode_kind
from .errors import BatonError, InvalidError, OutcomeUnknownError, error_for
from .labels import Priority, as_list, encode_priority
from .line import UPLOAD_BYTES_MAX
from .places import Place, encode_place
from .plans import Plan, Stop, encode_plan
from .v1 import command_pb2 as wire

# Well inside the gateway's limits for one message, and small enough to be worked on side by side.
BATCH_COMMANDS = 2_000
# A batch ends with the command that fills it, and must then still fit in one call.
BATCH_BYTES = UPLOAD_BYTES_MAX // 2


@dataclass(frozen=True)
class Spawn:
    """A new entity of our agency. With no `name`, attributes that are text are its name."""

    kind: Kind
    at: Place
    speed_mps: float = 0
    plan: Plan = Stop()  # noqa: RUF009 (it is frozen)
    attributes: bytes | str = b""
    key: str | None = None
    """If this key has an entity, the receipt has its id and nothing changes."""
    _: KW_ONLY
    name: str | None = None
    type: str | None = None
    priority: Priority = "normal"
    tags: Sequence[str] = ()


@dataclass(frozen=True)
class Drive:
    """A new speed and plan, from where it is now."""

    id: int
    speed_mps: float
    plan: Plan


@dataclass(frozen=True)
class Steer:
    """A new heading, clockwise from north, until its plan next turns it."""

    id: int
    heading_deg: float


@dataclass(frozen=True)
class Set:
    """New attributes, of at most 4,096 bytes."""

    id: int
    attributes: bytes | str


@dataclass(frozen=True)
class Label:
    """Replaces each part that is given, and leaves the others. An empty one erases its part."""

    id: int
    _: KW_ONLY
    name: str | None = None
    type: str | None = None
    priority: Priority | None = None
    tags: Sequence[str] | None = None


@dataclass(frozen=True)
class Retire:
    """Takes it out of the world. A vehicle's riders are left where it stood.

    If two entities have the id, give the `region`, `tick` and `hops` of the one that you mean.
    """

    id: int
    region: int | None = None
    tick: int | None = None
    hops: int | None = None


@dataclass(frozen=True)
class Board:
    """A person boards a vehicle or aircraft within 100 m and in the same region.

    It must be their own agency's, or have invited their agency.
    """

    id: int
    vehicle: int


@dataclass(frozen=True)
class Alight:
    """A rider gets off, and stands where the vehicle is."""

    id: int


@dataclass(frozen=True)
class Invite:
    """Lets this agency's people board a vehicle or aircraft, in place of any invited before.

    `None` withdraws the invitation. Those who are aboard already stay.
    """

    id: int
    agency: str | None


@dataclass(frozen=True)
class SetDown:
    """Puts off the riders whom a vehicle had to invite, and withdraws its invitation."""

    id: int


@dataclass(frozen=True)
class Offer:
    """Offers to lend an entity to another agency, in place of any offer before."""

    id: int
    agency: str


@dataclass(frozen=True)
class Accept:
    """Takes command of an entity that is offered to your agency."""

    id: int


@dataclass(frozen=True)
class Recall:
    """Ends a loan or an offer. Either side may."""

    id: int


@dataclass(frozen=True)
class Close:
    """From now on the region refuses exactly these kinds. Only its steward may."""

    region: int
    kinds: Sequence[Kind]


Command = (
    Spawn | Drive | Steer | Set | Label | Retire | Board | Alight | Invite | SetDown
    | Offer | Accept | Recall | Close
)  # fmt: skip


@dataclass(frozen=True)
class Receipt:
    """Where and when a command took effect, as that region has certified."""

    region: int
    tick: int
    entity: int | None
    """For a spawn, the new one. Only a `Close` has none."""

    @property
    def id(self) -> int:
        """The entity, for a command that has one."""
        if self.entity is None:
            raise InvalidError("closing a region takes effect on no entity")
        return self.entity


Answer = Receipt | BatonError


def _as_bytes(attributes: bytes | str) -> bytes:
    return attributes.encode() if isinstance(attributes, str) else attributes


def _encode(command: Command) -> wire.Command:
    match command:
        case Spawn(kind, at, speed_mps, plan, attributes, key):
            spawn = wire.Spawn(
                kind=encode_kind(kind),
                at=encode_place(at),
                speed_mps=speed_mps,
                plan=encode_plan(plan),
                attributes=_as_bytes(attributes),
                key=key,
                name=command.name or "",
                type=command.type or "",
                priority=encode_priority(command.priority),
                tags=as_list(command.tags),
            )
            return wire.Command(spawn=spawn)
        case Drive(entity, speed_mps, plan):
            drive = wire.Drive(id=entity, speed_mps=speed_mps, plan=encode_plan(plan))
            return wire.Command(drive=drive)
        case Steer(entity, heading_deg):
            return wire.Command(steer=wire.Steer(id=entity, heading_deg=heading_deg))
        case Set(entity, attributes):
            return wire.Command(set=wire.Set(id=entity, attributes=_as_bytes(attributes)))
        case Label(entity):
            label = wire.Label(
                id=entity,
                name=command.name,
                type=command.type,
                priority=encode_priority(command.priority),
                tags=None if command.tags is None else wire.Tags(tags=as_list(command.tags)),
            )
            return wire.Command(label=label)
        case Retire(entity, region, tick, hops):
            return wire.Command(retire=wire.Retire(id=entity, region=region, tick=tick, hops=hops))
        case Board(entity, vehicle):
            return wire.Command(board=wire.Board(id=entity, vehicle=vehicle))
        case Alight(entity):
            return wire.Command(alight=wire.Alight(id=entity))
        case Invite(vehicle, agency):
            return wire.Command(invite=wire.Invite(id=vehicle, agency=agency or ""))
        case SetDown(vehicle):
            return wire.Command(set_down=wire.SetDown(id=vehicle))
        case Offer(entity, borrower):
            return wire.Command(offer=wire.Offer(id=entity, agency=borrower))
        case Accept(entity):
            return wire.Command(accept=wire.Accept(id=entity))
        case Recall(entity):
            return wire.Command(recall=wire.Recall(id=entity))
        case Close(region, kinds):
            return wire.Command(close=wire.Close(region=region, kinds=map(encode_kind, kinds)))
    raise InvalidError(f"{command!r} is not a command, such as Spawn(...) or Drive(...)")


def encode_batches(commands: Iterable[Command]) -> Iterator[wire.Commands]:
    batch, size = wire.Commands(), 0
    for command in commands:
        try:
            encoded = _encode(command)
        except (TypeError, ValueError, OverflowError) as error:
            raise InvalidError(f"{type(command).__name__}: {error}") from None
        # The gateway would end the call unread, and leave the fate of all the others unknown.
        if (its_size := encoded.ByteSize()) > BATCH_BYTES:
            problem = f"{its_size:,} bytes are far more than any command may take"
            raise InvalidError(f"{type(command).__name__}: {problem}")
        batch.commands.append(encoded)
        size += its_size
        if len(batch.commands) == BATCH_COMMANDS or size >= BATCH_BYTES:
            yield batch
            batch, size = wire.Commands(), 0
    if batch.commands:
        yield batch


def in_uploads(batches: Iterable[wire.Commands]) -> list[list[wire.Commands]]:
    """The batches for each call."""
    uploads: list[list[wire.Commands]] = []
    size = 0
    for batch in batches:
        size += (its_size := batch.ByteSize())
        if not uploads or size > UPLOAD_BYTES_MAX:
            uploads.append([])
            size = its_size
        uploads[-1].append(batch)
    return uploads


def decode_answer(answer: wire.Answer) -> Answer:
    if answer.outcome == wire.OUTCOME_APPLIED:
        return Receipt(answer.region, answer.tick, answer.id if answer.HasField("id") else None)
    if answer.outcome == wire.OUTCOME_REJECTED:
        return error_for(answer.code, answer.message)
    unknown = OutcomeUnknownError(answer.message)
    unknown.ticket = answer.ticket or None
    return unknown
