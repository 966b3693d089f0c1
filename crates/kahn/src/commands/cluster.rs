//! `cluster`: etcd, MinIO and workers on this machine, to rehearse what a real cluster will do.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, value_parser};
use kahn_client::bad_input;
use kahn_network::ByteSize;
use kahn_store::{Store, files};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use super::setup::WorkerSize;
use crate::checks::machine::cores;
use crate::local_workers::die_with;
use crate::terminal::{counted, note, print};

const START_WITHIN: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(200);
const STORE: &str = "s3://kahn/cluster";
const BUCKET: &str = "minio/kahn";
const GO_BACK: &str = "--go-back";
const LAST_PORT: &str = "port";
/// It has the [`birth`] of the directory in which the cluster last ran.
const LAST_BIRTH: &str = "birth";
/// The clients' settings. It is written first, so it is also the label by which the directory is known.
const SETTINGS: &str = "environment";
const STAGED_SETTINGS: &str = "environment.new";
const HAS_PASSWORD: &str = "etcd/has-password";
/// etcd must listen for peers, and asks them for no password. It takes this for a socket's name only with a port.
const PEERS_SOCKET: &str = "peers:0";
const SECRET: &str = "AWS_SECRET_ACCESS_KEY";
/// Settings for another cluster, which would be in this one's way.
const FOREIGN: [&str; 4] = ["AWS_SESSION_TOKEN", "KAHN_ETCD_CA", "KAHN_ETCD_CERT", "KAHN_ETCD_KEY"];

/// Ports, counted from the page's.
const ETCD: u16 = 1;
/// Nothing listens here. etcd makes its ids from it.
const ETCD_PEERS: u16 = 2;
const S3: u16 = 3;
const FIRST_WORKER: u16 = 4;

#[derive(Args)]
pub struct Cluster {
    /// Where it keeps its data, its logs and its clients' settings. It must be new or empty, or have a cluster, which goes on
    #[arg(value_name = "DIR", default_value = "kahn-cluster")]
    directory: PathBuf,
    /// How many workers to start, each with a disk
    #[arg(long, value_name = "N", default_value = "4", value_parser = value_parser!(u16).range(1..=1000))]
    workers: u16,
    #[command(flatten)]
    size: WorkerSize,
    /// The most that each worker's disk may take
    #[arg(long, value_name = "SIZE", default_value = "2GiB")]
    disk_size: ByteSize,
    /// The web page's port. The servers and the workers take those that follow it
    #[arg(long, default_value = "7700", value_parser = value_parser!(u16).range(1..=64_000))]
    port: u16,
    /// Become the program after `--`, and die with this process
    #[arg(long, value_name = "PID", hide = true, requires = "program")]
    parent: Option<i32>,
    #[arg(last = true, hide = true, requires = "parent")]
    program: Vec<OsString>,
}

impl Cluster {
    pub async fn run(self) -> Result<()> {
        if let Some((parent, [program, words @ ..])) = self.parent.zip(Some(&self.program[..])) {
            die_with(parent)?;
            let error = std::process::Command::new(program).args(words).exec();
            bail!("{} cannot be started: {error}", program.display());
        }
        let (mut interrupts, mut terminations) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mut site = Site::prepare(&self)?;
        let outcome = tokio::select! {
            failure = self.serve(&mut site) => failure,
            _ = interrupts.recv() => Ok(()),
            _ = terminations.recv() => Ok(()),
        };
        for (_, child) in site.workers.iter_mut().chain(&mut site.servers) {
            _ = child.kill().await;
        }
        outcome
    }

