//! A real S3 server on loopback: the gateway of `SeaweedFS`, with signatures checked.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;

use crate::{Port, tool, wait_for};

const ACCESS_KEY: &str = "emberfs";
const SECRET_KEY: &str = "not-a-secret";
/// The options that name its ports. The first is S3's own.
const PORTS: [&str; 8] = [
    "s3.port",
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
];

/// A server with one bucket. It ends when it is dropped, or when the thread that started it does.
#[derive(Debug)]
pub struct S3Server {
    process: Child,
    ports: Vec<Port>,
    dir: TempDir,
}

impl S3Server {
    /// The name of the bucket.
    pub const BUCKET: &str = "backups";

    /// Starts a server that keeps its objects under `parent`, and waits until it has the bucket.
    pub fn start(parent: &Path) -> Result<Self> {
        let dir = tempfile::Builder::new().prefix("emberfs-s3-").tempdir_in(parent)?;
        let ports = PORTS.iter().map(|_| Port::reserve()).collect::<Result<Vec<_>, _>>()?;
        let keys = json!([{ "accessKey": ACCESS_KEY, "secretKey": SECRET_KEY }]);
        let user = json!({ "name": "backup", "credentials": keys, "actions": ["Admin"] });
        fs::write(dir.path().join("s3.json"), json!({ "identities": [user] }).to_string())?;
        let port_options = PORTS.iter().zip(&ports);
        let process = Command::new("setpriv")
            .arg("--pdeathsig=KILL")
            .arg(tool("weed")?)
            .args(["-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false"])
            .args(["-master.raftHashicorp", "-master.volumeSizeLimitMB=4096", "-volume.max=32"])
            .args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"])
            .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
            .args(port_options.map(|(name, port)| format!("-{name}={}", port.address().port())))
            .current_dir(&dir)
            .stdout(Stdio::null())
            .stderr(File::create(dir.path().join("log"))?)
            .spawn()?;
        let server = Self { process, ports, dir };
        let log = || fs::read_to_string(server.dir.path().join("log")).unwrap_or_default();
        wait_for("the S3 server to start", || TcpStream::connect(server.ports[0].address()).ok())
            .and_then(|_| server.create_bucket())
            .with_context(log)?;
        Ok(server)
    }

    /// The `AWS_*` variables that lead to it.
    pub fn variables(&self) -> [(&'static str, String); 4] {
        [
            ("AWS_ENDPOINT_URL", format!("http://{}", self.ports[0].address())),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY.into()),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()),
            ("AWS_REGION", "us-east-1".into()),
        ]
    }

    /// Sends the server a signal, such as one that freezes it.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.process), signal)?)
    }

    /// Whether the bucket has an object of this name.
    pub fn has(&self, object: &str) -> bool {
        self.request(&format!("/{object}"), &["--head"]).is_ok()
    }

    fn create_bucket(&self) -> Result<()> {
        self.request("", &["--request", "PUT", "--retry", "20", "--retry-delay", "1"])
    }

    fn request(&self, path: &str, options: &[&str]) -> Result<()> {
        let output = Command::new("curl")
            .args(["--silent", "--show-error", "--fail"])
            .args(options)
            .args(["--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"])
            .args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"])
            .args(["--user", &format!("{ACCESS_KEY}:{SECRET_KEY}")])
            .arg(format!("http://{}/{}{path}", self.ports[0].address(), Self::BUCKET))
            .output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
