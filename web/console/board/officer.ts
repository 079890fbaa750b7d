// The officer for whom this tab can sign. A seat may be a key's own address, or a member's account.

import { type Address, memberNumber } from "../../client/index.ts";
import { adopt } from "../actors.ts";
import { useKey } from "../device.ts";
import { useMembership } from "../member/membership.ts";
import { SLOW, useLoad } from "../node.ts";

/** It is null if there is none, and undefined until that is known. */
export function useOfficer(seats: Address[] = []): Address | null | undefined {
  const [key, member] = [useKey(), useMembership()];
  const accounts = seats.filter((seat) => memberNumber(seat) !== null);
  const look = () => Promise.all(accounts.map((account) => key && adopt(key, account)));
  const found = useLoad(look, [key?.address, ...accounts], SLOW).value;
  const own = [key?.address, accounts.find((_, at) => found?.[at]), member?.account];
  const officer = own.find((it) => it && seats.includes(it));
  return officer ?? (key && accounts.length > 0 && !found ? undefined : null);
}
