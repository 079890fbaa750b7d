// A producer, and a follower whose only link to it can be cut without either being told.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { join } from "node:path";
import { Client, genesisHash } from "../client/index.ts";
import { Devnet, PATIENCE_MS, PROGRAM, until } from "./devnet.ts";
import { freePort } from "./proxies.ts";

export async function laggard(...options: string[]) {
  let [isCut, producerPort] = [false, 0];
  const relay = createServer((near) => {
    const far = connect(producerPort, "127.0.0.1");
    for (const [from, to] of [
      [near, far],
      [far, near],
    ] as const) {
      from.on("data", (bytes) => isCut || to.write(bytes));
      from.on("error", () => {}).on("close", () => to.destroy());
    }
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  const seed = `127.0.0.1:${(relay.address() as AddressInfo).port}`;
  const net = await Devnet.start(
    1,
    `--setting=peers.advertise=${seed}`,
    "--setting=peers.admit_anyone=true",
    ...options,
  );
  producerPort = Number(new URL(net.api).port) + 1;
  const [home, listen] = [`--home=${join(net.dir, "follower")}`, `127.0.0.1:${await freePort()}`];
  const hash = `--hash=${genesisHash(await net.client.genesis())}`;
  const settings = [`--seeds=${seed}`, `--setting=api.listen=${listen}`];
  await net.run("init", home);
  await net.run("genesis", "join", join(net.dir, "net/genesis.json"), home, hash, ...settings);
  const follower = spawn(PROGRAM, ["node", home], { stdio: "ignore" });
  const ended = once(follower, "exit");
  process.once("exit", () => follower.kill("SIGKILL"));
  const api = `http://${listen}`;
  await until(async () => (await new Client(api, { patienceMs: PATIENCE_MS }).status()).ready);
  const cut = () => {
    isCut = true;
  };
  const stop = async () => {
    follower.kill("SIGKILL");
    await ended;
    await net.stop();
    relay.close();
  };
  return { net, api, follower, cut, stop };
}
