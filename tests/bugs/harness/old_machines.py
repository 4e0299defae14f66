"""Replacing replicas as docs/operations.md says, and rehearsing a restore afterwards."""

import subprocess

from harness import CLEANUP, FLEXGATE, TOP, Cluster


class Exchange(Cluster):
    """Its clients' configs list the three founders."""

    def addresses(self, replicas=None, through=None):
        return super().addresses(replicas or [1, 2, 3], through)

    def replace(self, old, new):
        self.stop(old)
        self.flexgate("admin", "remove-replica", old)
        self.flexgate("admin", "revoke", f"replica:{old}", "--ca", "ca", "--note", "replaced")
        self.members = [n for n in self.members if n != old] + [new]
        self.configure_replica(new, self.members)
        self.start(new)
        add = lambda: self.flexgate("admin", "add-replica", new, self.address(new), check=False)
        self.expect(f"replica {new}", lambda: not add().returncode)
        self.point_admin(self.members)

    def rehearse(self, ports):
        """Runs a `restore --rehearsal` of the members on these ports, and returns its processes."""
        self.flexgate("admin", "back-up", self.state(self.members[0]), "backup")
        ports, processes = dict(zip(self.members, ports)), []
        listed = ", ".join(
            f'{{ id = {n}, address = "127.0.0.1:{port}" }}' for n, port in ports.items()
        )
        for n, port in ports.items():
            folder = TOP / f"rehearsal-{n}"
            folder.mkdir()
            self.flexgate("admin", "issue", f"replica:{n}", "--ca", "ca", "--keys", folder / "keys")
            self.flexgate("admin", "restore", "backup", folder / "state", "--rehearsal")
            (folder / "config.toml").write_text(
                f'id = {n}\nlisten = "127.0.0.1:{port}"\nstate = "state"\nidentity = "keys"\nreplicas = [{listed}]\n'
            )
            log = (folder / "log").open("w")
            command = [FLEXGATE, "registry", "--config", "config.toml"]
            processes.append(subprocess.Popen(command, cwd=folder, stdout=log, stderr=log))
            CLEANUP.callback(lambda it=processes[-1]: (it.kill(), it.wait()))
            self.ports["rehearsal"] = port
        self.expect("the rehearsal to serve", lambda: self.ping("rehearsal").serving)
        return processes
