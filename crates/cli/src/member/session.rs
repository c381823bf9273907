//! Which cluster a command speaks to, with whose key, and how it reports.

use std::{
    cell::{OnceCell, RefCell},
    fmt::Display,
    fs,
    future::pending,
    io,
    path::{Path, PathBuf},
    pin::pin,
    process::ExitCode,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures_util::future::{BoxFuture, FutureExt, Shared};
use kestrel_client::{Client, Decision, Delay, Error, Freshness, Key, Obstacle, Options, Profile};
use kestrel_types::{Identity, MemberId, MemberKey, Operation, Outcome, Refusal};
use serde_json::Value;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    layout::{DEV_DIR, Layout},
    output::{note, show},
    revocations::{ExactKey, Revocations, list_final_blocks, revoked_by},
    token_key::TokenFile,
};

/// A wait longer than this is explained while it lasts.
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);
/// Whose key pays if the command names none: the first member of `kestrel dev`.
pub(crate) const FIRST_MEMBER: MemberId = MemberId(1);

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub(crate) struct Cluster {
    /// The cluster's profile [default: kestrel-dev/cluster.toml]
    #[arg(long, global = true, env = "KESTREL_PROFILE", value_name = "FILE")]
    profile: Option<PathBuf>,
}

impl Cluster {
    pub(super) fn path(&self) -> PathBuf {
        self.profile.clone().unwrap_or_else(|| Layout(DEV_DIR.into()).profile())
    }

    /// The directory of the profile.
    pub(crate) fn layout(&self) -> Layout {
        Layout(self.path().parent().map(Path::to_owned).unwrap_or_default())
    }

