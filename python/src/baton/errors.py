"""What can go wrong, sorted by what to do about it. Messages say what to change."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import cast

import grpc

Metadata = tuple[tuple[str, str], ...]


class BatonError(Exception):
    """Anything that the gateway refused or could not do."""


class InvalidError(BatonError, ValueError):
    """A value is missing, unknown or out of range."""


class ForbiddenError(BatonError):
    """The token is wrong or allows too little, or the entity or region is another agency's."""


class NotFoundError(BatonError, LookupError):
    """There is no such entity, or it has been retired."""


class ImpossibleError(BatonError):
    """It had no effect, and may work later: the bus is too far off, or a quota is used up."""


class NotRunningError(ImpossibleError):
    """The world is not started, paused or interrupted, so the command was not sent."""


class UnavailableError(BatonError, ConnectionError):
    """The gateway, or a region that it needs, cannot be reached."""


class OutcomeUnknownError(BatonError):
    """It may have taken effect, or may yet. Repeat only what has a key."""

    ticket: str | None = None
    """What `Gateway.look_up` takes, if the gateway may yet learn what became of the command."""


_Status = grpc.StatusCode
# The table of errors in docs/gateway.md.
_KINDS: dict[type[BatonError], tuple[str | grpc.StatusCode, ...]] = {
    InvalidError: ("invalid", "out_of_range", _Status.INVALID_ARGUMENT, _Status.OUT_OF_RANGE),
    ForbiddenError: ("forbidden", _Status.PERMISSION_DENIED, _Status.UNAUTHENTICATED),
    NotFoundError: ("not_found", "retired", _Status.NOT_FOUND),
    ImpossibleError: (
        *("impossible", "expired", "overtaken", "exhausted"),
        *(_Status.RESOURCE_EXHAUSTED, _Status.FAILED_PRECONDITION, _Status.ABORTED),
    ),
    NotRunningError: ("not_started", "paused", "interrupted"),
    UnavailableError: ("unavailable", _Status.UNAVAILABLE),
    OutcomeUnknownError: ("unknown", _Status.DEADLINE_EXCEEDED),
}
# What gRPC makes of a proxy that resets a call, or answers it with a page of its own.
_OF_A_BROKEN_LINE = (_Status.INTERNAL, _Status.UNKNOWN, _Status.CANCELLED)


def error_for(code: str | grpc.StatusCode, message: str) -> BatonError:
    return next((kind for kind, codes in _KINDS.items() if code in codes), BatonError)(message)


def said_with(error: grpc.RpcError, key: str) -> str | None:
    """What the gateway has put in an error's metadata."""
    return dict(cast(Metadata, error.trailing_metadata() or ())).get(key)


def is_gateways_word(error: grpc.RpcError) -> bool:
    """Whether the gateway failed the whole call. If not, it may have done what it was asked."""
    return said_with(error, "baton-code") is not None


def cause_of(error: grpc.RpcError) -> str:
    cause = error.details() or error.code().name
    if "status: 413" in cause:
        return f"a proxy refused its size, so raise its limit (client_max_body_size): {cause}"
    return cause


def from_call(error: grpc.RpcError, address: str) -> BatonError:
    code, message = error.code(), cause_of(error)
    if code in _OF_A_BROKEN_LINE and not is_gateways_word(error):
        code = _Status.UNAVAILABLE
    if code == _Status.UNAVAILABLE:
        message = f"the gateway at {address} cannot serve this: {message}"
    return error_for(code, message)


@contextmanager
def plainly(address: str) -> Iterator[None]:
    """Turns gRPC's errors into ours."""
    try:
        yield
    except grpc.RpcError as error:
        raise from_call(error, address) from None


@contextmanager
def encoding(what: str) -> Iterator[None]:
    """Turns a value that a message cannot hold into our error."""
    try:
        yield
    except InvalidError:
        raise
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidError(f"{what}: {error}") from None
