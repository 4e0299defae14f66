"""The proof of a scheduled summary can be proved again from the archive.

A solar plant on a Q(P) curve has less power than its least output, and so gives what it has.
`--control` has no curve.
"""

from harness import CONTROL, main
from harness import stored_day as stored
from harness.archived import audits
from harness.summaries import run

DEVICES = f"""id,bus,kind,p_mw,q_mvar,s_mva,p_min_mw,p_max_mw,q_of_p
factory,2,load,1.5,0,,,,
roof,2,solar,0.5,0.3,,,,
plant,2,solar,0.1,,,0.2,2,{"" if CONTROL else "0.95 absorbing"}
"""


def check():
    area = stored.area("plain", DEVICES)
    code, said = run("validate", area)
    if code and not CONTROL:
        return True, f"the area is refused: {said}"
    refusals = [
        said for code, said in stored.checks(area, stored.summarize(area)) if code
    ] + audits(DEVICES)[1]
    return (
        not refusals,
        f"the schedule passed, and {len(refusals)} of 4 commands refuse a fresh proof. "
        + "".join(refusals[:1]),
    )


main(check)
