"""Two machines make like payments without --id. Each success is one payment, and no rerun is another.

The first machine pays twice on purpose. The second is refused until it has been shown the last of those, and
can then pay on purpose too. Last, both send at the same moment, five times. With --control each has an --id.
"""

import os
import re
import subprocess

from harness.case import BINARY, CONTROL, WORK, say, verdict
from harness.net import Net
from harness.signing import COIN

net = Net()
payee = net.payee("payee")


def begin(machine: str, coins: int, *more: str) -> subprocess.Popen[str]:
    named = ("--id", os.urandom(8).hex()) if CONTROL and not more else more
    words = [
        str(it) for it in (BINARY, "--api", net.api(0), "--key", net.key, "transfer", payee, coins, *named)
    ]
    environment = os.environ | {"XDG_STATE_HOME": str(WORK / machine)}
    return subprocess.Popen(words, env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def refusal(command: subprocess.Popen[str]) -> str:
    said = command.communicate()[1]
    return said if command.returncode else ""


def paid() -> int:
    return net.balance(payee) // COIN


assert [refusal(begin("one", 1)) for _ in range(2)] == ["", ""] and paid() == 2
if not CONTROL:
    refusals = [refusal(begin("two", 1)) for _ in range(2)]
    name = re.search(r"--id (payment-\w+) to see", refusals[1])
    if not name:
        verdict(True, f"a rerun on another machine paid again, so {paid()} coins in all")
    assert not refusal(begin("two", 1, "--id", name[1])) and paid() == 2
assert not refusal(begin("two", 1)) and paid() == 3
owed = 3
for coins in range(2, 7):
    both = [begin("one", coins), begin("two", coins)]
    owed += coins * [refusal(it) for it in both].count("")
say(f"the commands reported {owed} coins, and the payee has {paid()}")
verdict(owed != paid(), "the successes are not the payments", "each success is one payment")
