"""`--not-lost` brings back a stolen key that the treasurer was never asked about.

Ben was given a new key by mistake, and Ada's key is stolen. One `correct` gives Ben his own key back, and by
a slip gives Cy the stolen one. The treasurer adds `--not-lost` unless the refusal names the stolen key. With
--control that row comes first.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net, stolen = Net(block_time="100ms"), someone("ada")
treasury = net.treasury(sheet([(it, someone(it), 10) for it in ("ada", "ben", "cy")]))["treasury"]
net.json("treasury", "rekey", treasury, "ada", someone("ada's new"), "ben", someone("a mistake"))
rows = [("ben", someone("ben")), ("cy", stolen)][:: -1 if CONTROL else 1]
correction = ("treasury", "correct", treasury, *rows[0], *rows[1])
refusal = net.run(*correction)
assert refusal.returncode and "add --not-lost" in refusal.stderr
if stolen not in refusal.stderr:
    net.run(*correction, "--not-lost")
is_back = net.json("treasury", "statement", treasury, "cy")["address"] == stolen
verdict(is_back, "the stolen key is back unasked", "the refusal names it")
