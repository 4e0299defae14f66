"""One bit of the evidence in state/pages is flipped while the area runs. Five cycles follow, with no further fault."""

from lib import *

A = "a001"


def check():
    c = Cluster(areas=2, with_ties=False)
    c.go_live(["scheduler-1"])
    largest = max((TOP / A / "state/pages").iterdir(), key=lambda file: file.stat().st_size)
    with largest.open("r+b") as file:
        at = largest.stat().st_size // 2
        if not CONTROL:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
    verdicts = []
    for _ in range(5):
        report = c.result(A, c.gate())
        if not report:
            raise Stuck("the area reported nothing")
        verdicts.append(
            records.Verdict.Name(report.verification.verdict).removeprefix("VERDICT_").lower()
        )
        c.feed()
        c.wait_for_summaries()
    return verdicts.count(
        "unverifiable"
    ) <= 1, f"results: {', '.join(verdicts)}; /health is {c.health(A)[0]}"


main(check)
