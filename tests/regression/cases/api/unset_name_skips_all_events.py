"""The TypeScript client skips every event of a contract if the optional `name` is there but undefined.

The manual's call is `contract.events({ name, from, to, cursor })`. The client writes each field into the URL
as it stands, so the node is asked for the events named "undefined". The page is empty, `more` is false, and
its cursor lies past all the events, so a program that keeps the cursor never gets them. An undefined
`cursor`, as on a first page, is refused as a bad request, in `history` too. With --control the unset fields
are left out.
"""

from harness.case import CONTROL, say, verdict
from harness.members import cooperative
from harness.net import Net
from harness.scripting import in_node

net = Net()
treasury = cooperative(net)
net.json("transfer", treasury, 100)
net.json("treasury", "dividend", treasury, 10, "--id", "spring")
listed = [it["name"] for it in net.json("contract", "events", treasury)["events"]]
assert listed
found = in_node(
    """const client = new Client(api), contract = await client.contract(treasury);
    const ask = (query) => (control ? JSON.parse(JSON.stringify(query)) : query);
    let name, cursor;
    const first = await client.history(treasury, ask({ cursor })).then(() => "a page", String);
    const page = await contract.events(ask({ name, from: 0 })).catch(() => null);
    const later = page && (await contract.events({ cursor: page.cursor }));
    return { first, page, names: page && [...page.events, ...later.events].map((it) => it.name) };""",
    api=net.api(0),
    treasury=treasury,
    control=CONTROL,
)
say("`history` with no cursor yet gives", found["first"])
verdict(
    found["page"] and found["names"] != listed,
    f"`contract events` lists {listed}, and the TypeScript client {found['names']}",
)
