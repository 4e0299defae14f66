"""devices.csv with a cell too many, from a decimal comma, and with a quote that isn't closed. The controls are mended."""

from lib import CONTROL, FEEDER, KVA, area_of, main, summary

HEAD = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile"
COMMA = f"{HEAD}\npv,2,solar,0.5,0.1,,,,,,\nshop,2,load,1,5,,,,,,,\n"
QUOTE = f'{HEAD},note\npv,2,solar,0.5,0.1,,,,,,,"north roof\nshop,2,load,1.5,,,,,,,,\n'
FILES = {
    "a cell too many": (COMMA, COMMA.replace("1,5", "1.5")),
    "an open quote": (QUOTE, QUOTE.replace("roof", 'roof"')),
}


def check(folder, _):
    (folder / "feeder.m").write_text(FEEDER)
    area, faults = area_of(folder / "feeder.m", folder / "area"), []
    for name, texts in FILES.items():
        (area / "devices.csv").write_text(texts[CONTROL])
        found, said = summary(area)
        if found is None and (CONTROL or "devices.csv" not in said):
            faults.append(f"{name}: {said}")
        elif (
            found
            and abs(complex(*(plan := found["periods"][0]["plan"])) - (1.022 - 0.004j)) > 2 * KVA
        ):
            faults.append(
                f"a file with {name} is planned at {plan[0]:.3f} MW and {plan[1]:.3f} Mvar, not 1.022 and -0.004"
            )
    return faults, "each is read rightly or refused"


main(check)
