// The counts that a file needs, for the tests that are not about them. They are what the file gives.

import { readFile } from "node:fs/promises";

type Run = (...args: string[]) => Promise<Record<string, string>>;

async function linesOf(path: string): Promise<string[]> {
  return (await readFile(path, "utf8")).trimEnd().split("\n");
}

function totals(members: unknown, shares: unknown): string[] {
  return ["--members", `${members}`, "--total-shares", `${shares}`];
}

/** Only an id, which comes first, may hold a comma. */
async function totalsOf(sheet: string): Promise<string[]> {
  const [header = [], ...rows] = (await linesOf(sheet)).map((line) => line.split(","));
  const fromEnd = header.indexOf("shares") - header.length;
  const shares = rows.reduce((sum, row) => sum + BigInt(row.at(fromEnd) ?? ""), 0n);
  return totals(rows.length, shares);
}

/** The options that `args` lack. Those that depend on the register come from dry runs. */
export async function missingCounts(args: string[], run: Run): Promise<string[]> {
  const [, verb, first = "", second = ""] = args;
  if (args.includes("--members") || args.includes("--candidate-count")) return [];
  if (args.includes("--candidates")) {
    const lines = await linesOf(args[args.indexOf("--candidates") + 1] ?? "");
    return ["--candidate-count", `${lines.length - 1}`];
  }
  if (args[0] === "treasury" && verb === "create") return totalsOf(first);
  if (args[0] !== "treasury" || verb !== "import") return [];
  const dryRun = (counts: string[]) => run(...args, ...counts, "--dry-run");
  const afterChanges = async () => {
    const refusal = await dryRun(totals(0, 0)).catch((error) => error.stderr);
    const [, members = 0, shares = 0] = /would leave (\d+) members with (\d+)/.exec(refusal) ?? [];
    return totals(members, shares);
  };
  const counts = await (args.includes("--changes") ? afterChanges() : totalsOf(second));
  return [...counts, "--leaving", `${(await dryRun(counts)).removed}`];
}
