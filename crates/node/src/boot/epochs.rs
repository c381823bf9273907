//! The handovers that a replica starts with.

use std::sync::Arc;

use kestrel_store::{Disk, Log, LogContents};
use kestrel_types::{Handover, Record, Timeline, Transition, Verifier};

use crate::ExecutionWorker;

/// Those of the log, continued by those of the settings, as far as this timeline admits them. The
/// verifier is made to know exactly these.
pub(super) fn known(
    log: &LogContents,
    timeline: &Timeline,
    verifier: &mut Arc<dyn Verifier>,
) -> Vec<Transition> {
    let (logged, given) = (&log.transitions, verifier.handovers());
    let agree =
        logged.iter().zip(given).all(|(ours, theirs)| ours.handover.header == theirs.header);
    let later = given.iter().skip(logged.len()).filter(|_| agree).cloned().map(Transition::from);
    let all = logged.iter().cloned().chain(later);
    let known = Vec::from_iter(all.take_while(|it| timeline.admits_final(&it.handover.finality())));
    teach(verifier, &known);
    known
}

/// Logs the known handovers, after adding that of the final state if that closes the newest epoch. Only a
/// replica that diverged at a closing block has logged its certificate without the handover.
pub(super) fn complete<D: Disk>(
    known: &mut Vec<Transition>,
    verifier: &mut Arc<dyn Verifier>,
    execution: &ExecutionWorker,
    (log, logged): (&mut Log<D>, &LogContents),
) {
    let state = execution.final_state();
    if let Some(finality) = execution.finality()
        && state.globals().roster.epoch > verifier.epoch()
    {
        let (certificate, roster) = (finality.certificate.clone(), (*state.roster()).clone());
        let handover = Handover::new(finality.header, &state.globals_proof(), certificate, roster);
        if handover.verify(&**verifier).is_ok() {
            known.push(handover.into());
            teach(verifier, known);
        }
    }
    if *known != logged.transitions {
        log.append(Record::Transitions(known.clone()));
    }
}

fn teach(verifier: &mut Arc<dyn Verifier>, known: &[Transition]) {
    if let Some(taught) =
        verifier.with_verified(known.iter().map(|it| it.handover.clone()).collect())
    {
        *verifier = taught;
    }
}
