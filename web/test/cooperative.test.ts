// An election and cash-outs, from the members' phones and the board's.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, type TestContext, test } from "node:test";
import type { Browser } from "playwright-core";
import encodeQR from "qr";
import { Invitation, Key, Treasury } from "../client/index.ts";
import { launch, PHONE, visit } from "./browser.ts";
import { Devnet, until } from "./devnet.ts";
import { claim, phone, site } from "./phone.ts";

let net: Devnet;
let browser: Browser;
let treasury: string;
let clerk: string;

/** Runs a command of the treasury. No word of either argument holds a space. */
const run = (command: string, rest: string) =>
  net.run("treasury", ...command.split(" "), treasury, ...rest.trim().split(" "));

async function file(name: string, lines: string[]): Promise<string> {
  await writeFile(join(net.dir, name), `${lines.join("\n")}\n`);
  return join(net.dir, name);
}

before(async () => {
  [net, browser] = await Promise.all([Devnet.start(1, "--setting", "api.currency=EUR"), launch()]);
  const sheet = await file("members.csv", ["member,shares", "ada,1", "ben,7", "cy,1", "di,0"]);
  const totals = ["--members", "4", "--total-shares", "9"];
  treasury = (await net.run("treasury", "create", sheet, ...totals)).treasury ?? "";
  await net.run("transfer", treasury, "1000");
  await run("dividend", "--id spring 900");
  await run("sponsor", "5");
  clerk = await net.clerkOf(treasury);
});

after(() => Promise.all([browser.close(), net.stop()]));

async function member(t: TestContext, id: string, hasPrf = true) {
  const { links } = await run("invite", `${id} --url https://coop.example`);
  const [{ link }] = links as unknown as [{ link: string }];
  const device = await phone(t, browser, await site(t, net), hasPrf);
  await claim(device, link);
  return { ...device, account: new Invitation(link).account };
}

/** The clerk proposes, and the officer approves once the page has shown all of `words`. */
async function approve(t: TestContext, command: string, rest: string, words: (string | RegExp)[]) {
  const { proposal = "" } = await run(command, `${rest} --key ${clerk}`);
  const officer = await visit(t, browser, net.api, PHONE);
  await officer.open("proposal", treasury, proposal);
  for (const text of words) await officer.see(text);
  await officer.useKey(Key.fromFile(await readFile(net.described.key, "utf8")));
  await officer.shoot(command);
  await officer.press("Sign and approve");
  await officer.see("is final");
  return officer;
}

