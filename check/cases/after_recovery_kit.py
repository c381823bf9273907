"""A recovery that keeps only what the last of three replicas holds, and a hub that repeats."""

import shutil


def lose_two(office):
    office.stop(0, 1)
    for replica in 0, 1:
        shutil.rmtree(office.data(replica))
    office.start(0, 1, 2)
    office.recover()


def post(hub, body, query=""):
    while (answer := hub.post(body, query))[0] == 503:
        pass
    return answer
