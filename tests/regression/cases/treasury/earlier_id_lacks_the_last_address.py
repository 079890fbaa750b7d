"""A leaver's statement by an earlier id lacks the address with which she left.

Ada gets another id, and then a new key, and leaves before anything is paid to that. With --control the
statement is asked for by her last id.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net, ben = Net(block_time="100ms"), ("2", someone("ben"), 10)
treasury = net.treasury(sheet([("1", someone("lost"), 10), ben]))["treasury"]
net.json("treasury", "rename", treasury, "1", "ada")
net.json("treasury", "rekey", treasury, "ada", someone("ada"))
net.json("treasury", "import", treasury, sheet([ben]), "--yes")
shown = net.json("treasury", "statement", treasury, "ada" if CONTROL else "1").get("last_address")
verdict(shown != someone("ada"), "the statement lacks her last address", "it has her last address")
