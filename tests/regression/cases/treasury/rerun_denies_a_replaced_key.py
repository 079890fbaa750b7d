"""Ann proposes a new key for Ada, and Bob gives the last approval by the same command. He is unsure whether
it worked, and runs it again. It says "NOT done yet" and opens a second proposal. Ann approves that as
advised, which starts to remove the phone that Ada has added meanwhile. With --control Bob uses `approve`.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop()
net, account = coop.net, coop.account(1001)
(ann, _), (bob, _) = net.board(coop.at, 2, 2)
(ada, key), phone = coop.new_key("ada.json"), coop.new_key("phone.json")[1]

first = coop.do("replace-key", 1001, key, key=ann)["proposal"]
for run in ("first", "then"):
    said = coop.do("approve", first, key=bob) if CONTROL else coop.do("replace-key", 1001, key, key=bob)
    say(f"Bob is {run} told:", said["decision"])
net.json("account", "add-key", phone, "--account", account, key=ada)
if said["decision"] == "pending":
    coop.do("approve", said["proposal"], key=ann)
net.run("account", "show", account)
verdict(
    said["decision"] == "pending", "a rerun calls a replaced key not done", "a rerun says that it is done"
)
