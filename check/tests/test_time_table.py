"""The time table shows a straggler, and does not fail on it."""

import json
import subprocess
from pathlib import Path

SCRIPT = Path(__file__).parents[1] / "time-table"


def stamps(replica, height):
    """Replica 0 leads, each hop takes 10 ms, and replica 2 only executes."""
    at_us = 1_000_000 + 5000 * height + 10_000 * bool(replica)
    yield f"arrived,{at_us},{height},0 executed,{at_us + 1000},{height},0"
    if replica < 2:
        heard_us = at_us + 2000 + (0 if replica else 20_000)
        yield f"voted,{at_us + 2000},{height},{replica} heard,{heard_us},{height},{1 - replica}"
        yield f"final,{heard_us},{height},0"


def test_a_replica_that_cast_no_vote_is_the_last(tmp_path):
    logs = {str(it): " ".join(one for height in range(1, 9) for one in stamps(it, height)) for it in range(3)}
    threads = {pid: {"execution": [0.5, 0.1, 0.2, 0.0]} for pid in logs}
    record = {"began": 1, "ended": 2, "threads": threads, "machine": [0.0] * 8, "stamps": logs}
    (tmp_path / "run.json").write_text(json.dumps(record))
    report = subprocess.check_output([SCRIPT, "report", tmp_path / "run.json"], text=True)
    assert "1 of 3 replicas cast no vote" in report
    assert "| has executed it | 11.0 / 11.0 | 11.0 / 11.0 | 11.0 / 11.0 |" in report
    assert "| has voted | 12.0 / 12.0 | inf / inf | inf / inf |" in report
