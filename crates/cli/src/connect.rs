//! `kestrel connect`: a bank's connector, in the foreground.

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    num::NonZero,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
};

use anyhow::{Context, Result, ensure};
use kestrel_connect::{Settings, TOKEN_BYTES_MIN};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    key::write_new,
    member::{
        file::DirectoryFile,
        session::{Connection, FIRST_MEMBER},
    },
    output::{show, show_error},
};

/// The code with which a service says that its settings are wrong, so that systemd does not start it again.
const UNSUITABLE: u8 = 78;
/// More threads would only queue at the one connection to the gateway.
const WORKERS_MAX: NonZero<usize> = NonZero::new(8).unwrap();
/// Each carries one message at a time, so this allows 20,000 a second that take 800 ms.
const CONNECTIONS_MAX: u64 = 16_384;
/// The open files that are kept for all else.
const OTHER_FILES: u64 = 128;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where to serve. It must be a loopback address, since the messages are not encrypted.
    #[arg(long, default_value = "127.0.0.1:7380", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The file with the token that each request must show. A missing one is made [default: the .token beside your key]
    #[arg(long, env = "KESTREL_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    #[command(flatten)]
    directory: DirectoryFile,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    crate::logging::start(json);
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let listen = args.listen;
    let (settings, token_file) = match prepare(args) {
        Ok(prepared) => prepared,
        Err(error) => {
            show_error(json, &error);
            return Ok(UNSUITABLE.into());
        }
    };
    let listener =
        TcpListener::bind(listen).with_context(|| format!("cannot listen at {listen}"))?;
    let (url, member) =
        (format!("http://{}", listener.local_addr()?), settings.client.identity().member);
    let text = format!(
        "Member {member}'s connector listens at {url}. Its token is in {}.",
        token_file.display()
    );
    show(
        json,
        &json!({ "url": url, "member": member, "token_file": token_file.to_string_lossy() }),
        text,
    )?;
    let stop = async {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    };
    let served = kestrel_connect::serve(listener, settings, stop).await;
    crate::logging::flush();
    Ok(served.map(|()| ExitCode::SUCCESS)?)
}

fn prepare(
    Args { listen, token_file, directory, connection }: Args,
) -> Result<(Settings, PathBuf)> {
    ensure!(
        listen.ip().is_loopback(),
        "{} is not a loopback address, and the token and the payments would cross the network in the clear: run the \
         connector beside your hub, or put a proxy with TLS before it",
        listen.ip()
    );
    let key_file = connection.key_path_or(&connection.layout().key(FIRST_MEMBER));
    let (client, _) = connection.connect(&key_file)?;
    let token_file = token_file.unwrap_or_else(|| key_file.with_extension("token"));
    let settings = Settings {
        client,
        deadline: connection.deadline(),
        directory: directory.read(&connection)?,
        token: token(&token_file).with_context(|| token_file.display().to_string())?,
        workers: thread::available_parallelism()?.min(WORKERS_MAX),
        connections_max: connections_max(),
    };
    Ok((settings, token_file))
}

fn token(path: &Path) -> Result<String> {
    // Of two connectors that start together, one makes the file.
    if let Err(error) = write_new(path, &hex::encode(rand::random::<[u8; 32]>()))
        && !path.exists()
    {
        return Err(error);
    }
    ensure!(
        fs::metadata(path)?.permissions().mode() & 0o007 == 0,
        "every user of this machine could pay with this token: run `chmod o= {}`",
        path.display()
    );
    let token = fs::read_to_string(path)?.trim().to_owned();
    ensure!(
        token.len() >= TOKEN_BYTES_MIN && token.bytes().all(|it| it.is_ascii_graphic()),
        "a token has at least {TOKEN_BYTES_MIN} visible ASCII characters: delete the file to have one made"
    );
    Ok(token)
}

/// Raises the limit on open files as far as it may.
fn connections_max() -> usize {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    files.saturating_sub(OTHER_FILES).clamp(1, CONNECTIONS_MAX) as usize
}
