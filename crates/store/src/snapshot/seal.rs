//! The evidence that a majority has certified a snapshot's seal.
//!
//! ```text
//! seal    frame("KSTL-SEL", version, SealProof)
//! ```

use std::io;

use kestrel_types::{Finality, GlobalsProof, Height, Seal, Verifier};
use serde::{Deserialize, Serialize};

use crate::{Disk, version::Format};

const FORMAT: Format = Format { kind: *b"KSTL-SEL", version: 1 };
const NAME: &str = "seal";

/// A certified header with its globals, which hold the newest complete seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealProof {
    /// The header, and its certificate.
    pub finality: Finality,
    /// Its globals.
    pub globals: GlobalsProof,
}

impl SealProof {
    /// The height of the seal that it claims.
    pub fn height(&self) -> Option<Height> {
        self.globals.globals.seal.map(|seal| seal.height)
    }

    /// The seal, if a majority has certified it.
    pub fn verify(&self, verifier: &dyn Verifier) -> Option<Seal> {
        self.finality.verify(verifier).ok()?;
        self.globals.verify(&self.finality.header)?.seal
    }

    /// The one that a replica keeps, unless it is missing or damaged.
    pub fn read(disk: &impl Disk) -> io::Result<Option<Self>> {
        FORMAT.read_copy(disk, NAME)
    }

    /// Durably makes it the one that a replica keeps.
    pub fn write(&self, disk: &impl Disk) -> io::Result<()> {
        disk.replace(NAME, &FORMAT.encode(self))
    }
}
