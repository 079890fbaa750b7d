"""A leaver's statement lacks her money and a take-back, if it is asked for by her earlier id.

Ada never claimed her account, and the board took her dividend back. Her id was corrected from 1001 to 1101,
she got a second dividend, and she left. She turns up with a letter that has her old id. That statement
lists both dividends as paid to her, but neither the take-back, by which the treasurer should repay her, nor
her account and its balance. It has always been the same account. With --control she is asked for as 1101.
"""

from harness.case import CONTROL, verdict, wait_for
from harness.coop import Coop, file

coop = Coop(settings=["chain.archive=true"])
adas = coop.account(1001)
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.invite(1001, "--expires", "3s")
wait_for(lambda: not coop.net.attempt(*coop.words("take-back", 1001)).returncode, what="the take-back")
coop.do("rename", 1001, 1101)
coop.do("dividend", 300, "--id", "dividend-2027")
coop.do("import", file("left.csv", "member,shares\n1101,remove\n"), "--changes")

shown = coop.run("statement", 1101 if CONTROL else 1001).stdout
assert "dividend-2026" in shown and "dividend-2027" in shown
lacks = [it for it in ("taken back", "balance") if it not in shown]
verdict(lacks, f"the statement by an earlier id lacks {lacks}", "the statement is whole")
