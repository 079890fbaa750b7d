"""One seed of the simulator fails a checker. The first option is the seed.

A seed means one run for one version of the code, so any change to the replica may make it pass by chance. It
has no trigger to leave out.
"""

import re
import subprocess
import sys

from harness.case import capture, verdict

sweep = ["cargo", "run", "-q", "--locked", "--example", "sweep", "--", sys.argv[1]]
done = subprocess.run(sweep, capture_output=True, text=True)
failed = capture(r"\d+ passed, (\d+) failed", done.stdout + done.stderr)
verdict(failed != "0", " ".join(re.findall("FAILED.*", done.stdout)), "the seed passes")
