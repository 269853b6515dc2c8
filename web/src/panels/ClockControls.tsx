/** What the clock is doing and, for a page with the control token, the director's buttons. */

import { useEffect, useRef, useState } from "preact/hooks";
import { post, Refusal } from "../gateway/http";
import type { Clock, ClockChange } from "../gateway/types";
import type { Picture } from "../model/picture";
import { capitalised, clockState, count } from "../model/words";
import { Prose } from "./Prose";

const SPEEDS = [0.1, 0.5, 1, 2, 5, 10];

type Button = [label: string, change: ClockChange];

function buttons({ phase, speed }: Clock, tickHz: number): Button[] {
  const resume: Button = [speed === 1 ? "Resume" : `Resume at ${speed}×`, { change: "resume" }];
  const step: Button = ["Step 1 s", { change: "step", ticks: tickHz }];
  const all: Record<Clock["phase"], Button[]> = {
    not_started: [["Start", { change: "start" }]],
    running: [["Pause", { change: "pause" }]],
    paused: [resume, step],
    interrupted: [resume, ["Catch up", { change: "catch_up" }]],
  };
  return all[phase];
}

function plans(clock: Clock): string {
  const plan = (words: string, unixMs: number | null) =>
    unixMs ? ` ${words} ${new Date(unixMs).toLocaleString("en-GB")}.` : "";
  return (
    plan("It runs from", clock.runs_from_unix_ms) +
    plan("Its speed changes at", clock.speed_changes_at_unix_ms) +
    plan("It pauses at", clock.pauses_at_unix_ms)
  );
}

/** Asks before a change that cannot be undone, or that upsets what has been planned. */
function isMeant({ change }: ClockChange, clock: Clock): boolean {
  if (change === "catch_up") return confirm("Play all the missed time? It cannot be undone.");
  const ofSpeed = clock.speed_changes_at_unix_ms ? "moves or calls off" : "moves";
  const effect = change === "speed" ? ofSpeed : "calls off";
  return !plans(clock) || confirm(`This ${effect} what is planned for the world.${plans(clock)}`);
}

export function ClockControls({ picture, canDirect }: { picture: Picture; canDirect: boolean }) {
  const [isBusy, setBusy] = useState(false);
  const [problem, setProblem] = useState<string | null>(null);
  const { world } = picture;
  const { clock, unreachable } = picture.status.value;
  const state = clock && `${capitalised(clockState(clock))}.${plans(clock)}`;
  // What went wrong with one press is no news once the clock has changed.
  useEffect(() => setProblem(null), [state]);
  // Nor once a server is back, since it may have been refused for want of that one.
  const down = useRef(unreachable.length);
  useEffect(() => {
    if (unreachable.length < down.current) setProblem(null);
    down.current = unreachable.length;
  }, [unreachable.length]);
  // To a viewer, the header says all that there is unless something is planned.
  if (!clock || !(canDirect || plans(clock))) return null;
  const ask = async (change: ClockChange) => {
    if (!isMeant(change, clock)) return;
    setBusy(true);
    setProblem(
      await post("v1/clock", change).then(
        () => null,
        (error: Error) =>
          error instanceof Refusal
            ? error.message
            : "No answer: the clock may have changed, or may yet.",
      ),
    );
    setBusy(false);
  };
  const button = ([label, change]: Button, isInForce = false) => (
    <button key={label} type="button" disabled={isBusy || isInForce} onClick={() => ask(change)}>
      {label}
    </button>
  );
  const speedButton = (speed: number) =>
    button([`${speed}×`, { change: "speed", speed }], speed === clock.speed);
  return (
    <section class="clock">
      <h2>Clock</h2>
      {canDirect && (
        <div class="buttons">{buttons(clock, world.tick_hz).map((it) => button(it))}</div>
      )}
      {canDirect && clock.phase === "running" && (
        <div class="speeds">
          {SPEEDS.filter((speed) => speed <= world.speed_max).map(speedButton)}
        </div>
      )}
      <output class="quiet">{isBusy ? "Asking the other agencies…" : state}</output>
      {problem && !isBusy && (
        <output class="bad">
          {unreachable.length > 0 && `${count(unreachable.length, "server")} cannot be reached. `}
          <Prose text={problem} />
        </output>
      )}
    </section>
  );
}
