//! `kestrel certificate`: issues TLS certificates to replicas and members, and replaces their authority.
//!
//! A replica reads its certificates when it starts, so each step for the replicas ends in a rolling restart.

use std::{
    collections::BTreeSet,
    fs,
    io::Write,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use kestrel_client::{Profile, ReplicaProfile};
use kestrel_server::{Authority, Credentials, is_certified_by, sync_parent, write_secret};
use kestrel_types::{MemberId, ReplicaId, ReplicaMap, VerifyingKey};
use serde_json::json;

use crate::{
    dropped::DroppedKeys,
    layout::{Layout, create_private_dir},
    output::show,
};

pub(crate) const CERTIFICATE_DAYS: u32 = 730;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The directory that `kestrel init` made. Only its cluster.toml and authority/ are needed,
    /// with what this command has written there.
    #[arg(long, global = true, default_value = ".")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a new replica-N/tls.pem and tls.key, signed by the newest authority.
    Renew {
        /// Whose.
        #[arg(long)]
        replica: ReplicaId,
        /// More names or addresses to certify, besides the host that cluster.toml gives.
        #[arg(long)]
        host: Vec<String>,
        /// How long the certificate is valid.
        #[arg(long, default_value_t = CERTIFICATE_DAYS, value_parser = clap::value_parser!(u32).range(1..=7300))]
        days: u32,
    },
    /// Write a member's client certificate to keys/member-N.pem, signed by the newest authority.
    Member {
        /// Whose. The operator is member 0.
        #[arg(required = true)]
        members: Vec<MemberId>,
        /// How long the certificate is valid.
        #[arg(long, default_value_t = CERTIFICATE_DAYS, value_parser = clap::value_parser!(u32).range(1..=7300))]
        days: u32,
    },
    /// Make a new authority, and trust it beside the old one in cluster.toml and each ca.pem.
    AddAuthority,
    /// Trust only the newest authority, once it has certified every replica and member.
    RetireAuthorities,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let layout = Layout(args.dir.clone());
    let mut profile = Profile::load(layout.profile())?;
    let (written, next) = match &args.command {
        Command::Renew { replica, host, days } => (
            renew(&layout, &profile, *replica, host, *days)?,
            "Copy both to the replica's machine and restart it.",
        ),
        Command::Member { members, days } => {
            let authority = newest_authority(&layout, &profile)?;
            members.iter().try_for_each(|it| certify_member(&authority, *it, *days, &layout))?;
            let written = members.iter().map(|member| layout.certificate(*member)).collect();
            (
                written,
                "Each holds a secret. Give it to its member and delete it, but keep the operator's.",
            )
        }
        Command::AddAuthority => {
            let authority = Authority::generate(profile.cluster)?;
            let newest = save_authority(&authority, &layout.authority())?;
            profile.ca_certificate.insert_str(0, &newest);
            let next = "Give every member the new cluster.toml and every replica its ca.pem, and \
                        restart the replicas in turn. Only then renew their certificates.";
            (publish(&layout, &profile)?, next)
        }
        Command::RetireAuthorities => {
            profile.ca_certificate = fs::read_to_string(layout.authority().join("ca.pem"))?;
            ensure_renewed(&layout, &profile)?;
            let next = "Give every member the new cluster.toml and every replica its ca.pem, and \
                        restart the replicas in turn.";
            (publish(&layout, &profile)?, next)
        }
    };
    let list = Vec::from_iter(written.iter().map(|path| format!("Wrote {}", path.display())));
    show(json, &json!({ "written": written }), format_args!("{}\n\n{next}", list.join("\n")))
}

fn newest_authority(layout: &Layout, profile: &Profile) -> Result<Authority> {
    let path = layout.authority().join("ca.key");
    let key =
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let authority = Authority::from_key(profile.cluster, &key)?;
    let sample = authority.issue(ReplicaId(0), Vec::new(), 1)?.certificate;
    ensure!(
        is_certified_by(&profile.ca_certificate, &sample),
        "cluster.toml does not trust {}, as after an interrupted `kestrel certificate \
         add-authority`: run that again",
        path.display()
    );
    Ok(authority)
}

/// The voters, the observers, and the released voters that have not been dropped.
fn replicas(layout: &Layout, profile: &Profile) -> Result<ReplicaMap<ReplicaProfile>> {
    let (mut all, dropped) = (profile.all_replicas(), DroppedKeys::load(layout)?);
    for (id, released) in profile.released().iter() {
        if all.get(id).is_none() && !dropped.contains(&released.public_key) {
            all.insert(id, released.clone());
        }
    }
    Ok(all)
}

