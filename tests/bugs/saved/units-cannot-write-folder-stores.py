"""Under the shipped units, a replica can't write to the manual's folder store, nor an area to its `archive_store`.

It needs root, for mount namespaces. In the control, the same folders are shown inside each unit's own folder.
"""

import sys
from pathlib import Path

from harness import CONTROL, FLEXGATE, TOP, Cluster, main, units, until
from harness.script import ROOT

NAS = {"registry": "/var/lib/flexgate/registry/nas", "area@": "/var/lib/flexgate/areas/a001/nas"}
nas = lambda unit: NAS[unit] if CONTROL else "/mnt/nas"


class Installed(Cluster):
    def settings(self, name):
        store = f'archive = "archive"\n[archive_store]\nfolder = "{nas("area@")}/flexgate/proofs"\n'
        return store if name == "a001" else ""

    def configure_replica(self, n, peers):
        super().configure_replica(n, peers)
        file = self.folder(n) / "config.toml"
        text = (
            file.read_text().replace(str(self.state(n)), "state") + "[history]\nkeep_cycles = 4\n"
        )
        stores = (
            f'[[history.stores]]\nfolder = "{nas("registry")}/flexgate/{it}"\n'
            for it in ("one", "two")
        )
        file.write_text(text + "".join(stores))

    def launch(self, who, **options):
        if self.role(who) == "scheduler":
            return super().launch(who, **options)
        unit, home = ("area@", "areas/a001") if who == "a001" else ("registry", "registry")
        for folder in "machine", "nas/flexgate/one", "nas/flexgate/two", "nas/flexgate/proofs":
            (TOP / folder).mkdir(parents=True, exist_ok=True)
        for folder in self.folder(who), TOP / "nas":
            units.give(folder)
        places = [f"/var/lib/flexgate/{home}={self.folder(who)}", f"{nas(unit)}={TOP / 'nas'}"]
        self.environment[who] = {"INSTANCE": "a001", "FLEXGATE": FLEXGATE}
        runner = [
            sys.executable,
            Path(units.__file__).resolve(),
            ROOT / f"deploy/flexgate-{unit}.service",
        ]
        super().launch(who, program=[*runner, TOP / "machine", *places])


def check():
    x = Installed(areas=1, with_ties=False)
    x.go_live()
    for _ in range(12):
        x.gate()
        x.feed()
        x.wait_for_summaries()
    has = lambda name: any(it.is_file() for it in (TOP / "nas/flexgate" / name).rglob("*"))
    holds = until(lambda: x.ping(1).horizon > 0 and has("one") and has("proofs"), 90)
    alarms = sorted({it for n in x.members for it in x.ping(n).store_alarms})
    return bool(holds), (
        f"after 12 cycles with keep_cycles = 4, the horizon is {x.ping(1).horizon}. Objects in the replicas' store: {has('one')}, "
        f"and in the area's: {has('proofs')}. Alarms: {alarms[:1]}. The area's fault: {x.status('a001')['fault']}"
    )


main(check)
