"""What the faults and the load share: the world, the record, and what the subscribers have seen."""

import threading
import time

from . import clients
from .processes import Process
from .world import OUTAGE_S

SLOW_S = 20  # "within seconds", with room for a busy machine
STUCK_S = 60


class Stuck(Exception):
    """The world did not recover, so the run cannot go on."""


def says_whole(status):
    """Whether `baton status` found no fault, except that a proven liar has a seat.

    The witness's liars keep their seats when they turn honest, so the code stays 3.
    `check_status` holds those who are named against those who lied.
    """
    said = status.value
    has_liar = status.code == 3 and bool(said.get("seated_liars"))
    is_sound = has_liar and said["ok"] and said["is_whole"] and not said["recorders_at_risk"]
    return status.ok or is_sound


class Stage:
    def __init__(self, world, record):
        self.world, self.baton, self.record = world, world.baton, record
        self.load_ends, self.calm = threading.Event(), threading.Event()
        self.calm.set()
        self.ticks = dict.fromkeys(world.regions, 0)
        self.moved_at, self.longest_standstill = record.now(), 0.0
        self.schedule_told = 0
        self.speed, self.tick_due = 1, 0  # when the world was last healthy
        self.groups = {}  # each region's servers, when the world was last healthy
        self.dated = []  # one tick from each time that it was
        self.loaded, self.loaded_by, self.names = [], {}, {}
        self.excused = set()  # servers that were trusted after losing their votes
        self.keeps_a_quorum = True  # in this round
        watching = world.client_of(world.agencies[0])
        self.recorders = [
            Process(self.baton, it, f"record {it} {watching}")
            for it in ("recording", "second-recording")
        ]
        self.player = Process(
            self.baton, "player", f"inject events.csv {self.director('first')}", may_end=True
        )

    def start_recorders(self) -> None:
        """Each asks for its name and ends, and is started again once the operators approve it."""
        agency = self.world.agencies[0]
        for recorder in self.recorders:
            self.baton.run(f"record {recorder.name} {self.world.client_of(agency)}")
            self.baton.must(f"recorders approve {agency}/{recorder.name} --world operator")
            recorder.start()

    def director(self, folder):
        return f"--world {folder} --key operator/keys/{self.world.agencies[3]}.key"

    def on_tick(self, region, tick):
        if tick > max(self.ticks.values()):
            now = self.record.now()
            self.longest_standstill, self.moved_at = (
                max(self.longest_standstill, now - self.moved_at),
                now,
            )
        self.ticks[region] = tick

    def common_tick(self):
        return min(self.ticks.values())

    def operate(self, line, party=None):
        """A command by the operators, who hold every agency's key. Only a `party` is cut off."""
        return self.baton.run(f"{line} --world operator --json", party)

    def ticks_everywhere(self):
        """Whether every region goes on, and none is a second behind another."""
        before = max(self.ticks.values())
        time.sleep(1)
        return self.common_tick() > before

    def status(self, away=None, party=None):
        """`away` tells of a server that cannot vote, or be asked, for as long as this takes."""
        ran = self.operate("status --timeout 2", party)
        liars = [f"server-{it['server']}" for it in ran.value.get("seated_liars", [])]
        self.record.add("status", code=ran.code, away=away, is_whole=says_whole(ran), liars=liars)
        return ran

    def change_clock(self, line, party=None):
        """Gives the new clock if the operators were told that the change is in force."""
        if line.startswith(("pause", "step")):
            self.record.add("clock", runs=False)
        if line.startswith("speed"):
            self.record.add("speed_asked", speed=float(line.split()[1]))
        ran = self.operate(f"clock {line}", party)
        self.record.note(f"clock {line}: {ran.value if ran.ok else ran.error}")
        if not ran.ok:
            return None
        self.schedule_told = max(self.schedule_told, ran.value["schedule"])
        if ran.value["state"] == "running":
            self.record.add("clock", runs=True)
        return ran.value

    def eventually(self, promise, what, attempt, in_a_pause=False):
        """Gives the first true result of `attempt`. Only the time after the disturbance has ended
        counts.
        """
        since = time.monotonic()
        while not (result := attempt()):
            if not self.calm.is_set() or self.set_the_clock_going(despite_a_pause=not in_a_pause):
                since = time.monotonic()
            elif time.monotonic() - since > STUCK_S:
                pages = {it.name: it.page("healthz").strip() for it in self.world.servers}
                self.record.add("stuck", status=self.status().value, health=pages)
                self.record.complain(promise, f"no {what} {STUCK_S} s after the faults ended")
                raise Stuck
            time.sleep(0.3)
        if time.monotonic() - since > SLOW_S:
            self.record.complain(
                30, f"{what} took {time.monotonic() - since:.0f} s after the faults ended"
            )
        return result

    def set_the_clock_going(self, despite_a_pause):
        """If an outage or a pause has stopped the world, the operators let it go on."""
        state = self.record.now() - self.moved_at > 1 and self.operate(
            "clock --timeout 2"
        ).value.get("state")
        if state == "paused" and despite_a_pause:
            return self.change_clock("resume")
        if state == "interrupted":
            standstill = max(self.longest_standstill, self.record.now() - self.moved_at)
            if standstill < OUTAGE_S - 2:
                self.record.complain(
                    45, f"the world is interrupted, but stood still for only {standstill:.1f} s"
                )
            return self.change_clock("resume" if self.common_tick() % 3 else "catch-up")

    def is_well(self):
        for process in self.world.servers + self.world.gateways + self.recorders:
            process.start()  # one that ended by itself is in the record by now
        ran = self.status()
        clock = ran.value.get("clock") or {}
        if not says_whole(ran) or clock["state"] != "running" or clock["last_tick"] is not None:
            return False
        behind = ran.value["tick_due"] - self.common_tick()
        return (
            behind < 20 * clock["speed"]
            and all(it.is_healthy() for it in self.world.servers)
            and ran.value
        )

    def settle(self):
        """Waits until every server votes and every region is on time."""
        status = self.eventually(30, "healthy world", self.is_well)
        self.longest_standstill, by_number = 0.0, {it.number: it for it in self.world.servers}
        self.speed, self.tick_due = status["clock"]["speed"], status["tick_due"]
        self.groups = {
            it["region"]: [by_number[seat["server"]] for seat in it["replicas"]]
            for it in status["regions"]
        }
        if status["clock"]["schedule"] < self.schedule_told:
            self.record.complain(
                42, f"schedule {self.schedule_told} was in force, and now {status['clock']} is"
            )
        for evidence in status["evidence"]:
            culprits = {it["server"] for it in evidence["culprits"]}
            if not culprits or not culprits <= self.excused:
                self.record.complain(38, f"evidence against honest servers: {evidence}")
                self.excused |= culprits

    def note_the_schedule(self):
        """Records which tick is due at one moment. Call it just after `settle`."""
        now = clients.call(self.record, self.world.gateways[1], "time")
        clock = now.get("clock", {})
        # A gateway that has just been reconnected may have an old schedule.
        is_current = clock.get("phase") == "running" and clock["speed"] == self.speed
        if is_current and now["tick_due"] >= self.tick_due:
            since = self.record.now() + now["unix_ms"] / 1000 - time.time()
            self.record.add("due", tick=now["tick_due"], since=since, speed=self.speed)

    def note_the_past(self):
        """Asks when the newest tick was due, and again when each earlier round's was."""
        self.dated.append(self.common_tick())
        for tick in self.dated:
            answer = clients.call(self.record, self.world.gateways[1], f"time?tick={tick}")
            if "error" not in answer:
                self.record.add("dated", tick=tick, unix_ms=answer["unix_ms"])

    def read_again(self, region, ticks_ago):
        """A new subscriber asks for ticks that are well within `keep_ticks`."""
        last = self.common_tick()
        first = max(1, last - ticks_ago)
        reader = f"reader#{self.record.now()}"
        code, error = clients.subscribe(
            self, region, reader, first, f"--ticks {min(100, last - first + 1)} --timeout 10"
        )[1]()
        if code:
            self.record.complain(
                27,
                f"at tick {last}, region {region} cannot be read from tick {first}: {error[-200:]}",
            )
