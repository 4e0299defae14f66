"""The binary forms of `crates/summary`, with every number as a double."""

import random
import struct

from .formats import PERIOD_S


def varint(n):
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out + bytes([n]))


def signed(n):
    return varint((n << 1) ^ (n >> 63))


def text(word):
    return varint(len(word)) + word.encode()


def doubles(*numbers):
    return struct.pack(f"<{len(numbers)}d", *numbers)


def column(numbers):
    blocks = -(-len(numbers) // 16)
    head = b"\x02" + varint(blocks) + b"\x00\x40" * blocks
    return head + varint(8 * len(numbers)) + doubles(*numbers)


def table(lines, width):
    columns = (column([it[n] for it in lines]) for n in range(width))
    return varint(len(lines)) + varint(width) + b"".join(columns)


def box_summary(area, start, periods, box, pad_bytes=0):
    """A summary whose set is (p_low, p_high, q_low, q_high) in each period."""
    p0, p1, q0, q1 = box
    sides = [(1.0, 0.0, p1), (-1.0, 0.0, -p0), (0.0, 1.0, q1), (0.0, -1.0, -q0)]
    padding = [(1.0, 1.0, 1e3)] * (pad_bytes // 24 // periods)
    sets = table(sides, 3) + table(sides + padding, 3)
    out = [b"FGSM\x03", random.randbytes(32), text(area), b"\x01", doubles(1.03, 1.04)]
    out.append(varint(periods))
    for n in range(periods):
        names = b"\x00" if n else b"\x02" + text("p_mw") + text("q_mvar")
        plan = doubles((p0 + p1) / 2, (q0 + q1) / 2)
        out += [signed(int(start) + n * PERIOD_S), plan, names, sets, doubles(0), b"\x00"]
    return b"".join(out) + table([], 2) + table([], 3)


def idle_schedule(frozen):
    """A schedule with every area on its frozen basis, at 0 MW and 0 Mvar."""
    cycle = frozen.cycle
    out = b"FGSC\x01" + varint(cycle.number) + text(cycle.start)
    out += doubles(random.random(), 1, 0, 0, 0, 0) + b"\x00" + varint(len(frozen.areas))
    for name in sorted(frozen.areas):
        basis = frozen.areas[name].basis
        out += text(name)
        if basis.HasField("summary"):
            named = basis.summary
            out += b"\x00" + varint(named.version) + bytes.fromhex(named.digest)
            out += varint(named.quality - 1)
        else:
            out += b"\x01" + varint(basis.fallback - 1)
        out += b"\x00" + varint(cycle.periods) + (b"\x02" + doubles(0, 0)) * cycle.periods
    return out
