"""The check's clients do not disturb each other."""

import asyncio
from random import Random

from outsider import record
from outsider.cluster import Cluster
from outsider.contract import ROOT, Profile, pb
from outsider.session import insist
from outsider.wire import Key, Wire

# A replica closes a connection five seconds after the revocation of a key that it has shown.
FOLLOW_S = 8


def test_revoking_a_key_ends_no_call_of_another_key(tmp_path):
    async def revoke_and_follow(directory):
        wire = Wire(Profile.load(directory / "cluster.toml"), record.Recorder(directory, "calls"))
        first = Key.parse((directory / "keys/operator.key").read_text())
        later = Key.draw(first.member, 2)
        revocation = pb.Admin(revoke_key=pb.RevokeKey(member=later.member, key=later.id))
        for seq, (key, command) in enumerate([(later, later.addition()), (first, revocation)]):
            batch = pb.SubmitBatchRequest(client=1, requests=[pb.Request(seq=seq, admin=command)])
            [answer] = (await insist(wire, "SubmitBatch", 0, first, batch)).answers
            assert answer.verdict == pb.VERDICT_SETTLED
            await insist(wire, "GetHeader", 0, key, pb.GetHeaderRequest())
        await wire.follow(0, first, pb.Cursor(height=answer.height), FOLLOW_S)
        await wire.close()

    with Cluster(ROOT / "target/release/kestrel", tmp_path, Random(1)) as cluster:
        asyncio.run(revoke_and_follow(cluster.directory))
    end = record.load(cluster.directory).calls[-1]
    # On a busy machine the replica itself may end the feed, during an election.
    assert end.code == "DEADLINE_EXCEEDED" or "majority" in end.detail, end.detail
