"""A list of candidates that is saved with semicolons is read with commas, so whole rows become names.

The secretary's sheet has the heading `Candidate`, and beside it a column without a heading, with a private
note. A German Excel saves that with semicolons. A heading's punctuation does not count, so `Candidate;` is
taken for the one heading of a file of commas. The election opens with the candidates `Ada Obi;` and `Ben
Li;call 0171 5550100`, which are public for good. The heading `#;Name` likewise gives `1;Ada Obi`. With
--control the same sheet is saved with commas.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, wrong = Coop(), []
for id, text in [
    ("board", "Candidate;\r\nAda Obi;\r\nBen Li;call 0171 5550100\r\n"),
    ("auditors", "#;Name\r\n1;Ada Obi\r\n2;Ben Li\r\n"),
]:
    names = file("candidates.csv", text.replace(";", ",") if CONTROL else text)
    if not coop.run(
        "ballot open", "--id", id, "Who?", "--candidates", names, "--candidate-count", 2
    ).returncode:
        wrong += [
            it for it in coop.do("ballot show", "--id", id)["choices"] if it not in ("Ada Obi", "Ben Li")
        ]
verdict(wrong, f"the elections have the candidates {wrong}", "only the column of names is read")
