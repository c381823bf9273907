//! Headers and the proofs that they are final, to and from the wire. Converting does not verify.

use kestrel_types::{
    BlockId, Certificate, Claim, ClusterId, Digest, Epoch, Finality, Header, Height, ReplicaId,
    RulesVersion, Signature, Term, Timeline, Timestamp,
};

use crate::{Invalid, pb};

pub(crate) fn digest(bytes: &[u8]) -> Result<Digest, Invalid> {
    bytes.try_into().map(Digest).map_err(|_| Invalid("a digest is 32 bytes"))
}

impl From<&Header> for pb::Header {
    fn from(header: &Header) -> Self {
        Self {
            cluster: header.cluster.0.0.into(),
            epoch: header.epoch.0,
            rules: header.rules.0,
            next_rules: header.next_rules.0,
            term: header.term.0,
            height: header.height.0,
            time_us: header.time.0,
            requests_total: header.requests_total,
            parent: header.parent.0.into(),
            requests_root: header.requests_root.0.into(),
            state: header.state.0.into(),
        }
    }
}

impl TryFrom<pb::Header> for Header {
    type Error = Invalid;

    fn try_from(header: pb::Header) -> Result<Self, Invalid> {
        Ok(Self {
            cluster: ClusterId(digest(&header.cluster)?),
            epoch: Epoch(header.epoch),
            rules: RulesVersion(header.rules),
            next_rules: RulesVersion(header.next_rules),
            term: Term(header.term),
            height: Height(header.height),
            time: Timestamp(header.time_us),
            requests_total: header.requests_total,
            parent: digest(&header.parent)?,
            requests_root: digest(&header.requests_root)?,
            state: digest(&header.state)?,
        })
    }
}

impl From<&Finality> for pb::Finality {
    fn from(finality: &Finality) -> Self {
        let vote = |(replica, signature): &(ReplicaId, Signature)| pb::Vote {
            replica: replica.0.into(),
            signature: signature.to_bytes().into(),
        };
        let last = finality.descendants.last().unwrap_or(&finality.header);
        let Claim { epoch, block, .. } = finality.certificate.claim;
        Self {
            term: (block.term != last.term).then_some(block.term.0),
            epoch: (epoch != last.epoch).then_some(epoch.0),
            header: Some((&finality.header).into()),
            descendants: finality.descendants.iter().map(Into::into).collect(),
            votes: finality.certificate.signatures.iter().map(vote).collect(),
        }
    }
}

impl TryFrom<pb::Finality> for Finality {
    type Error = Invalid;

    fn try_from(finality: pb::Finality) -> Result<Self, Invalid> {
        let vote = |vote: pb::Vote| {
            let replica = vote.replica.try_into().map_err(|_| Invalid("no such replica"))?;
            let signature = Signature::from_slice(&vote.signature);
            Ok((ReplicaId(replica), signature.map_err(|_| Invalid("a signature is 64 bytes"))?))
        };
        let header = finality.header.ok_or(Invalid("a proof needs a header"))?.try_into()?;
        let descendants: Vec<Header> =
            finality.descendants.into_iter().map(Header::try_from).collect::<Result<_, _>>()?;
        let last = descendants.last().unwrap_or(&header);
        let (epoch, term) = (finality.epoch.map_or(last.epoch, Epoch), finality.term.map(Term));
        let certificate = Certificate {
            claim: Claim { epoch, ..Claim::closing(last, term.unwrap_or(last.term)) },
            signatures: finality.votes.into_iter().map(vote).collect::<Result<_, _>>()?,
        };
        Ok(Self { header, descendants, certificate })
    }
}

impl From<BlockId> for pb::BranchPoint {
    fn from(BlockId { term, height }: BlockId) -> Self {
        Self { term: term.0, height: height.0 }
    }
}

impl From<pb::BranchPoint> for BlockId {
    fn from(pb::BranchPoint { term, height }: pb::BranchPoint) -> Self {
        Self { term: Term(term), height: Height(height) }
    }
}

impl From<Timeline> for pb::Timeline {
    fn from(Timeline { first_term, branch_points }: Timeline) -> Self {
        Self {
            first_term: first_term.0,
            branch_points: branch_points.into_iter().map(Into::into).collect(),
        }
    }
}

impl From<pb::Timeline> for Timeline {
    fn from(pb::Timeline { first_term, branch_points }: pb::Timeline) -> Self {
        Self {
            first_term: Term(first_term),
            branch_points: branch_points.into_iter().map(Into::into).collect(),
        }
    }
}
