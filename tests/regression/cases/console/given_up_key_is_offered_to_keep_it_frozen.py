"""A device that has ended its side of a dispute is offered "Keep it frozen", which can never work.

A thief objects to their key's removal, and the member presses "End the dispute" by mistake. The page now
offers "Keep it frozen", and answers a press with "This may have been done". But a key that has given up
cannot join again, so the thief thaws the account alone. With --control the member does not end the dispute.
"""

from harness.case import verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  await own.open(given.link);
  await own.press("Set up my account");
  await own.see("In and out");
  await own.open(`add-key/${given.added}`);
  await own.press("Yes, add my device");
  await own.see("can now use");
  await own.open("devices");
  await own.press("Remove");
  await own.see("is removed on");
  (await import("node:child_process")).execFileSync(given.objection[0], given.objection.slice(1));
  await own.see("Your account is frozen");
  if (given.control) return own.text();
  await own.press("End the dispute");
  await own.page.getByText(/dispute: .*this one/).waitFor({ state: "hidden" });
  if (!(await own.text()).includes("Keep it frozen")) return own.text();
  await own.press("Keep it frozen");
  await own.see(/or may still be|It was not done|End the dispute/);
  return own.text();
"""

coop = Coop()
net, account, (key, added) = coop.net, coop.account(1001), coop.new_key("thief")
link, objection = (
    coop.invite(1001)["links"][0]["link"],
    net.command("account", "object", "--account", account, key=key),
)
text = as_member(net, STEPS, link=link, added=added, objection=objection)
is_frozen = net.json("account", "end-dispute", "--account", account, key=key)["frozen_by"]
verdict(
    "Keep it frozen" in text and not is_frozen, f"the thief thawed it after: {text[:600]}", "it is honest"
)
