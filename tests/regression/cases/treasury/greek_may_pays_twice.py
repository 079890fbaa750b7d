"""A dividend named "Μάιος" (May) is paid again as "ΜΑΪΟΣ", which is that word in capitals.

Greek capitals drop the accent, and then put a diaeresis on the next iota or upsilon, so that the vowels stay
apart. Unicode's CLDR and JavaScript's toLocaleUpperCase("el") do so. The fix of F184 folds that for
`transfer --id`, but the contracts' `skeleton` keeps the diaeresis. --control uses June, which needs none.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net, member = Net(), someone("member")
treasury = net.treasury(sheet([("m", member, 1)]))["treasury"]
for name in ("Ιούνιος 2027", "ΙΟΥΝΙΟΣ 2027") if CONTROL else ("Μάιος 2027", "ΜΑΪΟΣ 2027"):
    net.run("treasury", "dividend", treasury, 100, "--id", name)
say("the member has", balance := net.balance(member))
verdict(balance > 100 * 10**6, "one name in two cases paid two dividends", "it was paid once")
