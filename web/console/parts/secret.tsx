// What a secret vote has beside an open one: its sealing, its tracker, and the two ways to check it.

import { useState } from "preact/hooks";
import {
  type Address,
  type DetailedBallot,
  type Marks,
  messageOf,
  Prover,
  type SealedVote,
  type Treasury,
} from "../../client/index.ts";
import { SharedLink } from "../member/parts.tsx";
import { SETTLED, useLoad } from "../node.ts";
import { routes } from "../routes.ts";
import { Card, Loaded, Notice, Text } from "./basics.tsx";
import { Choice } from "./choices.tsx";

let loading: Promise<Prover> | undefined;

/** It is as large as all the rest of the console, so only a secret ballot fetches it. */
function prover(): Promise<Prover> {
  loading ??= fetch("prover.wasm")
    .then(async (reply) => {
      if (!reply.ok) throw new Error("the part of the console that seals votes cannot be loaded");
      return Prover.load(await reply.arrayBuffer());
    })
    .catch((error) => {
      loading = undefined;
      throw error;
    });
  return loading;
}

/** The `choice` as a sealed vote, made anew in each `turn`. Null unless the ballot is secret. */
export function useSealed(
  ballot: DetailedBallot,
  row: Address,
  choice: Marks | null,
  turn: number,
) {
  const seal = async () => {
    const loaded = ballot.secret && (await prover());
    return loaded && choice && loaded.seal(ballot, row, choice);
  };
  return useLoad(seal, [row, turn], SETTLED);
}

export function Tracker({ children }: { children: string }) {
  return <strong class="mono tracker">{children}</strong>;
}

/** A vote that was given away, and will never be signed. */
export function Spoiled(props: { treasury: Treasury; ballot: DetailedBallot; vote: SealedVote }) {
  const { treasury, ballot, vote } = props;
  return (
    <div class="stack">
      <Notice tone="warn">
        That vote is spoiled, and was not cast. Its tracker was <Tracker>{vote.tracker}</Tracker>.
        Scan this with another device, which must show the same tracker and what you had chosen.
        Then choose again, and vote.
      </Notice>
      <SharedLink
        route={routes.spoiled(treasury.address, ballot.id, vote.code)}
        label="The spoiled vote"
      />
      <p class="soft">
        Or give this code to <code>marrowgate treasury ballot spoiled</code>, which does not rely on
        this site: <span class="mono tracker">{vote.code}</span>
      </p>
    </div>
  );
}

/** The other device's side of that. */
export function Rebuilt({ ballot, code }: { ballot: DetailedBallot; code: string }) {
  const rebuilt = useLoad(async () => (await prover()).rebuild(ballot, code), [code], SETTLED);
  return (
    <Card title="A spoiled vote">
      <Loaded from={rebuilt}>
        {({ marks, tracker }) => (
          <>
            <p>
              It was for <Choice ballot={ballot} marks={marks} />, with the tracker{" "}
              <Tracker>{tracker}</Tracker>.
            </p>
            <p class="soft">
              If either is not what your other device showed, do not vote with that device, and tell
              the board.
            </p>
          </>
        )}
      </Loaded>
    </Card>
  );
}

/** Whether a line of the record begins with the tracker. A record may have gigabytes. */
async function hasVote(record: File, tracker: string): Promise<boolean> {
  const [reader, sought] = [
    record.stream().pipeThrough(new TextDecoderStream()).getReader(),
    `"${tracker} `,
  ];
  for (let [text, part] = ["", await reader.read()]; !part.done; part = await reader.read()) {
    text = text.slice(-sought.length) + part.value;
    if (text.includes(sought)) return true;
  }
  return false;
}

export function FindInRecord({ tracker }: { tracker: string }) {
  const [found, setFound] = useState<boolean | string | null>(null);
  const search = (record?: File) => {
    setFound(null);
    if (record) hasVote(record, tracker).then(setFound, (error) => setFound(messageOf(error)));
  };
  return (
    <>
      <label class="field">
        Find your vote in the ballot's record, if you have been given that
        <input type="file" onChange={(event) => search(event.currentTarget.files?.[0])} />
      </label>
      {found === true && (
        <Notice tone="good">
          This record has your vote. <code>marrowgate treasury ballot verify</code> checks the
          record itself.
        </Notice>
      )}
      {found === false && <Notice tone="bad">This file does not have your vote.</Notice>}
      {typeof found === "string" && (
        <Notice tone="bad">
          <Text>{found}</Text>
        </Notice>
      )}
    </>
  );
}