    pub(crate) fn load(&self) -> Result<Profile> {
        let hint = "no cluster: start one with `kestrel dev`, or name one with --profile";
        Profile::load(self.path()).context(hint)
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub(crate) struct Connection {
    #[command(flatten)]
    pub(crate) cluster: Cluster,
    /// The file that holds your key.
    #[arg(long, global = true, env = "KESTREL_KEY_FILE", value_name = "FILE")]
    key: Option<PathBuf>,
    /// The file that holds your client certificate [default: the .pem beside your key, if any]
    #[arg(long, global = true, env = "KESTREL_CERTIFICATE_FILE", value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// Use this member's key from keys/ beside the profile. With neither this nor --key, what is
    /// about payments uses member 1's, and what is about accounts the operator's.
    #[arg(long = "as", global = true, value_name = "MEMBER")]
    acting_as: Option<MemberId>,
    /// Send reads to the observers that the profile lists, and to the voters only if none serves.
    #[arg(long, global = true, env = "KESTREL_PREFER_OBSERVERS")]
    prefer_observers: bool,
    /// Give up after this long.
    #[arg(long, global = true, default_value_t = 10_000, value_name = "MS")]
    deadline_ms: u32,
    /// How long a signature holds. Raise it if the ledger's date is ahead of this machine's clock.
    #[arg(long, global = true, default_value_t = 300, value_name = "SECONDS")]
    signature_lifetime_s: u32,
}

impl Connection {
    /// The directory of the profile.
    pub(crate) fn layout(&self) -> Layout {
        self.cluster.layout()
    }

    /// Whether the command was told whose key to use.
    pub(super) fn names_a_key(&self) -> bool {
        self.acting_as.is_some() || self.key.is_some()
    }

    /// The key that --key names, for a command that makes no connection.
    pub(super) fn named_key(&self) -> Result<Key> {
        open_key(self.key.as_ref().context("name your key's file with --key")?)
    }

    /// Connects with the key that was named, or else with that of `default`.
    pub(crate) fn open(&self, default: MemberId, json: bool) -> Result<Session> {
        let profile = self.cluster.load()?;
        let (key, path) = self.key_or(&self.layout().key(default))?;
        let own = ExactKey::from(&key.bearer);
        let (client, profile) = self.connect_with(profile, (key, path))?;
        let revocations = Revocations(self.layout().revocations(), profile.cluster);
        Ok(Session {
            client,
            json,
            prefers_observers: self.prefer_observers,
            revocations,
            identified: RefCell::new(vec![own]),
            stop: OnceCell::new(),
            hangup: OnceCell::new(),
        })
    }

    /// The key that was named, or else the one in the file `default`, and its file.
    fn key_or(&self, default: &Path) -> Result<(Key, PathBuf)> {
        let path = self.key_path_or(default);
        Ok((open_key(&path).context("no key: name one with --key or --as")?, path))
    }

    pub(crate) fn key_path_or(&self, default: &Path) -> PathBuf {
        match (self.acting_as, &self.key) {
            (Some(member), _) => self.layout().key(member),
            (None, path) => path.as_deref().unwrap_or(default).to_owned(),
        }
    }

    pub(crate) fn deadline(&self) -> Duration {
        Duration::from_millis(self.deadline_ms.into())
    }

    /// Makes a client with the key that was named, or else with the one in the file `default`.
    pub(crate) fn connect(&self, default: &Path) -> Result<(Client, Profile)> {
        self.connect_with(self.cluster.load()?, self.key_or(default)?)
    }

    fn connect_with(
        &self,
        profile: Profile,
        (key, path): (Key, PathBuf),
    ) -> Result<(Client, Profile)> {
        let deadline = self.deadline();
        let signature_lifetime = Duration::from_secs(self.signature_lifetime_s.into());
        let options = Options {
            deadline,
            signature_lifetime,
            // `day close` has checked the date, before it sent or proposed it.
            closes_ahead_of_utc: true,
            prefer_observers: self.prefer_observers,
            ..Options::default()
        };
        let usual =
            [path.with_extension("pem"), self.layout().certificate(key.bearer.identity.member)];
        let certificate = self.certificate.clone().or(usual.into_iter().find(|path| path.exists()));
        let read =
            |path: PathBuf| fs::read_to_string(&path).with_context(|| path.display().to_string());
        let client = Client::with_key(
            &profile,
            &key,
            certificate.map(read).transpose()?.as_deref(),
            options,
        )?;
        Ok((client, profile))
    }
}

/// The key in a file. Of one that signs in a token, that is only its bearer key.
pub(crate) fn read_key(path: &Path) -> Result<MemberKey> {
    parse_key(path, |token| token.bearer())
}

/// Likewise, with the means to sign.
fn open_key(path: &Path) -> Result<Key> {
    parse_key(path, TokenFile::key)
}

pub(crate) fn parse_key<K: From<MemberKey>>(
    path: &Path,
    of_token: impl FnOnce(TokenFile) -> Result<K>,
) -> Result<K> {
    let key = || {
        let text = fs::read_to_string(path)?;
        TokenFile::parse(&text)?
            .map_or_else(|| Ok(text.trim().parse::<MemberKey>()?.into()), of_token)
    };
    key().with_context(|| path.display().to_string())
}

/// A command's client.
pub(crate) struct Session {
    pub(crate) client: Client,
    pub(super) json: bool,
    pub(super) prefers_observers: bool,
    revocations: Revocations,
    /// Its own key, which can ask nothing once it is revoked, and then the others that it is about to revoke.
    identified: RefCell<Vec<ExactKey>>,
    /// Ends when the user has asked the command to stop. Unset while a signal may just kill it.
    stop: OnceCell<Shared<BoxFuture<'static, ()>>>,
    /// Ends when its terminal has hung up.
    hangup: OnceCell<Shared<BoxFuture<'static, ()>>>,
}

impl Session {
    /// From now on a signal to stop ends every [`wait`](Self::wait) as unknown, so that the command
    /// can still say what it has sent. A hangup does not stop it.
    pub(super) fn catch_signals(&self) -> io::Result<()> {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut quit = signal(SignalKind::quit())?;
        let mut hangup = signal(SignalKind::hangup())?;
        self.hangup.get_or_init(|| async move { _ = hangup.recv().await }.boxed().shared());
        let stop = async move {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
                _ = quit.recv() => {}
            }
        };
        self.stop.get_or_init(|| stop.boxed().shared());
        Ok(())
    }

    /// Ends when the terminal hangs up, if signals are caught.
    pub(super) fn hangup(&self) -> BoxFuture<'static, ()> {
        self.hangup.get().map_or_else(|| pending().boxed(), |hangup| hangup.clone().boxed())
    }

    pub(super) fn has_hung_up(&self) -> bool {
        self.hangup.get().is_some_and(|hangup| hangup.clone().now_or_never().is_some())
    }

