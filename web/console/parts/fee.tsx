// The greatest fee of what is about to be signed.

import { type Amount, maxPrice } from "../../client/index.ts";
import { useChain } from "../node.ts";
import { Coins } from "./basics.tsx";

/** `amount` is at the chain's `highestUnitPrice`. That is a bound only where it is signed as `maxPrice`. */
export function Fee({ amount, isSponsored }: { amount: Amount; isSponsored?: boolean }) {
  const isSigned = maxPrice(useChain().terms) !== undefined;
  return (
    <span class="soft">
      {isSponsored && "The cooperative pays the fee while your allowance lasts. "}
      Fee: at most <Coins amount={amount} />
      {!isSigned && ", unless the price has risen by the time that it runs"}
    </span>
  );
}
