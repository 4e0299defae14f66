"""docs/operations.md: "With `metrics` in its config, any process serves" /metrics and /health. The console won't start.

In the control, the same line goes to a scheduler.
"""

from harness import CONTROL, Cluster, free_port, http, main, until


def check():
    x = Cluster(areas=1, with_ties=False)
    who, port = "scheduler-1" if CONTROL else "console", free_port()
    x.configure(
        "console",
        f'state = "state"\nlisten = "127.0.0.1:{free_port()}"\n[clock]\nlead_s = 300\n',
        "viewer:v",
    )
    file = x.folder(who) / "config.toml"
    file.write_text(f'metrics = "127.0.0.1:{port}"\n' + file.read_text())
    x.start(who)
    if until(lambda: http(port, "/health")[0] == 200, 15):
        return True, f"{who} serves /health"
    return False, f"{who} has exit status {x.running[who].poll()}: {x.log(who)[-110:]}"


main(check)
