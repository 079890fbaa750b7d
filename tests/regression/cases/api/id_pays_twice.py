"""`transfer --id` pays twice for names that differ only in case, or that look the same.

Names are lowered one letter at a time, with no case folding and no compatibility forms. So a Greek word that
ends in a sigma, a German word with ß and a Turkish word with ı each differ from their own capitals, and a
ligature that was copied from a PDF, or the keyboard's µ, differs from the letters that it looks like. With
--control the pairs have none of those letters.
Release 0.3.0 makes the first payment, since no new one has such a name.
"""

# The look-alike letters are the point.
# ruff: noqa: RUF001, RUF002

from harness.addresses import someone
from harness.case import CONTROL, say, third_release, verdict
from harness.net import Net

pairs = [
    ("μισθος 2027-01", "ΜΙΣΘΟΣ 2027-01"),
    ("Miete Hauptstraße", "MIETE HAUPTSTRASSE"),
    ("ocak maaşı", "OCAK MAAŞI"),
    ("Office rent", "O\ufb03ce rent"),
    ("10\u00b5F order", "10\u03bcF order"),
]
if CONTROL:
    pairs = [
        ("ενοικιο 2027-01", "ΕΝΟΙΚΙΟ 2027-01"),
        ("Miete Mühlweg", "MIETE MÜHLWEG"),
        ("şubat", "ŞUBAT"),
        ("Office rent", "\uff2fffice rent"),
    ]
net, twice = Net(binary=third_release()), 0
for name, _ in pairs:
    net.json("transfer", someone(name), 10, "--id", name)
net.upgrade()
for name, twin in pairs:
    payee = someone(name)
    before = net.json("transfer", payee, 10, "--id", twin)["sent_before"]
    say(name, twin, "sent_before:", before, "and the payee has", net.balance(payee) / 10**6)
    twice += net.balance(payee) > 10**7
verdict(twice > 0, f"{twice} of {len(pairs)} names were paid twice", "each name was paid once")
