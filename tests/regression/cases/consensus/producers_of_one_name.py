"""Producers that share a name do not get the alerts for a slow disk or a strained machine, but for the first
of them.

`init` names a node after its folder unless --name is given, and the documented folder is /var/lib/marrowgate
on every machine. `genesis assemble` takes cards of one name without a word, and the genesis is for ever. The
`producer_*` metrics are labelled by name alone, so /metrics lists one series several times, and Prometheus
keeps only the first.

Right (docs/tasks/operator.md): a slow disk raises MarrowgateSlowSyncs within a minute. Wrong: it never fires.

--control gives each producer a name of its own.
"""

from harness.case import CONTROL, say, until, verdict
from harness.faults import delay_syncs
from harness.operators import Operators

net = Operators(7, block_time="2s", name=None if CONTROL else "marrowgate")
firing = net.prometheus()
delay_syncs(net, 5, 0.4)
is_raised = until(lambda: "MarrowgateSlowSyncs" in firing(), 100, 1)
say(
    "node 0 serves:",
    *(
        f"\n{'':12}{it}"
        for it in net.get("/metrics").splitlines()
        if it.startswith("marrowgate_producer_disk_strained")
    ),
)
say("alerts that fire:", firing())
verdict(
    not is_raised, "a slow disk has not raised MarrowgateSlowSyncs in 100 s", "the slow disk raises its alert"
)
