//! What `/metrics` shows. It needs no token, so it names no payment, account or member.

use hyper::StatusCode;
use kestrel_files::Status;
use prometheus_client::{
    encoding::text,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::Connector;

pub(crate) struct Metrics {
    registry: Registry,
    responses: Family<[(&'static str, u16); 1], Counter>,
    transactions: Family<[(&'static str, &'static str); 1], Counter>,
    pub(crate) send_seconds: Histogram,
    pub(crate) messages_read: Counter,
    pub(crate) connections: Gauge,
    readers: Gauge,
    ready: Gauge,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let mut all = Self {
            registry: Registry::with_prefix("kestrel_connect"),
            responses: Family::default(),
            transactions: Family::default(),
            send_seconds: Histogram::new(exponential_buckets(0.002, 2.0, 14)),
            messages_read: Counter::default(),
            connections: Gauge::default(),
            readers: Gauge::default(),
            ready: Gauge::default(),
        };
        let registry = &mut all.registry;
        registry.register("responses", "Answers to HTTP requests", all.responses.clone());
        registry.register(
            "transactions",
            "Transactions sent, by how they stood",
            all.transactions.clone(),
        );
        registry.register("send_seconds", "From a message to its answer", all.send_seconds.clone());
        registry.register("messages_read", "Messages given to readers", all.messages_read.clone());
        registry.register("connections", "Open connections", all.connections.clone());
        registry.register("readers", "Connected readers", all.readers.clone());
        registry.register("ready", "Whether /readyz succeeds", all.ready.clone());
        all
    }

    pub(crate) fn count_response(&self, status: StatusCode) {
        self.responses.get_or_create(&[("code", status.as_u16())]).inc();
    }

    pub(crate) fn count_transaction(&self, status: &Status) {
        self.transactions.get_or_create(&[("status", status.code())]).inc();
    }

    pub(crate) fn encode(&self, connector: &Connector) -> String {
        self.readers.set(connector.readers.count() as i64);
        self.ready.set(connector.trouble().is_none().into());
        let mut encoded = String::new();
        text::encode(&mut encoded, &self.registry).expect("it writes to memory");
        encoded
    }
}
