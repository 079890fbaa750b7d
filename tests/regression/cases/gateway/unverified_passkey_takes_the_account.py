"""The console makes a passkey an account's only key without trying it, though the chain refuses all that it
signs.

Some password managers lack PRF and sign without WebAuthn's flag "user verified". A node takes no such
signature.

- A member of 0.5.0 has one, and has paid with it, since that release derived a key from it. Under rules 6
  they sign in. Unasked, the page adds the passkey itself and drops the key that worked. They can never pay
  again.
- A new member claims with one. The link is used up, and the page shows their money, which they cannot spend.

Only the board's `replace-key`, which takes 7 days, lets either back in. With --control the passkeys set the
flag.

Promise: docs/tasks/member.md, a member pays with their passkey. Whoever could pay before an upgrade still
can. Cause: web/console/member/move.ts, move, and passkey.ts, enrol, never check an assertion by the rule of
Assertion::answers (crates/types/src/signature/passkey.rs), though the sign-in has just given one.
"""

from harness.case import BINARY, WORK, fifth_release, say, verdict
from harness.changing import Changing
from harness.phones import as_member

DEVICE = """
  async function device(passkeys) {
    const window = await privateWindow(), open = window.newCDPSession.bind(window);
    let tools, authenticatorId;
    window.newCDPSession = async (page) => {
      const send = (tools = await open(page)).send.bind(tools);
      return { send: async (...words) => {
        const reply = await send(...words);
        authenticatorId ??= reply?.authenticatorId;
        return reply;
      } };
    };
    const own = await tab(window, { passkeys });
    await tools.send("WebAuthn.setResponseOverrideBits", { authenticatorId, isBadUV: !given.control });
    return own;
  }
"""
CLAIM = """const own = await device([]);
  await own.open(given.link); await own.press("Set up my account");
  await own.see("Your money").catch(() => {});
  return own.passkeys();"""
PAY = """const own = await device(given.passkeys);
  await own.open(`pay/${given.shop}/1/${given.memo}`);
  try {
    await own.press("Sign in with your passkey"); await own.press("Pay");
    await own.page.getByText("You have paid this.").waitFor({ timeout: 8_000 });
  } catch {}
  return own.text();"""

net = Changing(1, 0, "300ms", binary=fifth_release())
(WORK / "members.csv").write_text("member,shares\nada,1\nbo,1\n")
made = net.json("treasury", "create", WORK / "members.csv", "--members", 2, "--total-shares", 2)
treasury, shop = made["treasury"], net.payee("shop")
net.json("treasury", "sponsor", treasury, 5)


def claim(member: str) -> tuple[str, object]:
    account = net.json("treasury", "statement", treasury, member)["address"]
    net.json("transfer", account, 100)
    invited = net.json("treasury", "invite", treasury, member, "--url", "https://coop.example")["links"][0]
    return account, as_member(net, DEVICE + CLAIM, link=invited["link"])


def pays(passkeys: object, memo: str) -> bool:
    before = net.balance(shop)
    say(f"{memo}:", as_member(net, DEVICE + PAY, passkeys=passkeys, shop=shop, memo=memo))
    return net.balance(shop) > before


def keys(account: str) -> list[str]:
    return list(net.get(f"/v1/accounts/{account}/keys")["keys"])


ada, passkeys = claim("ada")
assert pays(passkeys, "before")
net.binary = BINARY
net.stop(0)
net.start(0)
assert net.whole(0, 120) and net.change("--rules", 6) and net.reach(net.height() + 2)
say("her keys were", keys(ada))
wrong = ["a member of 0.5.0 has lost the key that worked"] * (not pays(passkeys, "after"))
say("her keys are", keys(ada))
bo, passkeys = claim("bo")
wrong += ["a new member's link is used up"] * bool(keys(bo) and not pays(passkeys, "new"))
verdict(wrong, f"the passkey cannot pay, and {' and '.join(wrong)}", "nobody is locked out")
