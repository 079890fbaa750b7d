"""A device has lost its place in an account, and the console says "Set it up again". That page offers the
very key that was taken away, to be scanned or given to the cooperative. No account takes such a key back, so
the board's `replace-key` fails. With --control the browser's data is cleared first.
"""

from harness.case import say, verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const { execFileSync } = await import("node:child_process");
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  await own.open(given.link);
  await own.press("Set up my account");
  await own.see("Your money");
  execFileSync(given.replace[0], given.replace.slice(1), { stdio: "ignore" });
  await own.see("Set it up again");
  if (given.control) await own.page.evaluate(() => localStorage.clear());
  await own.open(`join/${given.treasury}/1001`);
  await own.see(/Make a passkey|Give the cooperative this key/);
  if (!(await own.text()).includes("Give the cooperative")) await own.press("Make a passkey");
  await own.see("Give the cooperative this key");
  return (await own.text()).match(/mg1\\w{58}/)[0];
"""

coop = Coop()
link = coop.invite(1001, "--delay", "2s")["links"][0]["link"]
replace = coop.net.command(*coop.words("replace-key", 1001, coop.new_key("other.json")[1]))
say("the page offers", key := as_member(coop.net, STEPS, link=link, replace=replace, treasury=coop.at))
verdict(
    coop.run("replace-key", 1001, key).returncode, "the page's key can never be added", "the key was taken"
)
