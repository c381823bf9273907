//! The clients that follow feeds and read balances.

use std::sync::Arc;

use anyhow::{Context, Result};
use foldhash::HashMap;
use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_client::{Client, Freshness};
use kestrel_types::MemberId;
use tokio::runtime::{Builder, Handle};

use super::{args::Args, load::Load, threads::Threads, venue::Venue};
use crate::cluster::{confine_this_thread, site_of};

const CONNECTING_MAX: usize = 256;

pub(super) struct ReadingClients {
    pub(super) clients: Arc<HashMap<MemberId, Client>>,
    /// Where they run.
    pub(super) runtime: Handle,
    _own_threads: Option<Threads>,
}

impl ReadingClients {
    /// They are those that pay, unless there are `--reader-cores`. Then each member has a second client on those
    /// cores, which asks only its site's observer.
    pub(super) async fn connect(args: &Args, venue: &Venue, load: &Load) -> Result<Self> {
        let Some(cores) = args.cluster.reader_cores.clone() else {
            let (clients, runtime) = (load.clients.clone(), load.threads.clone());
            return Ok(Self { clients, runtime, _own_threads: None });
        };
        let threads = (cores.len() * load.clients.len()).div_ceil(args.load.members as usize);
        let confine = move || {
            confine_this_thread(|core| cores.contains(&core), usize::MAX)
                .expect("the observers have started on these cores");
        };
        let mut builder = Builder::new_multi_thread();
        let runtime = Threads::of(
            builder.worker_threads(threads.max(1)).thread_name("readers").on_thread_start(confine),
        )?;
        let mut own =
            Self { clients: Arc::default(), runtime: runtime.clone(), _own_threads: Some(runtime) };
        // One has been added at each site in turn.
        let observers = Vec::from_iter(venue.profile.observers.ids().iter());
        let connect = async |(&member, paying): (&MemberId, &Client)| {
            let observer = observers.get(site_of(member, venue.sites()));
            let observer = *observer.context("--reader-cores needs an observer at each site")?;
            let client = {
                let _inside = own.runtime.enter();
                paying.pinned(observer)
            };
            client.member(member, Freshness::Session).await?;
            anyhow::Ok((member, client))
        };
        let clients = stream::iter(&*load.clients).map(connect).buffer_unordered(CONNECTING_MAX);
        own.clients = Arc::new(clients.try_collect().await?);
        Ok(own)
    }
}
