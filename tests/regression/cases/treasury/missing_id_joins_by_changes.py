"""A joiner has no number yet, so pandas writes `NaN` as their id. The manual says that such a new id is
refused, and a whole sheet is. But `import --changes` admits the member "NaN" if the row has an address or
`new`. The next day's joiner with no number is then taken for that member, and overwrites their shares.
With --control the row is in a whole sheet.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
for shares in (5, 8):
    rows = "1001,,10\n1002,,10\n1003,,10\n" * CONTROL + f"NaN,new,{shares}\n"
    options = ["--members", 4, "--total-shares", 30 + shares] if CONTROL else ["--changes"]
    coop.run("import", file("today.csv", "member,address,shares\n" + rows), *options)
found = coop.run("statement", "NaN").returncode == 0
verdict(found, "the register has a member NaN", "the missing id is refused")
