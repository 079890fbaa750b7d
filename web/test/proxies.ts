// What operators put in front of nodes: real nginx, and a gateway whose faults a test chooses.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, writeFile } from "node:fs/promises";
import { createServer, type IncomingMessage, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { promisify } from "node:util";
import { type Devnet, ROOT, until } from "./devnet.ts";

async function listen(server: Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

export async function freePort(): Promise<number> {
  const server = createServer();
  const port = await listen(server);
  await once(server.close(), "close");
  return port;
}

/** Passes the request in hand on to the node at `api`. */
export type Forward = (api: string) => Promise<Response>;

/** Gives its URL. If `answer` throws, the connection is cut. */
export async function gateway(
  t: TestContext,
  answer: (request: IncomingMessage, forward: Forward) => Promise<Response>,
): Promise<string> {
  const server = createServer(async (request, response) => {
    try {
      const { method, url } = request;
      const body = method === "POST" ? Buffer.concat(await request.toArray()) : undefined;
      const reply = await answer(request, (api) => fetch(api + url, { method, body }));
      response.writeHead(reply.status, [...reply.headers].flat()).end(await reply.text());
    } catch {
      response.destroy();
    }
  });
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${await listen(server)}`;
}

export interface Nginx {
  /** Such as `127.0.0.1:8000`. */
  host: string;
  certificate: string;
}

/** nginx with its defaults, but for `server` and `http`: lines of those blocks. */
export function nginx(
  t: TestContext,
  net: Devnet,
  {
    server,
    http = "",
    tls = false,
    http2 = false,
  }: { server: string; http?: string; tls?: boolean; http2?: boolean },
): Promise<Nginx> {
  const options = `${http2 ? "http2" : ""} ${tls ? "ssl; ssl_certificate cert.pem; ssl_certificate_key key.pem" : ""}`;
  const site = (host: string) => `${http} server { listen ${host} ${options}; ${server} }`;
  return startNginx(t, net, site, tls);
}

/** nginx with deploy/nginx.conf, in which only the addresses and the certificate are others. */
export async function deployedNginx(t: TestContext, net: Devnet, gateway: string): Promise<Nginx> {
  const deployed = await readFile(join(ROOT, "deploy/nginx.conf"), "utf8");
  const site = (host: string) =>
    deployed
      .replace("server 127.0.0.1:7480", `server ${gateway}`)
      .replace("listen 80", "listen unix:plain.sock")
      .replace("listen 443", `listen ${host}`)
      .replace(/\S+fullchain.pem/, "cert.pem")
      .replace(/\S+privkey.pem/, "key.pem");
  return startNginx(t, net, site, true);
}

async function startNginx(
  t: TestContext,
  net: Devnet,
  site: (host: string) => string,
  tls: boolean,
): Promise<Nginx> {
  const [dir, host] = [await mkdtemp(join(net.dir, "nginx-")), `127.0.0.1:${await freePort()}`];
  const request =
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem";
  const subject = "-subj /CN=node -addext subjectAltName=IP:127.0.0.1";
  if (tls) await promisify(execFile)("openssl", `${request} ${subject}`.split(" "), { cwd: dir });
  const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
  const settings = `daemon off; master_process off; pid nginx.pid; events {}
    http {
      access_log off; ${folders.map((name) => `${name}_temp_path ${name};`).join(" ")}
      ${site(host)}
    }`;
  await writeFile(join(dir, "nginx.conf"), settings);
  const env = { PATH: `${process.env.PATH}:/usr/sbin` };
  const child = spawn("nginx", ["-p", dir, "-c", "nginx.conf", "-e", "error.log"], {
    env,
    cwd: dir,
    stdio: "ignore",
  });
  await once(child, "spawn");
  t.after(() => child.kill() && once(child, "exit"));
  // Another test can take the port first, and would answer in its place. nginx notes its id once it listens.
  await until(async () => existsSync(join(dir, "nginx.pid")) || child.exitCode !== null);
  if (child.exitCode !== null) {
    const log = await readFile(join(dir, "error.log"), "utf8");
    if (!log.includes("Address already in use")) throw new Error(log);
    return startNginx(t, net, site, tls);
  }
  await until(() => fetch(`http://${host}/ready`).catch(() => null));
  return { host, certificate: join(dir, "cert.pem") };
}
