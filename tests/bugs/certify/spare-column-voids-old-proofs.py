"""A proof that an earlier release archived can always be proved again.

An area runs $OLD_FLEXGATE (0.3.0) for one cycle. Its `devices.csv` has the spare column `p_max_percent`, which that
release accepts. This release then audits the proof. With `--control` the column is `export_percent`.
"""

from harness import CONTROL, main
from harness.archived import audits, old_program
from harness.summaries import must

SPARE = "export_percent" if CONTROL else "p_max_percent"
DEVICES = f"""id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile,{SPARE}
factory,2,load,1,0,,,,,,,
roof,2,solar,1,0.3,,,,,half,,100
"""


def check():
    proof, refusals = audits(DEVICES, old_program())
    must("reprove", proof, program=old_program())
    return (
        not refusals,
        f"0.3.0 proves it again, and {len(refusals)} of this release's 2 commands refuse it. "
        + "".join(refusals[:1]),
    )


main(check)
