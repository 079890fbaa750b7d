// Pages live after the `#`, so that the node serves one document and any page can be linked to.

import { useEffect, useState } from "preact/hooks";

const to = (...parts: (string | number)[]) => `#/${parts.map(encodeURIComponent).join("/")}`;

export const routes = {
  overview: to("chain"),
  member: to("member"),
  devices: to("devices"),
  cashOut: (...terms: string[]) => to("cash-out", ...terms),
  addKey: (account: string, key: string) => to("add-key", account, key),
  join: (fund: string, id = "") => to("join", fund, id),
  lostKey: (fund: string, id: string, key: string) => to("join", fund, id, key),
  pay: (...terms: (string | undefined)[]) => to("pay", ...terms.map((term) => term ?? "")),
  /** In a token, or else in coins. */
  payIn: (token: string | undefined, ...terms: (string | undefined)[]): string =>
    token ? to("pay-token", token, ...terms.map((term) => term ?? "")) : routes.pay(...terms),
  request: (address: string, token?: string) => to("request", address, ...(token ? [token] : [])),
  tokens: to("token"),
  token: (token: string) => to("token", token),
  key: to("key"),
  producers: to("producers"),
  block: (height: number | string) => to("block", height),
  transaction: (id: string) => to("transaction", id),
  account: (address: string) => to("account", address),
  treasury: (fund: string) => to("treasury", fund),
  board: (fund: string) => to("board", fund),
  proposal: (fund: string, id: string) => to("proposal", fund, id),
  dividend: (fund: string, id: string) => to("dividend", fund, id),
  ballot: (fund: string, id: string) => to("ballot", fund, id),
  spoiled: (fund: string, id: string, code: string) => to("ballot", fund, id, code),
};

/** A `%` that begins no escape stands for itself, as in a reference that someone has typed. */
function decode(escapes: string): string {
  try {
    return decodeURIComponent(escapes);
  } catch {
    return escapes;
  }
}

export function parseRoute(hash: string): string[] {
  const parts = hash.replace(/^#\/?/, "").split("/");
  return parts.map((part) => part.replace(/(%[\da-f]{2})+/gi, decode));
}

export function useHash(): string {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    const follow = () => {
      setHash(location.hash);
      scrollTo(0, 0);
    };
    addEventListener("hashchange", follow);
    setHash(location.hash);
    return () => removeEventListener("hashchange", follow);
  }, []);
  return hash;
}
