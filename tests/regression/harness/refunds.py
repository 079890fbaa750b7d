"""Mistaken addresses, and giving a cash-out's coins back as the manual tells a treasurer to."""

from harness.coop import file
from harness.net import Net

WAITS = "waits until the board has said whose key paid it"


def is_refused(net: Net, treasury: str, addresses: dict[str, str]) -> bool:
    """Whether a sheet that gives members these addresses is refused with the step to take."""
    rows = "".join(f"{id},{address},\n" for id, address in addresses.items())
    done = net.run(
        "treasury",
        "import",
        treasury,
        file("slip.csv", "member,address,shares\n" + rows),
        "--changes",
        "--yes",
    )
    return done.returncode != 0 and any(
        step in done.stderr for step in ("`treasury correct`", "has this address too")
    )


def correct(net: Net, treasury: str, addresses: dict[str, str]) -> None:
    """Gives members these addresses, as no sheet can. The office may be mistaken, and insists."""
    if any(net.json("treasury", "statement", treasury, id)["address"] != it for id, it in addresses.items()):
        assert is_refused(net, treasury, addresses), "a sheet has changed an address"
        pairs = (word for row in addresses.items() for word in row)
        net.json("treasury", "correct", treasury, *pairs, "--not-lost")


def refund(
    net: Net, treasury: str, reference: str, *, is_exported: bool = False, lost: tuple[str, str] | None = None
) -> None:
    """Cancels a cash-out or credits its return. It may wait only for the statement of a `lost` key."""
    cancel = ("treasury", "cash-out", treasury, "--cancel", reference)
    credit = ("treasury", "bank", "return", treasury, reference, "--id", "returns")
    words = credit if is_exported else cancel
    done = net.run(*words)
    if lost and WAITS in done.stderr:
        assert f"--lost MEMBER {lost[1]}" in done.stderr, "the refusal does not give the step"
        assert reference in net.run("treasury", "rekey", treasury, "--lost", *lost).stderr
        done = net.run(*words)
    assert done.returncode == 0
