//! What is wrong with the observers. Transfers settle without them.

use super::{Diagnosis, Health};
use crate::ObserverReport;

impl Diagnosis {
    /// Adds a paragraph for each observer that does not serve, unless the cluster's stall explains that.
    #[must_use]
    pub fn with_observers(mut self, observers: &[ObserverReport]) -> Self {
        if self.health == Health::Stalled {
            return self;
        }
        for ObserverReport { id, address, report } in observers {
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
        self
    }
}
