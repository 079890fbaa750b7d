"""Two sound files are refused, and no option that the messages name lets them in. A list has a heading that
is wrapped in its cell, which --ignore-column matches neither as printed nor with a space. A sheet of members
has a column "Address" with their streets, which cannot be left unread. With --control they have other
headings.
"""

from harness.case import CONTROL, capture, verdict
from harness.coop import Coop, file

wrapped, postal = ("Purchases 2027", "Street") if CONTROL else ("Purchases\n2027", "Address")
coop, refused = Coop(), []

refunds = file("refunds.csv", f'member,amount,"{wrapped}"\n1001,5,250\n')
words = ("pay", refunds, "--id", "refund", "--rows", 1, "--total", 5, "--dry-run")
printed = capture(r'"(Purchases.*?)"', coop.run(*words).stderr)
if all(coop.run(*words, "--ignore-column", it).returncode for it in (printed, "Purchases 2027")):
    refused.append("the list")

sheet = file("all.csv", f"member,shares,{postal}\n1001,10,1 High St\n1002,10,2 Low Rd\n1003,10,3 Mill Ln\n")
if all(coop.run("import", sheet, "--dry-run", *it).returncode for it in ([], ["--address-column="])):
    refused.append("the sheet")
verdict(refused, f"no option lets in {' or '.join(refused)}", "both files are read")
