// An import that is too large for one call. The board approves the root of its chunks, and an officer
// then loads them.
//
// Its proposer publishes the chunks in the register, where any officer or clerk can overwrite them. So
// they count only if they give that root.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { addressOf } from "./address.ts";
import type { Amount, Call, Hex } from "./api.ts";
import type { Change } from "./board.ts";
import { type Bytes, fromHex, join, Reader } from "./borsh.ts";
import type { Contract } from "./contract.ts";
import { memberNumber } from "./members.ts";
import { maxFee } from "./transaction.ts";
import type { Member } from "./treasury.ts";

export interface ImportTerms {
  revision: string;
  root: Hex;
  chunks: number;
}

/** What the register holds on some ids and addresses. */
export interface Excerpt {
  members: Member[];
  former: { address: string; id: string; cause: "Removed" | "Replaced" | "Moved" | "Left" }[];
}

// What the calls prepay. These are no less than the commands' figures for the longest ids.
const UNITS = { chunk: 200, addition: 300, shares: 110, other: 200, piece: 600 };
/** How many indexes the view `loaded_chunks` covers. */
const LOADED_PER_VIEW = 2_000;
const PADDING = new Uint8Array(32);
const NOBODY = addressOf(new Uint8Array(32));

const freesSomething = (it: Change) => "Remove" in it || "Leave" in it || "Restore" in it;

export class PublishedImport {
  private constructor(
    private readonly register: Contract,
    readonly terms: ImportTerms,
    readonly chunks: Change[][],
    /** The tree's levels, from the leaves up to below the root. */
    private readonly levels: Bytes[][],
    private readonly pieces: number,
    private readonly bytes: number,
  ) {}

  /** Gives null unless the very chunks of this import are published. */
  static async read(register: Contract, terms: ImportTerms): Promise<PublishedImport | null> {
    const pieces: Bytes[] = [];
    for (;;) {
      const asked = { root: terms.root, from: pieces.length };
      const page = await register.view<Hex[]>("published", asked, "confirmed");
      if (page.length === 0) break;
      pieces.push(...page.map((piece) => fromHex(piece)));
    }
    const bytes = join(pieces);
    const chunks = decode(bytes);
    if (chunks?.length !== terms.chunks) return null;
    let level = chunks.map(({ leaf }) => leaf);
    while (!Number.isInteger(Math.log2(level.length))) level.push(PADDING);
    const levels: Bytes[][] = [];
    while (level.length > 1) {
      levels.push(level);
      const parent = (_: unknown, at: number) => blake3(join(level.slice(2 * at, 2 * at + 2)));
      level = Array.from({ length: level.length / 2 }, parent);
    }
    if (bytesToHex(join(level)) !== terms.root) return null;
    const changes = chunks.map((chunk) => chunk.changes);
    return new PublishedImport(register, terms, changes, levels, pieces.length, bytes.length);
  }

  /** The calls that are left, in two stages: the first frees ids and addresses for the second. */
  async stages(): Promise<Iterable<Call>[]> {
    const left = new Set(this.chunks.keys());
    for (let from = 0; from < this.chunks.length; from += LOADED_PER_VIEW) {
      type Loaded = { index: number }[];
      const loaded = await this.register.view<Loaded>("loaded_chunks", { from }, "confirmed");
      for (const { index } of loaded) left.delete(index);
    }
    return [true, false].map((frees) =>
      this.#loads([...left].filter((index) => this.chunks[index]?.some(freesSomething) === frees)),
    );
  }

  /** The calls that remove what was published. */
  clearing(): Call[] {
    return Array.from({ length: this.pieces }, (_, index) =>
      this.register.call("publish", { root: this.terms.root, index, piece: "" }, UNITS.piece),
    );
  }

  /** A bound on the fees of loading and clearing, which is found without encoding every chunk. */
  maxFee(unitPrice: Amount): bigint {
    const fee = (call: Call) => BigInt(maxFee(call, unitPrice, false, true));
    const empty = this.#load(0, []);
    const changes = {
      ...empty,
      input: "00".repeat(this.bytes),
      max_units: unitsOf(this.chunks.flat()),
    };
    // Each call's size is rounded up to a whole unit.
    const frames = (fee(empty) + BigInt(unitPrice)) * BigInt(this.chunks.length);
    return this.clearing().reduce((sum, call) => sum + fee(call), frames + fee(changes));
  }

  *#loads(indexes: number[]): Iterable<Call> {
    for (const index of indexes) yield this.#load(index, this.chunks[index] ?? []);
  }

  #load(index: number, changes: Change[]): Call {
    const proof = this.levels.map((level, up) => bytesToHex(level[(index >> up) ^ 1] ?? PADDING));
    return this.register.call("load", { chunk: { index, changes, proof } }, unitsOf(changes));
  }
}

function unitsOf(changes: Change[]): number {
  const units = (it: Change) =>
    "Add" in it ? UNITS.addition : "SetShares" in it ? UNITS.shares : UNITS.other;
  return changes.reduce((sum, change) => sum + units(change), UNITS.chunk);
}

