"""An area that talks to the registry's API itself, with its own certificate, as docs/api.md allows."""

import random
import struct

from lib import PERIOD_S, calls, records, unix


def varint(n):
    out = b""
    while n >= 128:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])


def signed(n):
    return varint((n << 1) ^ (n >> 63))


def text(words):
    return varint(len(words)) + words.encode()


def doubles(*numbers):
    return struct.pack(f"<{len(numbers)}d", *numbers)


def table(lines, width):
    """Each column as whole doubles, in blocks of 16."""
    out = varint(len(lines)) + varint(width)
    for column in range(width):
        blocks = -(-len(lines) // 16)
        bits = doubles(*(float(line[column]) for line in lines))
        out += (
            varint(2) + varint(blocks) + (signed(0) + b"\x40") * blocks + varint(len(bits)) + bits
        )
    return out


def encode(area, start_s, periods, links=()):
    """Format 3 of crates/summary. A period is (plan, columns, facets); a link is (terms, max)."""
    out = (
        b"FGSM\x03"
        + bytes(32)
        + text(area)
        + varint(1)
        + doubles(1.02, 1.03)
        + varint(len(periods))
    )
    for index, (plan, columns, facets) in enumerate(periods):
        out += signed(int(start_s) + PERIOD_S * index) + doubles(*plan)
        out += varint(len(columns)) + b"".join(map(text, columns))
        out += table(facets, len(columns) + 1) + table([], 3) + doubles(0.0) + b"\x00"
    out += table([(len(terms), most) for terms, most in links], 2)
    return out + table([term for terms, _ in links for term in terms], 3)


def box(ranges):
    """The facets that keep each column within its (low, high). None is no end."""
    facets = []
    for column, ends in enumerate(ranges):
        for sign, end in zip((-1, 1), ends):
            if end is not None:
                facets.append([sign * (at == column) for at in range(len(ranges))] + [sign * end])
    return facets


class ByHand:
    def __init__(self, cluster, area):
        self.cluster, self.area, self.counter = cluster, area, 0
        self.client = cluster.client(area, patience_s=20)
        status = cluster.view(area).status
        self.incarnation, self.version = status.incarnation + 1, status.last_version.number
        start = calls.StartRequest(
            area=area, previous=status.incarnation, token=random.getrandbits(60)
        )
        self.client.call("Start", start, calls.Done)

    def submit(self, periods, links=(), **changed_terms):
        view = self.cluster.view(self.area)
        terms = records.Terms()
        terms.CopyFrom(view.status.terms)
        for key, value in changed_terms.items():
            setattr(terms, key, value)
        self.counter, self.version = self.counter + 1, self.version + 1
        submission = calls.Submission(
            version=self.version,
            cycle=view.cycle.number,
            terms=terms,
            ties={name: tie.feeder for name, tie in view.ties.items()},
            payload=encode(self.area, unix(view.cycle.start), periods, links),
        )
        stamp = calls.Stamp(area=self.area, incarnation=self.incarnation, counter=self.counter)
        self.client.call(
            "Submit", calls.SubmitRequest(stamp=stamp, submission=submission), calls.Done
        )
