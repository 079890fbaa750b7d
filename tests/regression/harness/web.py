"""The TypeScript client and the console's test tools, as `.ci/run web-lint` has compiled them."""

import json
import subprocess
from typing import Any

from harness.case import CONTROL, ROOT
from harness.net import Net


def typescript() -> str:
    """The client's file to import."""
    return str(ROOT / "web/dist/client/index.js")


def in_browser(net: Net, steps: str) -> Any:
    """Runs JavaScript that has Chromium's `page` on node 0's console, and gives what it returns."""
    script = f"""const {{ launch }} = await import({json.dumps(str(ROOT / "web/dist/test/browser.js"))});
      const [browser, control] = [await launch(), {json.dumps(CONTROL)}];
      const page = await (await browser.newContext()).newPage();
      page.setDefaultTimeout(60_000);
      const open = (route) => page.goto(`http://console.test:{net.port}/#/${{route}}`);
      try {{
        console.log(JSON.stringify(await (async () => {{ {steps} }})()));
      }} finally {{
        await browser.close();
      }}"""
    return json.loads(subprocess.check_output(["node", "--input-type=module", "-e", script], timeout=300))
