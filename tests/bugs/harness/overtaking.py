"""Withdrawals that overtake one solve after another, so that the scheduler must edit its schedule."""

from harness import Stuck, calls, until

TRIES = 8


def overtake(x, scheduler, waves, submit):
    """Gives the first cycle in which each wave came during a solve of its own, and how that ended.

    A solve may end before this script has had its turn on a core. Such a cycle shows nothing, so it plays the next.
    """
    refusals = lambda: x.log(scheduler).count("frozen again")
    for _ in range(TRIES):
        submit()
        cycle, before = x.cycle().number, refusals()
        in_time = 0
        x.ask("Close", calls.CloseRequest(cycle=cycle))
        for count, wave in enumerate(waves):
            until(lambda: refusals() - before >= count, 10, 0.002)
            for hand in wave:
                withdrawal = calls.WithdrawRequest(stamp=hand.stamp(), cause="its input changed")
                hand.client.call("Withdraw", withdrawal)
                in_time += not x.ended(cycle)
            if x.ended(cycle):
                break
        ended = x.expect("the schedule", lambda: x.ended(cycle))
        if not ended.HasField("schedule") or ended.schedule.on_fallback < in_time:
            raise Stuck(f"{in_time} withdrawals came in time, and the cycle ended as {ended}")
        is_overtaken = lambda: refusals() - before >= len(waves)
        if ended.schedule.on_fallback == len(x.hands) and until(is_overtaken, 5):
            return cycle, ended
    raise Stuck("a schedule came before the last withdrawal")