/// A replica does not start with a certificate from an authority that it has stopped trusting.
fn ensure_renewed(layout: &Layout, profile: &Profile) -> Result<()> {
    for id in replicas(layout, profile)?.ids().iter() {
        let certificate = fs::read_to_string(layout.replica(id).join("tls.pem"));
        // Release 0.2.0 kept no list of the voters that it dropped.
        let if_dropped = match profile.all_replicas().get(id) {
            Some(_) => String::new(),
            None => format!(
                ". If this released voter has been dropped, run `kestrel roster change --drop {id}` \
                 again instead, where authority/ is kept"
            ),
        };
        ensure!(
            certificate.is_ok_and(|it| is_certified_by(&profile.ca_certificate, &it)),
            "the newest authority has not certified replica {id}: run `kestrel certificate renew \
             --replica {id}` first, and restart the replica with what that writes{if_dropped}"
        );
    }
    ensure_members_renewed(layout, profile)
}

/// Nor is a member let in with such a certificate, wherever they are required.
fn ensure_members_renewed(layout: &Layout, profile: &Profile) -> Result<()> {
    let mut members = Vec::new();
    if layout.issued().exists() {
        for entry in fs::read_dir(layout.issued())? {
            let path = entry?.path();
            let name = path.file_stem().and_then(|it| it.to_str()?.strip_prefix("member-"));
            if let Some(member) = name.and_then(|it| it.parse::<u64>().ok())
                && !is_certified_by(&profile.ca_certificate, &fs::read_to_string(&path)?)
            {
                members.push(member);
            }
        }
    }
    members.sort_unstable();
    ensure!(
        members.is_empty(),
        "the newest authority has not certified every member: run `kestrel certificate member {}` \
         first, and wait until they use what that writes. To shut one out instead, delete its file \
         in {}",
        Vec::from_iter(members.iter().map(u64::to_string)).join(" "),
        layout.issued().display()
    );
    Ok(())
}

pub(crate) fn renew(
    layout: &Layout,
    profile: &Profile,
    id: ReplicaId,
    hosts: &[String],
    days: u32,
) -> Result<Vec<PathBuf>> {
    let replicas = replicas(layout, profile)?;
    let ReplicaProfile { address, public_key } =
        replicas.get(id).with_context(|| format!("the cluster has no replica {id}"))?;
    let host = address.rsplit_once(':').map_or(&address[..], |(host, _)| host);
    let hosts = [hosts, &[host.trim_matches(['[', ']']).into()]].concat();
    let home = layout.replica(id);
    create_private_dir(&home)?;
    certify(&newest_authority(layout, profile)?, public_key, id, &hosts, days, &home)?;
    Ok(vec![home.join("tls.pem"), home.join("tls.key")])
}

/// Writes the profile, and its authorities for each replica.
fn publish(layout: &Layout, profile: &Profile) -> Result<Vec<PathBuf>> {
    let mut written = Vec::new();
    for home in replicas(layout, profile)?.ids().iter().map(|id| layout.replica(id)) {
        create_private_dir(&home)?;
        replace(&home.join("ca.pem"), &profile.ca_certificate)?;
        written.push(home.join("ca.pem"));
    }
    // Last, so that a profile which trusts an authority shows that the command ran to its end.
    replace(&layout.profile(), &profile.to_toml())?;
    written.push(layout.profile());
    Ok(written)
}

/// Writes `ca.pem` and `ca.key`, and returns the first.
pub(crate) fn save_authority(authority: &Authority, dir: &Path) -> Result<String> {
    let credentials = authority.credentials()?;
    create_private_dir(dir)?;
    write_secret(&dir.join("ca.key"), &credentials.key)?;
    replace(&dir.join("ca.pem"), &credentials.certificate)?;
    Ok(credentials.certificate)
}

/// Writes a replica's `tls.pem` and `tls.key`. The clients of this project check the name that the
/// profile gives; the hosts are for others, such as `curl`.
pub(crate) fn certify(
    authority: &Authority,
    public_key: &VerifyingKey,
    id: ReplicaId,
    hosts: &[String],
    valid_days: u32,
    dir: &Path,
) -> Result<()> {
    let mut names =
        BTreeSet::from([Profile::server_name(id), "localhost".into(), "127.0.0.1".into()]);
    names.extend(hosts.iter().cloned());
    let credentials = authority.issue_sealed(id, public_key, Vec::from_iter(names), valid_days)?;
    write_secret(&dir.join("tls.key"), &credentials.key)?;
    replace(&dir.join("tls.pem"), &credentials.certificate)
}

/// Writes a member's client certificate and its private key, in one file as `curl --cert` takes them.
pub(crate) fn certify_member(
    authority: &Authority,
    member: MemberId,
    valid_days: u32,
    layout: &Layout,
) -> Result<()> {
    let Credentials { certificate, key } = authority.issue_member(member, valid_days)?;
    create_private_dir(&layout.keys())?;
    write_secret(&layout.certificate(member), &format!("{certificate}{key}"))?;
    // That file is handed over and deleted, and `retire-authorities` must know who signed it.
    create_private_dir(&layout.issued())?;
    replace(&layout.issued().join(format!("member-{member}.pem")), &certificate)
}

/// Durably writes a file. An interruption leaves the old contents or the new.
pub(crate) fn replace(path: &Path, text: &str) -> Result<()> {
    let draft = path.with_extension("new");
    let mut file = fs::File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    Ok(sync_parent(path)?)
}
