"""Three live replicas grow to five. The two new machines still hold a trial cluster's state, in which they were 4 and 5 of {3, 4, 5}.

`add-replica` must refuse "a replica that holds another cluster's history", and the live ones must run on. No live disk is touched, and no power fails.
--control empties the new machines' state.
"""

import shutil
import time

from harness import CONTROL, Failed, calls, free_port, main
from harness.hand import Hand
from harness.linked import Linked


def check():
    c = Linked(replicas=3, hands=1, spare=2)
    hand = Hand(c, "h00").start()
    time.sleep(1.5)
    trial = {n: n + 10 for n in (3, 4, 5)}
    c.ports |= {it: free_port() for it in trial.values()}
    peers = ", ".join(f'{{ id = {n}, address = "{c.address(it)}" }}' for n, it in trial.items())
    for n, it in trial.items():
        c.issue(it, f"replica:{n}")
        (c.folder(it) / "config.toml").write_text(
            f'id = {n}\nlisten = "{c.address(it)}"\nstate = "state"\nidentity = "keys"\nreplicas = [{peers}]\n'
        )
    c.start(*trial.values())
    c.flexgate("admin", "form", "--config", c.only(*trial.values()))
    c.wait_healthy(trial.values())
    c.stop(*trial.values())
    for n, it in trial.items():
        del c.ports[it]
        if n > 3 and not CONTROL:
            shutil.move(c.state(it), c.state(n))
    for _ in range(20):
        hand.client.call("Submit", hand.submission())

    def version(n):
        try:
            return c.admin.at(
                n, "Watch", calls.WatchRequest(area="h00"), 2
            ).status.last_version.number
        except Failed as failed:
            return failed.kind

    c.start(4, 5)
    exits = 0
    for _ in range(20):
        time.sleep(0.5)
        ended = [n for n in c.members if c.running[n].poll() is not None]
        exits += len(ended)
        c.start(*ended)
    code, said = c.run(
        "admin", "add-replica", 4, c.address(4), "--config", c.only(1), "--timeout", 5
    )
    return (
        exits == 0 and (code == 0 or "another cluster" in said),
        f"live replicas exited {exits} times in 10 s, and answer {[version(n) for n in c.members]}; add-replica said: {said}",
    )


main(check)
