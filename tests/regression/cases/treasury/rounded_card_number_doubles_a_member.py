"""A member's number of 16 digits, whose last digit a spreadsheet has made 0, joins as another member.

The ids are the numbers on the members' cards. The registrar types one into a column that is formatted as a
number, so that it is not shown as 6.011E+15. A spreadsheet keeps 15 digits, and saves 6011000990139424 as
6011000990139420. A workbook with that cell is refused, but the CSV file admits a new member, who is paid
the next dividend beside the true one. With --control the id is whole.
"""

from harness.case import CONTROL, verdict
from harness.coop import file
from harness.net import Net

net = Net()
members = file(
    "members.csv", "member,shares\n6011000990139424,10\n6011000990139432,10\n6011000990139457,10\n"
)
treasury = net.json("treasury", "create", members, "--members", 3, "--total-shares", 30)["treasury"]
today = file("today.csv", f"member,shares\n601100099013942{4 if CONTROL else 0},15\n6011000990139457,12\n")
net.run("treasury", "import", treasury, today, "--changes")
count = net.json("treasury", "show", treasury)["members"]
verdict(count != 3, "an id that has lost its last digit has joined the register", "nobody is doubled")
