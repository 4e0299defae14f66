"""One bit of an archived page goes bad, while the area's `state` still has that page intact.
Can the summaries that are archived afterwards be proved again?"""

import time

from harness import CONTROL, TOP, main, say, until
from harness.upkeep import Upkeep


def check():
    x = Upkeep(with_ties=False)
    x.go_live()
    first, _ = x.play_cycle()
    x.expect("the first proof", (TOP / f"a001/archive/cycle-{first}.proof").exists)
    pack = max((TOP / "a001/archive/pages").iterdir(), key=lambda it: it.stat().st_size)
    if not CONTROL:
        data = bytearray(pack.read_bytes())
        data[len(data) // 2] ^= 1
        pack.write_bytes(data)
        say(f"flipped one bit of {pack.relative_to(TOP)}")
    lost = []
    for _ in range(4):
        cycle, schedule = x.play_cycle()
        # A result doesn't wait for the archive.
        until((TOP / f"a001/archive/cycle-{cycle}.proof").exists, 10)
        if x.run("audit", schedule, "--proof", f"a001/archive/cycle-{cycle}.proof")[0]:
            lost.append(cycle)
    x.run("reprove", f"a001/archive/cycle-{cycle}.proof")
    time.sleep(1)
    status = (TOP / "a001/state/status.json").read_text()
    if not lost:
        return True, "every later summary is proved again"
    say(" ".join(status.split()))
    return (
        False,
        f"cycles {lost} were verified on sound pages after the damage, and each was archived unprovable",
    )


main(check)
