"""The area shares one folder with its control system: `outputs` names `folder`. --control names another.

To refuse that config, with the files left as they were, holds too.
"""

import time

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1)], load={0: 3.0})
    x.kill("area")
    config, devices = x.top / "area/config.toml", x.input / "devices.csv"
    config.write_text(f'outputs = "{"orders" if lib.CONTROL else "input"}"\n' + config.read_text())
    was = devices.read_text()
    x.start("area")
    time.sleep(2)
    if x.running["area"].poll() is not None:
        return devices.read_text() == was, "the area refuses that config"
    x.pass_gate(0)
    time.sleep(2)
    now = devices.read_text() if devices.exists() else ""
    return now == was, (
        f"after one pass, the operator's devices.csv {'is as it was' if now == was else f'holds {now[:60]!r}'}; "
        f"uncertified: {x.status()['uncertified']}"
    )


lib.main(check)