    /// Waits for `call`, and says on standard error why, if that takes long.
    pub(crate) async fn wait<T, E: From<Error>>(
        &self,
        what: impl Display,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let begun = Instant::now();
        let stopped = async {
            match self.stop.get() {
                Some(stop) => stop.clone().await,
                None => pending().await,
            }
        };
        tokio::select! {
            biased;
            () = stopped => {}
            result = self.explain(what, call) => return result,
        }
        let obstacle =
            self.client.stats().replica.map_or(Obstacle::NoReplica, Obstacle::Unanswered);
        let delay = Delay { waited: begun.elapsed(), obstacle, troubles: self.client.troubles() };
        Err(Error::Unknown(Arc::new(delay)).into())
    }

    async fn explain<T>(&self, what: impl Display, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        if let Ok(result) = tokio::time::timeout(EXPLAIN_AFTER, &mut call).await {
            return result;
        }
        match self.client.stats().replica {
            Some(replica) => note(format_args!("waiting for {what} from replica {replica}")),
            None => note(format_args!("waiting for {what}: {}", self.client.troubles())),
        }
        call.await
    }

    /// Identifies the keys that these would revoke, since the cluster may fail just after it has answered.
    /// A revocation is urgent, so this neither fails nor waits for long.
    pub(super) async fn identify_revoked(&self, operations: impl IntoIterator<Item = &Operation>) {
        let ids = Vec::from_iter(operations.into_iter().filter_map(revoked_by));
        let identify = async {
            for &id in &ids {
                let key = self.exact_key(id).await;
                self.identified.borrow_mut().extend(key);
            }
        };
        _ = tokio::time::timeout(EXPLAIN_AFTER / 2, identify).await;
        // A key that has revoked itself can read no header.
        if ids.contains(&self.client.identity()) {
            let list = async {
                let (newest, _) = self.client.header(None).await?;
                list_final_blocks(&self.revocations, &self.client, newest.height).await
            };
            _ = tokio::time::timeout(EXPLAIN_AFTER, list).await;
        }
    }

    async fn exact_key(&self, id: Identity) -> Result<ExactKey> {
        let member = self.client.member(id.member, Freshness::Linearizable);
        let fingerprint = self.wait("the key's fingerprint", member).await?.fingerprint(id.key);
        let fingerprint = fingerprint.context("the member has no such key")?;
        Ok(ExactKey { id, fingerprint })
    }

    /// Lists a revocation beside the profile, where a recovery or a restore that loses it will look.
    pub(super) async fn remember(&self, operation: &Operation, decision: Decision) {
        let Some(id) = revoked_by(operation) else { return };
        let is_revoked = match decision.outcome {
            Outcome::Settled => true,
            // An earlier run may have revoked it, and have got no answer.
            Outcome::Refused(Refusal::UnknownKey) => {
                let member = self.client.member(id.member, Freshness::Linearizable);
                self.wait("the member's keys", member).await.is_ok_and(|it| {
                    it.revoked_keys.contains(&id.key) || it.revoked_archiver_keys.contains(&id.key)
                })
            }
            Outcome::Refused(_) => false,
        };
        if !is_revoked {
            return;
        }
        let known = self.identified.borrow().iter().copied().find(|it| it.id == id);
        let key = match known {
            Some(key) => Ok(key),
            None => self.exact_key(id).await,
        };
        self.list(key);
        // Without these, a recovery only asks about more of the key's requests.
        let blocks = list_final_blocks(&self.revocations, &self.client, decision.place.height);
        _ = tokio::time::timeout(EXPLAIN_AFTER, blocks).await;
    }

    /// Lists the command's own key, which is not accepted, if this was to revoke it. An earlier run may have done
    /// that, and have got no answer.
    pub(super) fn remember_own(&self, operation: &Operation) {
        let own = self.identified.borrow()[0];
        if revoked_by(operation) == Some(own.id) {
            self.list(Ok(own));
        }
    }

    fn list(&self, key: Result<ExactKey>) {
        if let Err(error) = key.and_then(|key| Ok(self.revocations.add(&[key])?)) {
            note(format_args!("keep a record of this revocation, in case of a restore: {error:#}"));
        }
    }

    pub(crate) fn show(&self, json: &Value, text: impl Display) -> Result<ExitCode> {
        show(self.json, json, text)
    }
}
