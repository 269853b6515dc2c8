"""The line to a gateway: a channel over TLS, and what each call bears."""

import os
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import Any, TypeVar, cast

import grpc

from . import calls
from .errors import Metadata
from .v1.command_pb2 import Commands
from .v1.gateway_pb2 import GetTimeRequest
from .v1.gateway_pb2_grpc import GatewayStub

WORLD_HEADER = "baton-world"
# gRPC waits up to a second between tries to connect, and meanwhile fails every call at once.
RECONNECT_S = 2
RETRY_S = 0.1
PING_TIMEOUT_S = 5
# A slower ping may be behind a large upload, so the next go on a connection of their own.
CROWDED_AFTER_S = 1
# The most that one call sends, unless it cannot be split. By default nginx cuts one off at 1 MiB.
UPLOAD_BYTES_MAX = 1_000_000

T = TypeVar("T")


class Line:
    def __init__(self, dial: Callable[..., grpc.Channel], address: str, token: str | None) -> None:
        self._dial, self.address, self.is_closed = dial, address, False
        # By process, and by whether it is for pings alone. A fork must leave its parent's alone,
        # since they share the socket.
        self._ends: dict[tuple[int, bool], tuple[grpc.Channel, GatewayStub]] = {}
        self._is_crowded = False
        self.auth: Metadata = (("authorization", f"Bearer {token}"),) if token else ()
        self.metadata: Metadata = self.auth

    @property
    def stub(self) -> GatewayStub:
        return self._stub(is_apart=False)

    def _stub(self, is_apart: bool) -> GatewayStub:
        if (end := (os.getpid(), is_apart)) not in self._ends:
            channel = self._dial(*[("grpc.use_local_subchannel_pool", 1)] * is_apart)
            self._ends.setdefault(end, (channel, GatewayStub(channel)))
            if self.is_closed:
                self.close()
        return self._ends[end][1]

    def close(self) -> None:
        self.is_closed = True
        for is_apart in (False, True):
            if own := self._ends.get((os.getpid(), is_apart)):
                own[0].close()

    def keep_to(self, world: str) -> None:
        """Has a gateway of any other world refuse `metadata`. A branch's has the same tokens."""
        self.metadata = (*self.auth, (WORLD_HEADER, world))

    def begin_call(self) -> AbstractContextManager[calls.Call]:
        return calls.begin(self._greet, self._ping)

    def _greet(self, headers: Metadata) -> Metadata:
        return _once_connected(lambda: self._ask_time(self.stub, headers, None))

    def _ping(self, headers: Metadata) -> Metadata:
        timeout_s = PING_TIMEOUT_S if self._is_crowded else CROWDED_AFTER_S
        try:
            return self._ask_time(self._stub(is_apart=self._is_crowded), headers, timeout_s)
        except grpc.RpcError as error:
            self._is_crowded |= error.code() == grpc.StatusCode.DEADLINE_EXCEEDED
            return ()
        # The channel has been closed.
        except ValueError:
            return ()

    def _ask_time(self, stub: GatewayStub, headers: Metadata, timeout_s: float | None) -> Metadata:
        """The cheapest call that there is, for the headers of its answer."""
        _, call = stub.GetTime.with_call(
            GetTimeRequest(), timeout=timeout_s, metadata=self.metadata + headers
        )
        return cast(Metadata, tuple(call.initial_metadata() or ()))

    def send_many(self, batches: Sequence[Commands], headers: Metadata) -> Any:
        """Begins a call of `SendMany`. If this raises gRPC's error, no command has been sent."""
        return _once_connected(lambda: self._send_once_heard(batches, headers))

    def _send_once_heard(self, batches: Sequence[Commands], headers: Metadata) -> Any:
        decided, is_heard = threading.Event(), False

        def held_back() -> Iterator[Commands]:
            # An answer shows that the gateway hears us. A header would not do: nginx holds it back.
            yield Commands()
            decided.wait()
            yield from batches if is_heard else ()

        call = self.stub.SendMany(held_back(), metadata=self.metadata + headers)
        try:
            is_heard = next(call, None) is not None
        except BaseException:
            call.cancel()
            raise
        finally:
            decided.set()
        return call


def _once_connected(attempt: Callable[[], T]) -> T:
    give_up = time.monotonic() + RECONNECT_S
    while True:
        try:
            return attempt()
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.UNAVAILABLE or time.monotonic() > give_up:
                raise
        time.sleep(RETRY_S)


def is_taken_up(call: Any) -> bool:
    """Whether a gateway serves a stream. It waits for the stream's header, or for its end."""
    return WORLD_HEADER in dict(call.initial_metadata() or ())
