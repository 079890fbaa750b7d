"""The day's sheet raises the shares of two members. One id has the apostrophe with which exports mark a
number as text, and the other was pasted from a letter, with a hyphen that does not break. `import --changes`
admits both as joiners, so each of those people is paid twice. With --control the ids are plain.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop()
coop.do("import", file("joiner.csv", "member,shares\nM-17,10\n"), "--changes")
for id in ("1001", "M-17") if CONTROL else ("'1001", "M\N{NON-BREAKING HYPHEN}17"):
    coop.run("import", file("today.csv", f"member,shares\n{id},20\n"), "--changes")
coop.do("dividend", 2400, "--id", "dividend-2027")
paid = {it["member"]: it["amount"] for it in coop.table("export", "--id", "dividend-2027")}
say("the dividend paid", paid)
verdict(len(paid) != 4, f"a dividend paid {len(paid)} rows to 4 people")
