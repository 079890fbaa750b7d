"""A bucket's certificate comes from the operator's own authority. `backup verify` takes --ca, which says whom
HTTPS trusts, but does not use it for the bucket, and fails. With --control the authority is in the system's
list.
"""

import os
import ssl
import subprocess

from harness.case import CONTROL, WORK, verdict
from harness.objects import Bucket
from harness.operating import await_backup, name_place
from harness.operators import Operators

new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
leaf = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE -CA ca.pem -CAkey ca.key"
for words in (
    f"{new} -subj /CN=ca -keyout ca.key -out ca.pem",
    f"{new} -subj /CN=s3 -keyout s3.key -out s3.pem {leaf}",
):
    subprocess.run(words.split(), cwd=WORK, check=True, capture_output=True)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain(WORK / "s3.pem", WORK / "s3.key")

bucket, os.environ["SSL_CERT_FILE"] = Bucket(tls), str(WORK / "ca.pem")
net = Operators(1, start=False)
name_place(net, 0, "s3://chain/node-a")
net.up()
await_backup(net, 0, 5)
if not CONTROL:
    del os.environ["SSL_CERT_FILE"]
done = net.run("--ca", WORK / "ca.pem", "backup", "verify", "s3://chain/node-a")
verdict(done.returncode, "--ca is not used for a bucket", "the backup was verified")
