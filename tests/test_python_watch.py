"""A Python watch whose gateway comes and goes."""

from types import SimpleNamespace

import baton
import pytest
from baton.line import is_taken_up
from baton.v1 import entity_pb2, gateway_pb2
from baton.v1.gateway_pb2 import Stale, Update
from baton.watch import Watch

SERVED = (("baton-world", "a"),)


def truck(id, region):
    kind, state = entity_pb2.KIND_VEHICLE, entity_pb2.STATE_FREE
    return entity_pb2.Entity(id=id, region=region, kind=kind, state=state)


class Call:
    """Gives its updates, and then ends as a gateway that stops does."""

    def __init__(self, *updates, headers=SERVED, on_end=lambda: None):
        self.updates, self.headers, self.on_end = list(updates), headers, on_end

    def initial_metadata(self):
        return self.headers

    def __next__(self):
        if self.updates:
            return self.updates.pop(0)
        self.on_end()
        raise StopIteration


def watch_of(*calls):
    coming = iter(calls)
    line = SimpleNamespace(auth=(), is_closed=False, address="here")
    line.stub = SimpleNamespace(Watch=lambda *_, **__: next(coming))
    return Watch(line, gateway_pb2.WatchRequest(), patience_s=30)


def tables_and_gone(*updates):
    """After each update that follows a snapshot of trucks 0 to 2, each in the region of its id."""
    first = Update(world="a", reset=True, entities=[truck(n, n) for n in range(3)])
    watch = watch_of(Call(first, *updates))
    next(watch)
    return [(sorted(update.entities), update.gone) for update in (next(watch) for _ in updates)]


def stale(*regions):
    return [Stale(region=region) for region in regions]


def test_nobody_is_gone_because_a_new_snapshot_lacks_a_stale_region():
    assert tables_and_gone(
        Update(world="a", reset=True, entities=[truck(2, 2)], stale=stale(1)),
        Update(world="a", stale=stale(1)),
        Update(world="a", entities=[truck(0, 1), truck(1, 1)]),
    ) == [([1, 2], []), ([1, 2], []), ([0, 1, 2], [])]


def test_those_that_never_turn_up_leave_the_table_and_are_gone_once_no_region_is_stale():
    assert tables_and_gone(
        Update(world="a", reset=True, stale=stale(1, 2)),
        Update(world="a", stale=stale(2)),
        Update(world="a"),
        Update(world="a", reset=True),
    ) == [([1, 2], []), ([2], []), ([], [0, 1, 2]), ([], [])]


def test_a_stale_region_that_is_known_as_of_a_tick_has_only_the_entities_of_that_tick():
    as_of_a_tick = [Stale(region=1, tick=119)]
    assert tables_and_gone(
        Update(world="a", reset=True, stale=stale(1)),
        Update(world="a", stale=as_of_a_tick),
        Update(world="a", entities=[truck(1, 1)], stale=as_of_a_tick),
        Update(world="a", reset=True, stale=as_of_a_tick),
    ) == [([1], []), ([], []), ([1], []), ([], [])]


def test_the_entities_of_another_world_are_gone_at_once():
    branch = Update(world="b", reset=True, entities=[truck(0, 0)], stale=stale(1))
    assert tables_and_gone(branch) == [([0], [1, 2])]


@pytest.fixture
def a_minute_passes(monkeypatch):
    clock = SimpleNamespace(now=0)
    monkeypatch.setattr("baton.watch.time", SimpleNamespace(monotonic=lambda: clock.now))
    return lambda: setattr(clock, "now", clock.now + 60)


def test_each_restart_of_the_gateway_in_one_pause_gets_the_whole_patience(a_minute_passes):
    silent = [Call(on_end=a_minute_passes) for _ in range(3)]
    assert next(watch_of(*silent, Call(headers=()), Call(Update(tick=7)))).tick == 7


def test_a_gateway_that_stays_away_uses_the_patience_up(a_minute_passes):
    with pytest.raises(baton.UnavailableError):
        next(watch_of(Call(), Call(headers=(), on_end=a_minute_passes), Call(Update(tick=7))))


def test_a_real_gateway_shows_that_it_has_taken_up_a_watch(gateway):
    with baton.connect(gateway.address) as ours, ours.watch() as watch:
        next(watch)
        assert is_taken_up(watch._call)
