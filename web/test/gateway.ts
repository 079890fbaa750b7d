// A cooperative's gateway.

import { spawn } from "node:child_process";
import { once } from "node:events";
import type { TestContext } from "node:test";
import { PROGRAM } from "./devnet.ts";
import { deployedNginx, freePort } from "./proxies.ts";
import type { SmallCoop } from "./small-coop.ts";

export async function startGateway(
  t: TestContext,
  { net, fund }: SmallCoop,
  port: number,
  url: string,
  ...options: string[]
): Promise<void> {
  const where = ["--api", net.api, "--listen", `127.0.0.1:${port}`, "--url", url];
  const words = ["gateway", ...where, "--treasury", fund, "--proxy", "127.0.0.1"];
  const child = spawn(PROGRAM, [...words, ...options]);
  t.after(() => child.kill("SIGKILL") && once(child, "exit"));
  await once(child.stdout, "data");
}

/** Starts one behind the nginx that the manual sets up, and gives its address. */
export async function gatewaySite(t: TestContext, coop: SmallCoop, ...options: string[]) {
  const port = await freePort();
  const { host } = await deployedNginx(t, coop.net, `127.0.0.1:${port}`);
  await startGateway(t, coop, port, `https://console.test:${host.split(":")[1]}`, ...options);
  return `https://${host}`;
}
