"""A batch is told places in order and in one block, but for a request that was also sent alone and decided first."""

from types import SimpleNamespace

import pytest

from outsider.contract import OPERATOR, pb, transfer
from outsider.judge import Judge
from outsider.record import Call

RULE = "2 a batch is executed in order, in one block"
BATCH = "abc"
REQUESTS = {name: pb.Request(seq=seq, transfer=transfer(1, 2, 0)) for seq, name in enumerate(BATCH, 1)}


def broken_rules(log: list[str], sent_alone: str) -> set[str]:
    """Each text of the log is a block, and each word a batch. Every answer gives its request's first place."""
    told: dict[str, pb.Answer] = {}
    blocks = []
    for height, text in enumerate(log, 1):
        block = pb.LogBlock(height=height, batches=[pb.LogBatch(requests=len(word)) for word in text.split()])
        for index, name in enumerate(text.replace(" ", "")):
            outcome = {"verdict": pb.VERDICT_REFUSED, "refusal": pb.REFUSAL_ZERO_AMOUNT}
            logged = {"verdict": pb.VERDICT_DUPLICATE} if name in told else outcome
            block.entries.add(member=OPERATOR, request=REQUESTS[name], **logged)
            told.setdefault(name, pb.Answer(height=height, index=index, **outcome))
        blocks.append(block)

    def submission(names: str) -> Call:
        batch = pb.SubmitBatchRequest(requests=[REQUESTS[name] for name in names])
        return Call("SubmitBatch", 0, OPERATOR, 1, 1, 2, batch, pb.SubmitBatchResponse(answers=map(told.get, names)))

    submissions = [submission(names) for names in (BATCH, *sent_alone)]
    calls = [*submissions, Call("ReadLog", 0, 0, 0, 3, 4, None, pb.ReadLogResponse(blocks=blocks))]
    for height in range(len(log) + 1):
        calls.append(Call("GetHeader", 0, 0, 0, 3, 4, None, SimpleNamespace(header=pb.Header(height=height))))
    judge = Judge(SimpleNamespace(calls=calls, profile=None))
    for call in submissions:
        judge.submission(call)
    assert judge.findings.tried[RULE] == len(submissions)
    return judge.findings.broken.keys() - {"2 the headers form one chain", "2 the log fits the headers"}


@pytest.mark.parametrize(
    ("log", "sent_alone", "is_true"),
    [
        pytest.param(["abc"], "", True, id="whole"),
        pytest.param(["abc", "b"], "b", True, id="the copy came second"),
        pytest.param(["a", "abc"], "a", True, id="a copy of the first came first"),
        pytest.param(["b", "abc"], "b", True, id="a copy of the second came first"),
        pytest.param(["c abc"], "c", True, id="a copy of the last came first, in the same block"),
        pytest.param(["acb"], "", False, id="reordered"),
        pytest.param(["ab", "c"], "", False, id="split"),
        pytest.param(["b", "abc"], "", False, id="a copy that nobody sent"),
        pytest.param(["b", "abc"], "c", False, id="only another was sent alone"),
        pytest.param(["bac"], "b", False, id="reordered, though the request was also sent alone"),
        pytest.param(["b", "cba"], "b", False, id="the others are reordered"),
        pytest.param(["b", "ab", "c"], "b", False, id="the others are split"),
        pytest.param(["ac b"], "b", False, id="passed over until its copy came"),
        pytest.param(["ab", "c"], "c", False, id="left to a copy in a later block"),
    ],
)
def test_only_a_copy_that_came_first_may_be_out_of_order(log: list[str], sent_alone: str, is_true: bool) -> None:
    assert broken_rules(log, sent_alone) == (set() if is_true else {RULE})
