"""Ann proposes 2,000 joiners. A fifth of them have not paid for their shares, so she proposes the sheet again
without those, and revokes the first. The rest keep the accounts of the first proposal, which now have over
256 gaps. From then on `invite` of all members is refused, and advises just that command. With --control she
revokes the first proposal before she makes the second.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file


def sheet(ids: list[int]) -> tuple[object, ...]:
    return (file("joiners.csv", "member,shares\n" + "".join(f"{it},1\n" for it in ids)), "--changes", "--yes")


coop = Coop()
(ann, _), (bob, _) = coop.net.board(coop.at, 2, 2)
applicants = list(range(2000, 4000))
first = coop.do("import", *sheet(applicants), key=ann)["proposal"]
if CONTROL:
    coop.do("revoke", first, key=ann)
second = coop.do("import", *sheet([it for it in applicants if it % 5]), key=ann)["proposal"]
if not CONTROL:
    coop.do("revoke", first, key=ann)
coop.do("approve", second, "--yes", key=bob)

invited = coop.net.attempt(*coop.words("invite", "--url", "https://pay.coop.example"), key=ann)
verdict(invited.returncode, f"nobody can invite all members: {invited.stderr}", "all members are invited")
