"""The TypeScript client, and so the console, cannot vote for one candidate past the 256th.

An election has 300 candidates and one seat. `prepareVote` sends every lone mark with `cast_vote`, whose
choice is a u8, so it throws "expected a whole number that fits u8". The command casts the same vote.
With several seats the same happens to whoever marks only one name. With --control the vote is for the 256th.
"""

import subprocess

from harness.addresses import sheet
from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net, ballot
from harness.web import typescript

CHOICE = 255 if CONTROL else 256
net = Net()
(ann_key, ann), (bob_key, bob) = net.user(), net.user()
treasury = net.treasury(sheet([("ann", ann, 2), ("bob", bob, 1)]))["treasury"]
(WORK / "names.csv").write_text("candidate\n" + "".join(f"name {i}\n" for i in range(300)))
net.json(*ballot(treasury, "open", "chair", "Who chairs?", "--candidates", WORK / "names.csv"))
script = f"""const {{ Client, Key, Treasury }} = await import("{typescript()}");
  const client = new Client("{net.api(0)}");
  const signer = await client.signer(Key.fromFile(`{ann_key.read_text()}`));
  const treasury = await Treasury.open(client, "{treasury}");
  const send = async ({{ action }}) => (await client.send(signer.sign(action))).status;
  console.log(await treasury.prepareVote(signer.address, "chair", [{CHOICE}]).then(send, String));"""
said = subprocess.check_output(["node", "--input-type=module", "-e", script], text=True).strip()
say("Ann's vote through the TypeScript client:", said)
net.json(*ballot(treasury, "vote", "chair", f"name {CHOICE}"), key=bob_key)
net.json(*ballot(treasury, "close", "chair"))
voters = net.json(*ballot(treasury, "tally", "chair"))["tally"][CHOICE]["voters"]
say(f"Bob voted alike by command, and the candidate has {voters} of 2 votes")
verdict(voters != 2, "the client cannot vote for that candidate", "both votes count")
