"""`pay --dry-run` prints the most that a list's fee can be, and checks the sender's coins against it. That
leaves out the upload. A clerk who holds more than the printed fee passes the dry run; the real command then
stops in the upload for lack of coins. With --control they hold enough for both.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop(members=20_000)
key, clerk = coop.new_key("clerk.json")
coop.net.json("transfer", clerk, "0.4" if CONTROL else "0.2")
coop.do("appoint", clerk, "--clerk")
rows = "member,amount\n" + "".join(f"{1001 + i},0.1\n" for i in range(20_000))
terms = (file("list.csv", rows), "--id", "refund", "--rows", 20_000, "--total", 2000)
tried, done = coop.run("pay", *terms, "--dry-run", key=key), coop.run("pay", *terms, key=key)
say("the clerk now holds", coop.coins(clerk))
verdict(tried.returncode == 0 != done.returncode, "the dry run passed, and the command failed", "they agree")
