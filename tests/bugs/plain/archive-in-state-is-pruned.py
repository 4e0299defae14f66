"""`archive` names the same folder as `state`. After a new forecast, cycle 1 must still be proved again.
--control keeps them apart. To refuse that config holds too."""

import time

import lib

ARCHIVE = "archive" if lib.CONTROL else "state"


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1)])
    x.kill("area")
    config = x.top / "area/config.toml"
    config.write_text(config.read_text().replace('archive = "archive"', f'archive = "{ARCHIVE}"'))
    x.start("area")
    time.sleep(2)
    if x.running["area"].poll() is not None:
        return True, "the area refuses that config"
    reprove = lambda: x.flexgate("reprove", f"area/{ARCHIVE}/cycle-1.proof", check=False)
    x.pass_gate(0)
    if reprove().returncode:
        raise lib.Stuck("cycle 1 could not be proved at first")
    x.load = dict.fromkeys(range(lib.ROWS), 1.1)
    x.forecast()
    x.pass_gate(1)
    x.wait_for_summary()
    time.sleep(1)
    done = reprove()
    return (
        done.returncode == 0,
        f"a cycle later, reprove says: {(done.stdout + done.stderr).strip()[:150]}",
    )


lib.main(check)
