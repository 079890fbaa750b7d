"""What a treasurer has to state since 0.4.0, so that a case reaches its own trigger on any release."""

import json

from harness.net import Net


def confirmed(net: Net, *export: object) -> tuple[object, ...]:
    """The words of a `bank export`, with the code that confirms its new payees if a dry run gives one."""
    planned = net.attempt("--json", *export, "--dry-run")
    code = planned.returncode == 0 and json.loads(planned.stdout).get("new_payees", {}).get("code")
    return (*export, "--new-payees", code) if code else export


def deductions(net: Net, **sums: object) -> list[str]:
    """The options of `pay` that state these sums, if this release has them."""
    usage = net.attempt("treasury", "pay", "--help").stdout
    return [f"--total-{name}={coins}" for name, coins in sums.items() if f"--total-{name}" in usage]
