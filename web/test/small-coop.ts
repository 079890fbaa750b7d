// A treasury whose members have accounts, and the commands that its board runs.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { Invitation, Key } from "../client/index.ts";
import type { Devnet } from "./devnet.ts";

export class SmallCoop {
  /** The last invitation. A treasury takes one at a time. */
  #inviting: Promise<unknown> = Promise.resolve();

  constructor(
    readonly net: Devnet,
    readonly fund: string,
  ) {}

  /** Each member has one share. The treasury has 1,000 coins, and the devnet's key as its officer. */
  static async create(net: Devnet, ids: string[]): Promise<SmallCoop> {
    const sheet = await file(net, ["member,shares", ...ids.map((id) => `${id},1`)]);
    const totals = ["--members", `${ids.length}`, "--total-shares", `${ids.length}`];
    const { treasury } = await net.run("treasury", "create", sheet, ...totals);
    const coop = new SmallCoop(net, treasury ?? assert.fail());
    await Promise.all([net.run("transfer", coop.fund, "1000"), coop.run("sponsor", "5")]);
    return coop;
  }

  /** `command` is one of `treasury`, such as "bank stop". */
  run(command: string, ...rest: string[]): Promise<Record<string, string>> {
    return this.net.run("treasury", ...command.split(" "), this.fund, ...rest);
  }

  /** Also gives the member 100 coins. */
  async invite(id: string, ...options: string[]): Promise<{ link: string; account: string }> {
    const send = () => this.run("invite", id, "--url", "https://coop.example", ...options);
    const sent = this.#inviting.then(send, send);
    this.#inviting = sent;
    const { links } = await sent;
    const [{ link }] = links as unknown as [{ link: string }];
    const { account } = new Invitation(link);
    await this.net.run("transfer", account, "100");
    return { link, account };
  }

  /** `signing` are the options with which a command signs for the member. */
  async claimWithKey(id: string): Promise<{ key: Key; account: string; signing: string[] }> {
    const [{ link, account }, key] = [await this.invite(id), Key.generate()];
    const own = await signedBy(this.net, key);
    await this.net.run("claim", link, ...own);
    return { key, account, signing: [...own, "--account", account] };
  }
}

/** Writes a new file in the devnet's folder, and gives its path. */
export async function file(net: Devnet, lines: string[], extension = "csv"): Promise<string> {
  const path = join(net.dir, `${randomUUID()}.${extension}`);
  await writeFile(path, `${lines.join("\n")}\n`, { mode: 0o600 });
  return path;
}

export async function signedBy(net: Devnet, key: Key): Promise<string[]> {
  return ["--key", await file(net, [key.toFile()], "json")];
}
