/** What the clock is doing and, for a page with the control token, the director's buttons. */

import { useState } from "preact/hooks";
import { post, Refusal } from "../gateway/http";
import type { Clock, ClockChange } from "../gateway/types";
import type { Picture } from "../model/picture";
import { capitalised, clockState } from "../model/words";

const SPEEDS = [0.1, 0.5, 1, 2, 5, 10];

type Button = [label: string, change: ClockChange];

function buttons({ phase }: Clock, tickHz: number): Button[] {
  const resume: Button = ["Resume", { change: "resume" }];
  const step: Button = ["Step 1 s", { change: "step", ticks: tickHz }];
  const all: Record<Clock["phase"], Button[]> = {
    not_started: [["Start", { change: "start" }]],
    running: [["Pause", { change: "pause" }]],
    paused: [resume, step],
    interrupted: [resume, ["Catch up", { change: "catch_up" }]],
  };
  return all[phase];
}

function plans({ runs_from_unix_ms: from, pauses_at_unix_ms: until }: Clock): string {
  const date = (unixMs: number) => new Date(unixMs).toLocaleString("en-GB");
  return (
    (from ? ` It runs from ${date(from)}.` : "") + (until ? ` It pauses at ${date(until)}.` : "")
  );
}

export function ClockControls({ picture, canDirect }: { picture: Picture; canDirect: boolean }) {
  const [isBusy, setBusy] = useState(false);
  const [problem, setProblem] = useState<string | null>(null);
  const { world } = picture;
  const { clock } = picture.status.value;
  // To a viewer, the header says all that there is unless something is planned.
  if (!clock || !(canDirect || plans(clock))) return null;
  const ask = async (change: ClockChange) => {
    if (change.change === "catch_up" && !confirm("Play all the missed time? It cannot be undone."))
      return;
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
      <output class={problem && !isBusy ? "bad" : "quiet"}>
        {isBusy
          ? "Asking the other agencies…"
          : (problem ?? `${capitalised(clockState(clock))}.${plans(clock)}`)}
      </output>
    </section>
  );
}
