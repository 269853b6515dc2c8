import { expect, test } from "vitest";
import { State } from "../gateway/view";
import { notable } from "./names";
import type { Held } from "./tiles";

const [COUNCIL, FIRE] = [0, 1];
const [LOW, NORMAL, HIGH, CRITICAL] = [0, 1, 2, 3];

const entity = (id: number, more: Partial<Held> = {}) =>
  ({
    id,
    name: `${id}`,
    kind: 2,
    agency: COUNCIL,
    priority: NORMAL,
    state: State.free,
    ...more,
  }) as Held;

test("the few and the important are named, and a crowd is not", () => {
  const sample = [
    ...Array.from({ length: 100 }, (_, n) => entity(100 + n)),
    entity(1, { agency: FIRE }),
    entity(2, { priority: HIGH }),
    entity(3, { priority: CRITICAL }),
    entity(4, { agency: FIRE, name: "" }),
    entity(5, { agency: FIRE, priority: LOW }),
    entity(6, { kind: 1, state: State.aboard }),
  ];
  expect(notable(sample).map(({ id }) => id)).toEqual([3, 2, 1]);
});
