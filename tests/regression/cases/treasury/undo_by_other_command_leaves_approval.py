"""On a board, an undo by another command says "done before", and its officer still approves the mistake.

Ann moves a member to a wrong address, and imports the right sheet to undo that. It exits 0 without a word of
her pending approval. Bob alone then completes the move, and a grant pays the wrong address. The same holds
for a wrong import that she undoes by `move`. With --control she undoes each by its own command, and runs the
`revoke` that it names.
"""

import re

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net, rows = Net(), crowd(2)
member, address, shares = rows[0]


def pays_the_wrong_address(is_by_move: bool) -> bool:
    treasury, wrong = net.treasury(sheet(rows))["treasury"], someone(f"wrong {is_by_move}")
    (ann, _), (bob, _), _ = net.board(treasury, 3, 2)

    def change(by_move: bool, to: str) -> tuple[object, ...]:
        if by_move:
            return ("treasury", "move", treasury, member, to)
        return (
            ("treasury", "correct", treasury, member, to)
            if to == wrong
            else ("treasury", "import", treasury, sheet(rows))
        )

    net.json(*change(is_by_move, wrong), key=ann)
    undo = net.run(*change(is_by_move == CONTROL, address), key=ann)
    for proposal in re.findall(r"treasury revoke \w+ (\w+)", undo.stderr):
        net.json("treasury", "revoke", treasury, proposal, key=ann)
    say("Bob's approval is", net.json(*change(is_by_move, wrong), key=bob)["decision"])
    for key in (ann, bob):
        net.json("treasury", "grant", treasury, 5, "--id", "g", key=key)
    say("the wrong address holds", net.balance(wrong))
    return undo.returncode == 0 and net.balance(wrong) > 0


shown = [pays_the_wrong_address(it) for it in (True, False)]
verdict(any(shown), "the undone mistake was made", "the undo holds")
