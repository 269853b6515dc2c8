"""Finding the token of a gateway that this user runs on this machine."""

import ipaddress
import os
import sys
from pathlib import Path
from typing import Literal, get_args

from .errors import ForbiddenError, InvalidError

Role = Literal["view", "command", "control"]
"""What a token allows. Each includes those before it."""

# A socket's state, as Linux lists it.
LISTENING = "0A"


def loopback_address(target: str) -> str | None:
    """`target` as `IP:PORT`, if it is on this machine's loopback interface.

    `localhost` is pinned to 127.0.0.1, or a token could go to another user's program on [::1].
    """
    host, _, port = target.rpartition(":")
    host = "127.0.0.1" if host.lower() == "localhost" else host
    try:
        is_loopback = ipaddress.ip_address(host.strip("[]")).is_loopback and port.isdigit()
    except ValueError:
        return None
    return f"{host}:{port}" if is_loopback else None


def is_another_users_port(local: str) -> bool:
    """Whether a user other than this one or root listens there. Only Linux tells."""
    host, _, port = local.rpartition(":")
    ours = ipaddress.ip_address(host.strip("[]"))
    tables = [it for it in map(Path, ["/proc/net/tcp", "/proc/net/tcp6"]) if it.exists()]
    owners = set()
    for line in (line for table in tables for line in table.read_text().splitlines()[1:]):
        _, address, _, state, _, _, _, user, *_ = line.split()
        words, _, its_port = address.partition(":")
        if state == LISTENING and int(its_port, 16) == int(port):
            parts = (int(words[n : n + 8], 16) for n in range(0, len(words), 8))
            its = ipaddress.ip_address(b"".join(it.to_bytes(4, sys.byteorder) for it in parts))
            if its.is_unspecified or ours in (its, getattr(its, "ipv4_mapped", None)):
                owners.add(int(user))
    # It has just answered, so if nobody listens now, somebody is hiding.
    return bool(tables) and not (owners and owners <= trusted_users())


def trusted_users() -> set[int]:
    """Those who could read our tokens anyway."""
    return {0, os.getuid()}


def local_token(address: str, role: Role) -> str | None:
    """Follows the link that a running gateway keeps to its folder of tokens."""
    if role not in get_args(Role):
        raise InvalidError(f"role: give one of {', '.join(get_args(Role))}, not {role}")
    local = loopback_address(address.rstrip("/").rpartition("://")[2])
    if not local:
        return None
    state = Path(os.environ.get("XDG_STATE_HOME") or "~/.local/state").expanduser()
    try:
        return (state / "baton" / "gateways" / local / f"{role}.token").read_text().strip()
    except FileNotFoundError:
        return None
    except OSError as error:
        raise ForbiddenError(f"cannot read the gateway's {role} token: {error}") from None
