//! The archive in a real S3 server, SeaweedFS, which the test starts on loopback.

use kestrel_lab::cluster::{Ports, skip_outside_ci};

use super::*;

const ARCHIVE: &str = "s3://ledger/clearing";
const SECRET: &str = "only-for-this-test";

struct Server {
    endpoint: String,
    /// The bucket, as the filer serves it.
    bucket: String,
    agent: ureq::Agent,
    process: tokio::process::Child,
    _ports: Ports,
}

impl Server {
    /// Returns `None` if this machine lacks the program.
    async fn start(dir: &Path) -> Result<Option<Self>> {
        let program = std::env::var_os("KESTREL_WEED").unwrap_or("weed".into());
        if Command::new(&program).arg("version").output().is_err() {
            skip_outside_ci("SeaweedFS is needed: put `weed` on the PATH, or set KESTREL_WEED");
            return Ok(None);
        }
        fs::create_dir(dir)?;
        let credentials = json!([{ "accessKey": "archiver", "secretKey": SECRET }]);
        let identity = json!({ "name": "archiver", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"] });
        fs::write(dir.join("s3.json"), json!({ "identities": [identity] }).to_string())?;

        let (ports, mut command) = (Ports::claim()?, Command::new(program));
        command.current_dir(dir).env_clear().envs(std::env::var_os("PATH").map(|it| ("PATH", it)));
        command.args([
            "server",
            "-dir=.",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
        ]);
        command.args([
            "-master.peers=none",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=32",
            "-volume.minFreeSpace=0",
        ]);
        command.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
        command.args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]);
        for (id, service) in (0..).map(ReplicaId).zip(["s3", "master", "volume", "filer"]) {
            let (http, grpc) =
                (ports.addresses(id).clients.port(), ports.addresses(id).peers.port());
            command
                .args([format!("-{service}.port={http}"), format!("-{service}.port.grpc={grpc}")]);
        }
        let (process, address) = (spawn(command)?, ports.addresses(ReplicaId(0)).clients);
        let listens = || async { tokio::net::TcpStream::connect(address).await.ok() };
        eventually(listens).await.context("SeaweedFS does not listen")?;
        // A bucket is a directory of the filer's.
        let bucket = format!("http://{}/buckets/ledger/", ports.addresses(ReplicaId(3)).clients);
        let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
        let created = || async { agent.post(&bucket).send_empty().ok() };
        eventually(created).await.context("SeaweedFS creates no bucket")?;
        Ok(Some(Self {
            endpoint: format!("http://{address}"),
            bucket,
            agent,
            process,
            _ports: ports,
        }))
    }

    fn command(&self, cluster: &Cluster, words: &str) -> Result<Command> {
        let mut command = command(cluster, words)?;
        command.envs([("AWS_ENDPOINT", &*self.endpoint), ("AWS_ALLOW_HTTP", "true")]);
        command.envs([("AWS_ACCESS_KEY_ID", "archiver"), ("AWS_SECRET_ACCESS_KEY", SECRET)]);
        Ok(command)
    }

    fn add_file(&self, name: &str) -> Result<()> {
        Ok(self.agent.put(format!("{}{name}", self.bucket)).send_empty().map(drop)?)
    }

    fn signal(&self, signal: rustix::process::Signal) -> Result<()> {
        let pid = self.process.id().and_then(|it| rustix::process::Pid::from_raw(it as i32));
        Ok(rustix::process::kill_process(pid.context("SeaweedFS has exited")?, signal)?)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_lets_the_floor_rise_and_serves_receipts_audits_and_a_restore() -> Result<()> {
    let cluster = Cluster::launch(spec(3)).await?;
    let Some(server) = Server::start(&cluster.dir().join("s3")).await? else { return Ok(()) };
    let kestrel = async |words: String| {
        Ended::of(server.command(&cluster, &(words + " --json"))?).await?.json(0)
    };
    let follow = format!(
        "archive --to {ARCHIVE} --store-replicates --as 0 --keep-days 0 --flush-ms 100 --snapshot-seconds 1"
    );
    let mut archiver = spawn(server.command(&cluster, &follow)?)?;
    let first = pay(&cluster, 1..=30).await?[0];
    until_too_old(&cluster, first).await?;

    server.signal(rustix::process::Signal::STOP)?;
    let unarchived = pay(&cluster, 31..=60).await?;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(floor(&cluster).await? <= unarchived[0].height);
    server.signal(rustix::process::Signal::CONT)?;
    until_too_old(&cluster, unarchived[29]).await?;
    archiver.kill().await?;

    let receipt = kestrel(format!("archive receipt {}:0 --from {ARCHIVE}", first.height)).await?;
    fs::write(cluster.dir().join("receipt.json"), receipt.to_string())?;
    run(&cluster, "verify receipt.json").await?.assert_says(0, "valid: ");
    let statement = kestrel(format!("archive statement 20 --from {ARCHIVE}")).await?;
    assert_eq!(statement["closing_balance"], (1..=60).sum::<i64>().to_string());
    let audit = kestrel(format!("audit {ARCHIVE}")).await?;
    assert_eq!((&audit["first_height"], &audit["executed_after"]), (&json!(1), &json!(0)));
    assert_eq!(
        kestrel(format!("restore {ARCHIVE} --dir new --ends-at {}", audit["height"])).await?["restored_height"],
        audit["height"]
    );
    assert_eq!(kestrel(format!("archive scrub --from {ARCHIVE}")).await?["repaired"], 0);

    // The real snapshots are now on the second page of their listing.
    for nth in 0..1000 {
        server.add_file(&format!("clearing/snapshots/0000000000000-{nth}"))?;
    }
    assert_eq!(kestrel(format!("audit {ARCHIVE}")).await?, audit);

    let mut stranger = server.command(&cluster, &format!("audit {ARCHIVE}"))?;
    stranger.env("AWS_SECRET_ACCESS_KEY", "mistyped");
    Ended::of(stranger).await?.assert_says(1, "cannot use s3://ledger/clearing");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_answers_from_a_bucket() -> Result<()> {
    let mut cluster = Cluster::launch(spec(1)).await?;
    let Some(server) = Server::start(&cluster.dir().join("s3")).await? else { return Ok(()) };
    let observer = cluster.add_observer(0, None).await?;
    cluster.kill(observer);
    cluster.set(observer, &format!("storage.archive=[{ARCHIVE:?}]"));
    let mut start = cluster.command("start", observer)?;
    let settings = server.command(&cluster, "start")?;
    start.envs(settings.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let _observer = spawn(start)?;

    let follow = format!(
        "archive --to {ARCHIVE} --store-replicates --as 0 --keep-days 0 --flush-ms 100 --snapshot-seconds 1"
    );
    let mut archiver = spawn(server.command(&cluster, &follow)?)?;
    let last = pay(&cluster, 1..=30).await?[29];
    until_too_old(&cluster, last).await?;
    archiver.kill().await?;
    let there = cluster.client(BANK)?.pinned(observer);
    super::old_payments::until_it_has(&cluster, &there, last).await?;
    let period = kestrel_client::Period { to_height: Some(last.height), ..Default::default() };
    let statement = there.statement(PAYER, period, Freshness::Linearizable).await?;
    assert_eq!(
        Vec::from_iter(statement.entries.iter().map(|it| -it.change.0)),
        Vec::from_iter(1..=30)
    );
    Ok(())
}
