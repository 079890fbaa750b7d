// Cash-outs that a member has asked for, and that no final block has recorded yet.
//
// One that waits behind a payout has already left the balance. A member who saw it nowhere would ask again.

import type { Amount } from "../../client/index.ts";
import { Coins } from "../parts/basics.tsx";

export function ComingCashOuts({ amounts }: { amounts: (Amount | null)[] }) {
  return (
    <>
      {amounts.map((amount, index) => (
        <div key={index} class="entry">
          <span>
            Cash-out on its way
            <small class="soft">It may have to wait for a payout to end. Do not ask again.</small>
          </span>
          {amount !== null && (
            <strong>
              −<Coins bare amount={amount} />
            </strong>
          )}
        </div>
      ))}
    </>
  );
}
