// The list of past schedules, and one schedule.

import { areaLink, cycleLink, download, el, figures, link, minute, number, periodAt, read, result, second, section, table } from "./page.js";

export async function schedules(query) {
  const cycles = await read(`schedules?${query}`);
  const row = ({ cycle, at, schedule }) => [
    schedule ? cycleLink(cycle.number) : `${cycle.number}`,
    minute(cycle.start),
    second(at),
    ...(schedule
      ? [`${schedule.areas}`, `${schedule.on_fallback}`, el("span", { class: "bad" }, schedule.alarms.map((text) => `⚠ It ${text}. `))]
      : ["–", el("span", { class: "bad" }, "skipped"), ""]),
  ];
  const headings = ["Cycle", "First period (UTC)", "Ended (UTC)", "Areas", "On fallback", "Alarms"];
  const until = (cycles[0]?.cycle.number ?? 1) - 1;
  const nodes = [
    el("h1", {}, "Schedules"),
    el("section", {}, table(headings, cycles.toReversed().map(row), "No cycle has ended yet.")),
    el("p", {}, until ? el("a", { href: link("schedules", { until }) }, "Older") : ""),
  ];
  return { nodes };
}

export async function schedule(query, memory) {
  const cycle = Number(query.get("cycle"));
  const { id, header, parts, periods, violations, findings, inputs, security, outages, binding } = await read(`schedules/${cycle}`);
  const { cost, cost_on_plan, cost_lower_bound } = header.costs;
  const fallbacks = parts.filter((part) => part.reason);
  const nodes = [
    el("h1", {}, `Schedule for cycle ${cycle}, from ${minute(header.start)} UTC`),
    el(
      "p",
      { class: "faint" },
      `ID ${id} `,
      el("a", { href: link("day", { cycle }) }, "Its day in pictures"),
      " ",
      el("button", { onclick: () => download(`schedules/${cycle}/csv`, `schedule-${cycle}.csv`, memory) }, "Export CSV"),
      el("span", { id: "export", class: "bad", role: "status" }, memory.exportFailure ?? ""),
    ),
    el("p", { class: "bad" }, violations.map((text) => `⚠ It ${text}. `)),
    el("p", {}, security),
    figures([
      ["Cost (currency units)", number(cost)],
      ...(findings ? [["Of which penalties", number(findings.penalty)]] : []),
      ["On plan (currency units)", number(cost_on_plan)],
      ["Saved (currency units)", number(cost_on_plan - cost)],
      ["Lower bound (currency units)", number(cost_lower_bound)],
      ["On fallback", `${fallbacks.length} of ${parts.length}`],
      ["Version of the inputs", `${inputs ?? "not kept"}`],
    ]),
    ...(findings ? [proved(findings)] : []),
    el("p", { class: "faint" }, `Costs are for all ${(periods ?? 0) / 4} hours, in the currency of the areas' prices and the generators' costs. Each includes penalties for any broken limit, which nobody pays, so Saved counts the penalties that were avoided.`),
    el("div", { class: "columns" }, reasons(fallbacks, cycle), congestion(header.congested)),
    ...(findings ? studies(findings.security, outages, binding, header.start) : []),
    named(parts, cycle),
  ];
  return { nodes };
}

const ENDINGS = { optimal: "least cost", stopped: "least violation", unproven: "nothing" };

function proved({ ending, totals }) {
  return figures([
    ["Proved nearby", ENDINGS[ending] ?? ending],
    ["Unserved (MW)", number(totals.unserved_mw, 2)],
    ["Unserved (Mvar)", number(totals.unserved_mvar, 2)],
    ["Overload (MVA)", number(totals.overload_mva, 2)],
    ["Voltage excess (pu)", number(totals.voltage_pu, 4)],
    ["Ramp excess (MW)", number(totals.ramp_mw, 2)],
  ]);
}

function reasons(fallbacks, cycle) {
  const rows = fallbacks.map((part) => [part.is_hidden ? part.area : areaLink(part.area, { cycle }), number(part.first[0], 2), part.reason]);
  return section("Fallbacks", table(["Area", "MW", "Why"], rows, "None"));
}

function congestion(lines) {
  const row = (line) => [
    `${line.branch}`,
    `${line.from_bus} to ${line.to_bus}`,
    line.rating_mva > 0 ? number(line.rating_mva, 1) : "angle limit",
    line.rating_mva > 0 ? number(line.peak_mva, 1) : `${number(line.peak_mva)} over`,
    `${line.periods}`,
  ];
  const headings = ["Branch", "Buses", "Rating (MVA)", "Peak (MVA)", "Periods at limit"];
  return section("Congested lines", table(headings, lines.map(row), "None"));
}

const abridged = (rows, all) => (rows.length < all ? el("p", { class: "faint" }, `These are ${rows.length} of ${all}. The scheduler's schedule.json has them all.`) : null);

function studies(security, outages, binding, start) {
  const reactive = "Voltages and Q limits after an outage don't count here. The scheduler checks them later, in reactive.csv, and any alarm is on the overview.";
  return [
    el("div", { class: "columns" }, worst(outages, security, start), limits(binding)),
    ...(security.splitting ? [cutOff(security, start)] : []),
    ...(security.contingencies ? [el("p", { class: "faint" }, reactive)] : []),
  ];
}

function cutOff({ splits, splitting }, start) {
  const row = (it) => [it.contingency, `${it.buses}`, number(it.load_mw, 1), number(it.generation_mw, 1), minute(periodAt(start, it.period))];
  const headings = ["Contingency", "Buses", "Load (MW)", "Generation (MW)", "When (UTC)"];
  return section("Outages that cut buses off", table(headings, splits.map(row), "This schedule doesn't name them"), abridged(splits, splitting));
}

function worst(outages, { contingencies, unsecured }, start) {
  const row = ({ contingency, trouble, period, unsecured_periods }) => [
    contingency,
    el("span", { class: unsecured_periods ? "bad" : null }, trouble),
    minute(periodAt(start, period)),
    `${unsecured_periods}`,
  ];
  const headings = ["Contingency", "At its worst", "When (UTC)", "Periods not secured"];
  const empty = contingencies ? "None that was studied takes a line near its rating at the setpoints" : "None was studied";
  return section("Worst outages", table(headings, outages.map(row), empty), abridged(outages, unsecured));
}

function limits(binding) {
  const rows = binding.map(([limit, periods]) => [limit, `${periods}`]);
  return section("Ramps and voltages that bind", table(["Limit", "Periods at limit"], rows, "None"));
}

function named(parts, cycle) {
  const row = ({ area, basis: { summary }, first, result: verification, is_hidden }) => [
    is_hidden ? area : areaLink(area, summary ? { version: summary.version, cycle } : { cycle }),
    summary ? `${summary.version} (${summary.quality})` : "fallback",
    number(first[0], 3),
    number(first[1], 3),
    is_hidden ? "not shown to you" : result(verification),
  ];
  return section("What it named", table(["Area", "Version", "First MW", "First Mvar", "Result"], parts.map(row), "No areas"));
}
