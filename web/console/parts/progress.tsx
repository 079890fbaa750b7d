// How far a live computation has come. Only its prepaid units are known, so that is the yardstick.

import type { Computation, Payment, Waiting } from "../../client/index.ts";
import { count, counted, duration, percent } from "../format.ts";
import { confirmed, node, SETTLED, useChain, useLoad } from "../node.ts";
import { routes } from "../routes.ts";
import { AccountLink, Badge, Bar, Text } from "./basics.tsx";

/** A treasury starts a payment with `propose` or `approve`, which tell a member less than the order does. */
async function orderName({ id, method, contract }: Computation): Promise<string> {
  if (!/^(propose|approve)/.test(method)) return method;
  type Named = { order?: Partial<Payment["order"]>; proposal?: unknown };
  const args = (await node.signedTransaction(id)).args as Named | null;
  const approved = async () => {
    // The proposal stays pending until its payment has landed.
    type Pending = { id: unknown; action: Named }[];
    const pending = await (await confirmed.contract(contract))?.view<Pending>("proposals", {
      after: null,
    });
    return pending?.find((it) => `${it.id}` === `${args?.proposal}`)?.action.order;
  };
  const order = args?.order ?? (await approved().catch(() => undefined));
  // The arguments may be any contract's, so nothing about their form is assumed.
  const kind = order?.kind instanceof Object ? Object.keys(order.kind)[0] : order?.kind;
  const word = /^(Dividend|Grant|List)(With)?$/.exec(`${kind}`)?.[1];
  return word && typeof order?.id === "string" ? `${word} ${order.id.slice(0, 64)}` : method;
}

/** A slot has time for this many units at the worst. */
const SURE_BLOCK_UNITS = 10_000;

/** Where blocks offer more, effort may end each step early, so the same units may take longer. */
function useRoughly(): string {
  return Number(useChain().terms.params.block_units) > SURE_BLOCK_UNITS ? "at least" : "about";
}

export function Place({ waiting: { place, estimate_ms } }: { waiting: Waiting }) {
  const { moving } = useChain();
  const time = `, for ${useRoughly()} ${duration(estimate_ms)} if the calls ahead use all that they prepaid`;
  return `Number ${count(place)} in line${moving ? time : ""}.`;
}

export function Progress({ live }: { live: Computation }) {
  const name = useLoad(() => orderName(live), [live.id], SETTLED).value ?? live.method;
  const { moving } = useChain();
  const left = `${useRoughly()} ${duration(live.estimate_ms)} left if it uses all that it prepaid`;
  const used = percent(live.units, live.max_units);
  return (
    <div class="measure">
      <div>
        <span>
          <a href={routes.transaction(live.id)}>
            <strong>
              <Text>{name}</Text>
            </strong>
          </a>
          <span class="soft"> on </span>
          <AccountLink address={live.contract} />{" "}
          {live.waiting > 0 && <Badge tone="warn">{count(live.waiting)} waiting</Badge>}
        </span>
        <strong>{Math.floor(used)}%</strong>
      </div>
      <Bar percent={used} label="Prepaid units used" />
      <div class="soft">
        <span>
          {count(live.units)} of {count(live.max_units)} prepaid units, {counted(live.step, "step")}
        </span>
        {moving && <span>{left}</span>}
      </div>
    </div>
  );
}
