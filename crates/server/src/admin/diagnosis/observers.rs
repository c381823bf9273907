//! What is wrong with the observers. Transfers settle without them.

use kestrel_types::ReplicaId;

use super::{Diagnosis, Health};
use crate::{ObserverReport, Report, admin::copies::Copies};

impl Diagnosis {
    /// Adds a paragraph for each observer that does not serve, unless the cluster's stall explains that.
    pub(super) fn note_observers(&mut self, copies: &Copies<'_>, observers: &[ObserverReport]) {
        if self.health == Health::Stalled {
            return;
        }
        for ObserverReport { id, address, is_released, report } in observers {
            if *is_released {
                self.note_released(*id, report.as_ref(), copies);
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

    fn note_released(&mut self, id: ReplicaId, report: Option<&Report>, copies: &Copies<'_>) {
        if copies.is_needless(report) {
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
