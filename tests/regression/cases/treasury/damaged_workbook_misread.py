"""A workbook with one flipped bit is imported with other shares or fewer members, though its own checksum is
wrong.

An .xlsx is a zip, whose CRC is checked only when a part is read to its end. The reader stops at </sheetData>,
so it never is. This flips one bit at a time in the stored worksheet, as a bad stick or download would, and
imports the first copy that is taken and differs. `unzip -t` refuses that file. --control imports the
undamaged workbook.
"""

import json
import random
import zipfile

import xlsxwriter

from harness.addresses import sheet, someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

net, rng, file, part = Net(), random.Random(1), WORK / "members.xlsx", "xl/worksheets/sheet1.xml"
rows = [(f"M{i}", someone(str(i)), rng.randrange(100, 9999)) for i in range(40)]
treasury = net.treasury(sheet(rows))["treasury"]
with xlsxwriter.Workbook(file) as book:
    page = book.add_worksheet()
    for line, row in enumerate([("member", "address", "shares"), *rows]):
        page.write_row(line, 0, row)
stated = totals(40, sum(it[2] for it in rows))
whole, info, changes = file.read_bytes(), zipfile.ZipFile(file).getinfo(part), []
for tried in range(1, 2 if CONTROL else 600):
    bit, copy = rng.randrange(info.compress_size * 8), bytearray(whole)
    copy[info.header_offset + 30 + len(part) + bit // 8] ^= (not CONTROL) << bit % 8
    file.write_bytes(copy)
    done = net.attempt("--json", "treasury", "import", treasury, file, *stated, as_typed=True)
    if done.returncode == 0 and (changes := json.loads(done.stdout)["changes"]):
        say(
            f"copy {tried} was imported, with a wrong CRC in {zipfile.ZipFile(file).testzip()}:",
            *changes,
        )
        break
verdict(
    bool(changes), "a workbook that fails its own checksum changed the register", "no workbook was misread"
)
