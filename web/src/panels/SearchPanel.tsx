/** Finding entities by name, type, tag and priority. */

import { type Entity, type EntityFeatures, PRIORITIES } from "../gateway/types";
import type { Picture } from "../model/picture";
import type { Field } from "../model/search";
import { figure, nameOf, regionNames } from "../model/words";
import { Prose } from "./Prose";
import { AgencyTag } from "./ServerTag";

export function SearchPanel({ picture }: { picture: Picture }) {
  const { fields, query, hidesOthers, matches, problem } = picture.search;
  const bound = (field: Field, label: string) => ({
    "aria-label": label,
    value: fields.value[field],
    onInput: ({ currentTarget }: { currentTarget: { value: string } }) => {
      fields.value = { ...fields.value, [field]: currentTarget.value };
    },
  });
  const box = (field: Field, label: string) => (
    <input type="search" placeholder={label} {...bound(field, label)} />
  );
  const toggle = () => {
    hidesOthers.value = !hidesOthers.value;
  };
  return (
    <section class="search">
      <div class="fields">
        {box("search", "Find by name")}
        {box("type", "Type")}
        {box("tag", "Tag")}
        <select {...bound("min_priority", "Least priority")}>
          <option value="">Priority</option>
          {PRIORITIES.slice(1).map((priority) => (
            <option key={priority} value={priority}>
              ≥ {priority}
            </option>
          ))}
        </select>
      </div>
      {query.value && (
        <>
          <ol>
            {matches.value?.features.map(({ properties: entity }) => (
              <Match key={`${entity.id} ${entity.state}`} {...{ picture, entity }} />
            ))}
          </ol>
          <p class="quiet">
            <Prose text={problem.value ?? coverage(matches.value)} />
          </p>
          <label>
            <input type="checkbox" checked={hidesOthers.value} onChange={toggle} /> Draw only these
          </label>
        </>
      )}
    </section>
  );
}

function Match({ picture, entity }: { picture: Picture; entity: Entity }) {
  return (
    <li>
      <button type="button" onClick={() => picture.selection.goTo(entity)}>
        <bdi>{nameOf(entity)}</bdi>
        <bdi class="quiet">{entity.type}</bdi>
        {entity.lent_to && <small>lent by {entity.agency} to</small>}
        <AgencyTag picture={picture} agency={entity.lent_to ?? entity.agency} />
        {entity.offered_to && <small>offered to {entity.offered_to}</small>}
      </button>
    </li>
  );
}

function coverage(matches: EntityFeatures | null): string {
  if (!matches) return "Looking…";
  const { features, left_out, stale } = matches;
  const sample = left_out > 0 ? `A sample of ${features.length}, by priority, of ` : "";
  const regions = stale.map(({ region }) => region);
  const doubt = regions.length > 0 ? `, with ${regionNames(regions)} stale` : "";
  return `${sample}${figure(features.length + left_out)} found${doubt}`;
}
