"""The manual says that a new id which is a member's in another form, as `ab-7` is for `AB7`, is refused. That
holds only for a sign between a letter and a digit. If a space, a hyphen or an apostrophe comes or goes among
digits or among letters, `import --changes` adds the member a second time, and the dividend pays both rows.
With --control the ids are written as the register has them.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

FORMS = {"12345678": "1234 5678", "123-456": "123456", "DE 12 345": "DE12345", "O'Brien": "OBrien"}

coop = Coop(30)
coop.do(
    "import",
    file("old.csv", "member;address;shares\n" + "".join(f"{it};new;10\n" for it in FORMS)),
    "--changes",
)
for known, written in FORMS.items():
    coop.run("import", file("today.csv", f"member;shares\n{known if CONTROL else written};25\n"), "--changes")
coop.do("dividend", 1000, "--id", "dividend-2027")
paid = [it["member"] for it in coop.table("export", "--id", "dividend-2027")]
twice = [known for known, written in FORMS.items() if known in paid and written in paid]
verdict(twice, f"the members {twice} were paid under two ids", "each member was paid once")
