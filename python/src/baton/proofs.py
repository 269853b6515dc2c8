"""Believing only answers that prove that they come from a holder of our token.

Without TLS, whoever has a stopped gateway's port could say that a command has been applied. So each
call bears a new challenge, and the gateway answers it with a hash that takes the token to make.
"""

import hmac
import secrets
from collections.abc import Callable, Iterator
from typing import Any

import grpc

from .errors import Metadata

_Status = grpc.StatusCode
# These need no proof: the first asks for a pass, and the others claim nothing about the world.
NEED_NO_PROOF = {
    _Status.UNAUTHENTICATED,
    _Status.UNAVAILABLE,
    _Status.DEADLINE_EXCEEDED,
    _Status.CANCELLED,
}


class UnprovenError(grpc.RpcError):
    """It is handled as a connection that has broken."""

    def code(self) -> grpc.StatusCode:
        return _Status.UNAVAILABLE

    def details(self) -> str:
        return "the answer does not prove that it is the gateway's, and may be an impostor's"

    def trailing_metadata(self) -> Any:
        return ()


class Challenger(
    grpc.UnaryUnaryClientInterceptor,
    grpc.UnaryStreamClientInterceptor,
    grpc.StreamStreamClientInterceptor,
):
    """Challenges every call of one channel, on which the gateway's run is `run`."""

    def __init__(self, token: str, run: str) -> None:
        self._token, self._run = token, run

    def _begin(self, begin: Callable[..., Any], details: Any, request: Any) -> "_Challenged":
        challenge = secrets.token_hex(16)
        metadata: Metadata = (*(details.metadata or ()), ("baton-challenge", challenge))
        text = f"proof of {self._run} for {challenge}"
        proof = hmac.digest(self._token.encode(), text.encode(), "sha256").hex()
        return _Challenged(begin(details._replace(metadata=metadata), request), proof)

    def intercept_unary_unary(self, continuation: Any, details: Any, request: Any) -> Any:
        challenged = self._begin(continuation, details, request)
        challenged.checked(challenged.call.result)
        return challenged.call

    def intercept_unary_stream(self, continuation: Any, details: Any, request: Any) -> Any:
        return self._begin(continuation, details, request)

    def intercept_stream_stream(self, continuation: Any, details: Any, requests: Any) -> Any:
        return self._begin(continuation, details, requests)


class _Challenged:
    """A call that gives nothing until its proof has come."""

    def __init__(self, call: Any, proof: str) -> None:
        self.call, self._proof, self._is_proven = call, ("baton-proof", proof), False

    def cancel(self) -> None:
        self.call.cancel()

    def initial_metadata(self) -> Any:
        said = self.call.initial_metadata() or ()
        return said if self._proof in map(tuple, said) else ()

    def __iter__(self) -> Iterator[Any]:
        return self

    def __next__(self) -> Any:
        return self.checked(lambda: next(self.call))

    def checked(self, read: Callable[[], Any]) -> Any:
        try:
            message = read()
        except (grpc.RpcError, StopIteration):
            if self.call.code() not in NEED_NO_PROOF:
                # An answer with no message has all its metadata at its end.
                self._demand_proof(self.call.trailing_metadata())
            raise
        self._demand_proof(())
        return message

    def _demand_proof(self, trailing: Metadata | None) -> None:
        if not self._is_proven:
            said = [*(self.call.initial_metadata() or ()), *(trailing or ())]
            self._is_proven = self._proof in map(tuple, said)
        if not self._is_proven:
            self.cancel()
            raise UnprovenError from None
