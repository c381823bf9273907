//! Unpacks a cluster that release 0.1.0 left, and runs this build on it.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use kestrel_lab::cluster::{Ports, kestrel_binary};
use kestrel_types::ReplicaId;
use serde_json::{Value, json};
use tempfile::TempDir;

/// The first port in every fixture's settings.
const BASE_PORT: u16 = 11_700;
const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Fixture {
    processes: Vec<Child>,
    root: TempDir,
    markers: TempDir,
    pub(crate) ports: Ports,
}

impl Fixture {
    pub(crate) fn unpack(name: &str) -> Result<Self> {
        let markers = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let (root, ports) = (tempfile::tempdir()?, Ports::claim()?);
        let fixture = Self { processes: Vec::new(), root, markers, ports };
        let archive =
            format!("{}/tests/migrate/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        ensure!(
            Command::new("tar")
                .args(["xzof", &archive])
                .current_dir(&fixture.root)
                .status()?
                .success()
        );
        // Only the ports and the place of the boot markers change, so that tests can run side by side.
        let first_port = fixture.ports.addresses(ReplicaId(0)).peers.port();
        let localize = |name: &str, first_line: String| {
            let Ok(mut text) = fs::read_to_string(fixture.path(name)) else { return Ok(()) };
            for nth in 0..21 {
                text = text.replace(
                    &format!(":{}\"", BASE_PORT + nth),
                    &format!(":{}\"", first_port + nth),
                );
            }
            fs::write(fixture.path(name), first_line + &text)
        };
        localize("cluster.toml", String::new())?;
        for id in 0..7 {
            localize(&format!("replica-{id}/replica.toml"), fixture.marker_setting(id) + "\n")?;
        }
        Ok(fixture)
    }

    fn marker_setting(&self, id: u8) -> String {
        format!("witness_dir=\"{}/{id}\"", self.markers.path().display())
    }

    /// A path from the cluster's directory, in which all commands run.
    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.root.path().join("cluster").join(name)
    }

    fn command(&self, line: &str) -> Result<Command> {
        let mut command = Command::new(kestrel_binary()?);
        command.arg("--json").args(line.split_whitespace()).current_dir(self.path("."));
        command.env("KESTREL_PROFILE", "cluster.toml");
        // Tests share a fixture's cluster id, and must not meet each other's unfinished payments.
        command.env("XDG_STATE_HOME", self.markers.path().join("state"));
        Ok(command)
    }

    /// Runs a command, which must succeed or be refused by the ledger.
    pub(crate) fn run(&self, line: &str) -> Result<Value> {
        let output = self.command(line)?.output()?;
        ensure!(matches!(output.status.code(), Some(0 | 3)), "`{line}` failed: {}", text(&output));
        serde_json::from_slice(&output.stdout).with_context(|| text(&output))
    }

    /// Runs a command that must fail with these words, and returns its exit code.
    pub(crate) fn fail(&self, line: &str, words: &str) -> Result<Option<i32>> {
        let output = self.command(line)?.output()?;
        let said = text(&output);
        ensure!(!output.status.success() && said.contains(words), "`{line}` said: {said}");
        Ok(output.status.code())
    }

    /// The same for a command that must also change no file.
    pub(crate) fn refuse(&self, line: &str, words: &str) -> Result<Option<i32>> {
        let before = self.files()?;
        let code = self.fail(line, words)?;
        ensure!(self.files()? == before, "`{line}` changed a file");
        Ok(code)
    }

    pub(crate) fn files(&self) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
        read_tree(self.root.path())
    }

    /// Starts replicas, of which a majority must then run.
    pub(crate) fn start(&mut self, ids: impl IntoIterator<Item = u8>) -> Result<()> {
        let is_first = self.processes.is_empty();
        self.spawn(ids)?;
        if is_first { self.confirm_date() } else { Ok(()) }
    }

    /// Every fixture's last block is over a day old.
    pub(crate) fn confirm_date(&self) -> Result<()> {
        let today = jiff::Timestamp::now().strftime("%F");
        self.run(&format!("date confirm {today} --deadline-ms {}", TIMEOUT.as_millis())).map(drop)
    }

    pub(crate) fn spawn(&mut self, ids: impl IntoIterator<Item = u8>) -> Result<()> {
        for id in ids {
            let line =
                format!("{} --until-stdin-closes --set {}", start(id), self.marker_setting(id));
            let log = fs::File::create(self.path(&format!("replica-{id}.log")))?;
            self.processes.push(self.command(&line)?.stdin(Stdio::piped()).stderr(log).spawn()?);
        }
        Ok(())
    }

    pub(crate) fn kill_all(&mut self) {
        for mut process in self.processes.drain(..) {
            _ = process.kill().and_then(|()| process.wait());
        }
    }

    /// Waits until every replica serves, and holds the whole history.
    pub(crate) fn wait_until_healthy(&self) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let output = self.command("status --dir .")?.output()?;
            let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            let is_whole = |it: &&Value| it["serving"] == true && it["history_missing_blocks"] == 0;
            let reports = status["replicas"].as_array().into_iter().flatten();
            if reports.filter(is_whole).count() == self.processes.len() {
                return Ok(());
            }
            let log = fs::read_to_string(self.path("replica-0.log"))?;
            ensure!(Instant::now() < deadline, "{}\n{log}", text(&output));
            sleep(Duration::from_millis(100));
        }
    }

    /// Repeats each command that release 0.1.0 answered, and demands the same answer.
    pub(crate) fn check_answers(&self) -> Result<()> {
        let recorded: Vec<Value> =
            serde_json::from_slice(&fs::read(self.path("../answers.json"))?)?;
        ensure!(recorded.len() > 20, "the fixture has lost its answers");
        for entry in recorded {
            let line = entry["command"].as_str().context("each answer has its command")?;
            let (old, new) = (&upgraded(line, entry["answer"].clone()), self.run(line)?);
            ensure!(is_within(old, &new), "`{line}` answered {old}, and now answers {new}");
        }
        Ok(())
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.kill_all();
    }
}

pub(crate) fn config(id: u8) -> String {
    format!("--config replica-{id}/replica.toml")
}

pub(crate) fn start(id: u8) -> String {
    format!("start {}", config(id))
}

/// Moves the fields of an old answer to where the changelog says that they now are.
fn upgraded(line: &str, mut old: Value) -> Value {
    let fields = old.as_object_mut().expect("an answer is an object");
    if let Some(outcome) = fields.remove("outcome") {
        fields.insert("verdict".into(), outcome);
        // This was the command line's own wording of `refusal`.
        fields.remove("detail");
    } else if line.starts_with("balance ") {
        let (id, available) = (fields.remove("account"), fields.remove("available"));
        old["id"] = json!(id);
        return json!({ "account": old, "available": available });
    } else if line.starts_with("member show ") {
        return json!({ "member": old });
    }
    old
}

/// Whether the two are equal, apart from fields that `new` has gained, and numbers that it writes as strings.
fn is_within(old: &Value, new: &Value) -> bool {
    match (old, new) {
        (Value::Object(old), _) => old.iter().all(|(name, old)| is_within(old, &new[name])),
        (Value::Array(old), Value::Array(new)) => {
            old.len() == new.len() && old.iter().zip(new).all(|(old, new)| is_within(old, new))
        }
        (Value::Number(old), Value::String(new)) => old.to_string() == *new,
        _ => old == new,
    }
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into()
}

fn read_tree(dir: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(read_tree(&path)?);
        } else {
            files.insert(path.clone(), fs::read(path)?);
        }
    }
    Ok(files)
}
