"""docs/api.md: after `unknown`, repeating the same request is safe. The Python client fills in `seen`, so that an order
can't undo a later one.

A program releases an area. That takes effect, but the answer is lost, so the call raises `unknown`. Another administrator
then holds the area. The program repeats its request, unchanged. --control: it had set `seen` itself.
"""

import threading

from harness import CLEANUP, CONTROL, TOP, Client, RegistryError, Stuck, calls, main, records, until
from harness.api import REPLIES
from harness.room import Room


def check():
    x = Room()
    standing = lambda: x.view("t").status.standing
    x.flexgate("admin", "hold", "t", "--note", "first works")
    (TOP / "program.toml").write_text(x.registry_table("admin/keys", x.delayed("program", 0.2)))
    program = CLEANUP.enter_context(Client(TOP / "program.toml", 2))
    request = calls.SetStandingRequest(
        area="t", standing=records.STANDING_ACTIVE, note="the works are over"
    )
    seen = program.overview().revision
    if CONTROL:
        request.seen = seen

    def lose_the_answer():
        until(lambda: standing() == records.STANDING_ACTIVE, 10, 0.005)
        x.links.set([("program", n) for n in x.members], out=False, back=False, reset=True)

    def send():
        try:
            program.call("SetStanding", request, REPLIES["SetStanding"])
            return "accepted"
        except RegistryError as error:
            return f"{error.failure.WhichOneof('kind')}: {error}"

    threading.Thread(target=lose_the_answer).start()
    if not (first := send()).startswith("unknown"):
        raise Stuck(f"the first call ended with {first}")
    x.flexgate("admin", "hold", "t", "--note", "a new fault")
    x.links.heal(reset=True)
    second = send()
    name = records.Standing.Name(standing())
    return standing() == records.STANDING_HELD, f"the repeat is {second}, and the area is {name}"


main(check)
