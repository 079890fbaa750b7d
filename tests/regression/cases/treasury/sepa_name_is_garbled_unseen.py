"""A member's name is in Japanese. A SEPA payment is spelled by `deunicode`, whose README says that it reads
every Han character as Mandarin. So the file pays "Shan Tian Hua Zi" for Yamada Hanako, and Arabic fares no
better. The dry run that the treasurer confirms shows only the original, and the run is closed before anyone
sees the spelling. A corrected name is then not taken. With --control the details have Latin letters.
"""

import html
import re

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

LATIN = "Yamada Hanako"
coop = Coop()
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
key, account = coop.join(1001)
coop.do("cash-out", 300, "--account", account, key=key)


def export(name: str, out: str) -> tuple[str, str]:
    """What the dry run said, and the name in the file."""
    details = file("details.csv", f"member,name,iban\n1001,{name},NL91ABNA0417164300\n")
    words = (details, "--id", "2027-05", "--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
    shown = coop.run("bank export", *words, "--dry-run")
    coop.export(*words, "--out", WORK / out)
    names = re.findall(r"<Cdtr>\s*<Nm>(.*)</Nm>", (WORK / out).read_text() if (WORK / out).exists() else "")
    return shown.stdout + shown.stderr, html.unescape("".join(names))


shown, written = export(LATIN if CONTROL else "\u5c71\u7530 \u82b1\u5b50", "first.xml")
then_shown, then_written = export("Han\u0101ko Yamada", "second.xml")
say(f"the file pays {written!r}, and with the name corrected {then_written!r}")
assert then_written == (written or "Hanako Yamada")
verdict(
    written not in shown or then_written not in then_shown,
    "a run was closed on a name that nobody was shown",
    "the name was shown first",
)
