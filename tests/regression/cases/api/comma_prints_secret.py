"""A password or key with a comma in `--api` or MARROWGATE_API is printed in the error.

The Rust client splits its addresses at every comma, and shows a piece that is no URL unless that piece has
one of @ / ? #. A comma is legal in a URL's login, path and query, and the TypeScript client takes it. With
--control the secrets have no comma.
"""

import os
import subprocess

from harness.case import BINARY, CONTROL, say, verdict
from harness.net import Net

net, comma, shown = Net(), "-" if CONTROL else ",", 0
host = net.api(0).removeprefix("http://")
for url, secret in [
    (f"http://till:Tr0ub4dor{comma}3@{host}", "Tr0ub4dor"),
    (f"http://{host}/?key=k1{comma}9f8e7d6c5b4a", "9f8e7d6c5b4a"),
]:
    done = subprocess.run(
        [BINARY, "status"], env={**os.environ, "MARROWGATE_API": url}, capture_output=True, text=True
    )
    say(f"exit {done.returncode}:", (done.stderr or done.stdout).splitlines()[0])
    shown += secret in done.stderr + done.stdout
verdict(shown > 0, f"{shown} of 2 secrets were printed", "no secret was printed")
