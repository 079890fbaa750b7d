"""Everyone is invited twice, which voids the first links. `treasury accounts` still says that both batches
work. With --control only one member is invited again.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop, url = Coop(), ("--url", "https://pay.coop.example")
links = coop.do("invite", *url)["links"]
coop.do("invite", *[1001] * CONTROL, *url)
said = coop.run("accounts").stdout.count("works until")
is_usable = coop.net.run("claim", links[-1]["link"], key=coop.new_key("key.json")[0]).returncode == 0
say(said, "batches are said to work, and the first one's last link works:", is_usable)
verdict(
    said != 1 + is_usable, "a batch is said to work, though none of its links does", "each is called right"
)
