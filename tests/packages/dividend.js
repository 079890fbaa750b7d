// Funds a treasury of two members with the installed client, and reads what its dividend has paid them.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { Client, Key, parseCoins } from "marrowgate";

const [program, treasury] = process.argv.slice(2);
const run = (...words) => execFileSync(program, ["treasury", ...words], { encoding: "utf8" });
const client = new Client(process.env.MARROWGATE_API);
const signer = await client.signer(Key.fromFile(readFileSync(process.env.MARROWGATE_KEY, "utf8")));
const { decimals } = (await client.genesis()).params;
const coins = (text) => parseCoins(text, decimals);

const deposit = await client.send(signer.sign({ type: "transfer", to: treasury, amount: coins("400") }));
assert.equal(deposit.status, "succeeded");
const members = run("dividend", treasury, "400", "--dry-run").match(/(?<=^\d,)mg1\w+/gm);
run("dividend", treasury, "400", "--id", "first");

const reader = new Client(process.env.MARROWGATE_API);
const balances = await Promise.all(members.map(async (it) => (await reader.account(it)).balance));
assert.deepEqual(balances, [String(coins("100")), String(coins("300"))]);
console.log("Both members have their dividend");
