"""The state folder is emptied under a running area. That may cost one `unverifiable` result at most."""

import shutil

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1)])
    x.pass_gate(0)
    x.wait_for_summary()
    for entry in [] if lib.CONTROL else list(x.state.iterdir()):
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
    x.say(f"status {x.status()}")
    lost, unfollowed = sum(it[0] == "unverifiable" for it in seen), seen.count(("passed", False))
    return (
        lost <= 1 and not unfollowed,
        f"of the next {len(seen)} results, {lost} were unverifiable, and {unfollowed} passed with no outputs",
    )


lib.main(check)
