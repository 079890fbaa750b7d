"""A script has changed a workbook's inputs, left the formulas' old results, and set `fullCalcOnLoad`, so that
a spreadsheet computes them anew on opening. The treasurer sees 50 shares. The command reads that flag, but
doubts only a result of 0, so `import` loads the old 5 with no word. With --control the saved result is true.
"""

import zipfile

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop
from harness.counts import totals

SCHEMAS = "http://schemas.openxmlformats.org"
MAIN, KINDS = f'xmlns="{SCHEMAS}/spreadsheetml/2006/main"', f"{SCHEMAS}/officeDocument/2006/relationships"


def relation(kind: str, target: str) -> str:
    one = f'<Relationship Id="r1" Type="{KINDS}/{kind}" Target="{target}"/>'
    return f'<Relationships xmlns="{SCHEMAS}/package/2006/relationships">{one}</Relationships>'


rows = ["".join(f'<c t="inlineStr"><is><t>{it}</t></is></c>' for it in ("member", "shares", "paid in"))]
for line, (member, paid, saved) in enumerate([(1001, 100, 10), (1002, 100, 10), (1003, 500, 5)], 2):
    result = paid // 10 if CONTROL else saved
    rows.append(f"<c><v>{member}</v></c><c><f>C{line}/10</f><v>{result}</v></c><c><v>{paid}</v></c>")
sheets = '<sheets><sheet name="Members" sheetId="1" r:id="r1"/></sheets><calcPr fullCalcOnLoad="1"/>'
with zipfile.ZipFile(WORK / "members.xlsx", "w") as book:
    book.writestr("[Content_Types].xml", f'<Types xmlns="{SCHEMAS}/package/2006/content-types"/>')
    book.writestr("_rels/.rels", relation("officeDocument", "xl/workbook.xml"))
    book.writestr("xl/_rels/workbook.xml.rels", relation("worksheet", "worksheets/sheet1.xml"))
    book.writestr("xl/workbook.xml", f'<workbook {MAIN} xmlns:r="{KINDS}">{sheets}</workbook>')
    cells = "".join(f"<row>{it}</row>" for it in rows)
    book.writestr("xl/worksheets/sheet1.xml", f"<worksheet {MAIN}><sheetData>{cells}</sheetData></worksheet>")

coop = Coop()
done = coop.run("import", WORK / "members.xlsx", as_typed=True)
if done.returncode:
    done = coop.run("import", WORK / "members.xlsx", *totals(3, 70))
assert ("line 4: the figure is a formula" in done.stderr) == bool(done.returncode)
say("member 1003 has", shares := int(coop.do("statement", 1003)["shares"]), "shares")
verdict(shares == 5, "an outdated result was loaded with no word", "it was not")
