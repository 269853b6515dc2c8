"""Command and watch a Baton world through your agency's gateway. Begin with `connect`."""

from .clock import Clock, Phase, Time
from .commands import (
    Accept,
    Alight,
    Answer,
    Board,
    Close,
    Command,
    Drive,
    Invite,
    Label,
    Offer,
    Recall,
    Receipt,
    Retire,
    Set,
    SetDown,
    Spawn,
    Steer,
)
from .counts import Counts, Grouping
from .entities import Entity, Kind, State
from .errors import (
    BatonError,
    ForbiddenError,
    ImpossibleError,
    InvalidError,
    NotFoundError,
    NotRunningError,
    OutcomeUnknownError,
    UnavailableError,
)
from .gateway import Gateway, connect
from .labels import LabelFilter, Priority
from .places import Area, Circle, Inside, LonLat, Metres, Place, Where
from .plans import Coast, Goto, Orbit, Patrol, Plan, Route, Stop, Wander
from .shapes import Revision, Shapes
from .tally import Failure, Tally
from .throttles import Throttle
from .tokens import Role, local_token
from .watch import Update, Watch
from .world import World

__all__ = [
    "Accept", "Alight", "Answer", "Area", "BatonError", "Board", "Circle", "Clock", "Close",
    "Coast", "Command", "Counts", "Drive", "Entity", "Failure", "ForbiddenError", "Gateway", "Goto",
    "Grouping", "ImpossibleError", "Inside", "InvalidError", "Invite", "Kind", "Label",
    "LabelFilter", "LonLat", "Metres", "NotFoundError", "NotRunningError", "Offer", "Orbit",
    "OutcomeUnknownError", "Patrol", "Phase", "Place", "Plan", "Priority", "Recall", "Receipt",
    "Retire", "Revision", "Role", "Route", "Set", "SetDown", "Shapes", "Spawn", "State", "Steer",
    "Stop", "Tally", "Throttle", "Time", "UnavailableError", "Update", "Wander", "Watch", "Where",
    "World", "connect", "local_token",
]  # fmt: skip
