"""The console is in English, so a member has the browser translate it. A browser does that by putting new
elements in the place of the page's text, which the case imitates. The page then updates text that is no
longer shown. After a final payment of 55 it still shows the old balance with no banner, and lists the earlier
dividend twice. With --control the page is not translated.
"""

from harness.case import say, verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const { execFileSync } = await import("node:child_process");
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  await own.open(given.link);
  await own.press("Set up my account");
  await own.see("dividend-2026");
  if (!given.control) await own.page.evaluate(() => {
    if (document.querySelector("meta[content=notranslate]")) return;
    const [walk, texts] = [document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), []];
    while (walk.nextNode()) texts.push(walk.currentNode);
    for (const text of texts.filter((it) => it.data.trim() && it.parentElement.translate)) {
      text.replaceWith(Object.assign(document.createElement("font"), { textContent: text.data }));
    }
  });
  execFileSync(given.payment[0], given.payment.slice(1), { stdio: "ignore" });
  await own.page.waitForTimeout(15_000);
  return (await own.page.locator("body").innerText()).replace(/\\s+/g, " ");
"""

coop = Coop(settings=["chain.archive=true"])
coop.do("dividend", 900, "--id", "dividend-2026")
payment = coop.net.command("transfer", coop.account(1001), 55)
shown = as_member(coop.net, STEPS, link=coop.invite(1001)["links"][0]["link"], payment=payment)
say("the account has", coop.coins(coop.account(1001)), "and 15 s later the page says:", shown)
verdict(
    "355.00" not in shown or shown.count("+300.00") != 1,
    "the page shows wrong money unmarked",
    "the page is right",
)
