// Pays each address on standard input through the TypeScript client, and prints what that says of it.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const [library, urls, keyFile, amount] = process.argv.slice(2);
const { Client, Key, OutcomeUnknown, Refused, Unreachable } = await import(library);
const client = new Client(urls);
const signer = await client.signer(Key.fromFile(readFileSync(keyFile, "utf8")));

async function pay(to) {
  try {
    return (await client.send(signer.sign({ type: "transfer", to, amount }))).status;
  } catch (error) {
    if (error instanceof OutcomeUnknown) return "unknown";
    if (error instanceof Refused || error instanceof Unreachable) return "refused";
    throw error;
  }
}

for await (const to of createInterface({ input: process.stdin })) {
  pay(to).then((said) => console.log(to, said));
}
