/** A panel about one thing that was chosen. It comes into sight by itself, as on a tablet it must. */

import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";

interface Props {
  class: string;
  heading: ComponentChildren;
  /** While this is set, it has not grown to its full height. */
  isLoading?: boolean;
  close: () => void;
  children: ComponentChildren;
}

export function Card({ class: name, heading, isLoading, close, children }: Props) {
  const section = useRef<HTMLElement>(null);
  useEffect(() => {
    section.current?.scrollIntoView({ block: "nearest" });
  }, [isLoading]);
  return (
    <section class={`card ${name}`} ref={section}>
      <div class="name">
        {heading}
        <button type="button" aria-label="Close" onClick={close}>
          ×
        </button>
      </div>
      {children}
    </section>
  );
}
