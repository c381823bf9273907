//! One direction of a link as plain bytes, so that its decoders can be fuzzed without a socket. The
//! proof that follows the greeting is left out, since it belongs to a TLS session.

use kestrel_replica::{ENVELOPE_BYTES_MAX, Envelope};
use kestrel_types::ReplicaId;
use tokio::io::AsyncWriteExt;

use super::wire::{self, Frames, Greeting, TrafficClass};
use crate::Report;

/// What one end of a link said.
#[derive(Debug, PartialEq)]
pub struct Transcript {
    /// Who its greeting says that it is.
    pub from: ReplicaId,
    /// Its messages.
    pub envelopes: Vec<Envelope>,
    /// Its reports.
    pub reports: Vec<Report>,
}

impl Transcript {
    /// The bytes that say this.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes =
            Greeting { replica: self.from, traffic_class: TrafficClass::Urgent }.encode();
        for (envelope, number) in self.envelopes.iter().zip(0..) {
            wire::put_message(&mut bytes, number, |frame| frame.extend(envelope.encode()));
        }
        for report in self.reports.iter().flat_map(serde_json::to_vec) {
            wire::put_frame(&mut bytes, |frame| frame.extend(report));
        }
        bytes
    }

    /// What bytes say that arrive `piece_bytes` at a time. `None` if they hold no greeting.
    pub fn read(bytes: &[u8], piece_bytes: usize) -> Option<Self> {
        let (mut writer, mut reader) = tokio::io::duplex(piece_bytes);
        let write = async move { writer.write_all(bytes).await };
        let read = async move {
            let from = Greeting::read(&mut reader).await.ok()?.0.replica;
            let mut frames = Frames::new(reader, ENVELOPE_BYTES_MAX);
            let mut said = Self { from, envelopes: Vec::new(), reports: Vec::new() };
            while let Ok(payload) = frames.next().await {
                said.reports.extend(serde_json::from_slice::<Report>(&payload));
                let message = wire::split_message(payload);
                said.envelopes.extend(message.and_then(|(_, it)| wire::open_envelope(&it, from)));
            }
            Some(said)
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        runtime
            .expect("it needs nothing of the system")
            .block_on(async { tokio::join!(write, read).1 })
    }
}
