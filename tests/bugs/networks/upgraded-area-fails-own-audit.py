"""P18: `audit --proof` proves a summary that this release made, from its archive.

An area of 0.4.0 has a spare column `cos_phi`, and is upgraded. Its files stay in force, as step 4 says.
With `--control` the column is `remark`.
"""

import signal

from harness import CONTROL, FLEXGATE, main
from harness.last_release import last_release
from harness.one_area import Site
from harness.plant import battery


class Mixed(Site):
    def launch(self, who):
        if who == "area":
            header, *lines = self.plant.devices_text().splitlines()
            header += ",remark\n" if CONTROL else ",cos_phi\n"
            self.deliver("area", "devices.csv", header + "".join(f"{it},0.99\n" for it in lines))
        super().launch(who, (last_release() if who == "area" else FLEXGATE,))


def check():
    x = Mixed([battery("store", 1, 4, 2)])
    x.stop("area", how=signal.SIGTERM)
    Site.launch(x, "area")
    x.expect("the upgraded area", lambda: x.view("t").status.incarnation == 2)
    cycle = x.pass_gate(0)
    proof = x.folder("area") / f"archive/cycle-{cycle}.proof"
    x.expect("the proof", proof.exists)
    code, said = x.run("audit", x.ended(cycle).schedule.id, "--proof", proof)
    return code == 0, said.splitlines()[-1]


main(check)
