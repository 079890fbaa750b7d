"""A sheet in Windows-1252 with shares such as 1 200 is refused, though "another encoding matters only in an
id".

Excel's plain "CSV" in France, Sweden, Finland and others groups thousands with a no-break space, the byte A0.
It is decoded as UTF-8, so every such cell is "not a number", and the message does not name the encoding.
--control saves the same sheet as UTF-8.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict
from harness.counts import totals
from harness.net import Net

net, file = Net(), WORK / "members.csv"
text = f"member;address;shares\r\n1;{someone('a')};1\u00a0200\r\n2;{someone('b')};250\r\n"
file.write_bytes(text.encode("utf-8" if CONTROL else "cp1252"))
verdict(
    net.run("treasury", "create", file, *totals(2, 1450)).returncode != 0,
    "a listed form of number is refused for its encoding",
    "it was read",
)