    async fn serve(&self, site: &mut Site) -> Result<()> {
        let (kahn, address) = (site.kahn.clone(), |offset| format!("127.0.0.1:{}", self.port + offset));
        let (etcd, peers) = (format!("http://{}", address(ETCD)), format!("http://{}", address(ETCD_PEERS)));
        let line = format!(
            "--data-dir=. --listen-client-urls={etcd} --advertise-client-urls={etcd} --listen-peer-urls=unix://{PEERS_SOCKET} \
             --initial-advertise-peer-urls={peers} --initial-cluster=default={peers} --snapshot-count=10000 --logger=zap"
        );
        site.clear_unfinished_etcd()?;
        let private = site.directory.join("etcd");
        fs::create_dir_all(&private)?;
        fs::set_permissions(&private, Permissions::from_mode(0o700))?;
        site.servers.push(site.start("etcd", site.command("etcd", &line).current_dir(&private))?);
        let line = format!("server --address={} --certs-dir=certificates minio", address(S3));
        site.servers.push(site.start("minio", &mut site.command("minio", &line))?);
        site.require_password(&etcd).await?;
        let notes = [(LAST_BIRTH, birth(&site.directory)?), (LAST_PORT, self.port.to_string())];
        let notes = notes.map(|(name, now)| (site.directory.join(name), now));
        let [is_reborn, has_other_port] =
            notes.each_ref().map(|(file, now)| fs::read_to_string(file).ok().map(|last| last != *now));
        let is_copy = match is_reborn {
            Some(is_reborn) => is_reborn,
            None => site.has_store()? && site.is_younger_than_its_contents().await?,
        };
        // A release that noted no port recorded no address of the bucket either, which a restore must know for its own.
        if is_copy && has_other_port.is_none() {
            site.until_done(&kahn, &format!("init --etcd={etcd}"), "").await?;
        }
        let adoption = match [is_copy, has_other_port == Some(true)] {
            [true, _] => {
                note(
                    "this is a copy of a cluster, whose jobs wait rather than write the original's files; if that is out of use, run `kahn init --restored --take-over`, and start this again",
                );
                " --restored"
            }
            // On another port its bucket would pass for a copy.
            [false, true] => " --moved",
            [false, false] => "",
        };
        site.until_done(&kahn, &format!("init --etcd={etcd}{adoption}"), "").await?;
        // There are no peers, and not every tool can copy a socket.
        _ = fs::remove_file(private.join(PEERS_SOCKET));
        notes.into_iter().try_for_each(|(file, now)| fs::write(file, now))?;

        let threads = self.size.threads.unwrap_or((cores() / u32::from(self.workers)).max(1));
        let size =
            format!("--threads={threads} --memory={} --disk-size={}", self.size.memory(), self.disk_size.0);
        for number in 0..self.workers {
            let line = format!(
                "worker --listen={} --disk=disk-{number} --allow-programs {size}",
                address(FIRST_WORKER + number)
            );
            site.workers.push(site.start(&format!("worker-{number}"), &mut site.command(&kahn, &line))?);
        }
        let line = format!("watch --http={}", self.port);
        site.servers.push(site.start("watch", &mut site.command(&kahn, &line))?);
        // The heading comes first.
        while site.until_done(&kahn, "workers", "").await?.lines().count() <= site.workers.len() {
            site.tend().await?;
            ensure!(!site.workers.is_empty(), "no worker could start");
        }
        let (workers, settings) =
            (counted(site.workers.len() as u64, "worker"), site.directory.join(SETTINGS));
        print(format!(
            "etcd, MinIO and {workers} are up, until Ctrl-C\nwatch at http://{}/\nin another terminal: . {}",
            address(0),
            shlex::try_quote(&settings.to_string_lossy())?
        ))?;
        loop {
            site.tend().await?;
        }
    }
}

/// What a directory keeps when it is renamed, and its copy lacks. The stores in the two are the same in all else.
fn birth(directory: &Path) -> Result<String> {
    let found = fs::metadata(directory)?;
    let time = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(time.map_or(found.ino().into(), |time| time.as_nanos()).to_string())
}

/// How [`SETTINGS`] begins, in every release.
fn label() -> String {
    format!("unset {}\n", FOREIGN.join(" "))
}

/// Whether all that a directory has is this command's to write over. Another etcd's data looks just like its own.
fn is_own(directory: &Path) -> Result<bool> {
    let is_labelled =
        |name| fs::read(directory.join(name)).is_ok_and(|text| text.starts_with(label().as_bytes()));
    let is_spare = |entry: &fs::DirEntry| match entry.file_name().to_str() {
        Some(STAGED_SETTINGS) => {
            is_labelled(STAGED_SETTINGS) || entry.metadata().is_ok_and(|it| it.len() == 0)
        }
        name => name == Some("lost+found"),
    };
    Ok(is_labelled(SETTINGS) || directory.read_dir()?.all(|entry| entry.as_ref().is_ok_and(is_spare)))
}

