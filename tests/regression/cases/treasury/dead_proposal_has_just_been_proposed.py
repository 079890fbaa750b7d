"""The page of a payment that can never be made says for good that it "has just been proposed".

Ann proposes a dividend of 10 as q1. The board then pays q1 with 20 instead. The console drops the first
proposal from those that are pending, while the fund still calls it pending. So its page shows no terms and no
way to revoke it, and does not say that it must fail. With --control the board pays 20 under another id.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.web import in_browser

coop = Coop()
(ann, _), (bob, _) = coop.net.board(coop.at, 2, 2)
proposal = coop.do("dividend", 10, "--id", "q1", key=ann)["proposal"]
for officer in (ann, bob):
    coop.do("dividend", 20, "--id", "q2" if CONTROL else "q1", key=officer)
steps = f"""await open("proposal/{coop.at}/{proposal}");
  await page.locator("main .notice, main section").first().waitFor();
  return page.locator("main").innerText();"""
text = " ".join(in_browser(coop.net, steps).split())
verdict("has just been proposed" in text, f"the page says: {text[:200]}")
