"""Tests of open bugs. Once a bug is fixed, take its mark off, and write `assert` for `demand`."""

import time

import pytest


class StillOpenError(AssertionError):
    """Only this is expected, so a set-up that has broken fails its test."""


def known(issue):
    return pytest.mark.xfail(strict=True, raises=StillOpenError, reason=f"known issue {issue}")


def demand(is_right, seen=""):
    if not is_right:
        raise StillOpenError(seen)


def within(seconds, check):
    """Whether `check` becomes true in that time."""
    deadline = time.monotonic() + seconds
    while not (result := check()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result
