"""Each sync takes 4 s. While a meter reading is being PUT, a forecast is renamed in. It needs cc."""

import subprocess
import threading
import time
from contextlib import suppress

import lib

SHIM = """#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(void) { if (!access(getenv("SLOW_WHILE"), F_OK)) sleep(4); }
int fsync(int file) { stall(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { stall(); return syscall(SYS_fdatasync, file); }
"""


def check(exchange):
    def prepare(x):
        (x.top / "slow.c").write_text(SHIM)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", x.top / "slow.so", x.top / "slow.c"], check=True
        )
        x.area_environment = {
            "LD_PRELOAD": str(x.top / "slow.so"),
            "SLOW_WHILE": str(x.top / "slow"),
        }

    x = exchange([lib.battery("a", 2, 2, 1.5)], load={0: 3.0}, prepare=prepare)
    x.pass_gate(0)
    x.go_to(0, 1)
    (x.top / "slow").touch()
    reading = f"time,p_mw,q_mvar\n{lib.iso(x.now())},1.9,0\n"

    def put():
        with suppress(OSError):
            x.http("PUT", "/inputs/meter.csv", reading)

    if lib.CONTROL:
        x.deliver("meter.csv", reading)
    else:
        threading.Thread(target=put, daemon=True).start()
    time.sleep(0.5)
    x.load[0] = 4.5  # More than the line and the battery together can carry.
    x.forecast()
    began, loading = time.monotonic(), x.loading()
    lib.until(lambda: not x.orders(0), 30)
    took = time.monotonic() - began
    return (
        took < 4.5,
        f"outputs that load the line to {loading:.0%} stood for {took:.1f} s after the forecast",
    )


lib.main(check)
