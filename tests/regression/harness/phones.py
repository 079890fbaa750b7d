"""A member's browser on the console, with Chromium's virtual authenticator."""

import json
import subprocess
from typing import Any

from harness.case import CONTROL, ROOT, WORK, spawn, wait_for
from harness.loopback import free_ports, http
from harness.net import Net

PRELUDE = """
  const { launch, launchWithProfile } = await import(given.tools);
  const opened = [], pages = [];
  const keep = async (it) => (opened.push(await it), opened.at(-1));
  const privateWindow = async () => (await keep(launch())).newContext();
  const ordinaryWindow = (name = "own") => keep(launchWithProfile(`${given.work}/${name}`));
  /** A tab. `passkeys` are those that its device has already. */
  async function tab(window, { hasPrf = false, passkeys = [] } = {}) {
    const page = await window.newPage();
    pages.push(page);
    page.setDefaultTimeout(20_000);
    const tools = await window.newCDPSession(page);
    await tools.send("WebAuthn.enable");
    const { authenticatorId } = await tools.send("WebAuthn.addVirtualAuthenticator", { options: {
      protocol: "ctap2", ctap2Version: "ctap2_1", transport: "internal", hasPrf,
      hasResidentKey: true, hasUserVerification: true, isUserVerified: true } });
    for (const credential of passkeys)
      await tools.send("WebAuthn.addCredential", { authenticatorId, credential });
    return {
      page,
      open: (route) => page.goto(`${given.site}/#/${route.split("#/").at(-1)}`),
      press: (name) => page.getByRole("button", { name, exact: true }).click(),
      see: (text) => page.getByText(text).first().waitFor(),
      text: async () => (await page.locator("main").innerText()).replace(/\\s+/g, " "),
      passkeys: async () => (await tools.send("WebAuthn.getCredentials", { authenticatorId })).credentials,
    };
  }
"""


def as_member(net: Net, steps: str, **given: object) -> Any:
    """Runs JavaScript that has the functions above and the values `given`, and gives what it returns."""
    given |= {"tools": str(ROOT / "web/dist/test/browser.js"), "work": str(WORK), "control": CONTROL}
    given["site"] = secure_site(net)
    script = f"""const given = {json.dumps(given)}; {PRELUDE}
      try {{
        console.log(JSON.stringify(await (async () => {{ {steps} }})()));
      }} catch (error) {{
        for (const it of pages) console.error(it.url(), await it.innerText("body").catch(String));
        throw error;
      }} finally {{
        for (const it of opened) await it.close();
      }}"""
    return json.loads(subprocess.check_output(["node", "--input-type=module", "-e", script], timeout=200))


def secure_site(net: Net) -> str:
    """Puts nginx with TLS in front of node 0."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=console.test"
    subprocess.run(f"{new} -keyout tls.key -out tls.pem".split(), cwd=WORK, check=True, capture_output=True)
    port, kinds = free_ports(1), ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    (WORK / "tls.conf").write_text(f"""daemon off; master_process off; pid {WORK}/tls.pid; events {{}}
      http {{ access_log off; {"".join(f"{it}_temp_path {WORK}/{it}; " for it in kinds)}
        server {{ listen 127.0.0.1:{port} ssl; ssl_certificate tls.pem; ssl_certificate_key tls.key;
          location / {{ proxy_pass {net.api(0)}; }} }} }}""")
    spawn("nginx", "-e", WORK / "tls.log", "-c", WORK / "tls.conf")
    wait_for(lambda: http(f"http://127.0.0.1:{port}")[0])
    return f"https://console.test:{port}"
