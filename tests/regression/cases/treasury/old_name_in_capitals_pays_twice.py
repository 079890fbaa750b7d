"""What 0.2.0 paid as "Zuschuss Fußball 2027" is paid again in capitals, though it is spaced the same.

The search for old spellings drops the spacing that was typed and guesses it anew, so two spaces and one
sharp s are past its 200 guesses. --control uses "Fußball 2027".
"""

from harness.addresses import someone
from harness.case import CONTROL, second_release, verdict
from harness.net import Net

name = "Fußball 2027" if CONTROL else "Zuschuss Fußball 2027"
net, club = Net(binary=second_release()), someone("club")
net.json("transfer", club, 10, "--id", name)
net.upgrade()
net.run("transfer", club, 10, "--id", name.upper())
verdict(net.balance(club) > 10 * 10**6, "the name was paid twice", "it was paid once")
