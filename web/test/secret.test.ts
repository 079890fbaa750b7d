// Secret votes: two provers that agree, and a member's phone in Chromium on a real node.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { addressBytes, BadValue, Prover, Treasury } from "../client/index.ts";
import { launch, PHONE, visit } from "./browser.ts";
import { Devnet, ROOT } from "./devnet.ts";
import { seal } from "./second-prover.ts";
import { file, signedBy } from "./small-coop.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const [ann, bob] = [await net.user("1"), await net.user("1")];
const fund = await net.createTreasury([
  ["ann", ann.address, 7],
  ["bob", bob.address, 3],
]);
const treasury = (await Treasury.open(net.client, fund)) ?? assert.fail();
const ballot = (verb: string, id: string, ...rest: string[]) =>
  net.run("treasury", "ballot", verb, fund, "--id", id, ...rest);
const trustees = [await signedBy(net, ann), await signedBy(net, bob)];
const asTrustees = async (verb: string, id: string) => {
  for (const key of trustees) await net.run("trustee", verb, fund, "--id", id, ...key);
};
await net.run("treasury", "trustees", "appoint", fund, "--id", "agm", ann.address, bob.address);
for (let turn = 0; turn < 3; turn++) await asTrustees("join", "agm");

const names = Array.from({ length: 40 }, (_, at) => `Name ${at}`);
const slate = ["--candidates", await file(net, ["candidate", ...names]), "--candidate-count", "40"];
await ballot("open", "hall", "Build a hall?", "--secret", "agm", "--by-shares");
await ballot("open", "board", "Whom?", ...slate, "--seats", "39", "--secret", "agm", "--by-shares");
const wasm = await readFile(join(ROOT, "crates/http/console/prover.wasm"));
const prover = await Prover.load(wasm);

test("the console's prover and an independent one give the same bytes", async () => {
  const board = (await treasury.detailedBallot("board")) ?? assert.fail();
  const { key, context } = board.secret ?? assert.fail();
  const bound = {
    key: hexToBytes(key),
    context: blake3(concatBytes(hexToBytes(context), addressBytes(ann.address))),
  };
  for (const [choices, seats, marks] of [
    [2, 1, [1]],
    [2, 1, []],
    [2, 2, [0, 1]],
    [12, 3, [0, 11]],
    [40, 3, [5, 6, 39]],
  ] as const) {
    const question = { ...board.question, choices: names.slice(0, choices) };
    const shaped = { ...board, question, rules: { ...board.rules, seats } };
    const { vote, code, tracker } = await prover.seal(shaped, ann.address, [...marks]);
    const seed = hexToBytes(code.split(".")[1] ?? "");
    assert.equal(vote, bytesToHex(seal({ ...bound, choices, seats }, [...marks], seed)));
    assert.deepEqual(await prover.rebuild(shaped, code), { marks, tracker });
  }
  for (const marks of [[40], [256], [1, 1], [0.5], [-1]])
    await assert.rejects(prover.seal(board, ann.address, marks), BadValue);
  await assert.rejects(prover.rebuild(board, `${ann.address}.00`), BadValue);
});

test("a member spoils a vote, casts another, and finds it in the record", async (t) => {
  const [tab, other] = [await visit(t, browser, net.api, PHONE), await visit(t, browser, net.api)];
  const choose = async (choice: string) => {
    await tab.page.getByLabel(choice, { exact: true }).check();
    await tab.see(`You have selected ${choice}`);
    return (await tab.page.getByText("Its tracker is").locator("strong").textContent()) ?? "";
  };
  await tab.open("treasury", fund);
  await tab.see("hall");
  assert.ok(!tab.sent.some((request) => request.includes("prover.wasm")));
  await tab.open("ballot", fund, "hall");
  await tab.useKey(ann);
  await tab.see("Votes are secret");

  const spoiled = await choose("no");
  await tab.press("Spoil and check it");
  const code = (await tab.page.getByText(`${ann.address}.`).last().textContent()) ?? "";
  await tab.shoot("spoiled");
  await other.open("ballot", fund, "hall", code);
  await other.see(`It was for no, with the tracker ${spoiled}`);
  assert.deepEqual(await ballot("spoiled", "hall", code), {
    tracker: spoiled,
    marks: ["no"],
    abstained: false,
  });

  const first = await choose("no");
  assert.notEqual(first, spoiled);
  await tab.press("Sign and vote");
  await tab.see(`Your vote with the tracker ${first} is final`);
  const last = await choose("yes");
  await tab.shoot("secret-vote");
  await tab.press("Sign and change vote");
  await tab.see(`You voted with the tracker ${last}`);
  assert.equal(await treasury.tracker("hall", { Id: "ann" }), last);
  const kept = await tab.page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
  assert.ok(kept.includes(last) && !/choice|marks/.test(kept), kept);
  assert.ok(!tab.sent.some((request) => /cast_marks/.test(request) || request.includes(code)));

  await ballot("vote", "hall", "no", ...(trustees[1] ?? []));
  await ballot("close", "hall");
  await ballot("tally", "hall");
  await tab.see("and the trustees have decrypted the totals");
  await asTrustees("decrypt", "hall");
  await tab.see("Chosen: yes");
  await tab.see(/^7 shares$/);
  const record = JSON.stringify(await ballot("export", "hall"));
  const find = (text: string) =>
    tab.page
      .getByLabel("Find your vote")
      .setInputFiles({ name: "record.json", mimeType: "text/plain", buffer: Buffer.from(text) });
  await find(record);
  await tab.see("This record has your vote");
  await tab.shoot("secret-result");
  await find(record.replaceAll(last, first));
  await tab.see("does not have your vote");
});

test("a phone that is six times slower seals the largest vote, which the chain takes", async (t) => {
  const tab = await visit(t, browser, net.api, PHONE);
  await tab.open("ballot", fund, "board");
  await tab.useKey(bob);
  await tab.see("Mark up to 39");
  const devtools = await tab.page.context().newCDPSession(tab.page);
  await devtools.send("Emulation.setCPUThrottlingRate", { rate: 6 });
  const tookMs = await tab.page.getByLabel("Name 3", { exact: true }).evaluate(async (box) => {
    const began = performance.now();
    (box as HTMLElement).click();
    while (!document.querySelector(".tracker")) await new Promise((next) => setTimeout(next));
    return performance.now() - began;
  });
  t.diagnostic(`from the tap to the tracker: ${Math.round(tookMs)} ms`);
  await tab.press("Sign and vote");
  await tab.see("You voted with the tracker");
});
