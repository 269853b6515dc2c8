/** The visitor's buttons. Only `baton-lab demo` has the routes behind them; elsewhere they never show. */

import { useEffect, useState } from "preact/hooks";
import { getJson, poll, post } from "../gateway/http";
import type { Demo, DemoAction } from "../gateway/types";

const ACTIONS: [DemoAction, string][] = [
  ["stampede", "Start a stampede"],
  ["lie", "Make a leader lie"],
  ["cut", "Cut the network"],
];

interface Props {
  first: Demo;
  canAct: boolean;
  onFinish: () => void;
}

export function DemoControls({ first, canAct, onFinish }: Props) {
  const [demo, setDemo] = useState(first);
  const [problem, setProblem] = useState<string | null>(null);
  // Being asked is how the demo knows that someone is still watching.
  useEffect(() => poll({ everyMs: 400, ask: () => getJson<Demo>("demo"), take: setDemo }), []);
  useEffect(() => void (demo.verdict && onFinish()), [demo.verdict]);
  // Why one press was refused is no news once something else is going on.
  useEffect(() => setProblem(null), [demo.doing.join()]);
  const button = (path: string, label: string, isBusy: boolean) => {
    const press = () =>
      post(`demo/${path}`).then(
        () => setProblem(null),
        (error: Error) => setProblem(error.message),
      );
    return (
      <button
        key={path}
        type="button"
        class={path}
        disabled={isBusy || demo.finishing}
        onClick={press}
      >
        {label}
      </button>
    );
  };
  const idle = demo.finishing
    ? "Finishing, and auditing every tick…"
    : "Click anything that moves to see who holds it.";
  return (
    <section class="demo">
      <h2>{canAct ? "Try to break it" : "The demo"}</h2>
      {canAct && (
        <div class="buttons">
          {ACTIONS.map(([action, label]) => button(action, label, demo.busy.includes(action)))}
          {button("finish", "Finish and audit", false)}
        </div>
      )}
      <output class={demo.doing.length > 0 ? "doing" : "quiet"}>
        {problem ?? (demo.doing.join(" ") || idle)}
      </output>
      {(demo.over || demo.verdict) && <Verdict verdict={demo.verdict} />}
    </section>
  );
}

/** It covers the page, which would otherwise report the stopped servers as a disaster. */
function Verdict({ verdict }: Pick<Demo, "verdict">) {
  const [tone, heading] = !verdict
    ? ["quiet", "Auditing every tick…"]
    : verdict.ok
      ? ["good", "The audit passed"]
      : ["bad", "The audit failed"];
  return (
    <div class="verdict" role="alert">
      <strong class={tone}>{heading}</strong>
      <p>{verdict?.summary}</p>
      <small>The demo is over. Its terminal has the whole report.</small>
    </div>
  );
}
