// Generates client/schema.ts from the /openapi.json of a node that it starts. With --check it only compares.

import { execFileSync } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { compile } from "json-schema-to-typescript";
import { Devnet } from "./dist/test/devnet.js";

const path = join(import.meta.dirname, "client/schema.ts");

/** The client's names for these. `Number` is JavaScript's own. */
const NAMES = {
  Number: "Whole",
  JsonAction: "Action",
  JsonTokens: "Tokens",
  JsonTransaction: "Transaction",
};

/** What the document calls just an object, or any value. */
const TYPES = {
  params: "Params",
  genesis: "Genesis",
  interface: "Interface | null",
  args: "Json",
  result: "Json",
  value: "Json",
};

/** A node always sends these. The document lets a gateway, an earlier release or a request leave them out. */
const ALWAYS = {
  Account: "computation has_signed",
  AccountEntry: "counterparty transaction",
  AccountKeys: "denial guardian",
  BlockActivity: "final_after_ms parked steps transactions",
  BlockInfo: "continuations parked transactions",
  ChainInfo: "timeline",
  Continuation: "after",
  ContractEvent: "value",
  ContractInfo: "balance callable computation interface upgraders",
  DecidedChange: "first_height",
  Failure: "step winner",
  JsonAction: "approval authority digest",
  JsonTransaction: "expires",
  LandedEvent: "value",
  LineSummary: "behind",
  Lines: "next",
  MotionCount: "taken_back_by",
  MotionSearch: "fate next",
  OpenCalls: "next",
  OrderTerms: "basis expires",
  ProducerInfo:
    "backlog_bytes clock_error_ms height link_delay_ms processor_wait_ms round_trip_ms strain sync_ms vote_delay_ms",
  Producers: "seen_by",
  SignedTransaction: "args",
  Simulation: "failure max_memory_mib memory_bytes more_events prints result",
  Status: "age_ms confirmed final peers pending producer reason stale time_warning timeline",
  TransactionInfo: "contract ended_height failure output progress result started_height waiting",
  Waiting: "behind held_height",
  WaitingChange: "dropped_by",
};

/** Where one of these has no value, a node and this client leave it out. */
const NEVER_NULL = {
  AccountEntry: "memo",
  AccountHistory: "earlier",
  AccountKeys: "sponsor_limit",
  ContractEvent: "contract",
  HandoverProof: "timeline",
  JsonAction: "memo tokens",
  JsonTransaction: "assertion basis key max_price",
  Order: "most",
  Problem: "retry_after_ms",
  TransactionInfo: "motion payer",
};

function withoutNull({ type, oneOf, ...rest }) {
  if (oneOf) return { ...rest, oneOf: oneOf.filter((it) => it.type !== "null") };
  return { ...rest, type: [type].flat().filter((it) => it !== "null") };
}

/** Rewrites a part of the schema `name` into what the generator reads. */
function adapt(name, part) {
  if (Array.isArray(part)) return part.map((it) => adapt(name, it));
  if (typeof part !== "object" || part === null) return part;
  const { $ref, prefixItems, properties, ...rest } = part;
  const out = Object.fromEntries(Object.entries(rest).map(([key, it]) => [key, adapt(name, it)]));
  if ($ref) out.tsType = NAMES[$ref.split("/").at(-1)] ?? $ref.split("/").at(-1);
  if (part.oneOf?.at(-1).type === "null") out.description ??= part.oneOf[0].description;
  if (prefixItems) out.items = adapt(name, prefixItems);
  if (!properties) return out;
  const listed = (table, field) => table[name]?.split(" ").includes(field);
  const fields = Object.entries(properties).map(([field, schema]) => {
    const isLoose = Object.keys(schema).every(
      (it) => it === "description" || schema[it] === "object",
    );
    if (isLoose) return [field, { ...schema, tsType: TYPES[field] ?? "Json" }];
    return [field, adapt(name, listed(NEVER_NULL, field) ? withoutNull(schema) : schema)];
  });
  const always = Object.keys(properties).filter((field) => listed(ALWAYS, field));
  const required = [...(part.required ?? []), ...always];
  return { ...out, properties: Object.fromEntries(fields), required };
}

const net = await Devnet.start(1);
const document = await fetch(`${net.api}/openapi.json`)
  .then((reply) => reply.json())
  .finally(() => net.stop());
const options = { bannerComment: "", additionalProperties: false, format: false };
const types = Object.entries(document.components.schemas).map(([name, schema]) =>
  compile(adapt(name, schema), NAMES[name] ?? name, options),
);
const source = `// Generated from /openapi.json by \`npm run schema\`. Do not edit.

import type { Genesis, Interface, Json, Params } from "./api.ts";

${(await Promise.all(types)).join("\n")}`;
const input = source.replace(/\/\*\*\s*\n\s*\* (.*)\n\s*\*\//g, "/** $1 */");
const text = `${execFileSync("npx", ["biome", "format", `--stdin-file-path=${path}`], { input })}`;

if (!process.argv.includes("--check")) {
  await writeFile(path, text);
} else if (text !== (await readFile(path, "utf8"))) {
  console.error("client/schema.ts does not match /openapi.json: run `npm run schema` in web/");
  process.exitCode = 1;
}
