"""A member's passkey is synced, which the manual calls the usual case, so their phone and laptop have one
key. They lose the phone, and follow the manual on the laptop. No key has a Remove button. Nor can the laptop
make another key, even after signing out: that page just signs them in again. With --control the phone had a
key of its own.
"""

from harness.case import say, verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  await own.open(given.link);
  await own.press("Set up my account");
  await own.see("Your money");
  if (given.control) {
    await own.open(`add-key/${given.other}`);
    await own.press("Yes, add my device");
    await own.see("can now use your account");
  }
  // A browser with no data and the same passkey is what a second, synced device has.
  await own.page.evaluate(() => localStorage.clear());
  await own.open("devices");
  await own.page.reload();
  await own.press("Sign in with your passkey");
  await own.see("Removing one takes");
  const buttons = () => own.page.locator("main").getByRole("button").allInnerTexts();
  const [said, offered] = [await own.text(), await buttons()];
  await own.press("Sign out");
  await own.open(`join/${given.treasury}/1001`);
  await own.page.waitForTimeout(4_000);
  return { said, offered: [...offered, ...(await buttons())], join: own.page.url() };
"""

coop = Coop()
link, other = coop.invite(1001)["links"][0]["link"], coop.new_key("phone.json")[1]
say(seen := as_member(coop.net, STEPS, link=link, other=other, treasury=coop.at))
is_stuck = set(seen["offered"]) <= {"Copy the link", "Sign out"} and "lost" not in seen["said"]
verdict(is_stuck, "the console has no way to take the lost phone's key away", "it offers a way")
