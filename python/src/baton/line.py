"""The line to a gateway, and what is shown on it in place of a token where there is no TLS.

Once a gateway has stopped, any user of its machine may listen on its port. So without TLS the token
stays here, and each call bears a pass that is good only for one run of one gateway.
"""

import hmac
import threading
from collections.abc import Callable
from typing import TypeVar

import grpc

from .errors import ForbiddenError, Metadata, said_with
from .proofs import Challenger
from .tokens import is_another_users_port
from .v1.gateway_pb2_grpc import GatewayStub

T = TypeVar("T")
Dial = Callable[[], grpc.Channel]
"""Makes a channel that shares its connections with no other."""


class Line:
    def __init__(self, channel: grpc.Channel, address: str, token: str | None) -> None:
        self._channels, self.stub, self.address = [channel], GatewayStub(channel), address
        self.auth: Metadata = _bearing(token) if token else ()
        self._meant: Metadata = ()

    def close(self) -> None:
        for channel in self._channels:
            channel.close()

    def keep_to(self, world: str) -> None:
        """Has a gateway of any other world refuse each `call`. A branch's has the same tokens."""
        self._meant = (("baton-world", world),)

    def call(self, request: Callable[[Metadata], T]) -> T:
        """Makes a call, and makes it again if it was refused for want of a new pass."""
        shown = self.auth
        try:
            return request(shown + self._meant)
        except grpc.RpcError as error:
            if not self.renew(shown, error):
                raise
        return request(self.auth + self._meant)

    def renew(self, shown: Metadata, error: grpc.RpcError) -> bool:
        """Whether there is now something better to show than what was refused with this error."""
        return False


class PlainLine(Line):
    """A line to `local`, a loopback address. With `is_direct`, the gateway itself listens there."""

    def __init__(
        self, dial: Dial, address: str, token: str | None, local: str, is_direct: bool
    ) -> None:
        channel = dial()
        if token:
            channel = grpc.intercept_channel(channel, Challenger(token, run=""))
        super().__init__(channel, address, None)
        self._dial, self._token, self._local = dial, token, local
        self._renewing = threading.Lock()
        self._listens_on = local if is_direct else None

    def renew(self, shown: Metadata, error: grpc.RpcError) -> bool:
        run = said_with(error, "baton-run")
        if not run or not self._token:
            return False
        # An impostor could pass on the run of a gateway that has our token and another port.
        listens_on = run.rpartition("/")[0]
        if self._listens_on is None and (
            listens_on == self._local or not is_another_users_port(self._local)
        ):
            self._listens_on = listens_on
        if listens_on != self._listens_on:
            raise ForbiddenError(
                f"what answers at {self.address} speaks for a gateway at {listens_on}, "
                "and may be an impostor: connect to the gateway's own address, or over TLS"
            )
        auth = _bearing(hmac.digest(self._token.encode(), run.encode(), "sha256").hex())
        with self._renewing:
            if auth != self.auth:
                # An impostor may have kept our connection, and given the port back to the gateway.
                # A new one leads to that run, or else the run is over. The stub changes first, so
                # that no thread sends the new pass the old way. Calls may still be open there.
                channel = grpc.intercept_channel(self._dial(), Challenger(self._token, run))
                self._channels.append(channel)
                self.stub = GatewayStub(channel)
                self.auth = auth
        return auth != shown


def _bearing(secret: str) -> Metadata:
    return (("authorization", f"Bearer {secret}"),)
