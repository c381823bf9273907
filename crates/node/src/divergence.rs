//! The report that a replica leaves when it cannot reproduce what a majority certified.
//!
//! It is only for people. The certificate itself is in the log or in a snapshot, so each start
//! examines it again, and a build that does reproduce it starts as if nothing had happened.

use std::fmt::{Debug, Display};

use kestrel_store::Disk;
use kestrel_types::ClusterId;

use crate::{Fatal, Options};

const NAME: &str = "diverged";

pub(crate) struct Reporter<D> {
    disk: D,
    build: Option<fn() -> String>,
    cluster: ClusterId,
}

impl<D: Disk> Reporter<D> {
    pub(crate) fn new(disk: D, options: &Options) -> Self {
        Self { disk, build: options.build, cluster: options.cluster }
    }

    /// Adds to the report, unless it has this entry already, as it would in a crash loop.
    pub(crate) fn report(&self, finding: &dyn Display, evidence: &dyn Debug) -> Fatal {
        let (build, cluster) = (self.build.map_or("unknown".into(), |name| name()), self.cluster.0);
        let entry = format!("Build {build}, cluster {cluster}: {finding}\n\n{evidence:#?}\n\n");
        let added = self.disk.read(NAME).and_then(|earlier| {
            let earlier = String::from_utf8_lossy(&earlier.unwrap_or_default()).into_owned();
            match earlier.contains(&entry) {
                true => Ok(()),
                false => self.disk.replace(NAME, (earlier + &entry).as_bytes()),
            }
        });
        // A failing disk must not hide the graver news.
        if let Err(error) = added {
            tracing::error!(%error, ?evidence, "could not keep the evidence of divergence");
        }
        Fatal::Diverged(finding.to_string())
    }
}
