"""Finding the token and the certificate of a gateway that this user runs on this machine."""

import ipaddress
import os
from pathlib import Path
from typing import Literal, get_args

from .errors import ForbiddenError, InvalidError

Role = Literal["view", "command", "control"]
"""What a token allows. Each includes those before it."""


def loopback_address(address: str) -> str | None:
    """`address` as `IP:PORT`, if it is on this machine's loopback interface."""
    host, _, port = address.rstrip("/").rpartition("://")[2].rpartition(":")
    host = "127.0.0.1" if host.lower() == "localhost" else host
    try:
        is_loopback = ipaddress.ip_address(host.strip("[]")).is_loopback and port.isdigit()
    except ValueError:
        return None
    return f"{host}:{port}" if is_loopback else None


def local_token(address: str, role: Role) -> str | None:
    """The token for `role` of the gateway at `address`, if this user runs it on this machine."""
    if role not in get_args(Role):
        raise InvalidError(f"role: give one of {', '.join(get_args(Role))}, not {role}")
    return local_file(address, f"{role}.token")


def state_folder() -> Path:
    """Raises `FileNotFoundError` if this user has none."""
    try:
        return Path(os.environ.get("XDG_STATE_HOME") or "~/.local/state").expanduser() / "baton"
    except RuntimeError:
        raise FileNotFoundError("there is no home folder") from None


def local_file(address: str, name: str) -> str | None:
    """Follows the link that a running gateway keeps to its folder of tokens."""
    if not (local := loopback_address(address)):
        return None
    try:
        return (state_folder() / "gateways" / local / name).read_text().strip()
    except FileNotFoundError:
        return None
    except OSError as error:
        raise ForbiddenError(f"cannot read the gateway's {name}: {error}") from None
