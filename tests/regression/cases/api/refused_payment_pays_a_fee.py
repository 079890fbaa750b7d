"""A payment that the client has refused as `expired` later gets into a block, pays a fee and takes its nonce.

A follower accepts it just as its link is cut. The client moves to the producer, which by then calls it
expired, and the client gives that as a refusal although it knows that the follower has a copy. When the link
is back, the copy is charged for. With --control the follower never gets it, and it is as late at the
producer.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.laggard import Laggard
from harness.scripting import in_node

link = Laggard()
net = link.net
key, payer = net.user(10)
before = net.balance(payer)
ended = in_node(
    """const client = new Client(api), signer = await client.signer(keyIn(key));
    const payment =
      signer.sign({ type: "transfer", to, amount: "5000000" }, Date.now() + (control ? -900 : 900));
    const end = await client.send(payment).catch((error) => error);
    return { id: transactionId(payment), refusal: end instanceof Refused && end.code, words: `${end}` };""",
    api=net.api(0) if CONTROL else f"{link.api_that_cuts()},{net.api(0)}",
    key=key,
    to=someone("shop"),
    control=CONTROL,
)
say(ended["words"])
link.cut = False
assert net.ready(1) == "ready" and net.reach(net.height() + 15)
fee = before - net.balance(payer)
verdict(
    ended["refusal"] and fee,
    f"the refusal was {ended['refusal']}, the status is now {net.status(ended['id'])}, "
    f"and the sender has paid {fee}",
)
