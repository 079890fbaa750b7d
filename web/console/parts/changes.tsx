// The changes of the chain that its producers have proposed, in words.

import type { ChainChange, ChainInfo, Params } from "../../client/index.ts";
import { moment } from "../format.ts";
import { confirmed, SLOW, useLoad } from "../node.ts";
import { Card, Fact, Text } from "./basics.tsx";

export function inWords(change: ChainChange, { params, producers }: ChainInfo): string {
  if ("add_producer" in change)
    return `Add the producer ${change.add_producer.name}, with the key ${change.add_producer.key}.`;
  if ("remove_producer" in change) {
    const leaver = producers.find(({ key }) => key === change.remove_producer);
    const risk =
      leaver && producers.length <= 4
        ? " With fewer than four, one that lies or is away can be enough to fork or stop finality."
        : "";
    return `Remove the producer ${leaver?.name ?? change.remove_producer}.${risk}`;
  }
  if ("steward" in change) return `Make ${change.steward} the steward.`;
  if ("rules" in change)
    return `Move to rules ${change.rules.rules}, of release ${change.rules.release}.`;
  if ("restart" in change) return `Restart with the producers ${change.restart.join(", ")}.`;
  const names = Object.keys(change.params) as (keyof Params)[];
  return names
    .filter((name) => change.params[name] !== params[name])
    .map(
      (name) =>
        `Change ${name} from ${params[name] ?? "its default"} to ${change.params[name] ?? "its default"}.`,
    )
    .join(" ");
}

export function ProposedChanges() {
  const chain = useLoad(() => confirmed.chain(), [], SLOW).value;
  return (
    <>
      {chain?.changes
        .filter((it) => it.first_height === null)
        .map(({ proposal, change }) => (
          <Card key={proposal} title="A decided change of the chain">
            <p>
              <Text>{inWords(change, chain)}</Text> It takes effect once that decision is final.
            </p>
          </Card>
        ))}
      {chain?.proposals.map(({ proposal, change, until, approvals, ready, ready_needed }) => (
        <Card key={proposal} title="A proposed change of the chain">
          <p>
            <Text>{inWords(change, chain)}</Text>
          </p>
          <dl>
            <Fact name="Approvals">
              {approvals.length} of {chain.final_quorum}:{" "}
              <Text>
                {chain.producers
                  .filter(({ id }) => approvals.includes(id))
                  .map(({ name }) => name)
                  .join(", ")}
              </Text>
            </Fact>
            <Fact name="Nodes that are ready">
              {approvals.length < chain.final_quorum
                ? `It needs ${ready_needed}, among them any newcomer's`
                : `${ready.length}, and it needs ${ready_needed}`}
            </Fact>
            <Fact name="Lapses">{moment(until)}</Fact>
            <Fact name="To approve it">
              <span class="mono">
                marrowgate chain approve {proposal} --key PRODUCER_HOME/key.json
              </span>
            </Fact>
          </dl>
        </Card>
      ))}
    </>
  );
}
