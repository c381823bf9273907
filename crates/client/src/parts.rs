//! The parts of a [`Client`](crate::Client), for a program that runs the [`protocol`](crate::protocol) over
//! sockets of its own. Such a program does not learn of changes of the voters.

use std::{io, net::TcpStream, sync::Arc};

use kestrel_types::{MemberKey, ReplicaId, Verifier};
use rustls::ClientConnection;

use crate::{Error, Options, Profile, directory::Directory, protocol::Shared, tls::Dialer};

/// One member's state, and its ways to the replicas.
pub struct Parts {
    /// What the member's [`Protocol`](crate::protocol::Protocol) is made from.
    pub shared: Arc<Shared>,
    directory: Arc<Directory>,
}

impl Parts {
    /// Opens no connection.
    pub fn new(profile: &Profile, key: &MemberKey, options: Options) -> Result<Self, Error> {
        let directory = Directory::new(profile, Dialer::new(profile, Some(key), None)?)?;
        Ok(Self {
            shared: Arc::new(Shared::of_member(profile, &key.clone().into(), options)),
            directory,
        })
    }

    /// The replicas that take requests.
    pub fn voters(&self) -> Vec<ReplicaId> {
        let known = self.directory.known();
        known.endpoints.ids().iter().filter(|id| known.keys.voters().contains(*id)).collect()
    }

    /// Connects to one of the [`voters`](Self::voters), and has it prove its key. HTTP/2 comes next. The socket
    /// does not block, and the session may hold the replica's first frames.
    pub fn dial(
        &self,
        id: ReplicaId,
    ) -> impl Future<Output = io::Result<(TcpStream, ClientConnection)>> + Send + use<> {
        self.directory.known().endpoints[id].clone().connect_without_http()
    }
}
