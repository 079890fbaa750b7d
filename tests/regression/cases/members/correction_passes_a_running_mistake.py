"""A sheet that corrects a running import ends with success, and the register has the mistake and other
totals.

The treasurer imports last year's file of changes, which gives 3,000 members other shares and is a long call.
She sees it, and presses Ctrl-C. She then imports a sheet with those members' true shares, and with today's
one real change, and states the true totals. The command finds the 3,000 as she asks, because the mistake has
not landed. It sends only the one change, which waits behind the mistake, and says "done". The next dividend
goes by the wrong shares. With --control her sheet has only the 3,000, so that it seems to change nothing, and
it then undoes the mistake.

Promise: docs/reference/treasury.md, `import --changes` changes the members in its sheet "all or none", an
undo that "seems to change nothing" still holds, and a sheet must match `--members` and `--total-shares`.

Cause: `import` (crates/cli/src/commands/treasury/changes.rs) waits for its signer's earlier calls, by
`void_earlier`, only if the whole plan is empty. For the rows that it leaves out it looks just at pending
proposals. The batch names neither those rows nor the stated totals, so `make_batch`
(contracts/register/src/daily.rs) cannot notice.
"""

from subprocess import DEVNULL

from harness.addresses import crowd, sheet
from harness.case import CONTROL, say, spawn, verdict, wait_for
from harness.coop import file
from harness.net import Net

net, members = Net(block_time="500ms"), crowd(3001)
made = net.treasury(sheet(members))
treasury, (*many, last) = made["treasury"], (it[0] for it in members)


def importing(name: str, rows: dict[str, int], total: int) -> tuple[object, ...]:
    text = "member,shares\n" + "".join(f"{id},{shares}\n" for id, shares in rows.items())
    totals = ("--members", 3001, "--total-shares", total)
    return ("treasury", "import", treasury, file(name, text), "--changes", *totals, "--yes")


mistake = spawn(
    *net.command(*importing("old.csv", dict.fromkeys(many, 5), 15_001)), stdout=DEVNULL, stderr=DEVNULL
)
wait_for(
    lambda: net.get(f"/v1/accounts/{made['register']}?at=confirmed").get("locked"), 60, "the mistake's start"
)
mistake.kill()

right = dict.fromkeys(many, 1) | ({} if CONTROL else {last: 2})
total = 3001 if CONTROL else 3002
done = net.run(*importing("right.csv", right, total))
found = int(net.json("treasury", "show", treasury)["total_shares"])
say(f"she stated {total} shares, and the register has {found}")
verdict(
    done.returncode == 0 and found != total,
    "the import succeeded, and the register has other shares than its sheet",
    "the register is as the sheet says, or the import failed",
)
