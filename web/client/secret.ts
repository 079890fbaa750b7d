// Sealing a secret vote. The prover is the Rust code that the chain checks with, as WebAssembly.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { addressBytes } from "./address.ts";
import type { Address, Hex } from "./api.ts";
import { type Bytes, fromHex, join } from "./borsh.ts";
import { BadValue } from "./errors.ts";
import type { DetailedBallot, Marks } from "./treasury.ts";

export interface SealedVote {
  vote: Hex;
  /** Its hash, by which its member finds it again. */
  tracker: Hex;
  /** Whoever has this can read the vote. So drop it, or give it away and never cast the vote. */
  code: string;
}

interface Exports {
  memory: { buffer: ArrayBuffer };
  buffer(): number;
  seal(length: number): number;
}

export class Prover {
  private constructor(private readonly module: WebAssembly.Module) {}

  /** Every node and gateway serves the module as `/prover.wasm`. */
  static async load(wasm: BufferSource): Promise<Prover> {
    return new Prover(await WebAssembly.compile(wasm));
  }

  /** The vote of the member whose address in the ballot's roll is `row`, as their `standing` gives it. */
  seal(ballot: DetailedBallot, row: Address, marks: Marks): Promise<SealedVote> {
    const rising = marks.toSorted((one, other) => one - other);
    return this.#seal(ballot, row, rising, randomBytes(32));
  }

  /** What the vote with this `code` marks, and the tracker that it must have had. */
  async rebuild(ballot: DetailedBallot, code: string): Promise<{ marks: Marks; tracker: Hex }> {
    const [, row, seed, listed] = /^(\w+)\.([\da-f]{64})((?:\.\d{1,2})*)$/.exec(code) ?? [];
    if (!row || !seed) throw new BadValue("this is not the whole code of a spoiled vote");
    const marks = listed?.split(".").slice(1).map(Number) ?? [];
    return { marks, tracker: (await this.#seal(ballot, row, marks, fromHex(seed))).tracker };
  }

  async #seal(
    ballot: DetailedBallot,
    row: Address,
    marks: Marks,
    seed: Bytes,
  ): Promise<SealedVote> {
    const { secret, question, rules } = ballot;
    if (!secret) throw new BadValue("this ballot is not secret");
    const context = blake3(join([fromHex(secret.context, 32), addressBytes(row)]));
    const numbers = Uint8Array.of(question.choices.length, rules.seats);
    const request = join([fromHex(secret.key, 32), context, numbers, seed, Uint8Array.from(marks)]);
    // An instance for each vote, so that no memory keeps the marks or the seed.
    const prover = (await WebAssembly.instantiate(this.module)).exports as unknown as Exports;
    const memory = () => new Uint8Array(prover.memory.buffer, prover.buffer());
    const isPlain = marks.length <= rules.seats && marks.every((it) => it in question.choices);
    if (isPlain) memory().set(request);
    const length = isPlain ? prover.seal(request.length) : 0;
    if (length === 0) throw new BadValue("the ballot does not allow these marks");
    const vote = memory().slice(0, length);
    const code = [row, bytesToHex(seed), ...marks].join(".");
    return { vote: bytesToHex(vote), tracker: bytesToHex(blake3(vote)), code };
  }
}
