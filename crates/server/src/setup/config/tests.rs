use std::os::unix::fs::PermissionsExt;

use kestrel_net::tls::Tls;
use kestrel_types::Digest;
use tempfile::TempDir;

use kestrel_types::SigningKey;

use super::*;
use crate::Authority;

const CLUSTER: ClusterId = ClusterId(Digest([7; 32]));

/// The files of replica 0 of three, with those of replica 1 and of another cluster beside them.
fn home() -> TempDir {
    let home = TempDir::new().unwrap();
    let write = |name: &str, text: &str, mode| {
        fs::write(home.path().join(name), text).unwrap();
        fs::set_permissions(home.path().join(name), fs::Permissions::from_mode(mode)).unwrap();
    };
    let authority = Authority::generate(CLUSTER).unwrap();
    write("ca.pem", &authority.credentials().unwrap().certificate, 0o644);
    let stranger = Authority::generate(CLUSTER).unwrap().credentials().unwrap();
    write("stranger.pem", &stranger.certificate, 0o644);
    for id in 0..2 {
        let public_key = SigningKey::from_bytes(&[id; 32]).verifying_key();
        let issued = authority.issue_sealed(ReplicaId(id), &public_key, Vec::new(), 10).unwrap();
        write(&format!("tls-{id}.pem"), &issued.certificate, 0o644);
        write(&format!("tls-{id}.key"), &issued.key, 0o600);
        write(&format!("signing-{id}.key"), &hex::encode([id; 32]), 0o600);
    }
    write("exposed.key", &hex::encode([0; 32]), 0o640);
    let keys = [0, 1, 2].map(|id| hex::encode(SigningKey::from_bytes(&[id; 32]).verifying_key()));
    let text = format!(
        r#"id = 0
        cluster = "{}"
        public_keys = {keys:?}
        peers = ["a:1", "b:1", "c:1"]
        signing_key = "signing-0.key"
        genesis = "genesis.snapshot"
        data_dir = "data"
        listen = {{ peers = "0.0.0.0:1", clients = "0.0.0.0:2", admin = "127.0.0.1:3" }}
        tls = {{ authorities = "ca.pem", certificate = "tls-0.pem", key = "tls-0.key" }}"#,
        CLUSTER.0
    );
    write("replica.toml", &text, 0o644);
    home
}

fn load(home: &TempDir, set: &str) -> Result<(Config, Tls), ConfigError> {
    let config = Config::load(&home.path().join("replica.toml"), &[set.parse().unwrap()])?;
    config.read_signing_key()?;
    let tls = config.read_tls()?;
    Ok((config, tls))
}

#[test]
fn a_sound_file_loads_with_its_overrides() {
    let home = home();
    let (config, tls) = load(&home, "tuning.pipeline=serial").unwrap();
    assert_eq!(config.tuning(), Tuning { pipeline: Pipeline::Serial, ..Tuning::default() });
    assert_eq!(config.data_dir, home.path().join("data"));
    let hours_left =
        tls.expiry.duration_since(std::time::SystemTime::now()).unwrap().as_secs() / 3600;
    assert!((239..=240).contains(&hours_left));
}

#[test]
fn a_key_that_is_taken_for_the_settings_is_not_quoted() {
    let error = Config::load(&home().path().join("signing-1.key"), &[]).unwrap_err().to_string();
    assert!(error.contains("line 1") && !error.contains("01010101"), "{error}");
}

