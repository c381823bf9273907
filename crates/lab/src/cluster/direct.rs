//! Single gRPC calls to one replica. The client library retries and avoids replicas that say they
//! are unwell; these calls do neither, so they show what a replica really answers.

use std::fmt::Display;

use anyhow::Result;
use kestrel_api::{
    Invalid,
    pb::{self, ledger_client::LedgerClient},
};
use kestrel_client::Profile;
use kestrel_types::{
    AccountId, Answer, Balance, Finality, Header, Height, MemberKey, Place, ReplicaId, Request, Seq,
};
use tokio::sync::mpsc;
use tonic::{
    Status, Streaming,
    metadata::{Ascii, MetadataValue},
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint},
};

use super::Cluster;

/// One member's line to one replica, with no delay. It reconnects by itself.
#[derive(Clone)]
pub struct Direct {
    channel: Channel,
    bearer: MetadataValue<Ascii>,
}

impl Cluster {
    /// A line to a replica for whoever holds this key.
    pub fn direct(&self, id: ReplicaId, key: &MemberKey) -> Result<Direct> {
        Direct::new(&self.profile, id, self.addresses(id).clients, key)
    }
}

/// A replica that sends nonsense has failed for good, not for now.
fn malformed(invalid: Invalid) -> Status {
    kestrel_api::Problem::from(invalid).into()
}

impl Direct {
    /// A line to the replica that listens at `address`.
    pub(crate) fn new(
        profile: &Profile,
        id: ReplicaId,
        address: impl Display,
        key: &MemberKey,
    ) -> Result<Self> {
        let tls = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(&profile.ca_certificate))
            .domain_name(Profile::server_name(id));
        let endpoint = Endpoint::from_shared(format!("https://{address}"))?;
        let bearer = format!("Bearer {}", key.reveal()).parse()?;
        Ok(Self { channel: endpoint.tls_config(tls)?.connect_lazy(), bearer })
    }

    /// Submits one batch for one of the member's clients.
    pub async fn submit(&self, client: u64, requests: &[Request]) -> Result<Vec<Answer>, Status> {
        let batch = pb::SubmitBatchRequest {
            client,
            timeline: None,
            requests: requests.iter().map(Into::into).collect(),
            signature: None,
            approval: None,
            since: None,
            since_time_us: None,
        };
        let answers = self.ledger().submit_batch(self.sign(batch)).await?.into_inner().answers;
        if answers.len() != requests.len() {
            return Err(malformed(Invalid("each request needs one answer")));
        }
        answers.into_iter().map(|answer| answer.try_into().map_err(malformed)).collect()
    }

    /// A balance and the height that it is true of. With no token the read is linearizable.
    pub async fn balance(
        &self,
        account: AccountId,
        token: Option<Height>,
    ) -> Result<(Balance, Height), Status> {
        let request = pb::GetAccountRequest { account: account.0, token: token.map(|one| one.0) };
        let response = self.ledger().get_account(self.sign(request)).await?.into_inner();
        let account = response.account.ok_or_else(|| malformed(Invalid("no account")))?;
        Ok((Balance(account.balance), Height(response.height)))
    }

    /// What a number was used for, if it was, and the height that this is true of.
    pub async fn status(
        &self,
        client: u64,
        seq: Seq,
        token: Option<Height>,
    ) -> Result<(Option<(Request, Answer)>, Height), Status> {
        let token = token.map(|one| one.0);
        let request = pb::GetRequestRequest { client, seq: seq.0, member: None, token };
        let response = self.ledger().get_request(self.sign(request)).await?.into_inner();
        let both = response.request.zip(response.answer);
        let both = both.map(|(request, answer)| Ok((request.try_into()?, answer.try_into()?)));
        Ok((both.transpose().map_err(malformed)?, Height(response.height)))
    }

    /// The replica's header at a height, or linearizably its newest, with the proof.
    pub async fn header(
        &self,
        height: Option<Height>,
    ) -> Result<(Header, Option<Finality>), Status> {
        let request = pb::GetHeaderRequest { height: height.map(|one| one.0) };
        let response = self.ledger().get_header(self.sign(request)).await?.into_inner();
        let header = response.header.ok_or(Invalid("no header")).and_then(TryInto::try_into);
        let finality = response.finality.map(TryInto::try_into).transpose();
        Ok((header.map_err(malformed)?, finality.map_err(malformed)?))
    }

    /// The member's feed from its beginning.
    pub async fn feed(&self) -> Result<Streaming<pb::FeedPage>, Status> {
        let cursor = Some(Place { height: Height(1), index: 0 }.into());
        let request = self.sign(pb::FeedRequest { cursor, ..Default::default() });
        Ok(self.ledger().feed(request).await?.into_inner())
    }

    /// Opens a `Submit` stream.
    pub async fn stream(
        &self,
    ) -> Result<(mpsc::Sender<pb::SubmitRequest>, Streaming<pb::SubmitResponse>), Status> {
        let (sender, mut receiver) = mpsc::channel(1);
        let requests = futures_util::stream::poll_fn(move |context| receiver.poll_recv(context));
        Ok((sender, self.ledger().submit(self.sign(requests)).await?.into_inner()))
    }

    /// The connection, for calls of other services.
    pub fn channel(&self) -> Channel {
        self.channel.clone()
    }

    /// The service for members.
    pub fn ledger(&self) -> LedgerClient<Channel> {
        LedgerClient::new(self.channel.clone())
    }

    /// Adds the member's key to a message.
    pub fn sign<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", self.bearer.clone());
        request
    }
}
