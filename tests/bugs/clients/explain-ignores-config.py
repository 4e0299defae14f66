"""V8: `explain AREA --config FILE` ignores the cluster where the area's folder has the area's name.

That is the layout of docs/area.md (`folder = "a001"`, beside the config file).
"""

from lib import *


def check():
    exchange = Exchange()
    area, _, _ = exchange.real_area()
    exchange.scheduler([area])
    exchange.flexgate("admin", "hold", area, "--note", "protection tests")
    if exchange.gate().schedule.on_fallback != 1:
        raise Stuck("the gate did not put the area on fallback")
    exchange.stop(area)
    home = exchange.top / area
    if not CONTROL:
        (home / "input").rename(home / area)
        config = (home / "config.toml").read_text()
        (home / "config.toml").write_text(config.replace('folder = "input"', f'folder = "{area}"'))
    done = subprocess.run(
        [FLEXGATE, "explain", area, "--config", "config.toml"],
        cwd=home,
        capture_output=True,
        text=True,
        timeout=100,
    )
    print(*done.stdout.splitlines()[:4], done.stderr, sep="\n")
    is_told = "protection tests" in done.stdout
    return (
        is_told,
        f"explain exited {done.returncode}, and {'showed' if is_told else 'said nothing of'} the fallback of cycle 1",
    )


main(check)