test("members elect 3 of 2,000 candidates with one vote each, and one abstains", async (t) => {
  const names = Array.from({ length: 1_999 }, (_, index) => `Candidate ${1_000 + index}`);
  const slate = await file("slate.csv", ["candidate", ...names, "Zoë <b>"]);
  const rules = `--candidates ${slate} --seats 3 --one-member-one-vote --quorum 75%`;
  await approve(t, "ballot open", `--id board Who? ${rules}`, [
    "2,000 candidates. 3 of them can win. Each member has one vote. The quorum is 75% of all members",
    "Candidate 1000",
  ]);
  const [ada, ben, cy] = [
    await member(t, "ada"),
    await member(t, "ben", false),
    await member(t, "cy"),
  ];
  for (const [device, sought] of [
    [ada, ["zoe", "1500", "1001"]],
    [ben, ["zoe", "2000"]],
    [cy, []],
  ] as const) {
    const { page, press, see } = device;
    await page.getByRole("link", { name: "Vote", exact: true }).click();
    await see("your vote counts as much as any other");
    await page.getByLabel("Take part without choosing").check();
    for (const text of sought) {
      await page.getByLabel("Find a candidate").fill(text);
      await until(async () => (await page.getByRole("checkbox").count()) === 1);
      await page.getByRole("checkbox").check();
    }
    await page.getByLabel("Find a candidate").fill("100");
    assert.equal(await page.getByLabel("Candidate 1002").isDisabled(), sought.length === 3);
    await device.shoot(`marks-${sought.length}`);
    await press("Sign and vote");
    await see(/Your vote for .* is final/);
  }
  await ada.see("You voted Candidate 1001; Candidate 1500; Zoë <b>");
  await cy.see("an abstention");
  await run("ballot close", "--id board");
  await run("ballot tally", "--id board");
  await ada.see(/^Chosen: Zoë <b>$/);
  await ada.see("Tied, and so not chosen: Candidate 1001; Candidate 1500; Candidate 2000");
  await ada.see("75% of all members voted");
  await ada.see("1 member abstained");
  await ada.shoot("elected");

  await t.test(
    "a cash-out is asked for once, cancelled, and credited when the bank returns it",
    async (t) => {
      const balance = async () => (await net.client.account(ada.account)).balance;
      const ask = async (amount: string) => {
        await ada.open("member");
        await ada.page.getByRole("link", { name: "Cash out", exact: true }).click();
        await ada.page.getByLabel("Amount").fill(amount);
        await ada.press("Continue");
        await ada.press("Cash out");
      };
      await approve(t, "bank offer", "--currency EUR --minimum 5", ["at 1 EUR for each coin"]);
      await ada.open("cash-out", "4", "a-link");
      await ada.press("Cash out");
      await ada.see("the amount is below the minimum");
      await ask("12,50");
      await ada.see("You have asked for this.");
      await ada.page.reload();
      await ada.see("You have asked for this.");
      assert.equal(await balance(), "87500000");
      await ada.press("Cancel it");
      await ada.see("Cancelled, and back in your balance");
      await ask("100");
      await ada.see("Waits for the next bank run");
      await ada.shoot("cash-out");
      assert.equal(await balance(), "0");
      const details = await file("bank.csv", ["member,name,iban", "ada,Ada,NL91ABNA0417164300"]);
      const out = join(net.dir, "may.xml");
      const terms = `${details} --id may --out ${out} --payer Coop --iban DE89370400440532013000`;
      const planned = JSON.stringify(await run("bank export", `${terms} --dry-run`));
      await run("bank export", `${terms} --new-payees ${/"code":"(.*?)"/.exec(planned)?.[1]}`);
      await ada.see("Handed to the bank");
      await ada.miss("Cancel it");
      const reference = /<EndToEndId>(.*?)</.exec(await readFile(out, "utf8"))?.[1];
      await approve(t, "bank return", `${reference} --id back`, [
        "Credit 100.00 EUR again for 1 cash-out",
        /^ada$/,
      ]);
      await ada.see("Returned by the bank");
      assert.equal(await balance(), "100000000");
    },
  );

  await t.test(
    "the camera reads a shop's code, refuses another, and is then turned off",
    async () => {
      const shop = Key.generate().address;
      const film = (text: string) =>
        ben.page.evaluateHandle(
          (squares) => {
            const canvas = Object.assign(document.createElement("canvas"), {
              width: 640,
              height: 480,
            });
            const [pen, stream] = [
              canvas.getContext("2d") as CanvasRenderingContext2D,
              canvas.captureStream(),
            ];
            setInterval(() => {
              pen.reset();
              pen.fillStyle = "#ccc";
              pen.fillRect(0, 0, 640, 480);
              pen.fillStyle = "#333";
              pen.rotate(0.1);
              for (const [y, row] of squares.entries()) {
                for (const [x, dark] of row.entries())
                  if (dark) pen.rect(180 + x * 7, 40 + y * 7, 7, 7);
              }
              pen.fill();
            }, 100);
            navigator.mediaDevices.getUserMedia = async () => stream;
            return stream;
          },
          encodeQR(text, "raw"),
        );
      await ben.open("pay");
      await film("https://coop.example/menu");
      await ben.press("Scan a QR code");
      await ben.see("That code is not a payment");
      await ben.press("Stop scanning");
      const stream = await film(`https://coop.example/#/pay/${shop}/12.50/order-1042`);
      await ben.press("Scan a QR code");
      await ben.see("order-1042");
      await until(() => stream.evaluate((it) => !it.active));
      await ben.press(/^Pay$/);
      await ben.see("You have paid this.");
      assert.equal((await net.client.account(shop)).balance, "12500000");
    },
  );
});

test("a ballot without its quorum decides nothing, and a withdrawn one says so", async (t) => {
  const { open, see, miss } = await visit(t, browser, net.api, PHONE);
  for (const id of ["thin", "slip"]) await run("ballot open", `--id ${id} Agreed? --quorum 2`);
  await run("ballot close", "--id thin");
  await run("ballot tally", "--id thin");
  await open("ballot", treasury, "thin");
  await see("the quorum of 2 members was not reached");
  await approve(t, "ballot withdraw", "--id slip", ["Withdraw the ballot “slip”"]);
  await open("ballot", treasury, "slip");
  await see("The board has withdrawn this ballot");
  await miss("The result shows here");
});

test("a member with no money and no sponsor stops the board from replacing their key", async (t) => {
  const di = await member(t, "di");
  await run("take-back", "--sponsor");
  await run("replace-key", `di ${Key.generate().address}`);
  assert.equal((await net.client.account(di.account)).balance, "0");
  await di.press("Stop it");
  await until(async () => (await net.client.accountKeys(di.account)).has_objected);
});

test("the board recovers money that was sent to the register and the ballots", async (t) => {
  const { register, ballotBox } = (await Treasury.open(net.client, treasury)) ?? assert.fail();
  const held = async () => BigInt((await net.client.account(treasury)).balance);
  const before = await held();
  // Only another program makes this mistake, since the client refuses to.
  for (const { info } of [register, ballotBox]) {
    const body = JSON.stringify(
      net.signer.sign({ type: "transfer", to: info.address, amount: "3000000" }),
    );
    const headers = { "content-type": "application/json" };
    const reply = await fetch(`${net.api}/v1/transactions`, { method: "POST", headers, body });
    assert.ok(reply.ok, await reply.text());
    await until(async () => (await net.client.account(info.address)).balance !== "0");
  }
  const officer = await approve(t, "recover", "", ["Move 3.00 EUR from the register and 3.00 EUR"]);
  await officer.press("Finish the recovery");
  await until(async () => (await held()) === before + 6_000_000n);
});
