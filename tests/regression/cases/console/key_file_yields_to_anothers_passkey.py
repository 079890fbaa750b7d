"""A member who opens their key file where another has signed in gets the other's ballot paper.

Member 1001 has signed in with a passkey on the household's computer. Member 1002, who claimed their account
with a key file, opens that there. console.md says that a ballot's page then asks for their member id. It asks
nothing, says "You are member 1001", and offers that member's vote. With --control nobody has signed in.
"""

from harness.case import verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  if (!given.control) {
    await own.open(given.link);
    await own.press("Set up my account");
    await own.see("In and out");
  }
  await own.open("key");
  await own.page.getByLabel("Open key file").setInputFiles(given.key);
  await own.see("Remember it");
  await own.open(`ballot/${given.treasury}/hall`);
  await own.see(/You are member|give your member id/);
  return own.text();
"""

coop = Coop()
key, _ = coop.join(1002)
coop.do("ballot open", "--id", "hall", "Build the hall?")
link = coop.invite(1001)["links"][0]["link"]
text = as_member(coop.net, STEPS, link=link, key=str(key), treasury=coop.at)
is_offered = "give your member id" in text or "member 1002" in text
verdict(not is_offered, f"with the key of 1002 open, the page says: {text[:260]}")