const MAX_ID_BYTES = 64;
const CONTROL = /[\p{Cc}\u2028-\u202E\u2066-\u2069]/u;
const BLANK =
  /(?![\uFE00-\uFE0F\u{E0000}-\u{E0FFF}])[\s\p{Default_Ignorable_Code_Point}\u2800\uFFF0-\uFFFB]/u;

/** The register's rule for a new id, which is `check_name` in the treasury's types. */
function isSoundId(id: string): boolean {
  const [bytes, letters] = [utf8ToBytes(id).length, [...id]];
  return (
    bytes > 0 &&
    bytes <= MAX_ID_BYTES &&
    !CONTROL.test(id) &&
    !BLANK.test(`${letters[0]}${letters.at(-1)}`)
  );
}

/**
 * Why these chunks do not fit the register, of which `excerpt` has all that they name. Chunks run in any
 * order, so rows are true only if no two changes of a stage concern the same member or address.
 */
export function misfit(chunks: Change[][], { members, former }: Excerpt): string | null {
  if (chunks.some((it) => it.some(freesSomething) && !it.every(freesSomething))) {
    return "it mixes removals with other changes";
  }
  const present = new Map(members.map(({ id, address }) => [id, address]));
  const known = new Set(chunks.flat().flatMap((it) => ("Remove" in it ? it.Remove.id : [])));
  type Use = Excerpt["former"][number]["cause"] | "Held";
  const uses = new Map<string, Use>(former.map(({ address, cause }) => [address, cause]));
  for (const { address } of members) uses.set(address, "Held");
  const [changes, written] = [chunks.flat(), new Set<string>()];
  const added = changes.flatMap((it) => ("Add" in it ? [it.Add] : []));
  const holders = new Map(
    [...former.filter((it) => it.cause === "Left"), ...members].map((it) => [it.address, it.id]),
  );
  const restated = added.find(
    ({ id, address }) =>
      (present.get(id) ?? address) !== address || (holders.get(address) ?? id) !== id,
  );
  const firstOther = changes.findIndex((it) => !freesSomething(it));
  if (firstOther >= 0 && firstOther < changes.findLastIndex(freesSomething))
    return "its removals come late";
  for (const change of changes.filter(freesSomething)) {
    const { id, address = present.get(id) } = Object.values(change)[0];
    if ("Restore" in change) {
      if (uses.get(address) !== "Replaced") return `${address} cannot be brought back`;
    } else if (!present.delete(id)) return `member ${id} is not there to be removed`;
    uses.set(address, "Removed");
  }
  for (const change of changes.filter((it) => !freesSomething(it))) {
    const { id, address } = Object.values(change)[0];
    if (id !== undefined) {
      if ("Add" in change && !known.has(id) && !isSoundId(id))
        return `no member may have the id ${JSON.stringify(id)}`;
      if (written.has(id)) return `it changes member ${id} twice`;
      if (present.has(id) === "Add" in change) {
        return `member ${id} is ${present.has(id) ? "already" : "not"} in the register`;
      }
      written.add(id);
    }
    if (address === undefined) continue;
    if (address === NOBODY || memberNumber(address) === 0)
      return `money that is paid to ${address} is stranded`;
    const use = uses.get(address);
    const isFree = use ? use === "Removed" || use === "Left" : "Add" in change;
    if (!isFree) return `${address} is not free to be given or retired`;
    uses.set(address, "Held");
  }
  if (restated)
    return `it changes the id or the address of member ${restated.id}, which no sheet may`;
  return null;
}

function decode(bytes: Bytes): { changes: Change[]; leaf: Bytes }[] | null {
  const reader = new Reader(bytes);
  const chunks = [];
  try {
    // Earlier releases published two lists of rows here, and no chunks.
    if (reader.unsigned(8) !== 0n) return null;
    for (let left = reader.count(4); left > 0; left--) {
      const [start, changes] = [bytes.length - reader.left, [] as Change[]];
      for (let count = reader.count(4); count > 0; count--) changes.push(readChange(reader));
      chunks.push({ changes, leaf: blake3(bytes.subarray(start, bytes.length - reader.left)) });
    }
  } catch {
    return null;
  }
  return chunks;
}

const UTF8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

function readChange(reader: Reader): Change {
  const id = () => UTF8.decode(reader.take(reader.count(4)));
  const address = () => addressOf(reader.take(32));
  const shares = () => `${reader.unsigned(8)}`;
  switch (reader.count(1)) {
    case 0:
      return { Add: { id: id(), address: address(), shares: shares() } };
    case 1:
      return { Remove: { id: id() } };
    case 2:
      return { SetShares: { id: id(), shares: shares() } };
    case 5:
      return { Retire: { address: address() } };
    case 6:
      return { Restore: { address: address() } };
    case 7:
      return { Leave: { id: id() } };
  }
  throw new RangeError("no import has such a change");
}
