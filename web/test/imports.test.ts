// A board approves an import that is too large for one call, in Chromium on a real node.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import type { Change } from "../client/board.ts";
import { type Excerpt, misfit } from "../client/imports.ts";
import { addressOf, type Key, type Member, memberAddress, Treasury } from "../client/index.ts";
import { launch, PHONE, visit } from "./browser.ts";
import { crowd, Devnet, until } from "./devnet.ts";
import { site } from "./phone.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

async function as(key: Key, ...words: string[]) {
  await writeFile(join(net.dir, key.address), key.toFile(), { mode: 0o600 });
  return net.run(...words, "--key", join(net.dir, key.address));
}

test("a board reads and approves over 10,000 changes, and finishes them after a tab is closed", async (t) => {
  const [ann, bob] = [await net.user("100"), await net.user("100")];
  const all = crowd(10_200);
  // The lowest address puts this row on the first page of what is published.
  all[1] = ["m1", addressOf(new Uint8Array(32).fill(1, 8)), 2];
  const fund = await net.createTreasury(all.slice(0, 100));
  const { register } = (await Treasury.open(net.client, fund)) ?? assert.fail();
  const clerk = await net.clerkOf(fund);
  for (const officer of [ann, bob]) await as(officer, "transfer", net.signer.address, "0");
  await net.run("treasury", "officers", fund, ann.address, bob.address, "--threshold", "2");
  // One gets other shares, one leaves, and the rest join.
  const edits = [
    ["m0", all[0]?.[1], 1],
    ["m1", all[1]?.[1], 500],
    ["m2", all[2]?.[1], 3],
  ];
  const [sheet, path] = [[...edits, ...all.slice(4)].map(String), join(net.dir, "sheet.csv")];
  await writeFile(path, ["member,address,shares", ...sheet].join("\n"));
  const propose = () => net.run("treasury", "import", fund, path, "--yes", "--key", clerk);
  const { proposal = "" } = await propose();

  // An officer then shows 2 shares where the import gives 500.
  type Pending = [{ action: { Import: { root: string } } }];
  const { root } = (await register.view<Pending>("proposals", { after: null }))[0].action.Import;
  const published = () => register.view<string[]>("published", { root, from: 0 });
  const [pieces, truth] = [await published(), "02020000006d31f401"];
  const lies =
    pieces
      .join("")
      .replace(truth, "02020000006d310200")
      .match(/.{1,4000}/g) ?? [];
  const liar = await net.client.signer(bob);
  for (const [index, piece] of lies.entries()) {
    if (piece === pieces[index]) continue;
    await net.client.send(liar.sign(register.call("publish", { root, index, piece }, 600)));
  }
  const url = await site(t, net);
  const first = await visit(t, browser, url, PHONE);
  await first.open("proposal", fund, proposal);
  await first.useKey(ann);
  await first.see("are not the ones that it loads");
  await first.see("Its own rows have not been published.");
  assert.ok(await first.page.getByRole("button", { name: "Sign and approve" }).isDisabled());

  await propose();
  await first.see("Joining: 10,100. Leaving: 1. New addresses: 0. New ids: 0.");
  await first.see("2 → 500");
  await first.press("Only “leaves”");
  await first.miss("2 → 500");
  const leavers = await first.page.locator("tbody tr td:first-child").allTextContents();
  assert.deepEqual(leavers.sort(), ["m3"]);
  await first.shoot("proposal-leavers");
  await first.press("All rows");
  await first.see("2 → 500");
  await first.press("Sign and approve");
  await first.see(/It said nothing on this, and now says “The register then: has 10,199 members/);
  await first.press("Sign and approve");
  await first.see("Your approval is final");
  await first.shoot("proposal-large-import");

  const second = await visit(t, browser, url);
  await second.open("proposal", fund, proposal);
  await second.useKey(bob);
  await second.see("This tab then loads the rows");
  // The link fails for good once some joiners are in.
  await second.page.route(/\/v1\/transactions\?/, async (route) => {
    const sent: { action: { input: string } }[] = [route.request().postDataJSON()].flat();
    const isLate = sent.some(
      ({ action }) =>
        "method" in action &&
        action.method === "load" &&
        Buffer.from(action.input, "hex").readUInt32LE() > 150,
    );
    await (isLate ? route.abort() : route.continue());
  });
  // The loading begins although the page is left before the approval arrives.
  const { held } = await second.holdSending();
  await second.press("Sign and approve");
  const release = await held;
  await second.open("chain");
  await second.see("Their health");
  release();
  type Summary = { import: { loaded: number; chunks: number } | null };
  await until(async () => {
    const begun = (await register.view<Summary>("summary")).import;
    return begun && begun.loaded > 0 && begun.loaded < begun.chunks;
  });
  await second.open("proposal", fund, proposal);
  await second.see(/Loading (it|has stopped)/);
  await second.see(/^1\d\d of its [\d,]+ parts are in the register/);
  await second.see("The board has approved this.");
  await second.miss("carried out");
  await second.shoot("proposal-loading");
  await second.open("treasury", fund);
  await second.page.getByRole("link", { name: "finish the import" }).click();
  await second.see("An import is approved, and not yet loaded");
  await second.page.close();

  await first.press("Finish the import");
  await first.see("This has been carried out.");
  await first.see("The register is whole again.");
  const found: Member[] = [];
  let from: string | null = null;
  do {
    const page: { items: Member[]; next: string | null } = await register.view("members", {
      from,
      limit: 2_000,
    });
    found.push(...page.items);
    from = page.next;
  } while (from);
  assert.deepEqual(found.map((it) => `${it.id},${it.address},${it.shares}`).sort(), sheet.sort());
  await until(async () => (await published()).length === 0);
});

test("chunks are refused if their rows could mislead, or would stop the loading", () => {
  const address = (byte: number) => addressOf(new Uint8Array(32).fill(byte));
  const [held, retired, free] = [address(1), address(2), address(3)];
  const excerpt: Excerpt = {
    members: [{ id: "a", address: held, shares: "1" }],
    former: [{ address: retired, id: "a", cause: "Replaced" }],
  };
  const add = (id: string, address: string): Change => ({ Add: { id, address, shares: "1" } });
  const set = (id: string, shares: string): Change => ({ SetShares: { id, shares } });
  const [remove, retire] = [{ Remove: { id: "a" } }, { Retire: { address: held } }];
  const undoing = [[remove, { Restore: { address: retired } }], [add("a", retired)], [retire]];
  assert.equal(misfit([[remove], [add("b", free)]], excerpt), null);
  const refused: [Change[][], RegExp][] = [
    [undoing, /no sheet may/],
    [[[remove], [add("b", held)]], /no sheet may/],
    [[[set("a", "900")], [set("a", "2")]], /twice/],
    [[[remove, add("a", free)]], /mixes/],
    ...["", " b", "b\u200b", "b\nc", "é".repeat(33)].map((id): [Change[][], RegExp] => [
      [[add(id, free)]],
      /no member may have the id/,
    ]),
    [[[remove], [remove]], /not there/],
    [[[add("a", free)], [remove]], /removals come late/],
    [[[add("a", free)]], /already/],
    [[[set("b", "2")]], /not in/],
    [[[add("b", held)]], /not free/],
    [[[add("b", retired)]], /not free/],
    [[[add("b", free)], [add("c", free)]], /not free/],
    [[[retire]], /not free/],
    [[[add("b", address(0))]], /stranded/],
    [[[add("b", memberAddress(held, 0))]], /stranded/],
  ];
  for (const [chunks, why] of refused) assert.match(misfit(chunks, excerpt) ?? "", why);
});
