"""No fault: the area is stopped by SIGTERM, and the routine forecast comes meanwhile. No figure has changed.

As the manual allows, it starts with the open cycle. The running period's outputs must stand, as under 0.4.0.
With `--unlinked` the area may no longer write its input folder after the first start. As root that needs `setpriv`.
With `--twice` the same forecast comes twice. With `--control` the forecast comes before the stop.
"""

import os
import signal
import sys
import time

from harness import CLEANUP, CONTROL, FLEXGATE, iso, main
from harness.one_area import Site
from harness.plant import battery

TWICE = "--twice" in sys.argv
HEED_MODES = ("setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override")


class ReadOnly(Site):
    def launch(self, who, **options):
        if who == "area" and (self.folder(who) / "input/kept").exists():
            folder = self.folder(who) / "input"
            folder.chmod(0o555)
            CLEANUP.callback(folder.chmod, 0o755)
            options["program"] = (*(() if os.geteuid() else HEED_MODES), FLEXGATE)
        super().launch(who, **options)

    def deliver(self, name, file, text):
        folder = self.folder(name) / "input"
        if not folder.exists() or os.access(folder, os.W_OK):
            return super().deliver(name, file, text)
        # Here the sender is the area's own user, so the area must not run while the folder is open.
        tell = lambda how: name in self.running and self.send(name, how)
        tell(signal.SIGSTOP)
        time.sleep(0.2)
        folder.chmod(0o755)
        super().deliver(name, file, text)
        folder.chmod(0o555)
        return tell(signal.SIGCONT)


def check():
    x = (ReadOnly if "--unlinked" in sys.argv else Site)(
        [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0, 1: 3.0}
    )

    def roll():
        lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(1, 131))
        x.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(lines))

    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    if CONTROL:
        roll()
    time.sleep(3)
    x.expect("safe outputs", lambda: x.loading() < 1.001)
    incarnation = x.view("t").status.incarnation
    x.stop("area", how=signal.SIGTERM)
    if not CONTROL:
        roll()
        if TWICE:
            time.sleep(2)
            roll()
            time.sleep(2)
    x.start("area")
    x.expect("its start", lambda: x.view("t").status.incarnation > incarnation)
    x.read()
    time.sleep(10)
    return x.loading() < 1.001, (
        f"after the start the outputs are {x.orders(0)}, the line is at {x.loading():.0%}, "
        f"and the alarm is {x.status('area')['alarm']!r}"
    )


main(check)
