"""A drill without --export, then `summarize --out summaries/a001` beside it, then the same drill again.
--control names that folder `sets`."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

FLEXGATE = os.path.abspath(shutil.which(os.environ["FLEXGATE"]) or os.environ["FLEXGATE"])
FOLDER = "sets" if "--control" in sys.argv else "summaries"


def check(top):
    def flexgate(*words):
        return subprocess.run(
            [FLEXGATE, *words], cwd=top, capture_output=True, timeout=100
        ).returncode

    drill = ("drill", "fleet", "--out", "result", "--replicas", "3")
    if flexgate("generate", "--areas", "2", "--buses", "40", "--out", "fleet") or flexgate(*drill):
        return 2, "the first drill failed"
    if (top / "result" / FOLDER).exists():
        return 2, f"the first drill wrote {FOLDER} itself"
    if flexgate("summarize", "fleet/areas/a001", "--out", f"result/{FOLDER}/a001"):
        return 2, "summarize failed"
    (top / "result" / FOLDER / "study.txt").write_text("A week of the user's work.\n")
    own = {
        file: file.read_bytes() for file in (top / "result" / FOLDER).rglob("*") if file.is_file()
    }
    code = flexgate(*drill)  # To refuse is as good as to leave them alone.
    lost = [
        str(file.relative_to(top))
        for file, was in own.items()
        if not file.exists() or file.read_bytes() != was
    ]
    return (
        int(bool(lost)),
        f"the second drill exited {code}, and removed {len(lost)} of the user's {len(own)} files {sorted(lost)}",
    )


with tempfile.TemporaryDirectory() as folder:
    code, line = check(Path(folder))
print(f"{['holds', 'BUG', 'no verdict'][code]}: {line}")
sys.exit(code)
