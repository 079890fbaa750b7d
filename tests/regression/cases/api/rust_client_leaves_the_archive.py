"""With an archive and another node in `--api`, a short pause of the archive makes `history` fail.

The Rust client moves to the other node, takes its 410 for the answer, and asks no further. With the archive
alone it waits and succeeds, and so does the TypeScript client with both. If the other node is named first,
`history` always fails. With --control both nodes are archives.
"""

import signal
import threading

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.net import Net
from harness.scripting import in_node

net, shop = Net(1, 1, start=False), someone("shop")
net.set(0, "archive", "true" if CONTROL else "false")
net.set(1, "archive", "true")
net.up()
net.json("transfer", shop, 5)


def pause_the_archive() -> None:
    assert net.ready(1) == "ready"
    net.signal(signal.SIGSTOP, 1)
    threading.Timer(2, net.signal, (signal.SIGCONT, 1)).start()


pause_the_archive()
assert net.run("history", shop, api=net.api(1)).returncode == 0
pause_the_archive()
page = in_node("return await new Client(api).history(shop);", api=net.api(1, 0), shop=shop)
say("the TypeScript client gets", len(page["entries"]), "entry")
other_first = net.run("history", shop, api=net.api(0, 1))
pause_the_archive()
after_a_pause = net.run("history", shop, api=net.api(1, 0))
verdict(
    after_a_pause.returncode or other_first.returncode,
    "`history` asks for an archive, though it was given one that answers",
    "`history` finds the archive",
)