/// The cluster's directory and its processes, each with its name.
struct Site {
    directory: PathBuf,
    kahn: String,
    /// What clients need.
    settings: BTreeMap<&'static str, String>,
    servers: Vec<(String, Child)>,
    workers: Vec<(String, Child)>,
    _lock: File,
}

impl Site {
    fn prepare(cluster: &Cluster) -> Result<Self> {
        for program in ["etcd", "etcdctl", "minio"] {
            let advice = "conda-forge has it: install `etcd` and `minio-server`";
            which::which(program)
                .map_err(|_| bad_input(format!("`{program}` is not on the PATH; {advice}")))?;
        }
        let (directory, shown) = (std::path::absolute(&cluster.directory)?, cluster.directory.display());
        let make = |path: &Path| {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
            made.map_err(|error| bad_input(format!("cannot make a cluster in {shown}: {error}")))
        };
        make(&directory)?;
        let lock = File::open(&directory)?;
        lock.try_lock().map_err(|_| bad_input(format!("the cluster in {shown} is already running")))?;
        if !is_own(&directory)? {
            return Err(bad_input(format!(
                "{shown} is neither empty nor a directory that `kahn cluster` has made"
            )));
        }
        for port in cluster.port..cluster.port + FIRST_WORKER + cluster.workers {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map_err(|error| {
                bad_input(format!("cannot use port {port}: {error}; choose another --port"))
            })?;
        }

        let file = directory.join(SETTINGS);
        let earlier = fs::read_to_string(&file).unwrap_or_default();
        let secret = match earlier.lines().find_map(|line| line.strip_prefix(&format!("export {SECRET}="))) {
            Some(secret) => secret.to_owned(),
            None => format!("{:016x}{:016x}", getrandom::u64()?, getrandom::u64()?),
        };
        let settings = BTreeMap::from([
            ("KAHN_STORE", STORE.into()),
            ("KAHN_ETCD_USER", "root".into()),
            ("KAHN_ETCD_PASSWORD", secret.clone()),
            ("AWS_ENDPOINT_URL_S3", format!("http://127.0.0.1:{}", cluster.port + S3)),
            ("AWS_ACCESS_KEY_ID", "kahn".into()),
            (SECRET, secret),
        ]);
        let lines =
            String::from_iter(settings.iter().map(|(name, value)| format!("export {name}={value}\n")));
        let text = label() + &lines;
        if text != earlier {
            let draft = directory.join(STAGED_SETTINGS);
            let mut output =
                File::options().create(true).write(true).truncate(true).mode(0o600).open(&draft)?;
            output.write_all(text.as_bytes())?;
            output.sync_all()?;
            fs::rename(draft, file)?;
            lock.sync_all()?;
        }
        // On a single drive, a directory is a bucket.
        make(&directory.join(BUCKET))?;
        let kahn = std::env::current_exe()?.to_str().context("this program's path is not UTF-8")?.into();
        Ok(Self { directory, kahn, settings, servers: vec![], workers: vec![], _lock: lock })
    }

    /// No word of `line` has a space, since its paths start at the directory.
    fn command(&self, program: &str, line: &str) -> Command {
        let mut command = Command::new(&self.kahn);
        command.args(["cluster", &format!("--parent={}", std::process::id()), "--", program]);
        command.args(line.split(' ')).current_dir(&self.directory).process_group(0).kill_on_drop(true);
        FOREIGN.iter().for_each(|name| _ = command.env_remove(name));
        command.envs(&self.settings).envs([
            ("ETCDCTL_API", "3"),
            ("MINIO_ROOT_USER", "kahn"),
            ("MINIO_ROOT_PASSWORD", &self.settings[SECRET]),
            ("MINIO_UPDATE", "off"),
            ("MINIO_CALLHOME_ENABLE", "off"),
            ("MINIO_BROWSER", "off"),
        ]);
        command
    }

    fn start(&self, name: &str, command: &mut Command) -> Result<(String, Child)> {
        let log =
            File::options().create(true).append(true).open(self.directory.join(format!("{name}.log")))?;
        let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
        Ok((name.into(), child?))
    }

