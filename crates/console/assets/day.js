// A schedule's day: when the grid binds, what was moved, and how much room is left where.

import {
  LoggedOut, areaLink, cycleLink, el, explain, figures, link, list, merge, minute, nothing, number, periodAt, picture, read, section, table,
} from "./page.js";

const LACKS = {
  no_cycle: "No cycle has ended yet.",
  skipped: "This cycle was skipped, so every area holds its exchange.",
  reading: "The schedule is being read…",
  no_report: "This schedule holds no room, prices or limits. Its scheduler was of release 0.5.0 or before, or its grid is too large for the registry. The scheduler's own output files may have them.",
  no_areas: "This schedule has no area that you may see.",
};
const ORDERS = { move: "Largest move", less: "Most room for less", more: "Most room for more", price: "Highest price" };

export async function day(query, memory) {
  const data = await steady(query, () => query);
  // The last picture stays up while the next schedule is read.
  const waits = data.lack === "reading" && memory.cycle;
  const shown = waits ? await steady(query, () => pinned(query, memory)) : data;
  const nodes = draw(shown, query, memory, waits ? `. Cycle ${data.cycle} has ended since, and is being read.` : null);
  return { nodes };
}

const pinned = (query, { cycle }) => new URLSearchParams({ ...Object.fromEntries(query), cycle });

// Reads again if a choice has changed meanwhile.
async function steady(query, ask) {
  const asked = `${query}`;
  const data = await read(`day?${ask()}`);
  return asked === `${query}` ? data : steady(query, ask);
}

async function choose(query, memory, { target }, changes) {
  for (const [name, value] of Object.entries(changes)) query.set(name, value);
  history.replaceState(null, "", link("day", query));
  // One request at a time, which then catches up with the choices.
  if (memory.choosing) return;
  memory.choosing = true;
  try {
    const data = await steady(query, () => pinned(query, memory));
    if (target.isConnected && !data.lack) merge(target.closest("main"), draw(data, query, memory));
  } catch (error) {
    document.querySelector("#when")?.replaceChildren(`The page is of an earlier choice. ${explain(error)}`);
  }
  memory.choosing = false;
}

function draw(data, query, memory, news) {
  const { cycle, start, period, has_grid, totals, pictures } = data;
  if (data.lack) return [el("h1", {}, cycle ? `The day of cycle ${cycle}` : "The day"), el("section", {}, nothing(LACKS[data.lack]))];
  // An update keeps the first controls, so their listeners must find what is shown now.
  Object.assign(memory, { cycle, start });
  const change = (name, value = (it) => it) => (event) => choose(query, memory, event, { [name]: value(event.target.value) });
  const slide = change("at", (it) => new Date(periodAt(memory.start, it)).toISOString());
  const slider = el("input", { type: "range", min: 0, max: data.periods - 1, value: period, oninput: slide });
  for (const old of document.querySelectorAll("#period input")) old.value = period;
  const when = `${minute(periodAt(start, period))} UTC`;
  const missed = data.missed_orders.map((it) => [areaLink(it.area, { cycle, period: it.period }), `: ${miss(it, start)}`]);
  const image = (id, title, alt, empty) => (pictures[id] ? el("section", {}, el("img", { id, src: picture(pictures[id]), alt })) : section(title, nothing(empty)));
  const unplanned = "No generator has a plan. The scheduler's units.csv can give them one.";
  const ofGrid = (...nodes) => (has_grid ? nodes : []);
  return [
    el("h1", {}, `The day of cycle ${cycle}, from ${minute(start)} UTC`),
    el(
      "p",
      { class: "faint" },
      "Schedule ",
      cycleLink(cycle),
      query.has("cycle") ? [". ", el("a", { href: "#day" }, "Follow the schedule in force"), "."] : (news ?? ", which is in force."),
      has_grid ? null : " You see only your own areas. The grid's limits, prices and orders are not shown to you.",
    ),
    el("p", { id: "alarms", class: "bad" }, data.alarms.map((text) => `⚠ It ${text}. `)),
    figures([
      ...ofGrid(["Periods at a limit", `${totals.binding_periods} of ${data.periods}`]),
      ...(totals.overloaded_periods ? [["Periods overloaded", el("span", { class: "bad" }, `${totals.overloaded_periods} of ${data.periods}`)]] : []),
      ["Areas moved (MWh)", number(totals.areas_mwh, 1)],
      ...ofGrid(
        ["Generators moved (MWh)", totals.generators ? number(totals.generators_mwh, 1) : "–"],
        ["Their cost (currency units)", totals.generators ? signed(totals.generators_cost, 0).replace("+", "") : "–"],
        ["Areas outside their orders", el("span", { class: missed.length ? "bad" : null }, number(missed.length))],
      ),
    ]),
    el("div", { id: "missed" }, missed.length ? section("⚠ Orders that can't be kept", list(missed)) : null),
    el("section", { id: "period" }, el("label", {}, "Period", slider, el("span", { id: "when", "aria-live": "polite" }, when))),
    el(
      "div",
      { class: "charts" },
      ofGrid(image("binding", "When the grid binds", "The times at which each branch is at its limit", "No branch's rating binds in any period.")),
      image("places", "Where room is left", "The room each way over the day, for the places that have most", "No place has any room."),
      image("areas", "Areas moved", "The areas' moves from their plans over the day", "No area is moved from its plan."),
      ofGrid(image("generators", "Generators moved", "The generators' moves from their plans over the day", totals.generators ? "Every generator keeps to its plan." : unplanned)),
      image("room", "Room left in the areas", "The room each way over the day, for all areas together", "No area has any room."),
      ofGrid(limits(data.limits, when)),
    ),
    areas(data, query, when, change),
    ...ofGrid(el("div", { class: "charts" }, totals.generators ? [generators(data.generators, when), overloads(data.overloads, when, totals)] : null)),
  ];
}

