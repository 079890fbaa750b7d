"""Two letters of one alphabet are taken for one, so another payment is called paid and never made.

Kazakh, Kyrgyz, Mongolian and Tatar have both the straight U (U+04AF) and the ordinary one, and the table
makes both `y`. A key pays a shop 10 under the Mongolian for "mountain", and 10 more under that for "cloud".
The second command exits 0 with `sent_before`. The fund refuses the second id, and the ballots the two as
choices. Shha (U+04BB) and En are one too. --control takes the barred O for the second name.
Release 0.3.0 makes the first payment, since no new one has such a name. The second must be refused.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, third_release, verdict
from harness.net import Net, ballot

MOUNTAIN = "\u0443\u0443\u043b"
OTHER = "\u04e9\u04e9\u043b" if CONTROL else "\u04af\u04af\u043b"
net, shop = Net(binary=third_release()), someone("shop")
exits = [net.run("transfer", shop, 10, "--id", MOUNTAIN).returncode]
net.upgrade()
exits += [net.run("transfer", shop, 10, "--id", OTHER).returncode]
paid = net.balance(shop) // 10**6
say("the commands exit", exits, "and the shop has", paid)
treasury = net.treasury(sheet(crowd(2)))["treasury"]
net.run(*ballot(treasury, "open", "name", "Our name?", "--choice", MOUNTAIN, "--choice", OTHER))
verdict(exits == [0, 0] and paid != 20, "the second payment was called paid, and never made", "none was lost")
