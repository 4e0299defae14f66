"""Importing this starts the script again in a mount namespace of its own. It needs the right to make one."""

import os
import subprocess
import sys

if not os.environ.get("OWN_MOUNTS"):
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        print("NO VERDICT: needs the right to run `unshare --mount`")
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        os.environ | {"OWN_MOUNTS": "1"},
    )
