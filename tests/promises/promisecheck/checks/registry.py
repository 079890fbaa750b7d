"""The list of checks. Each yields the evidence of every violation of its promise."""

from collections.abc import Callable, Iterator

from ..model import Model

Evidence = Iterator[str]
Check = Callable[[Model], Evidence]
CHECKS: dict[str, Check] = {}


def check(function: Check) -> Check:
    CHECKS[function.__name__] = function
    return function


def noted_by_the_model(name: str) -> None:
    CHECKS[name] = lambda model: iter(model.departures[name])


def violations(model: Model) -> dict[str, list[str]]:
    return {name: list(function(model)) for name, function in CHECKS.items()}
