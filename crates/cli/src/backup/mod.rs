//! `kestrel backup`, `audit` and `restore`: a cluster's state and history, copied out while it
//! runs, checked with nothing but its public keys, and made into a new cluster.

pub(crate) mod audit;
pub(crate) mod restore;
pub(crate) mod take;
