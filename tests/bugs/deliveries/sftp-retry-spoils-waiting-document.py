"""A feed that gets no answer sends the same name with the same bytes again, and the result is the same.

The manual's SFTP recipe gives a stopped area a network, and gets no answer. The feed runs the recipe again, and the area
starts during that upload. The feed then runs it a third time. With `--control` the area starts after the second upload.

If `SFTP_SERVER` names OpenSSH's `sftp-server`, the real client talks to that. Otherwise the script writes in place, as that does.
"""

import os
import signal
import subprocess

from harness import CONTROL, TOP, cases, main, say, until
from harness.one_area import Site
from harness.plant import battery

NAME = "network@18.m"
HEAD, TAIL = cases.ONE_LINE.split("mpc.branch")
TEXT = HEAD + "% An export has thousands of rows here.\n" * 50_000 + "mpc.branch" + TAIL


def upload(folder, midway=lambda: None):
    """The recipe's two `put`s. The link stalls while `midway` runs."""
    if server := os.environ.get("SFTP_SERVER"):
        (TOP / "network.m").write_text(TEXT)
        (TOP / "ready").touch()
        (TOP / "batch").write_text(f"cd {folder}\nput network.m {NAME}\nput ready {NAME}.ready\n")
        command = ["sftp", "-q", "-l", "4000", "-b", "batch", "-D", server]
        with subprocess.Popen(command, cwd=TOP, stdout=subprocess.DEVNULL) as sftp:
            assert until(lambda: 0 < (folder / NAME).stat().st_size < len(TEXT) / 2, 20, 0.005)
            sftp.send_signal(signal.SIGSTOP)
            try:
                midway()
            finally:
                sftp.send_signal(signal.SIGCONT)
        assert sftp.returncode == 0
        return
    with (folder / NAME).open("w") as file:
        file.write(TEXT[:262_144])
        file.flush()
        midway()
        file.write(TEXT[262_144:])
    (folder / f"{NAME}.ready").write_text("")


def check():
    x = Site([battery("a", 1.5, 4, 3)])
    folder = x.folder("area") / "input"
    x.stop("area", how=signal.SIGTERM)
    upload(folder)

    def start():
        x.start("area")
        say("the answer at the start:", *x.ack("area", NAME, 15))

    if CONTROL:
        upload(folder)
        start()
    else:
        upload(folder, start)
    until(lambda: not (folder / f"{NAME}.ready").exists(), 15)
    upload(folder)
    x.expect("the marker to go", lambda: not (folder / f"{NAME}.ready").exists())
    code, text = x.ack("area", NAME)
    has_summary = bool(until(lambda: x.has_summary("t"), 15))
    return code == 200 and has_summary, (
        f"the third try got {code} {text}; summary: {has_summary}; {x.status('area')['uncertified']}"
    )


main(check)
