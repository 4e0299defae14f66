"""The records of a PSS/E RAW file, with names for the fields that are read here."""

import re
from collections import defaultdict
from dataclasses import dataclass

from . import Refusal

VERSIONS = (32, 33, 35)
TOKEN = re.compile(r"""'[^']*'|"[^"]*"|/.*|,|[^\s,/]+""")
# A bus's number, or a name.
RECORD_START = re.compile(r"""-?0*[1-9]\d*|['"].*""")
SECTIONS = (
    "system-wide*,bus,load,fixed shunt,generator,branch,switching device*,transformer,area,"
    "two-terminal DC line,VSC DC line,impedance correction,multi-terminal DC line,"
    "multi-section line,zone,transfer,owner,FACTS device,switched shunt,GNE device,"
    "induction machine,substation*"
)
RATES = "RATEA,RATEB,RATEC," + ",".join(f"RATE{n}*" for n in range(4, 13))
WINDING = f"WINDV,NOMV,ANG,{RATES},COD,CONT,NODE*,RMA,RMI,VMA,VMI,NTP,TAB"
CONVERTER = "IBUS,TYPE,MODE,DCSET,ACSET,ALOSS,BLOSS,MINLOSS,SMAX,IMAX,PWF,MAXQ,MINQ"
BRIDGES = "IBUS,NB,ANMX,ANMN,RC,XC,EBAS,TR,TAP"
# For each line of a record. A star marks what only version 35 has.
FIELDS = {
    "bus": ["I,NAME,BASKV,IDE,AREA,ZONE,OWNER,VM,VA,NVHI,NVLO"],
    "load": ["I,ID,STAT,AREA,ZONE,PL,QL,IP,IQ,YP,YQ,OWNER,SCALE,INTRPT,DGENP,DGENQ,DGENM"],
    "fixed shunt": ["I,ID,STAT,GL,BL"],
    "generator": [
        "I,ID,PG,QG,QT,QB,VS,IREG,NREG*,MBASE,ZR,ZX,RT,XT,GTAP,STAT,RMPCT,PT,PB,BASLOD*,"
        "O1,F1,O2,F2,O3,F3,O4,F4,WMOD,WPF"
    ],
    "branch": [f"I,J,CKT,R,X,B,NAME*,{RATES},GI,BI,GJ,BJ,STAT"],
    "switching device": [f"I,J,CKT,X,{RATES},STAT,NSTAT,MET,STYPE,NAME"],
    "transformer": ["I,J,K,CKT,CW,CZ,CM,MAG1,MAG2,NMETR,NAME,STAT", "", *3 * [WINDING]],
    "two-terminal DC line": ["NAME,STAT,RDC,SETVL,VSCHD,VCMOD,RCOMP", BRIDGES, BRIDGES],
    "VSC DC line": ["NAME,STAT", CONVERTER, CONVERTER],
    "multi-terminal DC line": ["NAME,NCONV,NDCBS,NDCLN,STAT"],
    "FACTS device": ["NAME,I,J,STAT"],
    "switched shunt": ["I,ID*,MODSW,ADJM,STAT,VSWHI,VSWLO,SWREG,NREG*,RMPCT,RMIDNT,BINIT,N1,B1"],
    "GNE device": ["NAME"],
    "induction machine": ["I,ID,STAT"],
}


@dataclass
class Line:
    place: int
    text: str
    names: list[str]

    def __post_init__(self) -> None:
        self.cells: list[str] = []
        last = ","
        for token in TOKEN.findall(self.text):
            if token[0] != "/" and (token != "," or last == ","):
                self.cells.append("" if token == "," else token)
            last = token

    def word(self, name: str, default: str = "") -> str:
        at = self.names.index(name) if name in self.names else len(self.cells)
        return (self.cells[at].strip("'\"").strip() if at < len(self.cells) else "") or default

    def number(self, name: str, default: float = 0) -> float:
        try:
            return float(self.word(name) or default)
        except ValueError:
            raise Refusal(f"line {self.place}: {name} is {self.word(name)}, not a number") from None

    def set(self, **values: str | float) -> None:
        for name, value in values.items():
            at = self.names.index(name)
            self.cells += [""] * (at + 1 - len(self.cells))
            self.cells[at] = f"'{value}'" if isinstance(value, str) else f"{value:.15g}"
        self.text = ",".join(self.cells)


Record = list[Line]


class Records:
    def __init__(self, text: str) -> None:
        lines = [Line(n, it, []) for n, it in enumerate(re.split("\r\n|\r|\n", text), 1)]
        lines = [it for it in lines if not it.text.startswith("@!")]
        self.head = lines[:3]
        self.head[0].names = ["IC", "SBASE", "REV"]
        self.version = self.head[0].number("REV")
        if self.version not in VERSIONS:
            stated = f"is RAW version {self.version:g}" if self.version else "states no RAW version"
            raise Refusal(f"it {stated}. Save it as version 32, 33 or 35")
        self.sections: dict[str, list[Record]] = defaultdict(list)
        self._left = [it for it in reversed(lines[3:]) if it.cells]
        for section in self.names(SECTIONS):
            self._read(section)
        self._check_rest()

    def _check_rest(self) -> None:
        """Remarks and further ends of sections may follow, but nothing would read a record."""
        for line in reversed(self._left):
            if len(line.cells) > 1 and RECORD_START.fullmatch(line.cells[0]):
                raise Refusal(
                    f"line {line.place} is a record after the end of its data. "
                    "Move it into its section, or delete it"
                )

    def names(self, listed: str) -> list[str]:
        return [it.rstrip("*") for it in listed.split(",") if self.version == 35 or "*" not in it]

    def firsts(self, section: str) -> list[Line]:
        return [it[0] for it in self.sections[section]]

    def _read(self, section: str) -> None:
        # Earlier versions end sooner, with or without a Q.
        if not self._left and section in ("GNE device", "induction machine", "substation"):
            return
        open_lists = 0
        while (first := self._take(section)).cells[0].upper() != "Q":
            if first.cells[0] == "0":
                if not open_lists:
                    return
                open_lists -= 1
            elif section == "substation":
                # Its nodes, switches and terminals each end in 0 too.
                open_lists = open_lists or 3
            layouts = FIELDS.get(section, [""])
            first.names = self.names(layouts[0])
            if section == "transformer" and not first.number("K"):
                layouts = layouts[:4]
            if section == "multi-terminal DC line":
                layouts = [""] * int(1 + sum(map(first.number, ("NCONV", "NDCBS", "NDCLN"))))
            record = [first]
            for layout in layouts[1:]:
                record.append(self._take(section))
                record[-1].names = self.names(layout)
            self.sections[section].append(record)
        self._left.append(first)

    def _take(self, section: str) -> Line:
        if not self._left:
            raise Refusal(f"it is cut short, in its {section} data")
        return self._left.pop()

    def text(self) -> str:
        lines = [",".join(self.head[0].cells), *(it.text for it in self.head[1:])]
        for section in self.names(SECTIONS):
            records = [] if section == "system-wide" else self.sections[section]
            lines += [",".join(it.cells) for record in records for it in record]
            lines.append("0 /")
        return "\n".join([*lines, "Q\n"])
