"""Finding the token of a gateway that this user runs on this machine."""

import ipaddress
import os
from pathlib import Path
from typing import Literal, get_args

from .errors import ForbiddenError, InvalidError

Role = Literal["view", "command", "control"]
"""What a token allows. Each includes those before it."""

Metadata = tuple[tuple[str, str], ...]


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
