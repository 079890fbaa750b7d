//! A real S3 server on loopback ports, with one bucket. It needs SeaweedFS's `weed` on the path.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::{Command, Stdio};

use marrowgate_devnet::Ports;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::support::{Running, until};

const IDENTITIES: &str = r#"{"identities": [{"name": "tests", "actions": ["Read", "Write", "List"],
    "credentials": [{"accessKey": "tests", "secretKey": "secret"}]}]}"#;
/// Where the server keeps the objects of [`Bucket::URL`].
const PLACE: &str = "/buckets/chain/backups/first";
const SERVERS: [&str; 4] = ["master", "volume", "filer", "s3"];

pub(crate) struct Bucket {
    server: Option<Running>,
    /// Each server's port, and then its port for gRPC.
    ports: Vec<u16>,
    _claim: Ports,
    dir: TempDir,
}

impl Bucket {
    pub(crate) const URL: &str = "s3://chain/backups/first";

    pub(crate) fn new() -> Self {
        let (dir, mut claim) = (tempfile::tempdir().unwrap(), Ports::default());
        std::fs::write(dir.path().join("s3.json"), IDENTITIES).unwrap();
        let ports = claim.claim_many(None, 2 * SERVERS.len()).unwrap();
        let mut bucket = Self { server: None, ports, _claim: claim, dir };
        bucket.start();
        bucket.administer("s3.bucket.create -name chain");
        bucket
    }

    /// What a program needs to reach it.
    pub(crate) fn environment(&self) -> Vec<(&'static str, String)> {
        vec![
            ("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", self.ports[6])),
            ("AWS_ACCESS_KEY_ID", "tests".into()),
            ("AWS_SECRET_ACCESS_KEY", "secret".into()),
            ("AWS_SESSION_TOKEN", String::new()),
        ]
    }

    pub(crate) fn start(&mut self) {
        let mut command = Command::new("weed");
        command.current_dir(&self.dir).args(
            "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none \
             -master.volumeSizeLimitMB=64 -volume.max=64 -volume.minFreeSpace=0 \
             -s3 -s3.config=s3.json -s3.port.iceberg=0"
                .split_whitespace(),
        );
        for (server, ports) in SERVERS.iter().zip(self.ports.chunks(2)) {
            command.arg(format!("-{server}.port={}", ports[0]));
            command.arg(format!("-{server}.port.grpc={}", ports[1]));
        }
        command.env("TMPDIR", self.dir.path()).stdout(Stdio::null()).stderr(Stdio::null());
        self.server = Some(Running(command.spawn().expect("SeaweedFS is installed")));
        until("the S3 server", || std::net::TcpStream::connect(("127.0.0.1", self.ports[6])).ok());
    }

    pub(crate) fn kill(&mut self) {
        self.server = None;
    }

    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.server.as_ref().unwrap().0), signal).unwrap();
    }

    /// Refuses every write from now on if the bucket has more than `megabytes`, and otherwise none.
    pub(crate) fn set_quota(&self, megabytes: u64) {
        self.administer(&format!(
            "s3.bucket.quota -name chain -op set -sizeMB {megabytes}\ns3.bucket.quota.enforce -apply"
        ));
    }

    /// The names of the objects that lie directly in a folder of the place, in order.
    pub(crate) fn names_in(&self, folder: &str) -> BTreeSet<String> {
        let listing = self.administer(&format!("fs.ls {PLACE}/{folder}"));
        listing
            .split_whitespace()
            .filter(|it| it.contains('_'))
            .map(|it| format!("{folder}/{it}"))
            .collect()
    }

    /// An object of the place that holds JSON.
    pub(crate) fn json(&self, name: &str) -> serde_json::Value {
        let text = self.administer(&format!("fs.cat {PLACE}/{name}"));
        serde_json::from_str(&text[text.find('{').unwrap()..=text.rfind('}').unwrap()]).unwrap()
    }

    fn administer(&self, lines: &str) -> String {
        let address = |at: usize| format!("127.0.0.1:{}.{}", self.ports[at], self.ports[at + 1]);
        let mut shell = Command::new("weed");
        shell.args(["shell", "-master", &address(0), "-filer", &address(4)]);
        shell.env("TMPDIR", self.dir.path());
        let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        writeln!(shell.stdin.take().unwrap(), "{lines}").unwrap();
        let output = shell.wait_with_output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stdout).unwrap()
    }
}
