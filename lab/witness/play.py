"""One run: starts a world and its load, plays rounds of faults, and then collects what the world
has kept.
"""

import json
import random
import shutil
import signal
import threading
import time
import traceback
from collections import defaultdict
from functools import partial

from . import (
    agencies,
    clients,
    densities,
    disturbances,
    errands,
    hardships,
    mishaps,
    operations,
    pileups,
    power_cuts,
    quitters,
    reporters,
    splits,
    stalls,
    standbys,
    strains,
)
from .processes import HANG_S, Process
from .stage import Stage, Stuck
from .world import SHAPES, World

USERS_OF_EACH_GATEWAY = 3
TICKS_BETWEEN_ROWS = 15
CUSTODY_SAMPLE = 8


def are_drawn(rounds, seed, only):
    """Whether a run has the rounds of this module."""
    return seed >= rounds.FIRST_SEED or any(it.__name__ in only for it in rounds.WEIGHTS)


class Play:
    def __init__(self, baton, seed, seconds, first_port, only, crowd, commands_min, python):
        """`python` is the module `python_clients`, or None."""
        self.commands_min, self.python = commands_min, python
        self.baton, self.record, self.seed, self.seconds, self.only = (
            baton,
            baton.record,
            seed,
            seconds,
            only,
        )
        self.has_standbys = are_drawn(standbys, seed, only)
        shape, standby_s = SHAPES[seed % len(SHAPES)], self.has_standbys and standbys.WAIT_S
        shape = densities.WIDE if seed >= densities.FIRST_WIDE_SEED else shape
        self.world = World(baton, shape, first_port, crowd, self.rng("world"), standby_s)
        self.stage = Stage(self.world, self.record)
        self.subscribers, self.users, self.failures, self.counters = [], [], [], []

    def rng(self, purpose):
        return random.Random(f"{self.seed} {purpose}")

    def in_background(self, work):
        thread = threading.Thread(target=work, daemon=True)
        thread.start()
        return thread

    def on_failure(self, failure):
        """A mistake of the witness, in any of its threads, must not pass for a result."""
        self.failures.append(failure.exc_value)
        self.record.fail("".join(traceback.format_exception(failure.exc_value)))

    def run(self):
        threading.excepthook = self.on_failure
        try:
            try:
                self.begin()
                self.play_rounds()
                self.end_calmly()
            except Stuck:
                self.stage.load_ends.set()
            self.collect()
        finally:
            self.stage.load_ends.set()
            self.baton.kill_all()
            for child in self.subscribers:
                child.kill()
        if self.failures:
            raise self.failures[0]
        self.record.add("end")

    def begin(self):
        stage, world = self.stage, self.world
        self.write_event_list()
        for process in world.servers + world.gateways + [stage.player]:
            process.start()
        stage.start_recorders()
        genesis = stage.eventually(
            46, "snapshot before the start", lambda: stage.operate("snapshot").value
        )
        aircraft = clients.all_seen(genesis["entities"])
        self.record.add(
            "genesis",
            regions=list(world.regions),
            entities=aircraft,
            crowd=clients.crowd_in(genesis),
        )
        for entity in aircraft:
            stage.loaded.append(entity["id"])
            stage.names[entity["id"]] = entity["mark"]
            stage.loaded_by.setdefault(entity["agency"], []).append(entity["id"])
        for region in world.regions:
            self.in_background(lambda region=region: self.follow(region))
        stage.eventually(44, "start of the clock", lambda: stage.change_clock("start"))
        stage.settle()
        stage.note_the_schedule()
        users = [clients.CommandLineUser(stage, self.rng("command line"), "command line")]
        users += [
            clients.Watcher(stage, self.rng(it), it, regions)
            for it, regions in [("all", None), ("west", [0, 1])]
        ]
        for gateway in world.gateways:
            for name in (f"{gateway.name}-user-{it}" for it in range(USERS_OF_EACH_GATEWAY)):
                users.append(clients.GatewayUser(stage, self.rng(name), name, gateway))
            if self.python:
                name = f"{gateway.name}-python"
                users.append(self.python.PythonUser(stage, self.rng(name), name, gateway))
        if self.python:
            users.append(self.python.PythonWatcher(stage, self.rng("python"), "python"))
        if self.seed >= reporters.FIRST_SEED or "reports" in self.only:
            users += self.reporters()
        if self.seed >= quitters.FIRST_SEED or "quitters" in self.only:
            for gateway in world.gateways:
                name = f"{gateway.name}-quitter"
                users.append(quitters.Quitter(stage, self.rng(name), name, gateway))
        if self.seed >= densities.FIRST_SEED or "densities" in self.only:
            self.counters = self.make_counters()
        self.users = [self.in_background(it.run) for it in users + self.counters]

    def make_counters(self) -> list[densities.Counter]:
        usual = self.world.gateways[1]
        unused = self.world.gateway(usual.agency, "-unused", usual.party)
        unused.start()
        gateways = {f"{it.name}-counter": it for it in [*self.world.gateways, unused]}
        return [densities.Counter(self.stage, self.rng(it), it, gateways[it]) for it in gateways]

    def reporters(self):
        usual = self.world.gateways[0]
        doomed = self.world.gateway(usual.agency, "-doomed", usual.party)
        doomed.start()
        return [
            reporters.Reporter(self.stage, self.rng("reporter"), [usual, doomed], kills=False),
            reporters.Reporter(self.stage, self.rng("killer"), [doomed, usual], kills=True),
        ]

    def follow(self, region):
        """The subscriber whose ticks are taken as the region's history. It is never stopped or cut
        off.
        """
        child, follow = clients.subscribe(self.stage, region, "subscriber", 1, "--timeout 3600")
        self.subscribers.append(child)
        code, error = follow()
        if code != -signal.SIGKILL:
            self.record.complain(
                19,
                f"the subscriber of region {region} ended after tick {self.stage.ticks[region]}: "
                f"{error[-300:]}",
            )

    def write_event_list(self):
        """Aircraft that are spawned, renamed and retired. Every fifth spawn waits for a cue, which
        a round gives.
        """
        rows = ["number,time,cue,description,command"]
        for row in range(1, self.seconds * 3, 3):
            tick, cue = row * TICKS_BETWEEN_ROWS, "yes" if row % 30 == 28 else ""
            spawn = f"spawn aircraft --at 990,{900 + row % 200} --speed 300 --heading 80"
            rows.append(f'{row},tick {tick},{cue},,"{spawn} --attributes row-{row}"')
            rows.append(
                f"{row + 1},tick {tick + 2 * TICKS_BETWEEN_ROWS},,,set @{row} row-{row + 1}"
            )
            rows.append(f"{row + 2},tick {tick + 9 * TICKS_BETWEEN_ROWS},,,retire @{row}")
        (self.baton.folder / "events.csv").write_text("\n".join(rows) + "\n")

    def choose(self, weights, rng):
        impossible = set() if self.baton.clocks else set(strains.NEED_CLOCKS)
        with_splits = disturbances, hardships, strains, mishaps, splits, stalls
        for rounds in () if self.baton.isolated else with_splits:
            impossible |= rounds.NEED_ISOLATION
        choices = [it for it in weights if it not in impossible]
        choices = [it for it in choices if it.__name__ in self.only] or choices
        return rng.choices(choices, [weights[it] for it in choices])[0]

    def operation_weights(self):
        is_named = any(it.__name__ in self.only for it in hardships.WEIGHTS)
        has_hardships = is_named or self.seed >= hardships.FIRST_SEED
        weights = operations.WEIGHTS | (hardships.WEIGHTS if has_hardships else {})
        if not is_named and self.seed < hardships.FIRST_SEED_WITH_FULL_DISKS:
            weights.pop(hardships.fill_the_disks, None)
        for rounds in (strains, mishaps, errands, pileups, splits, power_cuts, agencies, stalls):
            weights |= rounds.WEIGHTS if are_drawn(rounds, self.seed, self.only) else {}
        if self.has_standbys:  # its server would stand by, and might take over unasked
            del weights[operations.add_a_server]
            weights |= standbys.WEIGHTS
        return weights

    def disturb(self, disturbance, delay, number):
        try:
            time.sleep(delay)
            disturbance(self.stage, self.rng(f"disturbance {number}"))
        finally:
            self.stage.calm.set()

    def goes_on(self, ends):
        lacks_commands = self.record.counts["command"] < self.commands_min
        return (self.record.now() < ends or lacks_commands) and not self.failures

    def play_rounds(self):
        stage, rng, ends, number = (
            self.stage,
            self.rng("rounds"),
            self.record.now() + self.seconds,
            0,
        )
        while self.goes_on(ends):
            number += 1
            operation = self.choose(self.operation_weights(), rng)
            disturbance = self.choose(disturbances.WEIGHTS, rng)
            if (
                operation in operations.PAUSE_THE_CLOCK
                and disturbance is disturbances.pause_and_restart
            ):
                disturbance = disturbances.stop_many
            head_start = rng.uniform(-2, 3)  # of the operation
            stage.keeps_a_quorum = (
                operation in operations.LEAVE_A_QUORUM
                and disturbance in disturbances.LEAVE_A_QUORUM
            )
            print(
                f"{self.record.now():6.1f} s  round {number}: {operation.__name__}, with "
                f"{disturbance.__name__}",
                flush=True,
            )
            self.record.add(
                "round",
                number=number,
                operation=operation.__name__,
                disturbance=disturbance.__name__,
                keeps_a_quorum=stage.keeps_a_quorum,
            )

            stage.calm.clear()
            self.in_background(partial(self.disturb, disturbance, max(0, head_start), number))
            time.sleep(max(0, -head_start))
            operation(stage, self.rng(f"operation {number}"))
            stage.calm.wait()
            stage.settle()
            self.record.add("settled")
            stage.note_the_schedule()
            stage.note_the_past()
            reader = self.rng(f"reader {number}")
            stage.read_again(
                reader.choice(self.world.regions), reader.randrange(50, self.world.keep_ticks // 2)
            )
            if (census := stage.operate("snapshot --kind fire")).ok:
                self.record.add(
                    "census", tick=census.value["tick"], crowd=clients.crowd_in(census.value)
                )
            if self.baton.run(
                f"inject events.csv --cue {30 * number - 2} {stage.director('first')}"
            ).ok:
                self.record.add("cue", row=30 * number - 2)
            time.sleep(1)

    def end_calmly(self):
        stage = self.stage
        self.record.add("calm", tick=stage.common_tick())
        stage.load_ends.set()
        for user in self.users:
            user.join(2 * HANG_S)
            if user.is_alive():
                self.record.complain(32, "a client's call has not returned in a healthy world")
        time.sleep(3)
        last = stage.eventually(44, "last pause", lambda: stage.change_clock("pause"))["last_tick"]
        stage.eventually(
            41, "arrival at the last pause", lambda: stage.common_tick() >= last, in_a_pause=True
        )
        time.sleep(2)
        if set(stage.ticks.values()) != {last}:
            self.record.complain(
                41, f"the last pause is at tick {last}, but the regions are at {stage.ticks}"
            )
        for counter in self.counters:
            densities.await_the_pause(stage, counter.gateway, last)

    def collect(self):
        stage, baton = self.stage, self.baton
        stage.player.retire()
        report = baton.must(f"inject events.csv --report --json {stage.director('first')}")
        self.record.add(
            "rows",
            agency=self.world.agencies[3],
            ticks_between=TICKS_BETWEEN_ROWS,
            rows=report.value["rows"],
        )
        for recorder in stage.recorders:
            recorder.kill(signal.SIGTERM)
            audit = baton.run(f"audit {recorder.name} --world first --json")
            self.record.add(
                "audit",
                name=recorder.name,
                code=audit.code,
                report=audit.value,
                error=audit.error[-300:],
            )
        for process in self.world.servers + self.world.gateways:
            process.retire()
        self.search_logs()
        self.audit_damaged_copies()
        self.trace_custody(self.export())
        self.branch()

    def search_logs(self):
        tokens = [it for gateway in self.world.gateways for it in gateway.tokens.iterdir()]
        for file in tokens + list((self.baton.folder / "operator/keys").glob("*.key")):
            if file.stat().st_mode & 0o077:
                self.record.complain(68, f"others can read {file.name}")
        for log in (self.baton.folder / "logs").iterdir():
            text = log.read_text()
            if any(it.read_text().strip() in text for it in tokens):
                self.record.complain(68, f"a token is in {log.name}")
            if "panicked" in text:
                self.record.complain(32, f"{log.name}: {text[text.index('panicked') :][:300]}")

    def audit_damaged_copies(self):
        """The recorder was stopped in good order, so all that is damaged had been synced."""
        rng, copy = self.rng("damage"), self.baton.folder / "damaged-recording"
        shutil.copytree(self.baton.folder / "recording", copy)
        part = max(copy.glob("*.part"), key=lambda it: it.stat().st_size)
        whole = part.read_bytes()
        at = rng.randrange(len(whole) * 9 // 10)
        for how, middle in [("changed", bytes([whole[at] ^ 0x10])), ("left out", b"")]:
            part.write_bytes(whole[:at] + middle + whole[at + 1 :])
            ran = self.baton.run(f"audit {copy.name} --world first --json")
            self.record.add("damaged_audit", how=how, byte=at, code=ran.code)
        shutil.rmtree(copy)

    def export(self):
        """`baton watch` does not show attributes or places, so they come from an export of every
        tick.

        Gives the ids of all that were exported.
        """
        file, ticks = self.baton.folder / "tracks.geojson", defaultdict(list)
        for kind in clients.KINDS:
            self.baton.must(f"export recording {file} --kind {kind} --world first")
            with open(file) as lines:
                for row in (
                    json.loads(it.rstrip(",\n"))["properties"]
                    for it in lines
                    if it.startswith('{"type":"Feature",')
                ):
                    mark = bytes.fromhex(row["attributes"]).decode()
                    ticks[row["tick"]].append(
                        [
                            row["entity"],
                            row["region"],
                            row["hops"],
                            mark,
                            row["aboard"],
                            row["x_m"],
                            row["y_m"],
                        ]
                    )
            file.unlink()
        for tick in sorted(ticks):
            self.record.add("exported", tick=tick, rows=ticks[tick])
        return sorted({row[0] for rows in ticks.values() for row in rows})

    def trace_custody(self, entities):
        """Asks for the owners of one loaded aircraft, which crosses often, and of some others."""
        others = self.rng("custody").sample(entities, min(len(entities), CUSTODY_SAMPLE))
        for entity in self.stage.loaded[:1] + others:
            ran = self.baton.run(f"custody {entity} recording --world first --json")
            self.record.add(
                "custody",
                entity=entity,
                code=ran.code,
                error=ran.error[-300:],
                owners=[[it["since"], it["region"]] for it in ran.value.get("owners", [])],
                retired=(ran.value.get("retired") or {}).get("tick"),
                until=ran.value.get("until"),
            )

    def branch(self):
        """Branches both recordings at one tick, reads it, and plays the event list there."""
        baton, folder = self.baton, self.baton.folder
        tick = self.rng("branch").randint(1, max(1, self.stage.common_tick() - 50))
        shutil.copytree(folder / "first/injects", folder / "operator/injects", dirs_exist_ok=True)
        made = [
            baton.run(f"branch {it.name} branch-of-{it.name} --world operator --at {tick} --json")
            for it in self.stage.recorders
        ]
        if not all(it.ok for it in made) or made[0].value["id"] != made[1].value["id"]:
            return self.record.complain(
                58, f"two branches at tick {tick}: {[it.error or it.value['id'] for it in made]}"
            )
        name = "branch-of-recording"
        baton.must(f"init-disks {name}")
        servers = Process(baton, "branch", f"up {name}")
        player = Process(
            baton, "branch-player", f"inject events.csv {self.stage.director(name)}", may_end=True
        )
        try:
            servers.start()
            first = baton.run(f"snapshot --world {name} --json --timeout 30")
            player.start()
            baton.run(f"clock start --world {name}")
            time.sleep(3)
            later = baton.run(f"snapshot --world {name} --json --timeout 30")
        finally:
            player.kill()
            servers.kill(signal.SIGTERM)
        if not (first.ok and later.ok and later.value["tick"] > tick):
            return self.record.complain(
                58, f"the branch at tick {tick} does not run: {first.error} {later.error}"
            )
        report = baton.must(f"inject events.csv --report --json {self.stage.director(name)}").value[
            "rows"
        ]
        entities, later = (clients.all_seen(it.value["entities"]) for it in (first, later))
        self.record.add(
            "branch",
            tick=tick,
            entities=entities,
            later=later,
            crowd=clients.crowd_in(first.value),
            rows=report,
        )
