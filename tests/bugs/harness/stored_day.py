"""Small areas, and the bytes of `evidence.bin`, version 7. It needs the system's libzstd."""

import ctypes
import ctypes.util
import json
import struct

from harness import TOP, Stuck, cases
from harness.encoding import doubles, signed, text, varint
from harness.formats import unix
from harness.summaries import must, run

SETTINGS = 'id = "t"\noperator = "op"\nnetwork = "network.m"\ninterface_voltage_pu = [0.99, 1.01]\n'
CONFIRMED = "Its outer and error_mva are confirmed"


def area(name, devices, settings="", network=cases.ONE_LINE.replace("999", "Inf")):
    """An area with one period."""
    folder = TOP / name
    folder.mkdir()
    (folder / "area.toml").write_text(SETTINGS + settings)
    (folder / "network.m").write_text(network)
    (folder / "devices.csv").write_text(devices)
    (folder / "profiles.csv").write_text("time,one\n2027-06-01T12:00:00Z,1\n")
    return folder


def summarize(folder, **more):
    out = folder.with_name(folder.name + "-summary")
    must("summarize", folder, "--out", out, "--periods", 1, **more)
    return out


def checks(folder, summary):
    """The status and the words of `check --quick`, and of `check`."""
    found = [run("check", folder, "--summary", summary, *it) for it in (["--quick"], [])]
    for code, said in found:
        print(f"check exits {code}: {said}")
    return found


