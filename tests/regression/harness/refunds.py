"""Giving a cash-out's coins back, as the manual tells a treasurer to."""

from harness.net import Net


def refund(
    net: Net,
    treasury: str,
    reference: str,
    owner: str,
    *,
    is_exported: bool = False,
    is_certain: bool = False,
) -> None:
    """Cancels a cash-out or credits its return. Only if the treasury asks whose it is, it is told `owner`.

    Where no sheet had a slip the owner `is_certain`, and it must not ask.
    """
    cancel = ("treasury", "cash-out", treasury, "--cancel", reference)
    credit = ("treasury", "bank", "return", treasury, reference, "--id", "returns")
    words = credit if is_exported else cancel
    done = net.run(*words)
    if done.returncode and "in doubt whose cash-out" in done.stderr:
        assert not is_certain, "the treasury doubts a refund although no sheet had a slip"
        assert net.run("treasury", "bank", "assign", treasury, reference, owner).returncode == 0
        done = net.run(*words)
    assert done.returncode == 0
