"""One bit of a backup goes bad, and the backup is then brought up to date. Can it be restored?"""

from lib import CONTROL, Exchange, calls, main, say


def trial():
    x = Exchange()
    x.go_live()
    cycle, _ = x.cycle()
    x.healthy(1)
    x.must("admin", "back-up", "r1/state", "backup", quiet=False)
    digest = x.admin.setpoints("a001", cycle).basis.summary.digest
    payload = x.admin.call("Fetch", calls.FetchRequest(digests=[digest]), calls.Payloads).payloads[
        0
    ]
    for file in (x.top / "backup").rglob("*"):
        at = file.read_bytes().find(payload) if file.is_file() else -1
        if at >= 0 and not CONTROL:
            # The pack must have an index by now, as every pack but the last has.
            x.cycle()
            x.healthy(1)
            x.must("admin", "back-up", "r1/state", "backup", quiet=False)
            data = bytearray(file.read_bytes())
            data[at + len(payload) // 2] ^= 1
            file.write_bytes(data)
            say(f"flipped one bit of {file.relative_to(x.top)}")
            break
    x.cycle()
    x.healthy(1)
    code, _ = x.run("admin", "back-up", "r1/state", "backup", quiet=False)
    if code:
        return True, "back-up says that the folder is damaged"
    code, text = x.run("admin", "restore", "backup", "restored")
    if code == 0:
        return True, "the backup that was reported as made can be restored"
    return (
        False,
        "back-up of a sound replica exited 0, and restore then refused the whole backup: "
        + text.splitlines()[-1],
    )


main(trial)
