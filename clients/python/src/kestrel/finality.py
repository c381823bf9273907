"""What makes a header final: the votes of its epoch's voters, who follow from the handovers.

This follows docs/receipts.md, and shares no code with the replicas.
"""

from __future__ import annotations

from typing import TYPE_CHECKING

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .encoding import DIGEST_BYTES, require, roster_hash, sized, u64
from .errors import InvalidProof
from .v1 import proof_pb2

if TYPE_CHECKING:
    from .profile import Profile

TIMELINE_TERMS = 1 << 28


def domain_hash(domain: str, message: bytes) -> bytes:
    return blake3(message, key=f"kestrel {domain} v1".encode().ljust(32, b"\0")).digest()


def check_handover(handover: proof_pb2.Handover, profile: Profile) -> None:
    """Raises `InvalidProof` unless it closes the profile's newest epoch."""
    header, roster = handover.finality.header, handover.roster
    rest = domain_hash("epoch", roster_hash(roster) + sized(handover.remainder, DIGEST_BYTES))
    require(
        (header.cluster, header.epoch) == (profile.cluster, profile.epoch)
        and roster.epoch == header.epoch + 1
        and header.state == domain_hash("state", sized(handover.balances, DIGEST_BYTES) + rest)
        and not handover.finality.descendants,
        "the header does not hand over to that roster",
    )
    signers(handover.finality, profile)


def epoch_of(finality: proof_pb2.Finality) -> int:
    """The epoch whose keys are said to have signed."""
    last = finality.descendants[-1] if finality.descendants else finality.header
    return finality.epoch if finality.HasField("epoch") else last.epoch


def _header_hash(header: proof_pb2.Header) -> bytes:
    digests = (header.parent, header.requests_root, header.state)
    message = b"kestrel header v1" + sized(header.cluster, DIGEST_BYTES)
    message += u64(header.epoch, header.rules, header.next_rules)
    message += u64(header.term, header.height, header.time_us, header.requests_total)
    return blake3(message + b"".join(sized(one, DIGEST_BYTES) for one in digests)).digest()


def signers(finality: proof_pb2.Finality, profile: Profile) -> list[int]:
    """The majority whose signatures make the header final."""
    last = finality.header
    for header in finality.descendants:
        is_child = (header.parent, header.height) == (_header_hash(last), last.height + 1)
        require(is_child, "the headers do not form a chain")
        last = header
    term = finality.term if finality.HasField("term") else last.term
    require(term >= last.term, "the votes are from before the header's term")
    try:
        _check_votes(finality, last, term, profile)
    except InvalidProof:
        require(
            last.cluster == profile.cluster,
            f"it is of cluster {last.cluster.hex():.12}, and the profile is another's. If the "
            "ledger was restored since, this may have been lost: ask the new cluster, which "
            "proves all that it kept",
        )
        raise
    require(
        _is_kept(finality.header, proof_pb2.Header(cluster=last.cluster, term=term), profile),
        "it is not of the history that this profile names: a recovery has given it up, or the "
        "profile is from before the last recovery. Fetch it again, and use the newest profile",
    )
    return [cast.replica for cast in finality.votes]


def _check_votes(
    finality: proof_pb2.Finality, last: proof_pb2.Header, term: int, profile: Profile
) -> None:
    epoch = epoch_of(finality)
    require(epoch <= profile.epoch, "the keys of the header's membership epoch are not known")
    require(
        all(_lies_in(epoch, it, profile) for it in (finality.header, *finality.descendants)),
        "it was signed with the keys of a membership epoch in which it does not lie",
    )
    vote = b"kestrel vote v1" + profile.cluster + u64(term, last.height) + _header_hash(last)
    vote += u64(epoch) if epoch else b""
    voters, ids = profile.voters(epoch), [cast.replica for cast in finality.votes]
    require(len(set(ids)) == len(ids), "a replica is listed twice among the signers")
    require(2 * len(ids) > len(voters), "fewer than a majority signed")
    for cast in finality.votes:
        try:
            key = Ed25519PublicKey.from_public_bytes(voters[cast.replica].public_key)
            key.verify(cast.signature, vote)
        except (KeyError, InvalidSignature):
            why = f"the signature of replica {cast.replica} is not valid for this cluster"
            raise InvalidProof(why) from None


def _lies_in(epoch: int, header: proof_pb2.Header, profile: Profile) -> bool:
    """Keys speak for their own epoch alone, so retired ones cannot vouch for a later header."""
    if epoch and header.height <= profile.handovers[epoch - 1].finality.header.height:
        return False
    if epoch < profile.epoch:
        closing = profile.handovers[epoch].finality.header
        if header.height > closing.height or header.time_us > closing.time_us:
            return False
    # A restored cluster signs the headers that it inherits, whatever their epochs were.
    return header.epoch == epoch or header.cluster != profile.cluster


def _is_kept(header: proof_pb2.Header, signed: proof_pb2.Header, profile: Profile) -> bool:
    # Only a restore signs another cluster's header, and that lies below every branch point.
    if not (timeline := profile.timeline) or signed.cluster != profile.cluster:
        return True
    signed_in, points = signed.term // TIMELINE_TERMS, timeline.branch_points
    is_inherited = any(header.term == term and header.height <= height for term, height in points)
    return signed_in == timeline.first_term // TIMELINE_TERMS or any(
        term // TIMELINE_TERMS == signed_in
        and (is_inherited or (signed.term, header.height) <= (term, height))
        for term, height in points
    )
