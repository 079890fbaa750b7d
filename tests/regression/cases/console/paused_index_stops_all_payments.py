"""No member can pay in the console while an archive's index of accounts is behind, though the node is ready.

The node's disk has under 256 MiB free, so the index pauses, as documented, and histories answer 503. The same
holds while an index is first made. A payment's page now looks for a like payment in the history, and without
it shows no Pay button. With --control the disk has room.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.coop import Coop
from harness.disks import move_to_small_disk
from harness.phones import as_member

STEPS = """
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  await own.open(given.link);
  await own.press("Set up my account");
  await own.page.waitForURL(/member/);
  await own.open(`pay/${given.shop}/5/order-7`);
  await own.press("Pay").then(() => own.see("You have paid this"), () => {});
  return own.text();
"""

coop, shop = Coop(settings=["chain.archive=true"]), someone("shop")
net = coop.net
coop.do("dividend", 900, "--id", "dividend-2026")
net.stop(0)
move_to_small_disk(net.home(0) / "data", "size=900m" if CONTROL else "size=250m")
net.start(0, trust_disk=True)
net.ready(0)
say("the page says:", as_member(net, STEPS, link=coop.invite(1001)["links"][0]["link"], shop=shop))
assert net.get("/v1/status")["ready"]
verdict(not net.balance(shop), "the member could not pay at a ready node", "the member paid")
