//! What this crate's unit tests share.

use std::{net::Ipv4Addr, sync::Arc, time::Duration};

use kestrel_net::{
    budget::{Budgets, Capacity, ConnectionHandle, CpuBudget, Meter, Slots},
    usage::Usage,
};

/// That of a stranger's connection, at a port of its own.
pub(crate) fn meter() -> Arc<Meter> {
    let capacity = Capacity { members_connections: 1, settling_threads: 1 };
    let cpu = Arc::new(CpuBudget::new(1.0, Duration::ZERO));
    let handle = ConnectionHandle::new(Ipv4Addr::LOCALHOST.into());
    Meter::open(&Budgets::new(capacity, Slots::new(1, 1), cpu), Usage::default(), handle)
}