// Rounding must not leave "-0.00".
const signed = (value, digits = 3) => value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits, signDisplay: "exceptZero" });
const optional = (value, digits) => (value == null ? "–" : number(value, digits));
const room = (firm, reach) => `${number(firm, 3)} (${number(reach, 3)})`;
const branch = ({ row, from_bus, to_bus }) => `${row} (bus ${from_bus} to ${to_bus})`;

function miss({ period, setpoint_mw, bound_mw }, start) {
  const order = `at ${setpoint_mw > bound_mw ? "most" : "least"} ${number(bound_mw, 3)} MW`;
  return `it is to import ${order} at ${minute(periodAt(start, period))} UTC, but gets ${number(setpoint_mw, 3)}`;
}

function order([least, most]) {
  if (least != null && most != null) return `${number(least, 3)} to ${number(most, 3)}`;
  if (least != null) return `at least ${number(least, 3)}`;
  return most != null ? `at most ${number(most, 3)}` : "–";
}

function largest({ count, rows }, headings, row, empty) {
  return [table(headings, rows.map(row), empty), rows.length < count ? nothing(`These are the first ${rows.length} of ${number(count)}.`) : null];
}

const scrolling = (nodes) => el("div", { class: "scroll" }, nodes);

function limits(all, when) {
  const figure = (it, text, remark) => (it.excess_mva ? el("span", { class: "bad" }, `${text} (${remark})`) : text);
  const loading = (it) => figure(it, number(it.loading_mva, 1), "⚠ overloaded");
  const row = (it) => [branch(it.branch), it.contingency ?? "–", loading(it), number(it.rating_mva, 1), figure(it, number(it.shadow_price, 2), "penalty")];
  const headings = ["Branch", "After the outage", "Loading (MVA)", "Rating (MVA)", "Shadow price"];
  const meaning = all.count ? nothing("A shadow price is what one more MVA of rating would save in an hour. A loading may be under its rating by the room that is kept for the areas' errors.") : null;
  const penalty = all.rows.some((it) => it.excess_mva) ? nothing("An overloaded branch has a penalty in its place, which is no saving.") : null;
  return section(`At a limit, ${when}`, scrolling(largest(all, headings, row, "None")), meaning, penalty);
}

function overloads(all, when, { unsolved_periods }) {
  const row = (it) => (it.branch ? [branch(it.branch), number(it.loading_mva, 1), number(it.rating_mva, 1)] : ["No power flow was found", "–", "–"]);
  const unsolved = unsolved_periods ? nothing(`The plans alone have no power flow in ${unsolved_periods} of the periods, so the picture shows no overloads there.`) : null;
  return section(`Overloaded by the plans alone, ${when}`, scrolling(largest(all, ["Branch", "Loading (MVA)", "Rating (MVA)"], row, "None")), unsolved);
}

