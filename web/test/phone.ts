// A member's phone: Chromium with a virtual authenticator, behind a TLS proxy.

import type { TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { PHONE, type Visit, visit } from "./browser.ts";
import type { Devnet } from "./devnet.ts";
import { nginx } from "./proxies.ts";

export async function site(t: TestContext, net: Devnet): Promise<string> {
  const server = `location / { proxy_pass ${net.api}; proxy_http_version 1.1; }`;
  return `https://${(await nginx(t, net, { server, tls: true })).host}`;
}

export async function phone(t: TestContext, browser: Browser, url: string, hasPrf: boolean) {
  const seen = await visit(t, browser, url, PHONE);
  const tools = await seen.page.context().newCDPSession(seen.page);
  await tools.send("WebAuthn.enable");
  const abilities = { hasResidentKey: true, hasUserVerification: true, isUserVerified: true };
  const options = { protocol: "ctap2", ctap2Version: "ctap2_1", transport: "internal" } as const;
  const { authenticatorId } = await tools.send("WebAuthn.addVirtualAuthenticator", {
    options: { ...options, ...abilities, hasPrf },
  });
  const follow = (link: string) =>
    seen.open(...decodeURIComponent(link.split("#/")[1] ?? "").split("/"));
  /** Whether the member confirms each passkey's prompt, or leaves it open. */
  const answerPrompts = (enabled: boolean) =>
    tools.send("WebAuthn.setAutomaticPresenceSimulation", { authenticatorId, enabled });
  return { ...seen, tools, authenticator: { authenticatorId }, follow, answerPrompts };
}

export async function claim(device: Visit & { follow: (link: string) => unknown }, link: string) {
  await device.follow(link);
  await device.press("Set up my account");
  await device.see("Your money");
}

/** The page is told that the chain has rules 5, so a passkey without PRF gives a derived key. */
export async function claimUnderOldRules(device: Parameters<typeof claim>[0], link: string) {
  await device.page.addInitScript(() => {
    const real = fetch;
    window.fetch = async (...request) => {
      const reply = await real(...request);
      if (!location.hash.startsWith("#/claim") || !reply.url.includes("/v1/chain")) return reply;
      return new Response(JSON.stringify({ ...(await reply.json()), rules: 5 }), reply);
    };
  });
  await claim(device, link);
}
