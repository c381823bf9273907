//! `kestrel certificate`: issues TLS certificates to replicas and members, and replaces their authority.
//!
//! A replica reads its certificates when it starts, so each step for the replicas ends in a rolling restart.

use std::{fs, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use kestrel_client::Profile;
use kestrel_server::Authority;
use kestrel_types::{MemberId, ReplicaId};
use serde_json::json;

use crate::{
    init::{self, CERTIFICATE_DAYS},
    layout::{Layout, create_private_dir},
    output::show,
};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The directory that `kestrel init` made. Only its cluster.toml and authority/ are needed.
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
            members
                .iter()
                .try_for_each(|it| init::certify_member(&authority, *it, *days, &layout))?;
            let written = members.iter().map(|member| layout.certificate(*member)).collect();
            (written, "Each holds a secret. Give it to its member, and keep no copy.")
        }
        Command::AddAuthority => {
            let authority = Authority::generate(profile.cluster)?;
            let newest = init::save_authority(&authority, &layout.authority())?;
            profile.ca_certificate.insert_str(0, &newest);
            let next = "Give every member the new cluster.toml and every replica its ca.pem, and \
                        restart the replicas in turn. Only then renew their certificates.";
            (publish(&layout, &profile)?, next)
        }
        Command::RetireAuthorities => {
            profile.ca_certificate = fs::read_to_string(layout.authority().join("ca.pem"))?;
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
    Ok(Authority::from_key(profile.cluster, &key)?)
}

fn renew(
    layout: &Layout,
    profile: &Profile,
    id: ReplicaId,
    hosts: &[String],
    days: u32,
) -> Result<Vec<PathBuf>> {
    ensure!(id.index() < profile.replicas.len(), "the cluster has no replica {id}");
    let address = &profile.replicas[id.index()].address;
    let host = address.rsplit_once(':').map_or(&address[..], |(host, _)| host);
    let hosts = [hosts, &[host.trim_matches(['[', ']']).into()]].concat();
    let home = layout.replica(id);
    create_private_dir(&home)?;
    init::certify(&newest_authority(layout, profile)?, id, &hosts, days, &home)?;
    Ok(vec![home.join("tls.pem"), home.join("tls.key")])
}

/// Writes the profile, and its authorities for each replica.
fn publish(layout: &Layout, profile: &Profile) -> Result<Vec<PathBuf>> {
    let mut written = vec![layout.profile()];
    fs::write(layout.profile(), profile.to_toml())?;
    for home in (0..profile.replicas.len() as u8).map(|id| layout.replica(ReplicaId(id))) {
        create_private_dir(&home)?;
        fs::write(home.join("ca.pem"), &profile.ca_certificate)?;
        written.push(home.join("ca.pem"));
    }
    Ok(written)
}
