"""`--version` says 0.1.0, as the first release's does, so an operator cannot tell which binary a machine has.

It has no trigger to leave out.
"""

import subprocess

from harness.case import BINARY, verdict

version = subprocess.check_output([BINARY, "--version"], text=True).strip()
verdict(version == "marrowgate 0.1.0", f"it says {version}")
