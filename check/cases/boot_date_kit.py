"""Some wall clocks go ahead while three replicas are down, and are corrected. Replica 3 is then restored by as much."""

import shutil
import time

from known_kit import IS_CONTROL, RAW, WALL, Site, transfer, verdict

LOST_MS = 30_000


def restore_after_wrong_clocks(wrong: tuple[int, ...], step_ms: int) -> None:
    """Ends the case. The restored replica meets three rebooted peers, when every wall clock is right again."""
    site = Site()
    site.start_with_clocks(*range(7))
    site.bootstrap()
    assert site.pay(0, 1, 1)["verdict"] == "settled"
    time.sleep(2)
    site.stop(4, 5, 6)
    time.sleep(3)
    for ms in range(step_ms, LOST_MS + 1, step_ms):
        for i in wrong:
            site.clocks[i][WALL] = 0 if IS_CONTROL else ms
        time.sleep(0.15)
    time.sleep(4)
    site.stop(3)
    saved_at = time.monotonic()
    parts = {site.data(3): site.home / "disk", site.memory / "a3": site.home / "memory"}
    for part, image in parts.items():
        shutil.copytree(part, image)

    for i in wrong:
        site.clocks[i][WALL] = 0
    site.start_with_clocks(4, 5, 6)
    assert site.ready(4, 5, 6)
    for i in 4, 5, 6:
        time.sleep(1)
        site.stop(i)
        site.reboot(i)
        site.clocks[i][RAW] = -int(1000 * time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
        site.start_with_clocks(i)
        assert site.ready(i)
    time.sleep(1)
    site.stop(4, 5, 6)
    site.start_with_clocks(3)
    assert site.ready(0, 1, 2, 3) and site.pay(0, 2, 777)["verdict"] == "settled"
    site.stop(0, 1, 2, 3)

    time.sleep(max(0, saved_at + LOST_MS / 1000 - time.monotonic()))
    site.start_with_clocks(4, 5, 6)
    for part, image in parts.items():
        for file in part.iterdir():
            file.unlink()
        shutil.copytree(image, part, dirs_exist_ok=True)
    site.clocks[3][RAW] = -LOST_MS
    site.start_with_clocks(3)
    posts = []
    for _ in range(75):
        posts.append(site.post_in_background(4, transfer(101, 205, 5, client=1, seq=2)))
        time.sleep(0.2)
    is_lost = any(it.get("verdict") == "settled" for answers in posts for it in answers)
    verdict(is_lost and "an acknowledged payment is lost, and its number settles again")
