// A small cooperative, whose members each have 100 coins and a sponsor.

import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { Invitation } from "../client/index.ts";
import type { Devnet } from "./devnet.ts";
import { claim, phone, site } from "./phone.ts";

const MEMBERS = 20;

export class Cooperative {
  #invited = 0;

  private constructor(
    private readonly net: Devnet,
    private readonly browser: Browser,
    readonly treasury: string,
  ) {}

  static async found(net: Devnet, browser: Browser): Promise<Cooperative> {
    const rows = Array.from({ length: MEMBERS }, (_, index) => `m${index},1`);
    const sheet = join(net.dir, "members.csv");
    await writeFile(sheet, ["member,shares", ...rows].join("\n"));
    const totals = ["--members", `${MEMBERS}`, "--total-shares", `${MEMBERS}`];
    const { treasury = "" } = await net.run("treasury", "create", sheet, ...totals);
    await net.run("treasury", "sponsor", treasury, "5");
    return new Cooperative(net, browser, treasury);
  }

  board(command: string, ...rest: string[]) {
    return this.net.run("treasury", command, this.treasury, ...rest);
  }

  /** Invites the next member. `options` are those of `treasury invite`. */
  async invite(...options: string[]) {
    const id = `m${this.#invited++}`;
    const { links } = await this.board("invite", id, "--url", "https://coop.example", ...options);
    const [{ link }] = links as unknown as [{ link: string }];
    const { account } = new Invitation(link);
    await this.net.run("transfer", account, "100");
    return { id, link, account };
  }

  async phone(t: TestContext, hasPrf: boolean) {
    return phone(t, this.browser, await site(t, this.net), hasPrf);
  }

  /** The phone of the next member, who has claimed their account. */
  async member(t: TestContext, hasPrf = true) {
    const [invited, device] = [await this.invite(), await this.phone(t, hasPrf)];
    await claim(device, invited.link);
    return { ...device, ...invited };
  }
}