    /// An etcd that was left half way to having a password cannot be taken further, and has no log yet.
    fn clear_unfinished_etcd(&self) -> Result<()> {
        let (data, has_store) = (self.directory.join("etcd"), self.has_store()?);
        if data.join("member").exists() && !self.directory.join(HAS_PASSWORD).try_exists()? && !has_store {
            fs::remove_dir_all(data.join("member"))?;
        }
        Ok(())
    }

    fn has_store(&self) -> Result<bool> {
        Ok(self.directory.join(BUCKET).join("cluster").try_exists()?)
    }

    /// All that tells a copy of an earlier release's directory, which has no [`LAST_BIRTH`]. MinIO keeps an object's time
    /// within a file, so even a copy that keeps no times has that.
    async fn is_younger_than_its_contents(&mut self) -> Result<bool> {
        let began = Instant::now();
        let described = loop {
            let variables = self.settings.iter().map(|(&name, value)| (name.into(), value.clone())).collect();
            match Store::described_at(STORE, variables).await {
                Err(error) if error.is_transient() && began.elapsed() < START_WITHIN => self.tend().await?,
                described => break described?,
            }
        };
        let born = fs::metadata(self.directory.join(BUCKET))?.created().ok();
        Ok(born.zip(described).is_some_and(|(born, described)| born > described)
            || files::is_copy(&self.directory.join(LAST_PORT)))
    }

    /// Without one, any user of the machine could rewrite the log.
    async fn require_password(&mut self, etcd: &str) -> Result<()> {
        let (done, password) = (self.directory.join(HAS_PASSWORD), self.settings[SECRET].clone());
        if !done.exists() {
            for step in ["user add root --interactive=false", "auth enable"] {
                self.until_done("etcdctl", &format!("--endpoints={etcd} {step}"), &password).await?;
            }
            File::create(done)?;
        }
        Ok(())
    }

    /// Repeats a command while the servers start, and returns its output.
    async fn until_done(&mut self, program: &str, line: &str, input: &str) -> Result<String> {
        let (began, mut line) = (Instant::now(), line.to_owned());
        loop {
            let mut command = self.command(program, &line);
            let mut child =
                command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
            _ = child.stdin.take().expect("it is piped").write_all(format!("{input}\n").as_bytes()).await;
            let output = child.wait_with_output().await?;
            let complaint = String::from_utf8_lossy(&output.stderr);
            if output.status.success() || complaint.contains("user name already exists") {
                return Ok(String::from_utf8_lossy(&output.stdout).into());
            }
            // etcd is copied with the objects, so it is never all that was lost: a cluster was copied over this one.
            if complaint.contains(&format!("add {GO_BACK}")) && !line.ends_with(GO_BACK) {
                line = format!("{line} {GO_BACK}");
            }
            self.tend().await?;
            ensure!(began.elapsed() < START_WITHIN, "`{program} {line}` fails: {}", complaint.trim());
        }
    }

    /// Waits a moment, and tells of processes that have ended. A rehearsal may kill workers.
    async fn tend(&mut self) -> Result<()> {
        sleep(POLL).await;
        let fate = |(name, child): &mut (String, Child)| {
            let (status, log) = (child.try_wait().ok()??, self.directory.join(format!("{name}.log")));
            Some(format!("{name} has ended ({status}); its log is {}", log.display()))
        };
        self.workers.retain_mut(|worker| fate(worker).inspect(|fate| note(fate)).is_none());
        self.servers.iter_mut().find_map(fate).map_or(Ok(()), |fate| bail!(fate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_is_taken_only_if_it_is_empty_or_labelled() -> Result<()> {
        for name in ["etcd", SETTINGS, STAGED_SETTINGS] {
            let directory = tempfile::tempdir()?;
            assert!(is_own(directory.path())?);
            fs::write(directory.path().join(name), "export KAHN_STORE=s3://kahn/cluster\n")?;
            assert!(!is_own(directory.path())?, "{name}");
            fs::write(directory.path().join(SETTINGS), label())?;
            assert!(is_own(directory.path())?, "{name}");
        }
        Ok(())
    }
}
