/** Which orders the page offers. The gateway and the regions decide, so this may err towards offering. */

import type { Entity, Found, World } from "../gateway/types";

export type LoanStep = "offer" | "withdraw" | "accept" | "decline" | "recall" | "return";

type Who = Pick<World, "agency" | "person">;

const NAMES = new Intl.Collator("en", { sensitivity: "base", ignorePunctuation: true });

/** The only entities that the page's person may command, or none if there is no such limit. */
export function unitsOf({ person }: Who): string[] {
  return person ? [...person.unit_names, ...person.unit_ids.map((id) => `id ${id}`)] : [];
}

export function isTheirUnit(who: Who, { id, name }: Pick<Entity, "id" | "name">): boolean {
  if (!who.person || unitsOf(who).length === 0) return true;
  const plain = (text: string) => text.replaceAll("ı", "i");
  const isItsName = (unit: string) => !!name && NAMES.compare(plain(unit), plain(name)) === 0;
  return who.person.unit_ids.includes(id) || who.person.unit_names.some(isItsName);
}

export function loanSteps({ agency: us }: Who, { entity, commander }: Found): LoanStep[] {
  if (entity.lent_to) return commander === us ? ["return"] : entity.agency === us ? ["recall"] : [];
  if (commander === us) return [entity.offered_to ? "withdraw" : "offer"];
  return entity.offered_to === us ? ["accept", "decline"] : [];
}
