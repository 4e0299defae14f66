"""In the five minutes after a pass, a log keeps the disk full and a forecast makes the outputs wrong."""

import json
import threading
import time

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1.5)], load={0: 3.0, 1: 3.0}, prepare=lib.small_disk(6000))
    x.pass_gate(0)
    x.go_to(0, 9)
    x.read()
    x.pass_gate(1)
    x.wait_for_summary()
    if lib.CONTROL:
        x.go_to(1, 1)  # The same fault, once there is no running.csv.
    is_done = threading.Event()

    def log():
        with open(x.state / "some.log", "wb", buffering=0) as file:
            while not is_done.is_set():
                try:
                    file.write(b"x" * 4096)
                except OSError:
                    time.sleep(0.3)

    threading.Thread(target=log, daemon=True).start()
    time.sleep(1)
    x.load[0] = x.load[1] = 4.5  # More than the line and the battery together can carry.
    x.forecast()
    time.sleep(10)
    told = [row for row in x.table("devices.csv") if row[0] == 1]
    code, body = x.http("GET", "/schedule")
    served = len(json.loads(body)["setpoints"]) if code == 200 else 0
    is_done.set()
    loading = lib.flow(4.5 - told[0][2])[1] if told else 0
    return not (told or served), (
        f"10 s later devices.csv has {told} (line at {loading:.0%}), GET /schedule gives "
        f"{served} setpoints, and now.csv has {x.table('now.csv')}"
    )


lib.main(check)
