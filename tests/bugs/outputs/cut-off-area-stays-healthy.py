"""An area that has nothing to send is cut off. `/health` must fail until the link is back.

With `--control` it restarts under the same cut.
"""

from harness import CONTROL, main, until
from harness.one_area import Site


def check():
    x = Site([])
    x.pass_gate(0)
    x.wait_for_summary()
    x.links.cut(["area"], x.members)
    if CONTROL:
        x.stop("area")
        x.start("area")
    x.go_to(0, 5)
    failed = until(lambda: x.health("area")[0] == 503, 30)
    x.links.heal(reset=True)
    x.expect("its health", lambda: x.health("area")[0] == 200)
    return bool(failed), f"while it was cut off, /health {'failed' if failed else 'stayed 200'}"


main(check)