def blake3(data):
    start = [int(p**0.5 % 1 * 2**32) for p in (2, 3, 5, 7, 11, 13, 17, 19)]
    lanes = [
        (n, 4 + (n + k) % 4, 8 + (n + 2 * k) % 4, 12 + (n + 3 * k) % 4)
        for k in (0, 1)
        for n in range(4)
    ]

    def press(chain, block, counter, flags):
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        v = [*struct.unpack("<8I", chain), *start[:4], counter, 0, len(block), flags]
        for _ in range(7):
            for n, word in enumerate(words):
                a, b, c, d = lanes[n // 2]
                for into, add, more, turned, by in (
                    (a, b, word, d, (16, 8)),
                    (c, d, 0, b, (12, 7)),
                ):
                    v[into] = (v[into] + v[add] + more) % 2**32
                    v[turned] = ((v[turned] ^ v[into]) * (2**32 + 1) >> by[n % 2]) % 2**32
            words = [words[n] for n in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        return struct.pack("<8I", *(v[n] ^ v[n + 8] for n in range(8)))

    def tree(part, counter, root):
        chain = struct.pack("<8I", *start)
        if len(part) > 1024:
            left = 1 << (len(part) - 1).bit_length() - 1
            halves = tree(part[:left], counter, 0) + tree(part[left:], counter + left // 1024, 0)
            return press(chain, halves, 0, 4 | root)
        for at in range(0, len(part), 64):
            chain = press(
                chain, part[at : at + 64], counter, (at == 0) | (2 | root) * (at + 64 >= len(part))
            )
        return chain

    return tree(data, 0, 8)


class Reader:
    def __init__(self, data):
        self.rest = data

    def take(self, count):
        own, self.rest = self.rest[:count], self.rest[count:]
        return own

    def number(self):
        [byte] = self.take(1)
        return byte if byte < 128 else byte - 128 + 128 * self.number()

    def sized(self):
        return self.take(self.number())

    def blob(self):
        self.take(1)
        return self.sized()


def sized(data):
    return varint(len(data)) + data


class Evidence:
    def __init__(self, summary):
        reader = Reader((summary / "evidence.bin").read_bytes()[:-32])
        if reader.take(5) != b"FGEV\x07":
            raise Stuck("the evidence is not of version 7")
        self.summary = reader.take(32)
        self.pages = [reader.blob() for _ in range(reader.number())]
        self.day = [reader.blob(), reader.blob()]
        self.files, self.lists = reader.take(33), reader.rest

    def write(self, summary):
        blobs = b"".join(b"\0" + sized(it) for it in self.pages + self.day)
        data = (
            b"FGEV\x07" + self.summary + varint(len(self.pages)) + blobs + self.files + self.lists
        )
        (summary / "evidence.bin").write_bytes(data + blake3(data))


def columns(part):
    """One part of a stored day, by its columns' names."""
    zstd, room = ctypes.CDLL(ctypes.util.find_library("zstd")), ctypes.create_string_buffer(1 << 20)
    zstd.ZSTD_decompress(room, ctypes.c_size_t(len(room)), part, ctypes.c_size_t(len(part)))
    reader = Reader(room.raw)
    return {reader.sized().decode(): reader.sized() for _ in range(reader.number())}


def part(named):
    """The reverse, as a zstd frame with one raw block."""
    data = varint(len(named)) + b"".join(text(name) + sized(named[name]) for name in sorted(named))
    return bytes.fromhex("28b52ffd0058") + (8 * len(data) + 1).to_bytes(3, "little") + data


def packed(numbers):
    ratios = [float(it).as_integer_ratio() for it in numbers if it]
    low = min(((n & -n).bit_length() - d.bit_length() for n, d in ratios), default=0)
    high = max((n.bit_length() - d.bit_length() for n, d in ratios), default=0)
    cast = lambda one, other: [
        struct.unpack(other, struct.pack(one, it + 0.0))[0] for it in numbers
    ]
    if -128 <= low < 128 and high - low < 31:
        scale, codes = struct.pack("<Bb", 0, low), [int(it * 2.0**-low) for it in numbers]
    elif cast("<f", "<f") == numbers:
        scale, codes = b"\1", cast("<f", "<I")
    else:
        scale, codes = b"\2", cast("<d", "<q")
    heads, bits = [], b""
    for block in (codes[at : at + 16] for at in range(0, len(codes), 16)):
        width = (max(block) - min(block)).bit_length()
        heads.append(signed(min(block)) + bytes([width]))
        whole = sum(it - min(block) << n * width for n, it in enumerate(block))
        bits += whole.to_bytes(-(-len(block) * width // 8), "little")
    return scale + varint(len(heads)) + b"".join(heads) + sized(bits)


def table(lines, width):
    return (
        varint(len(lines))
        + varint(width)
        + b"".join(packed([float(it[n]) for it in lines]) for n in range(width))
    )


def digest(summary):
    """That by which evidence names the contents of a `summary.json`."""
    misses = [it["miss"] for it in summary["periods"] if "miss" in it]
    out = [b"FGSM\4" if misses else b"FGSM\2", text(summary["area"])]
    out.append(bytes([summary["quality"] == "full"]))
    out += [doubles(*summary["interface_voltage_pu"]), varint(len(summary["periods"]))]
    for n, it in enumerate(summary["periods"]):
        names = [] if n else it["columns"]
        out += [
            signed(int(unix(it["start"]))),
            doubles(*it["plan"]),
            varint(len(names)),
            *map(text, names),
        ]
        out += [
            table(it["facets"], len(it["columns"]) + 1),
            table(it["outer"], 3),
            doubles(it["error_mva"]),
        ]
        out.append(b"\1" + doubles(it["tolerance_mva"]) if "tolerance_mva" in it else b"\0")
    out.append(table([(len(it["terms"]), it["max"]) for it in summary["links"]], 2))
    out.append(table([term for it in summary["links"] for term in it["terms"]], 3))
    if misses:
        out.append(table([(*it["p_mw"], *it["q_mvar"], it["of_loads_mva"]) for it in misses], 5))
    return blake3(b"".join(out))


def edit(folder, change):
    """Changes a `summary.json`, and has its evidence name the new one. Returns that."""
    summary, evidence = json.loads((folder / "summary.json").read_text()), Evidence(folder)
    if digest(summary) != evidence.summary:
        raise Stuck("summaries are no longer encoded as this script expects")
    change(summary)
    (folder / "summary.json").write_text(json.dumps(summary))
    evidence.summary = digest(summary)
    evidence.write(folder)
    return summary
