"""A pair that runs with `--peer` becomes a pool in place, as docs/pool.md says, and a third machine joins it.
The plant must have outputs throughout. Both of the area's machines are then lost, and it is recovered from the
folder that it left on the first, which must hold until it is given the list that it missed.
"""

import shutil
import subprocess

from harness import FLEXGATE, TOP, free_port, main, say
from harness.pair import Pair
from harness.plant import battery


class Growing(Pair):
    pooled = ()

    def listeners(self, name):
        """A copy that moved would find the last one's ports taken, on this one host."""
        return ""

    def launch(self, who, **options):
        if who not in self.pooled:
            return super().launch(who, **options)
        with (TOP / f"{who}.log").open("a") as log:
            command = [FLEXGATE, "areas", TOP / who, "--machine", who]
            self.running[who] = subprocess.Popen(command, stderr=log, start_new_session=True)
        return None

    def pool(self, machine, *words):
        return self.flexgate("pool", "--folder", machine, *words, check=words[0] != "status").stdout

    def join(self, machine):
        self.stop(machine)
        self.pooled += (machine,)
        for file in "pool.toml", "pool.key":
            shutil.copy(TOP / "made" / file, TOP / machine)
        self.start(machine)


def check():
    pair = Growing([battery("x", 1.5, 4, 3)])
    cycle = pair.cycle().number
    pair.gate(0)
    told = pair.expect("outputs", lambda: pair.plant.told(0))
    has_standby = lambda: (it := pair.view("t").status).has_standby and "standby" not in it.alarms
    pair.pool("made", "init", *(f"{name}=127.0.0.1:{it}" for name, it in pair.doors.items()))
    pair.join("b")
    pair.wait_in_step("b")
    pair.expect("a standby", has_standby)
    pair.flexgate("handover", "a")
    pair.join("a")
    pair.expect("a pool", lambda: "with a standby: 1" in pair.pool("a", "status"))
    kept = pair.plant.told(0) == told and pair.has_summary("t")

    with (TOP / "made/pool.toml").open("a") as file:
        file.write(f'c = "127.0.0.1:{free_port()}"\n')
    (TOP / "c").mkdir()
    for it in "a", "b":
        shutil.copy(TOP / "made/pool.toml", TOP / it)
    pair.join("c")
    pair.expect("three machines", lambda: pair.pool("c", "status").count("up, working") == 3)
    pair.expect("all to hear", lambda: "hear" not in pair.pool("c", "status"))
    pair.pool("c", "drain", "a", "--empty")
    has_archive = (TOP / f"c/t/archive/cycle-{cycle}.proof").exists()
    answer = pair.ack("b", pair.deliver("b", "outages.csv", "id\nx\n"))

    pair.stop("b", "c")
    pair.pool("a", "resume")
    shutil.copytree(
        next((TOP / "a/.left").iterdir()), TOP / "a/t", ignore=lambda *_: ["standby.socket"]
    )
    pair.expect("advice", lambda: "pool recover" in pair.pool("a", "status"))
    pair.pool("a", "recover", "t")
    holds = pair.expect("a hold", lambda: "outages@" in pair.pool("a", "status"))
    say(pair.pool("a", "status"))
    pair.deliver("a", "outages.csv", "id\n")
    pair.wait_for_summary()
    return (
        kept and has_archive and answer[0] == 200 and holds,
        f"outputs and summary kept: {kept}; the archive has moved: {has_archive}; a list got {answer}",
    )


main(check)
