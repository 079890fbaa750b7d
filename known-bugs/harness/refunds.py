"""Giving a cash-out's coins back, as the manual tells a treasurer to."""

from harness.net import Net


def refund(net: Net, treasury: str, reference: str, owner: str, *, is_exported: bool = False) -> None:
    """Cancels a cash-out or credits its return. Only if the treasury asks whose it is, it is told `owner`."""
    cancel = ("treasury", "cash-out", treasury, "--cancel", reference)
    credit = ("treasury", "bank", "return", treasury, reference, "--id", "returns")
    words = credit if is_exported else cancel
    done = net.run(*words)
    if done.returncode and "in doubt whose cash-out" in done.stderr:
        assert net.run("treasury", "bank", "assign", treasury, reference, owner).returncode == 0
        done = net.run(*words)
    assert done.returncode == 0
