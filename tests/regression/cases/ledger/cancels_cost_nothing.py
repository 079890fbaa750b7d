"""A key with 55 base units has thousands of cancels accepted, which fill blocks and crowd out other people.

A cancel's admission ignores the sender's other pending transactions. Each goes into a block and leaves a new
word of nonces in the state, and only one pays. With --control they are transfers.
"""

from harness.case import CONTROL, verdict
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

net = Net(block_time="2s")
stranger = Account(net, 55)
nonces = range(256, 256 * 2001, 256)
signed = [stranger.sign(transfer(stranger.address, 0) if CONTROL else cancel(it), it) for it in nonces]
accepted = len(submit(net, 0, signed))
verdict(accepted > 100, f"{accepted} transactions were accepted from a key that can pay for one")
