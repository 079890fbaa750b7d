"""The commands count a waiting dividend that the fund is sure to refuse, and so refuse a sound payment.

A dividend of 800 waits behind one of 100, in a treasury of 1,000. A member's shares then change, so the
waiting one must fail. Its officer runs it again, as the manual says, and is told that it is under way. A
withdrawal of 500 is refused for lack of money, though 900 will be left. With --control the officer cancels
the waiting dividend first.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, verdict
from harness.coop import file
from harness.net import Net

net = Net(sets=["block_units=250", "max_live=10"])
treasury = net.treasury(sheet([("ada", someone("ada"), 10), *crowd(1500)]))["treasury"]
first = net.begin("running", "treasury", "dividend", treasury, 100, "--id", "q1")
dividend = ("treasury", "dividend", treasury, 800, "--id", "q2")
second = net.begin("waiting", *dividend)
net.json("treasury", "import", treasury, file("today.csv", "member,shares\nada,12\n"), "--changes")
net.run(*dividend, "--wait", "none")
if CONTROL:
    net.json("cancel", second)
done = net.run("treasury", "withdraw", treasury, someone("shop"), 500, "--id", "rent", "--wait", "none")
assert net.status(first) == "running" and net.ended(second)["status"] != "succeeded"
net.ended(first)
say("the treasury holds", net.balance(treasury), "base units; the second dividend:", net.status(second))
verdict(done.returncode, "a dividend that could not be paid held up a withdrawal", "the withdrawal was sent")
