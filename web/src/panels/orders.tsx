/** What each panel that gives orders needs: to send one at a time, and to say what became of it. */

import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { Refusal } from "../gateway/http";
import type { Picture, Tool } from "../model/picture";

export function useOrders() {
  const [outcome, setOutcome] = useState<[tone: string, text: string] | null>(null);
  /** Returns whether it is known to have been applied. */
  const give = async (request: Promise<Response>, done: string) => {
    setOutcome(["quiet", "Sending…"]);
    try {
      await request;
      setOutcome(["good", done]);
      return true;
    } catch (error) {
      const silence = "No answer: the order may have taken effect, or may yet.";
      setOutcome(["bad", error instanceof Refusal ? error.message : silence]);
      return false;
    }
  };
  return {
    give,
    isBusy: outcome?.[0] === "quiet",
    report: outcome && <output class={outcome[0]}>{outcome[1]}</output>,
  };
}

/** While it is on the page, clicks on the map go to the tool, and select nothing. */
export function Picking({ picture, ...tool }: { picture: Picture } & Tool) {
  useLayoutEffect(() => {
    const other = picture.tool.peek();
    if (other && other.advice !== tool.advice) other.cancel();
    picture.tool.value = tool;
    return () => {
      if (picture.tool.peek() === tool) picture.tool.value = null;
    };
  });
  return null;
}

/** Over the map, so that nobody takes a click that gives an order for one that selects. */
export function ToolBanner({ picture }: { picture: Picture }) {
  const tool = picture.tool.value;
  useEffect(() => {
    const onKey = ({ key }: KeyboardEvent) => key === "Escape" && picture.tool.peek()?.cancel();
    addEventListener("keydown", onKey);
    return () => removeEventListener("keydown", onKey);
  }, [picture]);
  return (
    tool && (
      <p class="tool controls">
        <span>{tool.advice}</span>
        <button type="button" onClick={tool.cancel}>
          Cancel
        </button>
      </p>
    )
  );
}
