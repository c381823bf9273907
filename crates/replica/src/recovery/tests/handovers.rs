//! What a recovery keeps of the handovers.

use std::sync::Arc;

use kestrel_types::*;

use super::replicas::Credulous;
use crate::{config::StoredEpochs, epochs::Epochs};

/// The first recovery inherits a closing block and certifies it, and makes no block of its own.
#[test]
fn a_second_recovery_keeps_a_handover_that_the_first_made_final() {
    let header = Header { term: Term(2), height: Height(60), ..Header::default() };
    let first = Timeline::default().branch(header.id(), header.term, 0).unwrap();
    let claim = Claim::closing(&header, first.first_term.next());
    let certificate = Certificate { claim, signatures: Vec::new() };
    let (roster, balances, remainder) = Default::default();
    let handover = Handover { header, certificate, roster, balances, remainder };
    let stored = StoredEpochs { transitions: vec![handover.clone().into()], ..Default::default() };
    let epochs = Epochs::new(stored, Arc::new(Credulous(3)));

    let keeps =
        |end| first.branch(end, claim.block.term, 0).unwrap().admits_final(&handover.finality());
    assert!(keeps(epochs.branch_point(header.id())));
    assert!(!keeps(header.id()), "a branch at the log's own end would void it");
}