#[test]
fn each_mistake_names_its_key_and_its_mend() {
    let home = home();
    for (set, key, says) in [
        ("id=3", "id", "count from 0"),
        ("cluster=abc", "cluster", "64 hex digits"),
        ("public_keys=[]", "public_keys", "1, 3, 5 or 7"),
        ("peers=['a:1']", "peers", "one for each replica"),
        ("peers=['a:1', 'b', 'c:1']", "peers", "`b` has no port"),
        ("listen.admin=nowhere", "listen.admin", "socket address"),
        ("execution.thread=2", "execution.thread", "expected one of `threads`"),
        ("execution.threads=0", "execution.threads", "nonzero"),
        ("tuning.pipeline=fast", "tuning.pipeline", "`speculative`"),
        ("tuning.election_timeout_ms=1", "tuning.election_timeout_ms", "give at least"),
        ("tuning.election_timeout_ms=4294967295", "tuning.election_timeout_ms", "give at most"),
        ("tuning.block_interval_us=20000000", "tuning.block_interval_us", "give at most"),
        ("tuning.parcel_interval_us=20000000", "tuning.parcel_interval_us", "give at most"),
        ("tuning.block_work_max_us=20000000", "tuning.block_work_max_us", "give at most"),
        ("tuning.link_mbit=0", "tuning.link_mbit", "nonzero"),
        ("witness_dir=data/witness", "witness_dir", "/run"),
        ("genesis=.", "genesis", "is a directory"),
        ("data_dir=replica.toml", "data_dir", "is not a directory"),
        ("data_dir=/dev/null/data", "data_dir", "/dev/null is not a directory"),
        ("listen={peers='0.0.0.0:1',clients='[::1]:1',admin='127.0.0.1:1'}", "listen.admin", "own"),
        ("signing_key=missing.key", "signing_key", "cannot read"),
        ("signing_key=signing-1.key", "signing_key", "in replica-0"),
        ("signing_key=exposed.key", "signing_key", "chmod 600"),
        ("tls.certificate=tls-1.pem", "tls.certificate", "not that of replica 0"),
        ("tls.authorities=stranger.pem", "tls.certificate", "peers would refuse it"),
        ("tls.authorities=replica.toml", "tls.authorities", "no certificate"),
        ("tls.key=tls-1.key", "tls.key", "does not fit"),
    ] {
        let Err(error) = load(&home, set) else { panic!("{set} was accepted") };
        assert_eq!(error.key, key, "{set}: {error}");
        assert!(error.to_string().contains(says), "{set}: {error}");
    }
}

#[test]
fn sealed_credentials_open_only_with_the_replicas_signing_key() {
    let (home, authority) = (home(), Authority::generate(CLUSTER).unwrap());
    let load_with = |seed, edit: fn(String) -> String| {
        let public_key = SigningKey::from_bytes(&[seed; 32]).verifying_key();
        let issued = authority.issue_sealed(ReplicaId(0), &public_key, Vec::new(), 10).unwrap();
        fs::write(home.path().join("ca.pem"), authority.credentials().unwrap().certificate)
            .unwrap();
        fs::write(home.path().join("tls-0.pem"), issued.certificate).unwrap();
        fs::write(home.path().join("tls-0.key"), edit(issued.key)).unwrap();
        load(&home, "id=0").map(drop).map_err(|error| error.to_string())
    };
    assert_eq!(load_with(0, |key| key), Ok(()));
    for refused in [load_with(1, |key| key), load_with(0, |key| key[..key.len() - 201].into())] {
        assert!(refused.unwrap_err().contains("its sealed line"));
    }
}

#[test]
fn a_tls_key_without_its_sealed_line_is_refused_by_name() {
    let (home, authority) = (home(), Authority::generate(CLUSTER).unwrap());
    let unsealed = authority.issue(ReplicaId(0), vec!["replica-0.kestrel".into()], 10).unwrap();
    fs::write(home.path().join("ca.pem"), authority.credentials().unwrap().certificate).unwrap();
    fs::write(home.path().join("tls-0.pem"), unsealed.certificate).unwrap();
    fs::write(home.path().join("tls-0.key"), unsealed.key).unwrap();
    let said = load(&home, "id=0").map(drop).unwrap_err().to_string();
    for words in ["tls.key", "no sealed line", "certificate renew"] {
        assert!(said.contains(words), "{said}");
    }
}
