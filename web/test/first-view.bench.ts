// How long a phone takes to show its balance, with an empty cache and no open connection.
//
// Chromium's own throttling leaves out the handshakes of TCP and TLS, so a relay plays the link. It
// leaves out only the look-up of the name, packets' headers, losses and TCP's slow start.

import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { join } from "node:path";
import { after, type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launch, PHONE, visit } from "./browser.ts";
import { Devnet } from "./devnet.ts";
import { claim, phone, site } from "./phone.ts";
import { nginx } from "./proxies.ts";

const [ROUND_TRIP_MS, BYTES_PER_MS, RUNS] = [150, 125, 5];

/** One direction of the link, which all connections share. It carries nothing before `fromMs`. */
function direction() {
  let freeMs = 0;
  const until = (ms: number) => setTimeout(Math.max(0, ms - performance.now()));
  return async (from: Socket, to: Socket, fromMs: number) => {
    let last: Promise<unknown> = Promise.resolve();
    from.on("error", () => {}).on("close", () => last.then(() => to.end()));
    await until(fromMs);
    from.on("data", (data: Buffer) => {
      freeMs = Math.max(freeMs, performance.now()) + data.length / BYTES_PER_MS;
      last = Promise.all([last, until(freeMs + ROUND_TRIP_MS / 2)]).then(() => to.write(data));
    });
  };
}

async function slowLink(t: TestContext, host: string): Promise<string> {
  const [up, down] = [direction(), direction()];
  const server = createServer({ noDelay: true }, (near) => {
    const far = connect({ host: "127.0.0.1", port: Number(host.split(":")[1]), noDelay: true });
    // TCP's handshake takes a round trip before the first byte leaves.
    up(near, far, performance.now() + ROUND_TRIP_MS);
    down(far, near, 0);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([browser.close(), net.stop()]));

test("a phone's first view", async (t) => {
  const sheet = join(net.dir, "members.csv");
  await writeFile(sheet, "member,shares\nada,1\n");
  const totals = ["--members", "1", "--total-shares", "1"];
  const { treasury = "" } = await net.run("treasury", "create", sheet, ...totals);
  await net.run("transfer", treasury, "1000");
  await net.run("treasury", "dividend", treasury, "--id", "spring", "600");
  await net.run("treasury", "sponsor", treasury, "5");
  const { links } = await net.run("treasury", "invite", treasury, "ada", "--url", "https://a.test");
  const device = await phone(t, browser, await site(t, net), true);
  await claim(device, (links as unknown as [{ link: string }])[0].link);
  const stored = await device.page.evaluate(() => ({ ...localStorage }));
  await device.page.goto("about:blank");

  for (const [tls, http2] of [
    ["TLSv1.3", true],
    ["TLSv1.3", false],
    ["TLSv1.2", false],
  ] as const) {
    const server = `ssl_protocols ${tls}; location / { proxy_pass ${net.api}; proxy_http_version 1.1; }`;
    const [{ host }, times] = [await nginx(t, net, { server, tls: true, http2 }), [] as number[]];
    while (times.length < RUNS) {
      const { page, open } = await visit(t, browser, await slowLink(t, host), PHONE);
      await page.addInitScript((items) => {
        Object.assign(localStorage, items);
        const look = () =>
          document.querySelector(".large")?.textContent?.includes("600.00")
            ? console.log(`shown ${Math.round(performance.now())}`)
            : requestAnimationFrame(look);
        look();
      }, stored);
      const shown = page.waitForEvent("console", (it) => it.text().startsWith("shown"));
      await open("member");
      times.push(Number((await shown).text().split(" ")[1]));
      if (process.env.REQUESTS && times.length === RUNS) {
        const lines = await page.evaluate(() =>
          (performance.getEntriesByType("resource") as PerformanceResourceTiming[]).map(
            (it) =>
              `${[it.startTime, it.requestStart, it.responseEnd].map(Math.round)} ${it.transferSize} ${it.name}`,
          ),
        );
        for (const line of lines) t.diagnostic(line);
      }
      await page.close();
    }
    t.diagnostic(`${tls}, HTTP/${http2 ? 2 : 1.1}: ${times.join(", ")} ms`);
  }
});
