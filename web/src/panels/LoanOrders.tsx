/** Lending an entity to another agency, borrowing one, and ending either. */

import { useState } from "preact/hooks";
import type { Found } from "../gateway/types";
import { write } from "../gateway/writes";
import type { Picture } from "../model/picture";
import { type LoanStep, loanSteps } from "../model/rights";
import { useOrders } from "./orders";

const STEPS: Record<LoanStep, [label: string, command: string, done: string]> = {
  offer: ["Offer", "offer", "Offered."],
  withdraw: ["Withdraw the offer", "recall", "Withdrawn."],
  accept: ["Accept the loan", "accept", "Accepted."],
  decline: ["Decline", "recall", "Declined."],
  recall: ["Recall it", "recall", "Recalled."],
  return: ["Hand it back", "recall", "Handed back."],
};

export function LoanOrders({ picture, found }: { picture: Picture; found: Found }) {
  const { give, isBusy, report } = useOrders();
  const [borrower, setBorrower] = useState("");
  const { world } = picture;
  const steps = loanSteps(world, found);
  const take = async (step: LoanStep) => {
    const [, command, done] = STEPS[step];
    const terms = { id: found.entity.id, ...(step === "offer" && { agency: borrower }) };
    await give(write("POST", "v1/command", { [command]: terms }), done);
    picture.selection.refresh();
  };
  if (steps.length === 0 && !report) return null;
  return (
    <div class="loan">
      <div class="controls">
        {steps.includes("offer") && (
          <select
            aria-label="Lend to"
            value={borrower}
            onInput={({ currentTarget }) => setBorrower(currentTarget.value)}
          >
            <option value="">Lend to…</option>
            {world.agencies
              .filter((agency) => agency !== world.agency)
              .map((agency) => (
                <option key={agency}>{agency}</option>
              ))}
          </select>
        )}
        {steps.map((step) => (
          <button
            type="button"
            key={step}
            disabled={isBusy || (step === "offer" && !borrower)}
            onClick={() => take(step)}
          >
            {STEPS[step][0]}
          </button>
        ))}
      </div>
      {report}
    </div>
  );
}
