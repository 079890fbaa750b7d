"""Ids that differ only in ways that the manual lists as alike are both paid.

docs/reference/treasury.md names the kind of a quotation mark, raised letters, and Cyrillic letters that look
like Latin ones. But German and French quotation marks, the raised letters of "1ᵉʳ" and "4ᵗʰ", and "Ё" pass.
`transfer --id` misses those quotation marks too. And docs/reference/api.md excepts 0.2.0's names only if they
had spaces, but its "Straße1" is paid again as "Straße 1". --control retypes each id in a way that is caught.
Earlier releases make the first payments, since no new one has such a name.
"""

# The look-alike letters are the point.
# ruff: noqa: RUF001

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, second_release, third_release, verdict
from harness.net import Net

THIRD = third_release()
net, twice = Net(binary=THIRD), []
treasury = net.treasury(sheet([("a", someone("a"), 1)]))["treasury"]
withdraw, transfer = ("treasury", "withdraw", treasury), ("transfer",)
payments = [
    (withdraw, THIRD, "Fest „Mai“", 'Fest "Mai"'),
    (withdraw, THIRD, "ООО «Луч»", 'ООО "Луч"'),
    (withdraw, THIRD, "1ᵉʳ mai", "1er mai"),
    (withdraw, THIRD, "4ᵗʰ quarter", "4th quarter"),
    (withdraw, THIRD, "ZOЁ", "ZOË"),
    (transfer, THIRD, "Miete „Mai“", 'Miete "Mai"'),
    (transfer, second_release(), "Straße1", "Straße 1"),
]
for words, binary, id, _twin in payments:
    net.binary = binary
    net.json(*words, someone(id), 1, "--id", id)
net.upgrade()
for words, _binary, id, twin in payments:
    again = id.lower() if CONTROL else twin
    net.attempt(*words, someone(id), 1, "--id", again)
    say(words[0], f"{id!r}, then {again!r}: paid", paid := net.balance(someone(id)) // 10**6)
    twice += [id] * (paid > 1)
verdict(twice, f"paid twice under look-alike ids: {twice}", "every look-alike was refused")
