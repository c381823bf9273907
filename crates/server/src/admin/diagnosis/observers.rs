//! What is wrong with the observers. Transfers settle without them.

use kestrel_types::ReplicaId;

use super::{Cluster, Diagnosis, Health};
use crate::{ObserverReport, Report, admin::copies::Copies};

impl Diagnosis {
    /// Adds a paragraph for each observer that does not serve, unless the cluster's stall explains that.
    pub(super) fn note_observers(&mut self, cluster: &Cluster<'_>) {
        if self.health == Health::Stalled {
            return;
        }
        for ObserverReport { id, address, is_released, report } in cluster.1 {
            if *is_released {
                self.note_released(*id, report.as_ref(), cluster);
                continue;
            }
            self.advice.push(match report {
                Some(report) if report.serving => continue,
                Some(report) => format!(
                    "Observer {id} is catching up, and is final to {}. Its readers go elsewhere meanwhile.",
                    report.final_height
                ),
                None => format!(
                    "Observer {id} at {} is not in touch, so its readers go elsewhere. Start it, or run \
                     `kestrel observer remove {id}`.",
                    address.escape_debug()
                ),
            });
            self.health = Health::Degraded;
        }
    }

    fn note_released(&mut self, id: ReplicaId, report: Option<&Report>, cluster: &Cluster<'_>) {
        if Copies(cluster.0, cluster.1).is_needless(report) {
            // The advice on that growth says what to do.
            if cluster.unstored_growth().is_some() {
                return;
            }
            self.erasable.push(id);
            return self.advice.push(format!(
                "Replica {id} votes no more, and the voters hold all its history. It may be switched \
                 off and erased: run `kestrel roster change --drop {id}`, and destroy its signing key."
            ));
        }
        let what = if report.is_some() { "Keep it running" } else { "Start it again" };
        self.advice.push(format!(
            "Replica {id} votes no more, but the voters may still need its history. {what}, and do \
             not erase it yet."
        ));
        self.health = Health::Degraded;
    }
}
