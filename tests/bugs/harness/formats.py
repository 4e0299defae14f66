"""Times and tables, as the program's files have them."""

import csv
from datetime import UTC, datetime

PERIOD_S = 900


def iso(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat().replace("+00:00", "Z")


def unix(stamp):
    return datetime.fromisoformat(stamp).timestamp()


def rows_in(text):
    return list(csv.DictReader(text.splitlines()))


def rows(file):
    return rows_in(file.read_text())


def rows_if_any(file):
    try:
        return rows(file)
    except FileNotFoundError:
        return []


def meter_text(at, p_mw, q_mvar):
    return f"time,p_mw,q_mvar\n{at},{p_mw},{q_mvar}\n"


def charge_text(at, held):
    return "time,id,mwh\n" + "".join(f"{at},{name},{mwh}\n" for name, mwh in held.items())


def scaled_profiles(text, factor):
    """A `profiles.csv` with every figure changed, so that no period's proof can be kept."""
    head, *lines = (it.split(",") for it in text.split())
    scaled = ([it[0], *(f"{factor * float(x):.4f}" for x in it[1:])] for it in lines)
    return "\n".join(map(",".join, [head, *scaled]))
