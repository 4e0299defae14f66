"""A second cluster, restored beside the live one."""

from .processes import free_port


def start_rehearsal(x):
    """From the folder `backup`. Replica n is the process 10 + n. Returns their addresses, by n."""
    spare = {n: f"127.0.0.1:{free_port()}" for n in x.members}
    peers = ", ".join(f'{{ id = {n}, address = "{at}" }}' for n, at in spare.items())
    for n, at in spare.items():
        x.issue(10 + n, f"replica:{n}")
        (x.folder(10 + n) / "config.toml").write_text(
            f'id = {n}\nlisten = "{at}"\nstate = "state"\nidentity = "keys"\nreplicas = [{peers}]\n'
        )
        x.flexgate("admin", "restore", "backup", x.state(10 + n), "--rehearsal")
        x.start(10 + n)
    return spare
