// The pieces that pages are made of. Whatever the chain wrote goes through `Text`.

import type { ComponentChildren as Children } from "preact";
import { useEffect } from "preact/hooks";
import { COOPERATIVE, CURRENCY, coins, count, readable, shorten, visible } from "../format.ts";
import { type Loading, useChain } from "../node.ts";
import { routes } from "../routes.ts";

export type Tone = "good" | "warn" | "bad" | "plain";

export function Text({ children }: { children: string }) {
  return <bdi>{visible(children)}</bdi>;
}

/** Why something failed. */
export function Reason({ children }: { children: string }) {
  return <Text>{readable(children, useChain().genesis.params.decimals)}</Text>;
}

/** An amount of coins, or else of `token`. */
export function Coins(props: { amount: string | bigint; token?: string; bare?: boolean }) {
  const { amount, token, bare } = props;
  const { decimals } = useChain().genesis.params;
  return (
    <span class="number">
      {coins(amount, decimals)}
      {!bare && <span class="unit"> {token ? `of the token ${shorten(token)}` : CURRENCY}</span>}
    </span>
  );
}

/** A gateway has no page of an account, a block or a dividend. */
export const unlessGateway = (href: string) => (COOPERATIVE ? undefined : href);

function IdLink({ href, id, whole }: { href?: string; id: string; whole?: boolean }) {
  return (
    <a class={whole ? "mono" : "mono short"} href={href} title={id}>
      {whole ? id : shorten(id)}
    </a>
  );
}

export function AccountLink({ address, whole }: { address: string; whole?: boolean }) {
  return <IdLink href={unlessGateway(routes.account(address))} id={address} whole={whole} />;
}

export function TransactionLink({ id, whole }: { id: string; whole?: boolean }) {
  return <IdLink href={routes.transaction(id)} id={id} whole={whole} />;
}

export function BlockLink({ height }: { height: number | string }) {
  return <a href={unlessGateway(routes.block(height))}>{count(height)}</a>;
}

export function ProducerName({ id }: { id: number }) {
  const { genesis, terms } = useChain();
  // Ids are given out in the order of joining, and those who have left keep theirs.
  const joined = terms.changes.flatMap(({ change }) =>
    "add_producer" in change ? [change.add_producer] : [],
  );
  return <Text>{[...genesis.producers, ...joined][id]?.name ?? `producer ${id}`}</Text>;
}

export function Badge({ tone, children }: { tone: Tone; children: Children }) {
  return <span class={`badge ${tone}`}>{children}</span>;
}

export function Finality({ final }: { final: boolean }) {
  return final ? <Badge tone="good">final</Badge> : <Badge tone="warn">confirmed</Badge>;
}

export function Notice({ tone, children }: { tone: Tone; children: Children }) {
  return (
    <p class={`notice ${tone}`} role={tone === "bad" ? "alert" : "status"}>
      {children}
    </p>
  );
}

export function Heading(props: {
  above?: Children;
  title: string;
  id?: string;
  children?: Children;
}) {
  useEffect(() => {
    document.title = `${visible(props.title)} · ${COOPERATIVE?.name ?? "Marrowgate"}`;
  }, [props.title]);
  return (
    <div class="heading">
      {props.above && <p class="soft">{props.above}</p>}
      <div>
        <h1>
          <Text>{props.title}</Text>
        </h1>
        {props.children}
      </div>
      {props.id && (
        <p class="mono soft">
          <Text>{props.id}</Text>
        </p>
      )}
    </div>
  );
}

export function Card(props: { title: string; aside?: Children; children: Children }) {
  return (
    <section class="card" aria-label={props.title}>
      <header>
        <h2>
          <Text>{props.title}</Text>
        </h2>
        {props.aside && <span class="soft">{props.aside}</span>}
      </header>
      {props.children}
    </section>
  );
}

export function Figure(props: { label: string; note?: Children; children: Children }) {
  return (
    <div class="figure">
      <span class="soft">{props.label}</span>
      <strong>{props.children}</strong>
      <span class="soft">{props.note}</span>
    </div>
  );
}

/** One line of a `<dl>`. */
export function Fact({ name, children }: { name: string; children: Children }) {
  return (
    <div>
      <dt>{name}</dt>
      <dd>{children}</dd>
    </div>
  );
}

export function Bar({ percent, label }: { percent: number; label: string }) {
  return <progress max={100} value={percent} aria-label={label} />;
}

export function Loaded<T>({
  from,
  children,
}: {
  from: Loading<T>;
  children: (value: T) => Children;
}) {
  return (
    <>
      {from.error && (
        <Notice tone="bad">
          <Text>{from.error}</Text>
        </Notice>
      )}
      {from.value !== undefined
        ? children(from.value)
        : !from.error && <p class="soft">Loading…</p>}
    </>
  );
}
