// The list of past schedules, and one schedule.

import { areaLink, clock, cycleLink, el, figures, link, minute, number, read, request, result, section, table } from "./page.js";

export async function schedules(query) {
  const cycles = await read(`schedules?${query}`);
  const row = ({ cycle, at, schedule }) => [
    schedule ? cycleLink(cycle.number) : `${cycle.number}`,
    minute(cycle.start),
    clock(at),
    ...(schedule
      ? [`${schedule.areas}`, `${schedule.on_fallback}`, schedule.id.slice(0, 12)]
      : ["–", "–", el("span", { class: "bad" }, "skipped")]),
  ];
  const headings = ["Cycle", "First period (UTC)", "Ended", "Areas", "On fallback", "Schedule"];
  const until = (cycles[0]?.cycle.number ?? 1) - 1;
  const nodes = [
    el("h1", {}, "Schedules"),
    el("section", {}, table(headings, cycles.toReversed().map(row), "No cycle has ended yet.")),
    el("p", {}, until ? el("a", { href: link("schedules", { until }) }, "Older") : ""),
  ];
  return { nodes };
}

export async function schedule(query) {
  const cycle = Number(query.get("cycle"));
  const { id, header, parts } = await read(`schedules/${cycle}`);
  const { cost, cost_on_plan, cost_lower_bound, overload_mw } = header.costs;
  const fallbacks = parts.filter((part) => part.reason);
  const nodes = [
    el("h1", {}, `Schedule for cycle ${cycle}, from ${minute(header.start)} UTC`),
    el("p", { class: "faint" }, `ID ${id} `, el("button", { onclick: () => download(cycle) }, "Export CSV")),
    figures([
      ["Cost", number(cost)],
      ["Cost on plan", number(cost_on_plan)],
      ["Saved", number(cost_on_plan - cost)],
      ["Lower bound", number(cost_lower_bound)],
      ["Overload (MW)", number(overload_mw, 1)],
      ["On fallback", `${fallbacks.length} of ${parts.length}`],
    ]),
    el("div", { class: "columns" }, reasons(fallbacks), congestion(header.congested)),
    named(parts),
  ];
  return { nodes };
}

function reasons(fallbacks) {
  const rows = fallbacks.map((part) => [areaLink(part.area), number(part.first[0], 2), part.reason]);
  return section("Fallbacks", table(["Area", "MW", "Why"], rows, "None"));
}

function congestion(lines) {
  const row = (line) => [
    `${line.branch}`,
    `${line.from_bus} to ${line.to_bus}`,
    number(line.rating_mva),
    number(line.peak_mva),
    `${line.periods}`,
  ];
  const headings = ["Branch", "Buses", "Rating (MVA)", "Peak (MVA)", "Periods at limit"];
  return section("Congested lines", table(headings, lines.map(row), "None"));
}

function named(parts) {
  const row = ({ area, basis: { summary }, first, result: verification }) => [
    areaLink(area, summary?.version),
    summary ? `${summary.version} (${summary.quality})` : "fallback",
    number(first[0], 3),
    number(first[1], 3),
    result(verification),
  ];
  return section("What it named", table(["Area", "Version", "First MW", "First Mvar", "Result"], parts.map(row), "No areas"));
}

async function download(cycle) {
  const href = URL.createObjectURL(await (await request(`schedules/${cycle}/csv`)).blob());
  el("a", { href, download: `schedule-${cycle}.csv` }).click();
  URL.revokeObjectURL(href);
}
