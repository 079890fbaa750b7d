"""A network whose operators change its producers and parameters, as docs/tasks/changes.md says."""

import re
from pathlib import Path
from typing import Any

from harness.case import wait_for
from harness.operators import Operators
from harness.runbook import assemble, card, join


class Changing(Operators):
    def chain(self, via: int = 0) -> Any:
        return self.get("/v1/chain", via)

    def seats(self, via: int = 0) -> list[int]:
        return [int(it["name"].removeprefix("node")) for it in self.chain(via)["producers"]]

    def change(self, *words: object, via: int = 0) -> bool:
        """Has the running producers decide a change. Says whether it is in effect, and not refused."""
        before = self.chain(via)
        running = [i for i in self.seats(via) if self.alive(i)]
        first, *others = ({"key": self.home(i) / "key.json", "api": self.api(via)} for i in running)
        if self.run("chain", "propose", *words, **first).returncode != 0:
            return False
        for who in others[: before["final_quorum"] - 1]:
            self.json("chain", "approve", self.chain(via)["proposals"][0]["proposal"], **who)
        wait_for(lambda: self.chain(via).get("epoch", 0) > before["epoch"], 60, "the change")
        return True

    def restart_without(self, stayers: list[int], *gone: int, drops_change: bool = False) -> Any:
        """A lossless restart by stopped producers, but for starting them."""
        options = ["--may-lose-blocks"] * drops_change
        made = assemble(self, [card(self, i) for i in stayers], *options, without=gone)
        assert made["lossless"]
        for i in stayers:
            join(self, i, made["hash"])
        return made

    def lose_power_in_a_change(self, blocks_later: bool) -> None:
        """Changes the price, and kills every producer once that is final, or once the epoch has a block."""
        first, *others = (self.home(i) / "key.json" for i in range(self.chain()["final_quorum"]))
        proposal = self.json("chain", "propose", "--set", "unit_price=2", key=first)["proposal"]
        for key in others:
            self.json("chain", "approve", proposal, "--wait", "none", key=key)
        wait_for(
            lambda: all("a change of the chain is final" in self.whole_log(i) for i in range(self.producers))
        )
        wait_for(lambda: self.chain()["epoch"] == blocks_later, 10)
        self.kill(*range(self.producers))

    def rewrite(self, i: int, name: str, line: str) -> None:
        """Replaces the line of the settings that has this name, even as a comment."""
        file = self.home(i) / "settings.toml"
        text, found = re.subn(rf"(?m)^#? ?{name} = (\[[^]]*]|.*)$", line, file.read_text())
        assert found == 1
        file.write_text(text)

    def back_up_to(self, i: int, place: Path) -> None:
        self.rewrite(i, "to", f'to = "{place}"')

    def set_seeds(self, i: int, *seeds: int) -> None:
        addresses = ", ".join(f'"127.0.0.1:{self.port + 2 * it + 1}"' for it in seeds if it != i)
        self.rewrite(i, "seeds", f"seeds = [{addresses}]")
