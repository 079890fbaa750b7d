"""Small programs on the TypeScript client."""

import json
import subprocess
from typing import Any

from harness.web import typescript


def in_node(steps: str, **values: object) -> Any:
    """Runs JavaScript that has the client's exports and these constants, and gives what it returns."""
    script = f"""import {{ readFileSync }} from "node:fs";
      const {{ Client, Key, OutcomeUnknown, Refused, transactionId }} =
        await import({json.dumps(typescript())});
      const {{ {", ".join(values)} }} = {json.dumps(values, default=str)};
      const keyIn = (file) => Key.fromFile(readFileSync(file, "utf8"));
      console.log(JSON.stringify(await (async () => {{ {steps} }})()));
      process.exit(0);"""
    return json.loads(subprocess.check_output(["node", "--input-type=module", "-e", script], timeout=300))
