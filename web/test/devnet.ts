// A devnet of a test's own, run by the binary that `cargo build` made.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import {
  type Action,
  addressOf,
  type Call,
  Client,
  type Contract,
  Key,
  parseCoins,
  type Signer,
} from "../client/index.ts";
import { missingCounts } from "./counts.ts";

/** Only a broken node takes this long, however loaded the machine is. */
export const PATIENCE_MS = 120_000;
export const ROOT = join(import.meta.dirname, "../../..");

export const PROGRAM = resolve(ROOT, process.env.CARGO_TARGET_DIR ?? "target", "debug/marrowgate");

interface Node {
  api: string;
  home: string;
  pid: number;
}

interface Description {
  key: string;
  nodes: [Node, ...Node[]];
}

export async function until<T>(look: () => Promise<T>): Promise<NonNullable<T>> {
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline; await setTimeout(50)) {
    const found = await look();
    if (found) return found;
  }
  throw new Error(`this never came true: ${look}`);
}

/** A call of the load contract that runs until it is cancelled. */
export function endless(load: Contract): Call {
  return load.call("churn", { seed: 1, heap_bytes: 4096, spin: 100 }, 1_000_000_000);
}

export class Devnet {
  private constructor(
    readonly dir: string,
    readonly described: Description,
    readonly client: Client,
    readonly signer: Signer,
    private readonly process: ChildProcess,
  ) {}

  /** `options` are those of `marrowgate devnet`. */
  static async start(producers: number, ...options: string[]): Promise<Devnet> {
    const dir = await mkdtemp(join(tmpdir(), "marrowgate-web-"));
    const args = [
      "devnet",
      "--dir",
      join(dir, "net"),
      "--producers",
      `${producers}`,
      ...(options.includes("--block-time") ? [] : ["--block-time", "200ms"]),
      ...options,
    ];
    const child = spawn(PROGRAM, args, { stdio: "ignore" });
    process.once("exit", () => child.kill());
    await once(child, "spawn");
    const file = join(dir, "net/devnet.json");
    await until(async () => existsSync(file));
    const described: Description = JSON.parse(await readFile(file, "utf8"));
    const client = new Client(described.nodes[0].api, { patienceMs: PATIENCE_MS });
    const signer = await client.signer(Key.fromFile(await readFile(described.key, "utf8")));
    return new Devnet(dir, described, client, signer, child);
  }

  get api(): string {
    return this.described.nodes[0].api;
  }

  /** Appoints a new clerk, and gives the path of their key file. */
  async clerkOf(treasury: string): Promise<string> {
    const [key, file] = [await this.user("100"), join(this.dir, "clerk.json")];
    await writeFile(file, key.toFile(), { mode: 0o600 });
    await this.run("treasury", "appoint", treasury, key.address, "--clerk");
    return file;
  }

  node(index: number): Node {
    return this.described.nodes[index] ?? assert.fail(`there is no node ${index}`);
  }

  /** The key of `signer`, which the commands use too. */
  async key(): Promise<Key> {
    return Key.fromFile(await readFile(this.described.key, "utf8"));
  }

  /** Ends the nodes, and leaves their files. */
  async halt(): Promise<void> {
    this.process.kill();
    await once(this.process, "exit");
  }

  async stop(): Promise<void> {
    await this.halt();
    await rm(this.dir, { recursive: true });
  }

  /** Runs `work` while the nodes with these indexes are frozen. */
  async pausing<T>(indexes: number[], work: () => Promise<T>): Promise<T> {
    const paused = this.described.nodes.filter((_, index) => indexes.includes(index));
    for (const { pid } of paused) process.kill(pid, "SIGSTOP");
    try {
      return await work();
    } finally {
      for (const { pid } of paused) process.kill(pid, "SIGCONT");
    }
  }

  /** Runs a command with the devnet's key, and gives what it printed. A file gets its counts. */
  async run(...args: string[]): Promise<Record<string, string>> {
    args.push(...(await missingCounts(args, (...words) => this.run(...words))));
    const env = { ...process.env, MARROWGATE_API: this.api, MARROWGATE_KEY: this.described.key };
    return JSON.parse(
      (await promisify(execFile)(PROGRAM, ["--json", ...args], { env, maxBuffer: 64 << 20 }))
        .stdout,
    );
  }

  send(action: Action) {
    return this.client.send(this.signer.sign(action), { signal: AbortSignal.timeout(PATIENCE_MS) });
  }

  /** A new key that holds this many coins. */
  async user(coins: string): Promise<Key> {
    const key = Key.generate();
    await this.send({ type: "transfer", to: key.address, amount: parseCoins(coins, 6) });
    return key;
  }

  async deployLoad(): Promise<Contract> {
    const code = await readFile(join(ROOT, "crates/treasury/wasm/load.wasm"), "hex");
    const { contract } = await this.send({ type: "deploy", code, reads: [] });
    return until(() => this.client.contract(contract ?? ""));
  }

  /** A call that waits behind one that never ends. */
  async waitingCall() {
    const load = await this.deployLoad();
    const long = this.signer.sign(endless(load));
    const running = await this.client.submit(long);
    await until(async () => (await this.client.transaction(running))?.progress);
    const call = this.signer.sign(load.call("count", {}, 1000));
    const id = await this.client.submit(call);
    await until(async () => (await this.client.transaction(id))?.waiting);
    const unlock = () => this.send({ type: "cancel", nonce: long.nonce });
    return { id, running, nonce: call.nonce, unlock };
  }

  /** Creates and funds a treasury, whose members are given as id, address and shares. */
  async createTreasury(members: [string, string, number][]): Promise<string> {
    const sheet = join(this.dir, "members.csv");
    const rows = members.map(([id, ...rest]) => [`"${id.replaceAll('"', '""')}"`, ...rest].join());
    await writeFile(sheet, ["member,address,shares", ...rows].join("\n"));
    const { treasury = "" } = await this.run("treasury", "create", sheet);
    await this.run("transfer", treasury, "1000000");
    return treasury;
  }
}

export function crowd(size: number): [string, string, number][] {
  return Array.from({ length: size }, (_, index) => [
    `m${index}`,
    addressOf(randomBytes(32)),
    1 + (index % 97),
  ]);
}
