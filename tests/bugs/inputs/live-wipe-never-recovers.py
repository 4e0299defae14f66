"""The state folder is emptied under a running area. That may cost one `unverifiable` result at most."""

import shutil

from harness import CONTROL, main
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 1)])
    x.pass_gate(0)
    x.wait_for_summary()
    for entry in [] if CONTROL else list(x.state("area").iterdir()):
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    seen = []
    for period in range(1, 6):
        x.go_to(period - 1, 8)
        x.read()
        if x.running["area"].poll() is not None:  # Its systemd unit would do this.
            x.start("area")
        x.wait_for_summary()
        verdict = x.verdict(x.gate(period))
        seen.append((verdict, bool(x.orders(period))))
    lost, unfollowed = sum(it[0] == "unverifiable" for it in seen), seen.count(("passed", False))
    return (
        lost <= 1 and not unfollowed,
        f"of the next {len(seen)} results, {lost} were unverifiable, and {unfollowed} passed with no outputs",
    )


main(check)
