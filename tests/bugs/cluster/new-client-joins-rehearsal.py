"""An order that is acknowledged has reached the live cluster.

Replicas 2 and 3 are replaced, and their machines take part in a rehearsal. A new administrator, whose config file
still lists the founders, retires an area. `--control` rehearses on other ports.
"""

from harness import CONTROL, free_port, main, records
from harness.old_machines import Exchange


def check():
    c = Exchange(with_ties=False, spare=2)
    c.replace(3, 4)
    c.replace(2, 5)
    c.rehearse([free_port(), *(free_port() if CONTROL else c.ports[n] for n in (2, 3))])
    if not CONTROL:
        c.expect("the rehearsal", lambda: c.ping(2).serving and c.ping(3).serving)
    c.configure("new", "", "admin:new")
    code, said = c.run("admin", "retire", "a001", "--note=closed", "--config=new/config.toml")
    if code or c.view("a001").status.standing == records.STANDING_RETIRED:
        return True, said
    return False, "the order exited 0, and only the rehearsal took it"


main(check)
