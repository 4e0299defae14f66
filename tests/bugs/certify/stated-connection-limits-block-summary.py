"""An operator who states its connection's limits, as docs/connecting.md says, never gets a summary.

In the control, the same limits are in `area.toml` too, which the manual doesn't ask for.
It also holds if `admin apply` refuses limits that the area's files don't keep.
"""

from harness import CONTROL, TOP, Cluster, main, until

P, Q = [-4, 4], [-2, 2]


class Applying(Cluster):
    refusal = None

    def flexgate(self, *words, check=True):
        if words[:2] != ("admin", "apply"):
            return super().flexgate(*words, check=check)
        if CONTROL:
            text = (TOP / "a001/input/area.toml").read_text()
            self.deliver("a001", "area.toml", f"exchange_mw = {P}\nexchange_mvar = {Q}\n{text}")
        done = super().flexgate(
            *words, "--p-mw={},{}".format(*P), "--q-mvar={},{}".format(*Q), check=False
        )
        if done.returncode and "exchange_mw" in done.stderr:
            self.refusal = done.stderr
            return super().flexgate(*words)
        return done


def check():
    x = Applying(areas=1, with_ties=False)
    if x.refusal:
        return True, f"apply said: {x.refusal}"
    x.feed()
    x.start(*x.schedulers, "a001")
    for _ in range(3):
        if until(lambda: x.has_summary("a001"), 10):
            return True, "the area has a full summary"
        x.gate()
        x.feed()
    return (
        False,
        f"on fallback in 3 cycles of 3: {until(lambda: x.status('a001')['uncertified'], 10)}",
    )


main(check)
