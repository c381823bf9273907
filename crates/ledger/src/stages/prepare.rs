//! The first stage: all that can be done to a block without the state.

use std::sync::Arc;

use kestrel_types::{Block, Body, MemberId, RulesVersion};

use super::forecast::Forecast;
use crate::{
    parallelism::Pool,
    signatures::{PendingChecks, Signers},
    storage::{Directory, Mirrored},
};

/// A block that has been decoded.
pub(crate) struct Prepared {
    pub(crate) body: Arc<Body>,
    pub(crate) forecast: Forecast,
    pub(crate) signatures: PendingChecks,
}

/// What any thread needs to prepare a block.
#[derive(Clone)]
pub(crate) struct Preparer {
    pub(crate) directory: Directory,
    pub(crate) members: Arc<Mirrored<MemberId>>,
    pub(crate) signers: Signers,
    pub(crate) pool: Arc<Pool>,
}

impl Prepared {
    pub(super) fn new(block: &Block, rules: RulesVersion, preparer: &Preparer) -> Self {
        let Preparer { directory, members, signers, pool } = preparer;
        let body = Arc::new(block.open(rules));
        let signatures = signers.begin(&body, block.id.height, pool);
        Self { forecast: Forecast::new(&body, directory, members), body, signatures }
    }
}