function generators(all, when) {
  const row = (it) => [`${it.generator}`, `${it.bus}`, number(it.plan_mw, 3), signed(it.move_mw), signed(it.cost, 2)];
  return section(`Generators moved, ${when}`, scrolling(largest(all, ["Generator", "Bus", "Plan (MW)", "Move (MW)", "Cost (currency units)"], row, "None")));
}

// An area's figures for one period, by name.
function cells({ plan_mw, setpoint_mw, room_mw, reach_mw, price_per_mwh, order_mw }, bus, has_grid) {
  return [
    ["Plan (MW)", plan_mw == null ? "on fallback" : number(plan_mw, 3)],
    ["Setpoint (MW)", number(setpoint_mw, 3)],
    ["Move (MW)", plan_mw == null ? "–" : signed(setpoint_mw - plan_mw)],
    ["Room for less (MW)", room(room_mw[0], reach_mw[0])],
    ["Room for more (MW)", room(room_mw[1], reach_mw[1])],
    ...(has_grid ? [["Bus", `${bus ?? "–"}`], ["Bus price per MWh", optional(price_per_mwh, 2)], ["Order (MW)", order(order_mw)]] : []),
  ];
}

const ROOM = "Powers are imports. Room is how far an area could go from its setpoint in all periods at once, whatever its orders and the grid's limits. In brackets, its stores are at full power, whether or not they hold the energy.";

function areas({ areas: all, cycle, period, has_grid }, query, when, change) {
  const option = ([value, name]) => el("option", { value, selected: value === query.get("by") ? "" : null }, name);
  const orders = Object.entries(ORDERS).filter(([by]) => has_grid || by !== "price");
  const find = el("input", { type: "search", value: query.get("find"), placeholder: has_grid ? "a name, or bus 12" : "a name", oninput: change("find") });
  const choices = el("div", { class: "choices" }, el("label", {}, "Find", find), el("label", {}, "First", el("select", { onchange: change("by") }, orders.map(option))));
  const own = (it) => cells(it.figures, it.bus, has_grid);
  const headings = ["Area", ...all.rows.slice(0, 1).flatMap(own).map(([name]) => name)];
  const row = (it) => [areaLink(it.area, { cycle, period }), ...own(it).map(([, text]) => text)];
  const [less, more] = all.room_mw.map((mw, side) => room(mw, all.reach_mw[side]));
  const sums = all.count ? `All ${number(all.count)} together are moved by ${signed(all.move_mw)} MW, and have room for ${less} MW less and ${more} MW more.` : "";
  const body = largest(all, headings, row, "No area matches.");
  return el("section", { id: "listed" }, el("h2", {}, `Areas, ${when}`), choices, el("p", { id: "sums" }, sums), body, nothing(ROOM));
}

// The same for one area's page, where a failure must not hide the rest. `when` has a time `at`, or a `period` of that cycle.
export async function areaDay(id, cycle, when) {
  const title = "Room, price and orders";
  if (!cycle) return [];
  try {
    const data = await read(`area/day?${new URLSearchParams({ id, cycle, ...when })}`);
    if (data.lack) return [section(title, nothing(LACKS[data.lack]))];
    const { start, period, missed_order, pictures } = data;
    const image = (id, alt) => pictures[id] && el("section", {}, el("img", { id, src: picture(pictures[id]), alt }));
    return [
      el(
        "section",
        { id: "left" },
        el("h2", {}, `${title}, ${minute(periodAt(start, period))} UTC`),
        when.at && Date.parse(when.at) !== periodAt(start, period) ? el("p", {}, `The schedule doesn't cover ${minute(when.at)} UTC, so these are for its nearest period.`) : null,
        el("p", { class: "bad" }, missed_order ? `⚠ An order can't be kept: ${miss(missed_order, start)}.` : ""),
        figures(cells(data.figures, data.bus, data.has_grid)),
        nothing(ROOM),
      ),
      el("div", { class: "charts" }, image("room", "The room each way round the setpoints, with the plan and any orders"), image("price", "The price at its bus over the day")),
    ];
  } catch (error) {
    if (error instanceof LoggedOut) throw error;
    return [section(title, nothing(`They can't be shown for cycle ${cycle}. ${explain(error)}`))];
  }
}
