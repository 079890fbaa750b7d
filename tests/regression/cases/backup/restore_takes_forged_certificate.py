"""A signature in one block's certificate is changed in a continuous backup, and the manifest is made to
match. The manual says that backups need not be trusted. But `backup verify` calls it sound, `restore` writes
that certificate into the producer's log, and an audit of the restored chain fails. With --control nothing is
changed.
"""

import json

from blake3 import blake3

from harness.case import CONTROL, WORK, verdict
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators
from harness.signing import le, sized

place = WORK / "place"
net = Operators(1, block_time="50ms", start=False)
name_place(net, 0, place)
net.up()
await_backup(net, 0, 100)
lose_disks(net)

file = max(it for it in (place / "manifests").iterdir() if "#" not in it.name)
manifest = json.loads(file.read_text())
backup, contents = manifest["backup"], manifest["backup"]["contents"]
entry = [it for it in backup["files"] if it["name"].startswith("blocks/")][1]
parcel = bytearray((place / entry["name"]).read_bytes())
parcel[-20] ^= not CONTROL
(place / entry["name"]).write_bytes(parcel)
entry["hash"] = blake3(bytes(parcel)).hexdigest()
encoded = bytes.fromhex(backup["genesis"]) + b"\1" + le(contents["final_height"], 8)
encoded += bytes.fromhex(contents["certificate"]) + le(contents["checkpoint_height"], 8)
encoded += bytes.fromhex(contents["checkpoint_root"]) + bytes(12) + le(len(backup["files"]), 4)
for it in backup["files"]:
    encoded += sized(it["name"].encode()) + le(it["bytes"], 8) + bytes.fromhex(it["hash"])
file.write_text(json.dumps({**manifest, "checksum": blake3(encoded).hexdigest()}))

net.run("backup", "verify", place)
if net.run("restore", "--home", net.home(0), place).returncode:
    assert not CONTROL
    verdict(False, "the restore refused the backup")
net.start(0, trust_disk=True)
assert net.ready(0) == "ready"
audit = net.run("audit", "--genesis", net.genesis)
verdict(
    audit.returncode,
    "the restored producer serves a false certificate",
    "the restored chain passes its audit",
)
