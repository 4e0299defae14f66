// One area.

import { CONDITIONS, clock, cycleLink, el, figures, link, nothing, number, picture, read, result, section, table } from "./page.js";

export async function area(query, memory) {
  const data = await read(`area?${query}`);
  const { status, shown } = data;
  const [symbol, name] = CONDITIONS[data.condition];
  const nodes = [
    el("h1", {}, `${status.area}, run by ${status.operator}`),
    figures([
      ["Now", `${symbol} ${name}`],
      ["Fallback (MW)", number(status.fallback[0], 2)],
      ["Price per MWh", number(status.terms.price_per_mwh)],
      ["Largest error_mva", shown ? number(shown.version.error_mva, 3) : "–"],
      ["Results owed", `${status.results_owed}`],
    ]),
    el("p", {}, data.reason ? `A gate now would put it on fallback: ${data.reason}. ` : "", caption(shown)),
    shown ? await charts(status.area, shown, memory) : nothing("It has saved no summary."),
    el("div", { class: "columns" }, versions(status.area, data.versions), results(data.reports), timeline(data.timeline)),
  ];
  return { nodes };
}

function caption(shown) {
  if (!shown) return "";
  const { number, quality, cycle } = shown.version;
  const named = shown.scheduled ? "which its schedule named" : "which no schedule has named";
  return `The charts show version ${number} (${quality}) for cycle ${cycle}, ${named}.`;
}

async function charts(id, shown, memory) {
  memory.version = shown.version.number;
  memory.period ??= 0;
  const region = async () => {
    const { version, period } = memory;
    return picture((await read(`area/period?${new URLSearchParams({ id, version, period })}`)).region);
  };
  const oninput = async ({ target }) => {
    const period = (memory.period = target.valueAsNumber);
    const source = await region();
    if (period === memory.period) document.querySelector("#region").src = source;
  };
  const slider = el("input", { type: "range", min: 0, max: shown.version.periods - 1, value: 0, oninput });
  const image = (svg, alt) => el("img", { src: picture(svg), alt });
  return el(
    "div",
    { class: "columns" },
    section(
      "The (P, Q) set",
      el("img", { id: "region", src: await region(), alt: "The certified set, its outer bound, the plan and the setpoint" }),
      el("label", {}, "Period", slider),
    ),
    section("The day", image(shown.day, "The range of MW in each period, with the plan and the schedule")),
    section("Energy", shown.scheduled ? image(shown.energy, "The energy that the schedule uses") : nothing("No schedule uses it.")),
  );
}

const scrolling = (title, ...content) => section(title, el("div", { class: "scroll" }, table(...content)));

function versions(id, all) {
  const row = (it) => [
    el("a", { href: link("area", { id, version: it.number }) }, `${it.number}`),
    `${it.cycle}`,
    it.quality,
    number(it.error_mva, 3),
    it.digest.slice(0, 8),
  ];
  return scrolling("Versions", ["Version", "Cycle", "Quality", "Error (MVA)", "Digest"], all.toReversed().map(row), "None");
}

function results(all) {
  const row = (it) => [cycleLink(it.cycle), result(it.verification)];
  return scrolling("Verification results", ["Cycle", "Result"], all.toReversed().map(row), "None");
}

function timeline(all) {
  return scrolling("Timeline", ["UTC", "Event"], all.toReversed().map((it) => [clock(it.at), it.detail]), "Empty");
}
